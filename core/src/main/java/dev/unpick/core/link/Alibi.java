package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.control.Tenures;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;

/**
 * Stamps a partition's messages, and answers each {@link Witness} of them. A leader that lacks what
 * one has heard has gone back in time, or has been replaced and commits nothing.
 */
public final class Alibi {
  /** A lost history has gone on after its last stamp for less than a report's pause. */
  private static final long UNSTAMPED_MICROS = 1_000_000;

  private final Post post;
  private final Clock clock;
  private final Tenures tenures;
  private final Register<Long> setbacks;

  /** By witness, the last lost stamp that has been counted as a setback. */
  private final Shelf<Integer, Stamp> admitted;

  public Alibi(Staging staging, Post post, Clock clock, long term, long now) {
    this.post = post;
    this.clock = clock;
    tenures = new Tenures(staging, Spaces.PACKETS, term, 0, now);
    setbacks = staging.register(Spaces.PACKETS, 'S', Codec.NUMBER, 0L);
    admitted = staging.shelf(Spaces.PACKETS, 'h', group -> Keys.of(group.longValue()), Stamp.CODEC);
  }

  /** Covers all that has happened here so far. */
  public Stamp stamp() {
    return tenures.stamp(clock.read());
  }

  /** Tells this leader from all others. */
  public long tenure() {
    return tenures.own();
  }

  /** When this partition last found that it had lost some of its history, or 0. */
  public long lastSetback() {
    return setbacks.get();
  }

  /** Returns whether the witness has just shown such a loss. */
  public boolean answer(int witness, Frame.Challenge challenge, long now) {
    Stamp heard = challenge.heard();
    boolean lost = !tenures.includes(heard) && !heard.equals(admitted.get(witness));
    if (lost) {
      admitted.put(witness, heard);
      setbacks.set(Math.max(setbacks.get() + 1, now));
      // The wall clock may have yet to reach the lost positions, which must not be used again.
      clock.advance(heard.mark() + UNSTAMPED_MICROS);
    }
    post.send(witness, new Frame.Vouch(heard, stamp()));
    return lost;
  }
}

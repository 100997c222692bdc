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

  private final Register<Long> lineage;

  /** Its setbacks have lost only actions after this clock value, but for those that were heeded. */
  private final Register<Long> lostAfter;

  private final Register<Long> heeded;
  private final long confirmed;

  /**
   * @param confirmed a clock value up to which this leader's store has lost nothing. It is 0 if the
   *     store has begun empty
   */
  public Alibi(Staging staging, Post post, Clock clock, long confirmed, long term, long now) {
    this.confirmed = confirmed;
    lineage = staging.register(Spaces.PACKETS, 'N', Codec.NUMBER, 0L);
    lostAfter = staging.register(Spaces.PACKETS, 'B', Codec.NUMBER, 0L);
    heeded = staging.register(Spaces.PACKETS, 'D', Codec.NUMBER, 0L);
    this.post = post;
    this.clock = clock;
    tenures = new Tenures(staging, Spaces.PACKETS, term, Tenures.Issued.NONE, now);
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

  public long lostAfter() {
    return lostAfter.get();
  }

  /** The coordinator has answered a report of this leader. */
  public void heeded() {
    if (heeded.get() < setbacks.get()) {
      heeded.setLazily(setbacks.get());
    }
  }

  /** Returns whether no earlier leader knew of a resume. It counts as a setback then. */
  public boolean isFirstOf(long resume, long now) {
    boolean first = resume > lineage.get();
    if (first) {
      lineage.set(resume);
    }
    // A resume also founds groups. If one that is empty has lost anything, a witness says so.
    if (!first || clock.read() == 0) {
      return false;
    }
    noteSetback(now);
    return true;
  }

  private void noteSetback(long now) {
    lostAfter.set(heeded.get() < setbacks.get() ? Math.min(lostAfter.get(), confirmed) : confirmed);
    setbacks.set(Math.max(setbacks.get() + 1, now));
  }

  /** Returns whether the witness has just shown such a loss. */
  public boolean answer(int witness, Frame.Challenge challenge, long now) {
    Stamp heard = challenge.heard();
    boolean lost = !tenures.includes(heard) && !heard.equals(admitted.get(witness));
    if (lost) {
      admitted.put(witness, heard);
      noteSetback(now);
      // The wall clock may have yet to reach the lost positions, which must not be used again.
      clock.advance(heard.mark() + UNSTAMPED_MICROS);
    }
    post.send(witness, new Frame.Vouch(heard, stamp()));
    return lost;
  }
}

package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.control.Tenures;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a partition has lost repair messages that it had sent or taken. They carry a stamp
 * of their sender's history. A peer keeps the last, and takes none from another leader until that
 * has vouched for it. A leader that cannot has gone back in time, or has been replaced and commits
 * nothing.
 */
public final class Witness {
  private final Post post;
  private final Tenures tenures;
  private final Shelf<Integer, Stamp> heard;
  private final Register<Long> setbacks;

  public Witness(Staging staging, Post post, long term, long now) {
    this.post = post;
    tenures = new Tenures(staging, Spaces.PACKETS, term, 0, now);
    heard = staging.shelf(Spaces.PACKETS, 'H', peer -> Keys.of(peer.longValue()), Stamp.CODEC);
    setbacks = staging.register(Spaces.PACKETS, 'S', Codec.NUMBER, 0L);
  }

  /** Covers all that has happened here so far. */
  public Stamp stamp() {
    return tenures.stamp(0);
  }

  /** When this partition last found that it had lost such messages, or 0. */
  public long lastSetback() {
    return setbacks.get();
  }

  /** Whether the repair messages that came with a stamp may be taken. */
  public boolean admit(int from, Stamp stamp) {
    Stamp last = heard.get(from);
    if (last != null && last.tenure() != stamp.tenure()) {
      challenge(from);
      return false;
    }
    if (last == null || last.batch() < stamp.batch()) {
      heard.putLazily(from, stamp);
    }
    return true;
  }

  @Nullable Stamp heardOf(int peer) {
    return heard.get(peer);
  }

  /** Takes a stamp whose history is known to include the last. */
  void hear(int peer, Stamp stamp) {
    heard.putLazily(peer, stamp);
  }

  public void challenge(int peer) {
    Stamp last = heard.get(peer);
    if (last != null) {
      post.send(peer, new Frame.Challenge(last));
    }
  }

  public void receive(int from, Frame.Challenge challenge, long now) {
    if (!tenures.includes(challenge.heard())) {
      tenures.adopt(challenge.heard());
      setbacks.set(Math.max(setbacks.get() + 1, now));
    }
    post.send(from, new Frame.Vouch(challenge.heard(), stamp()));
  }

  public void receive(int from, Frame.Vouch vouch) {
    if (vouch.heard().equals(heard.get(from))) {
      heard.putLazily(from, vouch.own());
    }
  }
}

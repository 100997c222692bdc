package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether other groups have lost something that this one relies on. Their messages carry
 * a stamp of their history. It keeps the last, and takes none from another leader until that has
 * vouched for it: see {@link Alibi}.
 */
public final class Witness {
  private final Post post;
  private final Shelf<Integer, Stamp> heard;

  /** What a leader sent before it vouched may not allow for a loss that it found in doing so. */
  private final Map<Integer, Long> vouchedIn = new HashMap<>();

  public Witness(Staging staging, Post post) {
    this.post = post;
    heard = staging.shelf(Spaces.PACKETS, 'H', peer -> Keys.of(peer.longValue()), Stamp.CODEC);
  }

  /** Whether the messages that came with a stamp may be taken. */
  public boolean admit(int from, Stamp stamp) {
    Stamp last = heard.get(from);
    if (last != null && last.tenure() != stamp.tenure()) {
      challenge(from);
      return false;
    }
    if (last == null || last.batch() < stamp.batch()) {
      heard.putLazily(from, stamp);
    }
    return stamp.batch() >= vouchedIn.getOrDefault(from, 0L);
  }

  @Nullable Stamp heardOf(int peer) {
    return heard.get(peer);
  }

  /** Takes a stamp whose history is known to include the last. */
  void hear(int peer, Stamp stamp) {
    vouchedIn.remove(peer);
    heard.putLazily(peer, stamp);
  }

  public void challenge(int peer) {
    Stamp last = heard.get(peer);
    if (last != null) {
      post.send(peer, new Frame.Challenge(last));
    }
  }

  public void receive(int from, Frame.Vouch vouch) {
    if (vouch.heard().equals(heard.get(from))) {
      heard.putLazily(from, vouch.own());
      vouchedIn.put(from, vouch.own().batch());
    }
  }
}

package dev.unpick.core.repair;

import dev.unpick.core.control.Outage;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Seal} of an outage. It covers every wrong cell until the present partitions are at
 * rest, and then each key until its free parts have switched. What is held is open after that.
 */
final class PartialSeal {
  /**
   * A new leader refuses what its predecessor did, and no more.
   *
   * @param round null if release 0.7.0 stored it
   */
  private record Stored(boolean holds, @Nullable Outage round) {
    static final Stored LIFTED = new Stored(false, null);
    static final Codec<Stored> CODEC =
        new Codec<>(
            (out, it) -> out.flag(it.holds).optional(it.round, Outage.CODEC.writer()),
            in -> new Stored(in.flag(), in.hasMore() ? in.optional(Outage.CODEC.reader()) : null));
  }

  private final Register<Stored> stored;

  private long round;

  /** Null until the present partitions have come to rest under this seal. */
  private Outage.@Nullable Clearance clearance;

  private Outage.@Nullable Clearance last;

  /** The frontier of the seal before the last. */
  private Position earlier = Position.START;

  PartialSeal(Staging staging, long epoch) {
    stored =
        staging.register(
            Spaces.ofEpoch(epoch), Tables.Epoch.PARTIAL_SEAL, Stored.CODEC, Stored.LIFTED);
  }

  /** The round whose seal an earlier leader has left in force, if any. */
  @Nullable Outage inherited() {
    return stored.get().round;
  }

  void follow(@Nullable Outage outage) {
    Outage sealed = outage != null && outage.sealed() ? outage : null;
    if (sealed == null) {
      lift();
    } else if ((holds() || sealed.round() != round) && !sealed.equals(stored.get().round)) {
      stored.set(new Stored(true, sealed));
    }
    if (sealed != null && sealed.round() != round && last != null) {
      earlier = last.frontier();
    }
    round = sealed == null ? 0 : sealed.round();
    clearance = sealed == null ? null : sealed.clearance();
    last = clearance == null ? last : clearance;
  }

  void lift() {
    if (holds()) {
      stored.set(Stored.LIFTED);
    }
  }

  boolean holds() {
    return stored.get().holds;
  }

  /** Whether it keeps live actions off a key's wrong cells, or with null off all wrong cells. */
  boolean covers(@Nullable OpenKey key) {
    return holds() && (clearance == null || (key != null && awaits(key)));
  }

  /** Whether a key has been cleared, and may have something left to switch. */
  boolean awaits(OpenKey key) {
    return clearance != null
        && key.status != null
        && key.status.first().isBefore(clearance.frontier())
        && (key.progress.switching()
            || key.partial == null
            || key.partial.round != round
            || !key.partial.isDone(key.status));
  }

  /** That of the last seal under which this leader has switched. It stays true. */
  Outage.@Nullable Clearance lastClearance() {
    return last;
  }

  /** Whether no earlier seal than the latest has covered a position. */
  boolean isFirstAfter(Position position) {
    return !position.isBefore(earlier);
  }

  /** Whether cells may have switched since a read point. */
  boolean cameAfter(Position point) {
    return last != null && point.clock() <= last.order();
  }
}

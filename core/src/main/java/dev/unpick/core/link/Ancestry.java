package dev.unpick.core.link;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partition's latest leaders, each with the last of its batches that is in this history. With
 * those, a peer can tell whether the partition has gone back in time, and need not ask it.
 */
final class Ancestry {
  static final Codec<List<Stamp>> CODEC =
      new Codec<>(
          (out, leaders) -> out.list(leaders, Stamp.CODEC.writer()),
          in -> in.list(Stamp.CODEC.reader()));

  /** A peer that has missed more leaders than this takes no parcel until the two have met. */
  private static final int LEADERS = 256;

  private final Supplier<Stamp> stamps;
  private final Register<List<Stamp>> stored;
  private final List<Stamp> earlier;
  private boolean joined;

  Ancestry(Staging staging, Supplier<Stamp> stamps) {
    this.stamps = stamps;
    stored = staging.register(Spaces.PACKETS, 'a', CODEC, List.of());
    long end = staging.store().lastBatch();
    earlier =
        stored.get().stream()
            .skip(Math.max(0, stored.get().size() - LEADERS))
            .map(leader -> new Stamp(leader.tenure(), Math.min(leader.batch(), end), 0))
            .toList();
    stored.setLazily(earlier);
  }

  /** Covers all that has happened here so far. */
  Stamp stamp() {
    if (!joined) {
      joined = true;
      stored.set(endingWith(new Stamp(stamps.get().tenure(), Long.MAX_VALUE, 0)));
    }
    return stamps.get();
  }

  /** Oldest first. The last is the {@link #stamp}. */
  List<Stamp> leaders() {
    return endingWith(stamp());
  }

  private List<Stamp> endingWith(Stamp own) {
    var leaders = new ArrayList<>(earlier);
    leaders.add(own);
    return leaders;
  }

  /** Whether some leaders' history has all that a stamp covers, which is nothing if it is null. */
  static boolean includes(List<Stamp> leaders, @Nullable Stamp stamp) {
    return stamp == null
        || leaders.stream()
            .anyMatch(it -> it.tenure() == stamp.tenure() && stamp.batch() <= it.batch());
  }
}

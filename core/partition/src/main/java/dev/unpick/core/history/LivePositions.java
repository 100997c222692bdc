package dev.unpick.core.history;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Turns a partition's clock values into positions. A lost history may have used any later value, if
 * its clock was wrong, so each loss begins a lineage whose positions no other has. So does every
 * 16th term, since the {@linkplain Clock#tick values of terms} then come round again.
 */
final class LivePositions {
  private record Lineage(long afterClock, int number) {}

  /** Few enough to leave the draw its odds. So many lineages take 16,000 elections. */
  private static final int AVOIDED = 1000;

  private static final Codec<List<Lineage>> CODEC =
      new Codec<>(
          (out, all) -> out.list(all, (o, it) -> o.number(it.afterClock).number(it.number)),
          in -> in.list(i -> new Lineage(i.number(), i.count())));

  private final int partition;
  private final Register<List<Lineage>> stored;

  /** The same for any thread, oldest first. */
  private volatile List<Lineage> lineages;

  LivePositions(int partition, Staging staging) {
    this.partition = partition;
    stored = staging.register(Spaces.META, Tables.Meta.LINEAGES, CODEC, List.of());
    lineages = stored.get();
  }

  Position at(long clock) {
    List<Lineage> all = lineages;
    int earlier = 0;
    for (int later = all.size(); earlier < later; ) {
      int middle = (earlier + later) >>> 1;
      if (all.get(middle).afterClock < clock) {
        earlier = middle + 1;
      } else {
        later = middle;
      }
    }
    return earlier == 0
        ? Position.live(clock, partition)
        : Position.live(clock, partition, all.get(earlier - 1).number);
  }

  /**
   * Two histories that go on from one store cannot know of each other, so each draws a number. It
   * is none of the latest on record, in which a lost history or a replaced leader may have gone on.
   */
  void beginLineage(long afterClock, long draw) {
    var all = new ArrayList<>(lineages);
    Set<Integer> used =
        all.reversed().stream().limit(AVOIDED).map(Lineage::number).collect(Collectors.toSet());
    int number = 1 + Math.floorMod(draw, Position.LAST_LINEAGE);
    while (used.contains(number)) {
      number = 1 + number % Position.LAST_LINEAGE;
    }
    all.add(new Lineage(afterClock, number));
    lineages = List.copyOf(all);
    stored.set(lineages);
  }
}

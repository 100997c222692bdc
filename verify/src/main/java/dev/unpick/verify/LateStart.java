package dev.unpick.verify;

import static java.util.stream.Collectors.toSet;

import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a replay may start, so that it costs what the damage does and misses no error of the
 * repair. The rows at that point come from a copy that the repair has not touched.
 */
final class LateStart {
  private LateStart() {}

  /** Whether an earlier copy is worth fetching: it would save half of the time in history. */
  static boolean mayPay(ClusterCopy copy, long repair) {
    long now = microsOf(copy);
    long first =
        copy.partitions().stream()
            .flatMap(store -> new Archive(store).actions(copy.firstClock() - 1, 1).stream())
            .map(Action::position)
            .mapToLong(it -> it.clock())
            .min()
            .orElse(now);
    return isPlain(copy) && Reach.of(copy, it -> it.id() == repair) > first + (now - first) / 2;
  }

  /**
   * After a loss, actions change with no order. A database's transaction can be asked about for a
   * time of its own clock, which may be far ahead of its action's.
   */
  private static boolean isPlain(ClusterCopy copy) {
    return !copy.hasLostHistory()
        && !copy.mayHaveLostOrders()
        && copy.catalog().services().stream().noneMatch(it -> Attached.is(it.service()));
  }

  private static long microsOf(ClusterCopy copy) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, copy.time());
  }

  /** Empty if all that is retained must be replayed. The oracle is that of the later copy. */
  static OptionalLong find(ClusterCopy copy, ClusterCopy earlier, long repair, Oracle oracle) {
    Set<Long> over =
        earlier.repairs().stream()
            .filter(it -> it.doneMicros() != 0)
            .map(it -> it.id())
            .collect(toSet());
    if (!isPlain(copy) || over.contains(repair) || !earlier.publishing().isEmpty()) {
      return OptionalLong.empty();
    }
    long reach =
        Math.min(
            firstLacking(copy, earlier),
            Reach.of(
                copy,
                it -> it.id() == repair || (ClusterCopy.hasBegun(it) && !over.contains(it.id()))));
    boolean isSound =
        reach > copy.firstClock()
            && IntStream.range(0, copy.partitions().size())
                .parallel()
                .allMatch(at -> changesOnlyFrom(reach, copy, earlier, at));
    long start = isSound ? oracle.startToJudgeFrom(reach) : 0;
    return start > copy.firstClock() ? OptionalLong.of(start) : OptionalLong.empty();
  }

  /**
   * The earlier copy has every action before this clock value. Its time alone does not show that.
   */
  private static long firstLacking(ClusterCopy copy, ClusterCopy earlier) {
    long first = microsOf(earlier);
    for (int at = 0; at < copy.partitions().size(); at++) {
      long last = at < earlier.partitions().size() ? lastClock(earlier.partitions().get(at)) : 0;
      for (Action next : new Archive(copy.partitions().get(at)).actions(last, 1)) {
        first = Math.min(first, next.position().clock());
      }
    }
    return first;
  }

  private static long lastClock(Store store) {
    long low = 0;
    for (long high = Long.MAX_VALUE / 2; low < high; ) {
      long middle = (low + high) / 2;
      if (store.records(middle, 1).isEmpty()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Whether a partition's revisions before a clock value are the same in both copies, and no new
   * one has drawn a serial number. Only all of history can show that to be unique.
   */
  private static boolean changesOnlyFrom(
      long reach, ClusterCopy copy, ClusterCopy earlier, int at) {
    List<Store> before = earlier.partitions();
    Iterator<Revised> old =
        at < before.size() ? new Archive(before.get(at)).revised() : Collections.emptyIterator();
    Iterator<Revised> now = new Archive(copy.partitions().get(at)).revised();
    Revised was = next(old, copy.firstClock());
    for (Revised entry; (entry = next(now, copy.firstClock())) != null; ) {
      boolean isKnown = was != null && was.action().position().equals(entry.action().position());
      if (clockOf(entry) < reach
          ? !Objects.equals(was, entry)
          : drawsSerials(isKnown ? was : null, entry)) {
        return false;
      }
      was = isKnown ? next(old, copy.firstClock()) : was;
    }
    return was == null;
  }

  private static boolean drawsSerials(@Nullable Revised was, Revised entry) {
    var held = new HashSet<Run.Serial>(entry.action().run().serials());
    if (was != null) {
      was.revisions().forEach(revision -> held.addAll(revision.run().serials()));
    }
    return !entry.revisions().stream().allMatch(it -> held.containsAll(it.run().serials()));
  }

  private static @Nullable Revised next(Iterator<Revised> entries, long retained) {
    while (entries.hasNext()) {
      Revised entry = entries.next();
      if (clockOf(entry) >= retained) {
        return entry;
      }
    }
    return null;
  }

  private static long clockOf(Revised entry) {
    return entry.action().position().clock();
  }
}

package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Report;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest report of each partition. Idle ones are stored, so that an outage holds nobody up. */
final class Reports {
  private static final long SILENT_MICROS = 600_000;
  private static final long SAVE_MICROS = 100_000;

  private final Catalog catalog;
  private final Shelf<Integer, Report> stored;
  private final Register<Long> enlisted;
  private final TreeMap<Integer, Report> latest = new TreeMap<>();
  private final Map<Integer, Long> heardAt = new HashMap<>();
  private final Set<Integer> unsaved = new TreeSet<>();
  private long savedAt;

  Reports(Staging staging, Catalog catalog) {
    this.catalog = catalog;
    stored =
        staging.shelf(
            Spaces.CONTROL, 'r', partition -> Keys.of(partition.longValue()), ControlCodec.REPORT);
    enlisted = staging.register(Spaces.CONTROL, 'n', Codec.NUMBER, 0L);
    for (int partition : partitions()) {
      Report report = stored.get(partition);
      if (report != null) {
        latest.put(partition, report);
      }
    }
  }

  /** Those of the catalog, and any that a newer cluster file has added and that have spoken. */
  List<Integer> partitions() {
    int count = Math.max(catalog.partitionCount(), latest.isEmpty() ? 0 : latest.lastKey());
    return Stream.iterate(1, partition -> partition + 1)
        .limit(Math.max(count, enlisted.get()))
        .toList();
  }

  /**
   * Call it before directing them. A partition serves once it is directed, so no later coordinator
   * may overlook it, not even one with an older cluster file.
   */
  void enlist() {
    long count = partitions().size();
    if (count > enlisted.get()) {
      enlisted.set(count);
    }
  }

  @Nullable Report of(int partition) {
    return latest.get(partition);
  }

  Report.@Nullable Progress of(int partition, long epoch) {
    Report report = latest.get(partition);
    return report == null ? null : report.progress(epoch);
  }

  boolean all(Predicate<Report> test) {
    return partitions().stream()
        .allMatch(partition -> latest.containsKey(partition) && test.test(latest.get(partition)));
  }

  long least(ToLongFunction<Report> figure) {
    return latest.values().stream().mapToLong(figure).min().orElse(Long.MAX_VALUE);
  }

  long furthestClock() {
    return latest.values().stream().mapToLong(Report::clock).max().orElse(0);
  }

  boolean isSilent(int partition, long now) {
    return now - heardAt.getOrDefault(partition, 0L) > SILENT_MICROS;
  }

  void take(int partition, Report report, long now) {
    Report last = latest.get(partition);
    if (last == null || report.version().replaces(last.version())) {
      latest.put(partition, report);
      heardAt.put(partition, now);
      if (report.drafts().stream().anyMatch(draft -> draft.applying() && draft.isIdle())) {
        unsaved.add(partition);
      }
    }
  }

  void save(long now) {
    if (Math.abs(now - savedAt) >= SAVE_MICROS) {
      savedAt = now;
      for (int partition : unsaved) {
        Report report = Objects.requireNonNull(latest.get(partition));
        Report saved = stored.get(partition);
        if (saved == null || !saved.drafts().equals(report.drafts())) {
          stored.put(partition, report);
        }
      }
      unsaved.clear();
    }
  }
}

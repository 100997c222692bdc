package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Report;
import dev.unpick.core.flow.Callees;
import dev.unpick.core.link.Frame;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each partition. One that is idle or at rest under a seal is a promise, and
 * is stored, so that it counts while its partition is down. So is the last of one that falls
 * silent, or the next leader would have no frontier until that is back.
 */
final class Reports {
  static final long SILENT_MICROS = 600_000;
  private static final long SAVE_MICROS = 100_000;
  private static final long SAVE_ALL_MICROS = 300_000;

  /** One thread takes every report, and answers most with a directive. */
  private static final long GAP_MICROS_PER_BUSY_PARTITION = 100;

  /** Enough for 10,000 of them. Their nodes vouch for them meanwhile. */
  private static final long LONGEST_GAP_MICROS = 1_000_000;

  private final Catalog catalog;
  private final StateTable<Integer, Report> stored;
  private final StateTable<Integer, Callees> callees;
  private final Register<Long> enlisted;

  /** By partition. Each step passes over them many times. */
  private final List<Line> lines = new ArrayList<>();

  private final Listening listening = new Listening();

  private final Set<Integer> unsaved = new TreeSet<>();

  /** Those whose latest report is of work in hand, and would be missed if they stayed down. */
  private final Set<Integer> working = new TreeSet<>();

  private List<Integer> partitions = List.of();
  private @Nullable Long furthestClock;
  private int lastSpeaker;
  private int touched;
  private long gapMicros;
  private long savedAt;
  private long allSavedAt;
  private boolean wantsAll;
  private long firstHeardAt;

  private static final class Line {
    @Nullable Report report;

    /** It is 0 until this leader has taken a report. */
    long heardAt;

    /** When that report was taken. */
    long changedAt;

    /** By epoch, at least the peers that have not reported all that this report has sent them. */
    final Map<Long, List<Map.Entry<Integer, Report.Sent>>> awaited = new TreeMap<>();
  }

  Reports(Staging staging, Catalog catalog) {
    this.catalog = catalog;
    stored =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.REPORTS,
            partition -> Keys.of(partition.longValue()),
            ControlCodec.REPORT);
    callees =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.CALLEES,
            partition -> Keys.of(partition.longValue()),
            Callees.CODEC);
    enlisted = enlisted(staging);
    for (int partition : partitions()) {
      line(partition).report = stored.get(partition);
    }
  }

  private static Register<Long> enlisted(Staging staging) {
    return staging.register(Spaces.CONTROL, Tables.Control.ENLISTED, Codec.NUMBER, 0L);
  }

  /** How many partitions have ever been directed. */
  static int enlistedIn(Staging staging) {
    return Math.toIntExact(enlisted(staging).get());
  }

  /** Deletes the stored reports, since they are older than books that have been rebuilt. */
  static void forgetAll(Staging staging, int partitions) {
    for (int partition = 1; partition <= partitions; partition++) {
      staging.put(Spaces.CONTROL, Staging.tagged(Tables.Control.REPORTS, Keys.of(partition)), null);
    }
  }

  private Line line(int partition) {
    while (lines.size() <= partition) {
      lines.add(new Line());
    }
    return lines.get(partition);
  }

  private Stream<Report> latest() {
    return lines.stream().map(line -> line.report).filter(Objects::nonNull);
  }

  /** Those of the catalog, and any that a newer cluster file has added and that have spoken. */
  List<Integer> partitions() {
    int count =
        Math.max(Math.max(catalog.partitionCount(), lastSpeaker), Math.toIntExact(enlisted.get()));
    if (partitions.size() != count) {
      partitions = IntStream.rangeClosed(1, count).boxed().toList();
    }
    return partitions;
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

  Catalog catalog() {
    return catalog;
  }

  @Nullable Report of(int partition) {
    return line(partition).report;
  }

  Report.@Nullable Progress of(int partition, long epoch) {
    Report report = of(partition);
    return report == null ? null : report.progress(epoch);
  }

  boolean all(Predicate<Report> test) {
    return partitions().stream()
        .map(this::of)
        .allMatch(report -> report != null && test.test(report));
  }

  /** Whether any partition has stored the revocation log up to a version. */
  boolean haveCopied(long version) {
    return version == 0
        || partitions().isEmpty()
        || latest().anyMatch(it -> it.blockVersion() >= version && !it.postpones());
  }

  /** Whether each partition has reported to this leader. */
  boolean hasHeardAll() {
    return partitions().stream().allMatch(partition -> line(partition).heardAt != 0);
  }

  long least(ToLongFunction<Report> figure) {
    return latest().mapToLong(figure).min().orElse(Long.MAX_VALUE);
  }

  long furthestClock() {
    if (furthestClock == null) {
      furthestClock = latest().mapToLong(Report::clock).max().orElse(0);
    }
    return furthestClock;
  }

  /** How many drafts had anything in them at the last step. */
  int touched() {
    return touched;
  }

  /**
   * The least time between a partition's reports. It follows how many partitions are repairing, or
   * have just been, so that a small repair does not wait.
   */
  long updateGap(long now) {
    int busy = 0;
    touched = 0;
    for (Line line : lines) {
      boolean isRecent = Math.abs(now - line.changedAt) < SILENT_MICROS;
      for (Report.Progress draft :
          line.report == null ? List.<Report.Progress>of() : line.report.drafts()) {
        if (!draft.isUntouched()) {
          touched++;
          busy += isRecent || !draft.isIdle() ? 1 : 0;
        }
      }
    }
    gapMicros = Math.min(busy * GAP_MICROS_PER_BUSY_PARTITION, LONGEST_GAP_MICROS);
    return gapMicros;
  }

  /** The same as of the last step. */
  long gapMicros() {
    return gapMicros;
  }

  /** The last packet that one partition has reported from another. */
  long received(int partition, int from, long epoch) {
    Report.Progress progress = of(partition, epoch);
    return progress == null ? 0 : progress.received().getOrDefault(from, 0L);
  }

  /**
   * The peers that have not reported all that a partition has sent them. One that has is not looked
   * at again until the sender reports, or some count falls.
   */
  List<Map.Entry<Integer, Report.Sent>> awaitedBy(int partition, Report.Progress progress) {
    if (progress.sent().isEmpty()) {
      return List.of();
    }
    List<Map.Entry<Integer, Report.Sent>> peers =
        line(partition)
            .awaited
            .computeIfAbsent(progress.epoch(), _ -> new ArrayList<>(progress.sent().entrySet()));
    peers.removeIf(
        to -> received(to.getKey(), partition, progress.epoch()) >= to.getValue().last());
    return peers;
  }

  /** A partition that has lost history may have received less than it had said. */
  private void awaitAgain(Report last, Report next) {
    for (Report.Progress before : last.drafts()) {
      Report.Progress after = next.progress(before.epoch());
      Map<Integer, Long> counts = after == null ? Map.of() : after.received();
      before
          .received()
          .forEach(
              (sender, count) -> {
                if (counts.getOrDefault(sender, 0L) < count) {
                  line(sender).awaited.remove(before.epoch());
                }
              });
    }
  }

  /** Those with which a partition has exchanged packets of an open repair. */
  Set<Integer> peersOf(int partition) {
    var peers = new TreeSet<Integer>();
    Report report = of(partition);
    for (Report.Progress draft : report == null ? List.<Report.Progress>of() : report.drafts()) {
      peers.addAll(draft.sent().keySet());
      peers.addAll(draft.received().keySet());
    }
    return peers;
  }

  Listening listening() {
    return listening;
  }

  boolean isSilent(int partition, long now) {
    return listening.at(now) - line(partition).heardAt > SILENT_MICROS;
  }

  /** A node says that it leads a partition, whose report may be late. */
  void isThere(int partition, long now) {
    Line line = line(partition);
    line.heardAt = line.heardAt == 0 ? 0 : listening.at(now);
  }

  /** The silent partitions, once this leader has listened for long enough to tell. */
  Set<Integer> absent(long now) {
    return firstHeardAt == 0 || listening.at(now) - firstHeardAt <= SILENT_MICROS
        ? Set.of()
        : new TreeSet<>(partitions().stream().filter(it -> isSilent(it, now)).toList());
  }

  /** What a partition's handlers may call. */
  Callees callees(int partition) {
    return Objects.requireNonNullElse(callees.get(partition), Callees.ANY);
  }

  void take(int partition, Report report, long now) {
    Report last = of(partition);
    if (last == null || report.version().replaces(last.version())) {
      line(partition).report = report;
      lastSpeaker = Math.max(lastSpeaker, partition);
      furthestClock = null;
      line(partition).heardAt = listening.at(now);
      line(partition).changedAt = now;
      line(partition).awaited.clear();
      if (last != null) {
        awaitAgain(last, report);
      }
      firstHeardAt = firstHeardAt == 0 ? listening.at(now) : firstHeardAt;
      if (report.callees() != null && !report.callees().equals(callees(partition))) {
        callees.put(partition, report.callees());
      }
      // The next leader's reviews and expiry go by these, if the partition is down by then.
      if (last == null
          || !report.reviews().hasSameSources(last.reviews())
          || report.firstClock() != last.firstClock()) {
        stored.put(partition, report);
      }
      if (report.drafts().stream().anyMatch(Report.Progress::isPromise)) {
        unsaved.add(partition);
      }
      var _ =
          report.drafts().stream().anyMatch(it -> it.applying() && !it.isPromise())
              ? working.add(partition)
              : working.remove(partition);
    }
  }

  /** Returns false unless this leader has taken the report that is unchanged. */
  boolean take(int partition, Frame.Unchanged word, long now) {
    Report last = of(partition);
    if (last == null || line(partition).heardAt == 0 || word.last().replaces(last.version())) {
      return false;
    }
    if (word.last().equals(last.version())) {
      long clock = Math.max(last.clock(), word.clock());
      line(partition).report = last.at(clock, Math.max(last.pinClock(), word.pinClock()));
      furthestClock = furthestClock == null ? null : Math.max(furthestClock, clock);
      isThere(partition, now);
    }
    return true;
  }

  /** A new leader would take an older report's claims for the latest, and forget what has left. */
  void outdateClaimsOf(Set<Long> repairs) {
    for (int partition : partitions()) {
      Report report = of(partition);
      if (report != null && !Collections.disjoint(report.claims().keySet(), repairs)) {
        stored.put(partition, report.withoutClaims());
      }
    }
  }

  /** Replaces those that have verdicts in them, which may be old. */
  void saveAnew() {
    for (int partition : partitions()) {
      Report saved = stored.get(partition);
      if (saved != null && !saved.followUps().isEmpty()) {
        stored.put(partition, of(partition));
      }
    }
  }

  /** While it is called in each step, all reports are stored now and then. */
  void storeAll() {
    wantsAll = true;
  }

  /** What the next leader will know of a partition. */
  Report.@Nullable Progress lasting(int partition, long epoch) {
    Report report = stored.get(partition);
    return report == null ? null : report.progress(epoch);
  }

  void save(long now) {
    if (Math.abs(now - savedAt) >= SAVE_MICROS) {
      savedAt = now;
      for (int partition : unsaved) {
        Report report = Objects.requireNonNull(of(partition));
        Report saved = stored.get(partition);
        if (saved == null || !promises(saved).equals(promises(report))) {
          stored.put(partition, report);
        }
      }
      unsaved.clear();
      boolean isDue = wantsAll && Math.abs(now - allSavedAt) >= SAVE_ALL_MICROS;
      allSavedAt = isDue ? now : allSavedAt;
      wantsAll = false;
      for (int partition : working.stream().filter(it -> isDue || isSilent(it, now)).toList()) {
        working.remove(partition);
        stored.put(partition, Objects.requireNonNull(of(partition)).withoutClaims());
      }
    }
  }

  /** The low mark of a partition that is at rest follows its clock, and is no news. */
  private static List<Report.Progress> promises(Report report) {
    return report.drafts().stream()
        .map(
            it ->
                it.isPromise() && !it.isIdle()
                    ? it.withLowMark(Position.START, it.restsUnder())
                    : it)
        .toList();
  }
}

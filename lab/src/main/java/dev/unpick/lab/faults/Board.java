package dev.unpick.lab.faults;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.lab.load.Span;
import dev.unpick.model.api.RepairView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The repairs as the operator last saw them. One thread updates it, and any may read. */
final class Board {
  private static final int PAGE = 10;

  private final Operator operator;
  private final Logbook logbook;
  private final NavigableMap<Long, RepairView> repairs = new ConcurrentSkipListMap<>();
  private final Map<Long, Long> firstSeenMicros = new HashMap<>();
  private final AtomicLong refreshes = new AtomicLong();
  private double longestSeconds;

  Board(Operator operator, Logbook logbook) {
    this.operator = operator;
    this.logbook = logbook;
  }

  /** Reads back to the oldest repair that was open, or to the newest that was known. */
  void refresh() {
    refreshFrom(open().stream().mapToLong(RepairView::id).min().orElse(newestId()));
  }

  void refreshFrom(long oldest) {
    List<RepairView> page = UnpickClient.await(operator.list(Long.MAX_VALUE, PAGE));
    page.forEach(this::update);
    while (!page.isEmpty() && page.getLast().id() > oldest) {
      page = UnpickClient.await(operator.list(page.getLast().id(), PAGE));
      page.forEach(this::update);
    }
    refreshes.incrementAndGet();
  }

  /** How many refreshes have ended. */
  long refreshes() {
    return refreshes.get();
  }

  int doneCount() {
    return (int) repairs.values().stream().filter(repair -> repair.doneMicros() != 0).count();
  }

  void update(RepairView repair) {
    RepairView earlier = repairs.put(repair.id(), repair);
    if (earlier == null || Stage.of(earlier) != Stage.of(repair)) {
      logbook.note("Repair " + repair.id() + " is " + Stage.of(repair));
      long first = firstSeenMicros.computeIfAbsent(repair.id(), _ -> Span.nowMicros());
      longestSeconds = Math.max(longestSeconds, Span.since(first).seconds());
    }
    if (earlier != null && !mayFollow(earlier, repair)) {
      logbook.violation(
          Violation.LOST_ORDERS,
          "Repair %s was %s, and is %s".formatted(repair.id(), earlier.state(), repair.state()));
    }
  }

  /** An end stands. Only what a repair has caused since, past its limit, makes it wait again. */
  private static boolean mayFollow(RepairView earlier, RepairView later) {
    if (!hasEnded(earlier) && earlier.needed() == null) {
      return true;
    }
    RepairView.State end = earlier.needed() == null ? earlier.state() : RepairView.State.DONE;
    return later.doneMicros() == earlier.doneMicros()
        && (later.state() == end || (end == RepairView.State.DONE && waitsAgain(earlier, later)));
  }

  private static boolean waitsAgain(RepairView earlier, RepairView later) {
    return later.needed() != null
        && later.state() == RepairView.State.NEEDS_APPROVAL
        && (earlier.needed() != null || later.hasCausedTooMuch());
  }

  /** The longest that any repair was seen to take, until its last compensation was answered. */
  double longestSeconds() {
    return longestSeconds;
  }

  long newestId() {
    return repairs.isEmpty() ? 0 : repairs.lastKey();
  }

  Optional<RepairView> find(long id) {
    return Optional.ofNullable(repairs.get(id));
  }

  List<RepairView> open() {
    return repairs.values().stream().filter(repair -> Stage.of(repair) != Stage.QUIET).toList();
  }

  Optional<RepairView> anyIn(Stage stage) {
    return in(stage).findFirst();
  }

  Stream<RepairView> in(Stage stage) {
    return open().stream().filter(repair -> Stage.of(repair) == stage);
  }

  /** Those whose listings can still change. */
  List<Long> moving() {
    return open().stream().filter(repair -> repair.order() > 0).map(RepairView::id).toList();
  }

  static boolean hasEnded(RepairView repair) {
    return repair.state() == RepairView.State.DONE
        || repair.state() == RepairView.State.DISCARDED
        || repair.state() == RepairView.State.STOPPED;
  }
}

package dev.unpick.core.scout;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a scout has been sent: rows as it has replayed them so far, and the steps still to come. */
final class ScoutState {
  private static final int MAX_ROWS = 1024;
  private static final int MAX_STEPS = 8192;
  private static final int PLENTY_STEPS = 768;
  private static final int EARLY_ROWS = 8;

  /** Calls on their way are among the very next steps, so a search for one ends here. */
  private static final int NEAR_STEPS = 64;

  private final TreeMap<Position, Signal.Step> steps = new TreeMap<>();
  private final Set<LiveCall> calls = new HashSet<>();
  private final Map<Address, Row> rows = new HashMap<>();
  private final PriorityQueue<Row> byEnd =
      new PriorityQueue<>(Comparator.comparing((Row row) -> row.page.until()));

  /** A look-up reads at a point shortly before its action, so only recent values are needed. */
  private static final int VERSIONS = 64;

  record Version(Cells values, int hops) {}

  private record LiveCall(Position parent, int index) {}

  /** The source is as in {@link Signal.NeedRow}. */
  private record Address(int partition, int source, RowRef row) {}

  /** A row that the scout follows. Its page is the latest that it was sent. */
  static final class Row {
    final int partition;
    final Position from;
    Signal.Page page;
    Cells values;
    int pages = 1;

    /** How many predicted calls in a row led to its values. */
    int hops;

    /** Its last few values, by the action that left each. */
    final TreeMap<Position, Version> versions = new TreeMap<>();

    /** The request for its next page, or 0. */
    int request;

    Row(int partition, Signal.Page page) {
      this.partition = partition;
      this.page = page;
      from = page.from();
      values = page.values();
    }

    void writtenAt(Position position) {
      versions.put(position, new Version(values, hops));
      if (versions.size() > VERSIONS) {
        versions.pollFirstEntry();
      }
    }
  }

  /** Takes what a partition has found, less the steps that are already behind the scout. */
  void take(int partition, Signal.Found found, Position passed) {
    for (Signal.Step step : found.steps()) {
      if (passed.isBefore(step.action().position())) {
        add(step);
      }
    }
    for (Signal.Page page : found.pages()) {
      var address = new Address(partition, page.source(), page.row());
      Row known = rows.get(address);
      if (known == null || page.from().isBefore(known.from)) {
        byEnd.remove(known);
        var row = new Row(partition, page);
        rows.put(address, row);
        byEnd.add(row);
      } else if (page.from().equals(known.page.until())) {
        byEnd.remove(known);
        known.page = page;
        known.pages++;
        known.request = 0;
        byEnd.add(known);
      }
    }
  }

  void add(Signal.Step step) {
    Action action = step.action();
    steps.putIfAbsent(action.position(), step);
    if (action.position().isLive() && action.origin() instanceof Origin.Called call) {
      calls.add(new LiveCall(call.parent(), call.index()));
    }
  }

  Signal.@Nullable Step first() {
    return steps.isEmpty() ? null : steps.firstEntry().getValue();
  }

  void removeFirst() {
    if (steps.pollFirstEntry().getValue().action().origin() instanceof Origin.Called call) {
      calls.remove(new LiveCall(call.parent(), call.index()));
    }
  }

  boolean hasCall(Position parent, int index) {
    return calls.contains(new LiveCall(parent, index));
  }

  boolean followsLookUps(int reader, int source, RowRef row) {
    return rows.containsKey(new Address(reader, source, row));
  }

  /** Null unless the row's values are known at a position. */
  @Nullable Row row(int partition, RowRef ref, Position position) {
    Row row = rows.get(new Address(partition, Signal.OWN, ref));
    return row == null || position.isBefore(row.from) ? null : row;
  }

  /** A row whose steps are not known as far as the first step of all, if there is one. */
  @Nullable Row shortRow() {
    Row row = byEnd.peek();
    return row == null || (!steps.isEmpty() && steps.firstKey().isBefore(row.page.until()))
        ? null
        : row;
  }

  /** The busy rows whose next pages are worth asking for before they are needed. */
  List<Row> runningShort() {
    return steps.size() >= PLENTY_STEPS
        ? List.of()
        : byEnd.stream()
            .limit(EARLY_ROWS)
            .filter(row -> row.pages > 1 && row.request == 0 && !row.page.last())
            .toList();
  }

  boolean isFull() {
    return rows.size() >= MAX_ROWS || steps.size() >= MAX_STEPS;
  }

  /**
   * Where the last live call ran that a new one must follow in its lane, if that is still ahead.
   */
  @Nullable Position predecessor(int source, Position parent, int target, Call call) {
    Position found = null;
    var near = steps.values().iterator();
    for (int seen = 0; seen < NEAR_STEPS && near.hasNext(); seen++) {
      Signal.Step step = near.next();
      Action action = step.action();
      if (step.partition() == target
          && action.origin() instanceof Origin.Called live
          && live.source() == source
          && live.isSentBy(parent, call.after())
          && action.position().isLive()
          && action.key().equals(call.key())) {
        found = action.position();
      }
    }
    return found;
  }
}

package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Snapshot;
import dev.unpick.sdk.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The run that an action keeps while it is in doubt, as docs/internals/replay.md defines it. It
 * follows from the action's record, the orders in force and the world as it is, and from no
 * revision.
 */
final class KeptRun {
  private final World world;
  private final Subject subject;
  private final Orders.Standing orders;
  private final Function<Orders.Standing, @Nullable Snapshot> seen;
  private final Reads then;
  private final View present;
  private final boolean lacksOrderedCode;

  // The run so far, and what it was made of.
  private Run run;
  private Function<String, Code> code;
  private String offered;
  private int inputs;

  /** What was seen, with the latest in front. */
  private List<Reads> reads;

  /** What step 2 leaves as it was recorded. */
  private Reads chosen = Reads.NONE;

  /**
   * Step 1: the first run that succeeds on what was recorded.
   *
   * @param then for an earlier doubt, the values that were right at its time
   * @param ordered by input, the code of its patch or its {@code run}. Null if it has neither
   * @param own by input, the code of its time
   */
  KeptRun(
      World world,
      Subject subject,
      Orders.Standing orders,
      Reads then,
      Function<Orders.Standing, @Nullable Snapshot> seen,
      @Nullable Function<String, Code> ordered,
      Function<String, Code> own) {
    this.world = world;
    this.subject = subject;
    this.orders = orders;
    this.seen = seen;
    this.then = then;
    present = new View(world, subject.partition(), List.of(then.uncited()));
    run = subject.action().run();
    offered = run.input();
    reads = List.of(run.reads().uncited());
    code = own;
    lacksOrderedCode = ordered != null && !succeedsWith(ordered, orders, 0);
    if (ordered == null || lacksOrderedCode) {
      succeedsWith(own, orders.withoutRuns(), 1);
    }
  }

  /** If it is not done, the action has no kept run, and this is how it was recorded. */
  Run run() {
    return run;
  }

  boolean lacksOrderedCode() {
    return lacksOrderedCode;
  }

  private boolean succeedsWith(Function<String, Code> candidate, Orders.Standing all, int fewest) {
    for (int count = all.inputs(); count >= fewest; count--) {
      Orders.Standing some = all.withInputs(count);
      Snapshot saw = seen.apply(some);
      Run tried = onWhatWasSeen(subject, some, candidate, saw, then);
      if (tried.isDone()) {
        if (saw != null) {
          offered = saw.offered();
          reads = List.of(saw.reads(), reads.getFirst());
        }
        run = tried;
        code = candidate;
        inputs = count;
        return true;
      }
    }
    return false;
  }

  /** Runs an action on what an order's author saw, if anything, and else on its record. */
  static Run onWhatWasSeen(
      Subject subject,
      Orders.Standing orders,
      Function<String, Code> code,
      @Nullable Snapshot saw,
      Reads then) {
    Run first = subject.action().run();
    if (saw != null) {
      return attempt(code, orders.input(saw.offered()), List.of(saw.reads(), first.reads(), then));
    }
    return first.isCancelled()
        ? first
        : attempt(code, orders.input(first.input()), List.of(first.reads(), then));
  }

  private static Run attempt(Function<String, Code> byInput, String input, List<Reads> earlier) {
    Code code = byInput.apply(input);
    return code.presence() == Oracle.Presence.MISSING ? Run.CANCELLED : code.run(input, earlier);
  }

  /** Step 2: takes each of today's changes with which the handler still succeeds. */
  void approach(String offeredNow) {
    for (int pass = 0; pass < 2 && run.isDone() && !code.apply(run.input()).isFact(); pass++) {
      take(offeredNow, inputs, reads);
      for (int count = inputs + 1; count <= orders.inputs(); count++) {
        take(offered, count, reads);
      }
      changedFields()
          .forEach(
              (table, fields) -> {
                if (!take(each -> without(each, table))) {
                  fields.values().forEach(cell -> take(each -> without(each, table, cell)));
                }
              });
    }
  }

  /** Step 2, but for the wrong values that the action's author had cited. */
  void approachButForCitations(String offeredNow) {
    Reads first = subject.action().run().reads().uncited();
    if (present.differences(first).isEmpty()
        || subject.action().run().reads().citations().stream()
            .allMatch(it -> World.agree(now(it), it.values(), it.mask()))) {
      return;
    }
    int own = subject.partition();
    var rows = new ArrayList<Reads.Local>();
    var whole = new HashSet<RowRef>();
    for (Reads.Local read : first.rows()) {
      long cells = citedAlike(own, read.row(), read.values()) & read.mask();
      if (cells != 0 && read.values().exists() != present.row(read.row()).exists()) {
        whole.add(read.row());
      }
      rows.add(
          whole.contains(read.row()) ? read : new Reads.Local(read.row(), cells, read.values()));
    }
    Predicate<Reads.Guard> stays =
        guard ->
            whole.contains(guard.row())
                || wrongCitations(own, guard.row())
                    .anyMatch(
                        it ->
                            Cells.has(it.mask(), guard.cell())
                                && guard.held()
                                    == (it.values().get(guard.cell()).count() >= guard.floor()));
    UnaryOperator<Reads.Remote> narrow =
        read -> {
          long cells = citedAlike(read.partition(), read.row(), read.values()) & read.mask();
          return cells != 0 && read.values().exists() != now(read).exists()
              ? read
              : read.with(cells, read.values());
        };
    chosen =
        new Reads(
            rows,
            first.guards().stream().filter(stays).toList(),
            List.of(),
            first.remotes().stream().map(narrow).toList());
    approach(offeredNow);
  }

  /** Each with only the cells that have changed. */
  private Stream<Reads.Remote> wrongCitations(int partition, RowRef row) {
    return subject.action().run().reads().citations().stream()
        .filter(it -> it.partition() == partition && it.row().equals(row))
        .map(it -> it.with(it.mask() & now(it).differences(it.values()), it.values()));
  }

  private long citedAlike(int partition, RowRef row, Cells values) {
    return wrongCitations(partition, row)
        .mapToLong(it -> it.mask() & ~values.differences(it.values()))
        .reduce(0, (one, other) -> one | other);
  }

  private boolean take(UnaryOperator<Reads> change) {
    return take(offered, inputs, reads.stream().map(change).toList());
  }

  private boolean take(String otherOffer, int otherInputs, List<Reads> otherReads) {
    String input = orders.withInputs(otherInputs).input(otherOffer);
    Run tried =
        input.equals(run.input()) && otherReads.equals(reads)
            ? run
            : attempt(
                code, input, Stream.concat(otherReads.stream(), Stream.of(chosen, then)).toList());
    if (tried.isDone()) {
      run = tried;
      offered = otherOffer;
      inputs = otherInputs;
      reads = otherReads;
    }
    return tried.isDone();
  }

  /** By name, the tables in which anything that was read has changed, with their changed fields. */
  private SortedMap<String, SortedMap<String, Integer>> changedFields() {
    var changed = new TreeMap<String, SortedMap<String, Integer>>();
    for (Reads each : reads) {
      for (View.Cell cell : present.differences(each)) {
        SortedMap<String, Integer> fields =
            changed.computeIfAbsent(
                name(cell.partition(), cell.row().table()), _ -> new TreeMap<>());
        for (Field<?> field :
            world.catalog().ofPartition(cell.partition()).table(cell.row().table()).fields()) {
          if (field.number() == cell.number()) {
            fields.put(field.name(), field.number());
          }
        }
      }
    }
    return changed;
  }

  private String name(int partition, int table) {
    Deployment service = world.catalog().ofPartition(partition);
    return service.name() + "." + service.table(table).name();
  }

  private Cells now(Reads.Remote read) {
    if (!read.cited()) {
      return present.lookUp(read.partition(), read.row(), read.point());
    }
    return then.citations().stream()
        .filter(it -> it.with(read.mask(), read.values()).equals(read))
        .map(Reads.Remote::values)
        .findFirst()
        .orElseGet(() -> world.at(read.partition(), read.row(), read.point()));
  }

  /** What the reads no longer tell is found as it is today. */
  private Reads without(Reads reads, String table) {
    IntPredicate stays = number -> !name(subject.partition(), number).equals(table);
    return new Reads(
        reads.rows().stream().filter(it -> stays.test(it.row().table())).toList(),
        reads.guards().stream().filter(it -> stays.test(it.row().table())).toList(),
        reads.scans().stream().filter(it -> stays.test(it.table())).toList(),
        reads.remotes().stream()
            .filter(it -> !name(it.partition(), it.row().table()).equals(table))
            .toList());
  }

  /** It passes over the rows that have come or gone. */
  private Reads without(Reads reads, String table, int cell) {
    int own = subject.partition();
    var seenThen =
        new View(world, own, Stream.concat(this.reads.stream(), Stream.of(then)).toList());
    Predicate<RowRef> isTaken =
        row ->
            name(own, row.table()).equals(table)
                && seenThen.row(row).exists() == present.row(row).exists();
    Predicate<Reads.Remote> isTakenThere =
        it ->
            name(it.partition(), it.row().table()).equals(table)
                && it.values().exists() == now(it).exists();
    long others = ~Cells.bit(cell);
    return new Reads(
        reads.rows().stream()
            .map(
                it ->
                    isTaken.test(it.row())
                        ? new Reads.Local(it.row(), it.mask() & others, it.values())
                        : it)
            .toList(),
        reads.guards().stream().filter(it -> it.cell() != cell || !isTaken.test(it.row())).toList(),
        reads.scans(),
        reads.remotes().stream()
            .map(it -> isTakenThere.test(it) ? it.with(it.mask() & others, it.values()) : it)
            .toList());
  }
}

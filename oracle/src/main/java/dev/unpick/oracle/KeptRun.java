package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Snapshot;
import dev.unpick.sdk.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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

  // The run so far, and what it was made of.
  private Run run;
  private Function<String, Code> code;
  private String offered;
  private int inputs;

  /** What was seen, with the latest in front. */
  private List<Reads> reads;

  /**
   * Step 1: the first run that succeeds on what was recorded.
   *
   * @param ordered by input, the code of its patch or its {@code run}. Null if it has neither
   * @param own by input, the code of its time
   */
  KeptRun(
      World world,
      Subject subject,
      Orders.Standing orders,
      Function<Orders.Standing, @Nullable Snapshot> seen,
      @Nullable Function<String, Code> ordered,
      Function<String, Code> own) {
    this.world = world;
    this.subject = subject;
    this.orders = orders;
    this.seen = seen;
    run = subject.action().run();
    offered = run.input();
    reads = List.of(run.reads().uncited());
    code = own;
    if (ordered == null || !succeedsWith(ordered, orders, 0)) {
      succeedsWith(own, orders.withoutRuns(), 1);
    }
  }

  /** If it is not done, the action has no kept run, and this is how it was recorded. */
  Run run() {
    return run;
  }

  private boolean succeedsWith(Function<String, Code> candidate, Orders.Standing all, int fewest) {
    for (int count = all.inputs(); count >= fewest; count--) {
      Orders.Standing some = all.withInputs(count);
      Snapshot saw = seen.apply(some);
      Run tried = onWhatWasSeen(subject, some, candidate, saw);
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
      @Nullable Snapshot saw) {
    Run first = subject.action().run();
    if (saw != null) {
      return attempt(code, orders.input(saw.offered()), List.of(saw.reads(), first.reads()));
    }
    return first.isCancelled()
        ? first
        : attempt(code, orders.input(first.input()), List.of(first.reads()));
  }

  private static Run attempt(Function<String, Code> byInput, String input, List<Reads> earlier) {
    Code code = byInput.apply(input);
    return code.presence() == Oracle.Presence.MISSING ? Run.CANCELLED : code.run(input, earlier);
  }

  /** Step 2: takes each of today's changes with which the handler still succeeds. */
  void approachToday() {
    for (int pass = 0; pass < 2 && run.isDone() && !code.apply(run.input()).isFact(); pass++) {
      take(Objects.requireNonNull(subject.offered()), inputs, reads);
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

  private boolean take(UnaryOperator<Reads> change) {
    return take(offered, inputs, reads.stream().map(change).toList());
  }

  private boolean take(String otherOffer, int otherInputs, List<Reads> otherReads) {
    String input = orders.withInputs(otherInputs).input(otherOffer);
    Run tried =
        input.equals(run.input()) && otherReads.equals(reads)
            ? run
            : attempt(code, input, otherReads);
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
    reads.forEach(each -> note(changed, each));
    return changed;
  }

  private void note(Map<String, SortedMap<String, Integer>> changed, Reads reads) {
    int own = subject.partition();
    Rows rows = world.rows(own);
    for (Reads.Local read : reads.rows()) {
      note(
          changed,
          own,
          read.row().table(),
          rows.get(read.row()).differences(read.values()) & read.mask());
    }
    for (Reads.Guard guard : reads.guards()) {
      boolean holds = rows.get(guard.row()).get(guard.cell()).count() >= guard.floor();
      note(changed, own, guard.row().table(), holds == guard.held() ? 0 : Cells.bit(guard.cell()));
    }
    for (Reads.Scan scan : reads.scans()) {
      boolean same = rows.keys(scan.table(), scan.from(), scan.to()).equals(scan.keys());
      note(changed, own, scan.table(), same ? 0 : Cells.EXISTENCE);
    }
    for (Reads.Remote read : reads.remotes()) {
      note(
          changed,
          read.partition(),
          read.row().table(),
          now(read).differences(read.values()) & read.mask());
    }
  }

  private void note(
      Map<String, SortedMap<String, Integer>> changed, int partition, int table, long cells) {
    if (cells != 0) {
      SortedMap<String, Integer> fields =
          changed.computeIfAbsent(name(partition, table), _ -> new TreeMap<>());
      for (Field<?> field : world.catalog().ofPartition(partition).table(table).fields()) {
        if (Cells.has(cells, field.number())) {
          fields.put(field.name(), field.number());
        }
      }
    }
  }

  private String name(int partition, int table) {
    Deployment service = world.catalog().ofPartition(partition);
    return service.name() + "." + service.table(table).name();
  }

  private Cells now(Reads.Remote read) {
    return world.at(read.partition(), read.row(), read.point());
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
    var then = new View(world, own, this.reads);
    Predicate<RowRef> isTaken =
        row ->
            name(own, row.table()).equals(table)
                && then.row(row).exists() == world.rows(own).get(row).exists();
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

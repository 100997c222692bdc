package dev.unpick.core.attach;

import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Query;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction is one action, however many rows it wrote. This is the part of it that leads,
 * through its rules, to some cells or to one call.
 */
public final class RowPath {
  private final Run before;
  private final Run after;
  private final Ruled ruled;
  private final @Nullable String call;
  private final Map<RowName, List<Derivation>> unfollowed = new HashMap<>();
  private final Set<RowName> rows = new HashSet<>();

  /** The cells that those on the path are made of, nearest first. */
  private final List<Query.Place> sources = new ArrayList<>();

  /** Takes two runs of a transaction, and a clue with a row or a call. */
  public RowPath(String input, Run before, Run after, Query.Clue clue) {
    this.before = before;
    this.after = after;
    call = clue.call();
    ruled = Objects.requireNonNullElse(Json.read(input, Transaction.class).ruled(), Ruled.NOTHING);
    for (Derivation derivation : ruled.derivations()) {
      var row = new RowName(ruleOf(derivation).own().id(), derivation.key());
      unfollowed.computeIfAbsent(row, _ -> new ArrayList<>()).add(derivation);
    }
    if (clue.row() != null) {
      follow(clue.row(), clue.mask());
    }
    for (Sending sending : ruled.sends()) {
      sending.rows().stream()
          .filter(row -> sending.callName(row.key()).equals(call))
          .forEach(row -> followSent(sending.target(), new RowName(sending.id(), row.key())));
    }
  }

  private Rule ruleOf(Derivation derivation) {
    return ruled.rules().get(derivation.rule());
  }

  private void followSent(Sending.Target target, RowName row) {
    rows.add(row);
    for (Derivation derivation : List.copyOf(unfollowed.getOrDefault(row, List.of()))) {
      Shape.Column column = ruleOf(derivation).column();
      if (target.members().stream().anyMatch(member -> member.column().equals(column.name()))) {
        follow(row, column);
      }
    }
  }

  private void follow(RowName row, Shape.Column column) {
    follow(CellTable.Page.of(row, column.slot()).ref(), CellTable.maskOf(column.slot()));
  }

  private void follow(RowRef page, long mask) {
    RowName row = CellTable.Page.parse(page.key()).row();
    if (rows.add(row)) {
      sources.add(new Query.Place(CellTable.Page.of(row, 0).ref(), Cells.bit(CellTable.PRESENT)));
    }
    sources.add(new Query.Place(page, mask));
    long changed = mask & Write.differences(before.write(page), after.write(page));
    for (Derivation derivation : List.copyOf(unfollowed.getOrDefault(row, List.of()))) {
      Rule rule = ruleOf(derivation);
      int slot = rule.column().slot();
      if ((changed & CellTable.maskOf(slot)) != 0
          && CellTable.Page.of(row, slot).ref().equals(page)
          && Objects.requireNonNull(unfollowed.get(row)).remove(derivation)) {
        rule.own().columns().forEach(column -> follow(row, column));
        for (int at = 0; at < derivation.joined().size(); at++) {
          followAll(rule.others().get(at), derivation.joined().get(at).keys());
        }
      }
    }
  }

  private void followAll(Rule.Table table, List<String> keys) {
    for (String key : keys) {
      Stream.concat(
              table.columns().stream(), table.children() ? table.link().stream() : Stream.of())
          .forEach(column -> follow(new RowName(table.id(), key), column));
    }
  }

  /** The nearest cell on the path that the transaction found wrong, and did not write over. */
  public Query.@Nullable Place cause() {
    for (Query.Place source : sources) {
      RowRef page = source.row();
      long wrong = source.mask() & misread(page) & ~(setIn(before, page) & setIn(after, page));
      if (wrong != 0) {
        return new Query.Place(page, Long.lowestOneBit(wrong));
      }
    }
    return null;
  }

  private long misread(RowRef page) {
    long cells = 0;
    for (Reads.Local one : readsOf(before, page)) {
      for (Reads.Local other : readsOf(after, page)) {
        cells |= one.values().differences(other.values()) & one.mask() & other.mask();
      }
    }
    return cells;
  }

  private static List<Reads.Local> readsOf(Run run, RowRef page) {
    return run.reads().rows().stream().filter(read -> read.row().equals(page)).toList();
  }

  private static long setIn(Run run, RowRef page) {
    Write write = run.write(page);
    return write == null ? 0 : write.setMask();
  }

  /** Whether the two runs differ off the path too. */
  public boolean isPartial() {
    return !offPath(before).equals(offPath(after));
  }

  private List<Write> offPath(Run run) {
    return run.writes().stream().filter(write -> !isOnPath(write)).map(Write::effect).toList();
  }

  private boolean isOnPath(Write write) {
    return rows.contains(CellTable.Page.parse(write.row().key()).row());
  }

  /** Without what it did off the path. Its effect of derived values has every row's. */
  public Run narrow(Run run) {
    return new Run(
        run.status(),
        run.input(),
        run.answer(),
        run.reads(),
        run.writes().stream().filter(this::isOnPath).toList(),
        run.calls().stream().filter(it -> it.name().equals(call)).toList(),
        run.effects().stream().filter(it -> !it.name().equals(Attached.VALUES)).toList(),
        run.serials());
  }
}

package dev.unpick.core.partition;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The columns of an attached database that any recorded rule has read or written. Only through
 * those can one transaction change what another sends. A change of any other only raises a
 * question.
 */
public final class RuleCells {
  private final StateTable<Long, List<Long>> slotsByTable;

  public RuleCells(Staging staging) {
    slotsByTable =
        staging.table(
            Spaces.ATTACHED, Tables.Attached.RULE_CELLS, (Long id) -> Keys.of(id), Codec.NUMBERS);
  }

  public void add(Rule rule) {
    add(rule.own(), List.of(rule.column()));
    for (Rule.Table table : rule.tables()) {
      add(table, table.columns());
      add(table.children() ? table : rule.own(), table.link());
    }
  }

  private void add(Rule.Table table, List<Shape.Column> columns) {
    List<Long> known = slotsByTable.get(table.id());
    var slots = new ArrayList<>(Objects.requireNonNullElse(known, List.<Long>of()));
    columns.stream()
        .map(it -> (long) it.slot())
        .filter(it -> !slots.contains(it))
        .forEach(slots::add);
    if (!slots.equals(known)) {
      slotsByTable.put(table.id(), slots);
    }
  }

  /** By page, those that a transaction has written in some runs, or that an answer about it can. */
  public Map<RowRef, Long> changedBy(Revised action, Stream<Write> writes) {
    var found = new LinkedHashMap<RowRef, Long>();
    writes.forEach(
        write -> {
          RowRef page = write.row();
          long cells = of(CellTable.Page.parse(page.key()).row()).getOrDefault(page, 0L);
          found.merge(page, cells & (write.setMask() | write.addMask()), RuleCells::union);
        });
    if (action.standing().awaitsDecision()) {
      for (RowChange row : Json.read(action.action().run().input(), Transaction.class).rows()) {
        if (row.mayStandWhole()) {
          of(row.row()).forEach((page, cells) -> found.merge(page, cells, RuleCells::union));
        }
      }
    }
    found.values().removeIf(cells -> cells == 0);
    return found;
  }

  private static long union(long one, long other) {
    return one | other;
  }

  private Map<RowRef, Long> of(RowName row) {
    List<Long> slots = slotsByTable.get(row.table());
    if (slots == null) {
      return Map.of();
    }
    var byNumber = new LinkedHashMap<CellTable.Page, Long>();
    byNumber.put(CellTable.Page.of(row, 0), Cells.bit(CellTable.PRESENT));
    for (long slot : slots) {
      byNumber.merge(
          CellTable.Page.of(row, (int) slot), CellTable.maskOf((int) slot), RuleCells::union);
    }
    var pages = new LinkedHashMap<RowRef, Long>();
    byNumber.forEach((page, cells) -> pages.put(page.ref(), cells));
    return pages;
  }
}

package dev.unpick.core.replay;

import dev.unpick.core.flow.Fields;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Revised;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides a key's draft into the parts that can switch by themselves, and finds those that no
 * absent partition can change. Entries with a step in the same cell are in the same part.
 */
final class DraftParts {
  /** A key with more entries is not divided, and more actions than that are not searched. */
  private static final int MOST_ACTIONS = 1 << 14;

  private static final long MOST_BYTES = 16 * Quota.PAGE_BYTES;

  private final NavigableMap<Position, DraftEntry> entries = new TreeMap<>();
  private final Set<Position> held = new HashSet<>();
  private final List<Part> free = new ArrayList<>();
  private final Quota quota = new Quota(MOST_ACTIONS, MOST_BYTES);
  private Fields heldFields = Fields.ALL;
  private boolean whole;

  /**
   * Some entries, and by row the cells of their steps.
   *
   * @param last it is final once the present partitions' frontier has passed this
   */
  record Part(Map<Position, DraftEntry> entries, Map<RowRef, Long> cells, Position last) {}

  /**
   * A cell must be final up to the order, or it could show a value that is neither old nor right.
   */
  DraftParts(KeyView view, Exposure exposure, Position order) {
    var actions = new KeyActions(view, exposure, quota);
    for (KeyDraft.Placed placed : view.draft.entriesAfter(Position.START)) {
      DraftEntry entry = view.draft.entry(placed.position());
      if (quota.isSpent()) {
        return;
      }
      if (entry != null && !entry.isEmpty()) {
        entries.put(placed.position(), entry);
        actions.load(placed.position());
        actions.matter(cellsOf(entry));
      }
    }
    Position last = entries.isEmpty() ? order : Position.max(entries.lastKey(), order);
    var cells = new HeldCells(exposure, actions.loadOthers(last));
    actions.found().values().forEach(action -> take(action, cells));
    // A held action may yet write the cells of an earlier one.
    entries.keySet().forEach(position -> checkCells(position, cells));

    heldFields = cells.fields();
    whole = held.isEmpty();
    divide();
  }

  /** Whether no part is held. */
  boolean areAllFree() {
    return whole;
  }

  Fields heldFields() {
    return heldFields;
  }

  List<Part> free() {
    return free;
  }

  /** How many actions it has loaded. */
  int work() {
    return MOST_ACTIONS - quota.itemsLeft();
  }

  private void take(Revised action, HeldCells cells) {
    Position position = action.action().position();
    DraftEntry entry = entries.get(position);
    boolean parked = entry != null && entry.is(DraftEntry.WAITS);
    if (cells.take(action, parked) && entry != null && judges(entry)) {
      held.add(position);
    }
  }

  private void checkCells(Position position, HeldCells cells) {
    DraftEntry entry = entries.get(position);
    if (entry != null
        && judges(entry)
        && entry.steps().stream()
            .anyMatch(step -> cells.holds(step.row(), Cells.bit(step.cell()), Position.END))) {
      held.add(position);
    }
  }

  /** Any other entry only corrects before-images, and a later one may do so again. */
  private static boolean judges(DraftEntry entry) {
    return entry.is(DraftEntry.REVISES | DraftEntry.WAITS);
  }

  private static Map<RowRef, Long> cellsOf(DraftEntry entry) {
    var cells = new LinkedHashMap<RowRef, Long>(2);
    entry.steps().forEach(step -> HeldCells.add(cells, step.row(), Cells.bit(step.cell())));
    return cells;
  }

  private void divide() {
    var sharers = new HashMap<Cell, List<Position>>();
    entries.forEach(
        (position, entry) -> {
          for (Step step : entry.steps()) {
            var cell = new Cell(step.row(), step.cell());
            sharers.computeIfAbsent(cell, _ -> new ArrayList<>(1)).add(position);
          }
        });
    while (!entries.isEmpty()) {
      Part part = takePart(sharers);
      if (part.entries.keySet().stream().noneMatch(held::contains)) {
        free.add(part);
      }
    }
  }

  private Part takePart(Map<Cell, List<Position>> sharers) {
    var members = new TreeMap<Position, DraftEntry>();
    var cells = new LinkedHashMap<RowRef, Long>(2);
    Position last = Position.START;
    for (var todo = new ArrayList<>(List.of(entries.firstKey())); !todo.isEmpty(); ) {
      Position position = todo.removeLast();
      DraftEntry entry = entries.remove(position);
      if (entry != null) {
        members.put(position, entry);
        last = judges(entry) ? Position.max(last, position) : last;
        for (Step step : entry.steps()) {
          HeldCells.add(cells, step.row(), Cells.bit(step.cell()));
          List<Position> others = sharers.remove(new Cell(step.row(), step.cell()));
          todo.addAll(Objects.requireNonNullElse(others, List.of()));
        }
      }
    }
    return new Part(members, cells, last);
  }
}

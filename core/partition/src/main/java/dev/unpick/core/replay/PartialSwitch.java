package dev.unpick.core.replay;

import dev.unpick.core.flow.Fields;
import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.core.reach.Exposure;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.RevisionRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Works out what of one key can switch before the rest. Those parts leave the draft, whose other
 * entries then lie on top of a history that has them.
 */
public final class PartialSwitch {
  private static final DraftEntry PUBLISHED =
      new DraftEntry(DraftEntry.NO_ADDRESS, DraftEntry.REBASED, List.of());

  private final List<Publication.Published> entries = new ArrayList<>();
  private final List<Publication.RowPatch> rows = new ArrayList<>();
  private final Map<RowRef, Long> cells = new LinkedHashMap<>();
  private final boolean whole;
  private final int work;
  private final Fields heldFields;
  private boolean leavesFreeParts;
  private @Nullable Segment segment;

  /**
   * The draft is of no use afterwards, if there is a {@link #segment}.
   *
   * @param frontier that of the present partitions
   * @param staged the entries up to here are history already
   */
  public PartialSwitch(
      KeyView view,
      Exposure exposure,
      Position frontier,
      Position order,
      Position staged,
      Quota quota) {
    var parts = new DraftParts(view, exposure, order);
    work = parts.work();
    heldFields = parts.heldFields();
    whole =
        parts.areAllFree() && parts.free().stream().allMatch(it -> it.last().isBefore(frontier));
    var switched = new ArrayList<Position>();
    for (DraftParts.Part part : parts.free()) {
      if (whole || quota.isSpent() || !part.last().isBefore(frontier)) {
        leavesFreeParts = true;
      } else if (add(view, part, staged, quota)) {
        switched.addAll(part.entries().keySet());
      }
    }
    segment = switched.isEmpty() ? null : rebase(view, switched, staged);
  }

  /** Whether all of the draft is final. It is then left for the key to switch as usual. */
  public boolean isWhole() {
    return whole;
  }

  /** What becomes of the draft, or null if no part switches. */
  public @Nullable Segment segment() {
    return segment;
  }

  public List<Publication.Published> entries() {
    return entries;
  }

  /** Several can be for one row. */
  public List<Publication.RowPatch> rows() {
    return rows;
  }

  public boolean leavesFreeParts() {
    return leavesFreeParts;
  }

  /** How many actions it had to load. */
  public int work() {
    return work;
  }

  /** The fields of the key that an absent partition could still change. */
  public Fields heldFields() {
    return heldFields;
  }

  /** A part switches in one batch. Returns false if it is too large for that. */
  private boolean add(KeyView view, DraftParts.Part part, Position staged, Quota quota) {
    var published = new ArrayList<Publication.Published>();
    var patches = new ArrayList<Publication.RowPatch>();
    var drafted = new WideActions(view::drafted);
    long bytes = 0;
    for (var each : part.entries().entrySet()) {
      RevisionRef ref = each.getValue().ref(view.setting.epoch());
      if (ref != null && staged.isBefore(each.getKey()) && bytes <= QuotaMeter.LIMIT) {
        bytes += Publication.publish(view, each.getKey(), each.getValue(), ref, published);
      }
    }
    for (var each : part.cells().entrySet()) {
      if (!Terms.isRange(each.getKey()) && bytes <= QuotaMeter.LIMIT) {
        DraftRow row = view.draft.row(each.getKey()).only(each.getValue());
        patches.add(FinalRows.patch(row, view.setting, view.history(), view.bench.store, drafted));
        bytes += patches.getLast().chars();
      }
    }
    if (bytes > QuotaMeter.LIMIT) {
      return false;
    }
    quota.spend(bytes);
    entries.addAll(published);
    rows.addAll(patches);
    part.cells().forEach((row, mask) -> HeldCells.add(cells, row, mask));
    return true;
  }

  private Segment rebase(KeyView view, List<Position> switched, Position staged) {
    KeyDraft draft = view.draft;
    var changed = new LinkedHashMap<Position, DraftEntry>();
    for (KeyDraft.Placed placed : draft.entriesAfter(Position.START)) {
      DraftEntry entry = draft.entry(placed.position());
      if (entry != null && !entry.is(DraftEntry.REBASED)) {
        int flags = entry.flags() | DraftEntry.REBASED;
        changed.put(placed.position(), new DraftEntry(entry.address(), flags, entry.steps()));
      }
    }
    switched.forEach(position -> changed.put(position, PUBLISHED));
    var out = new Encoder();
    changed.forEach(
        (position, entry) -> {
          draft.put(position, entry);
          out.position(position).optional(entry, DraftEntry.CODEC.writer());
        });
    return Segment.of(
        draft.key,
        draft.status(staged, view.setting.stageEntries()),
        cells.keySet().stream().map(row -> draft.row(row).mark()).toList(),
        out,
        view.bench.scratch);
  }
}

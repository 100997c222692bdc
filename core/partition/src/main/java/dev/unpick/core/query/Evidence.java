package dev.unpick.core.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.history.Holdings;
import dev.unpick.core.history.Listings;
import dev.unpick.core.history.PastValues;
import dev.unpick.core.history.Terms;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Drafts;
import dev.unpick.core.repair.RepairAttempt;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Cells;
import dev.unpick.model.Enums;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Status;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.OutsideEffect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Published history with a draft laid over it, as one query reads them. */
final class Evidence {
  /** How many writes of a cell to pass in search of a value, before giving up on showing it. */
  private static final int VALUE_STEPS = 64;

  final Parts parts;
  final Outbox outbox;
  final long now;
  final Words words;
  final Budget budget;
  private final Repairs repairs;

  Evidence(Parts parts, Repairs repairs, Outbox outbox, long now) {
    this.parts = parts;
    this.repairs = repairs;
    this.outbox = outbox;
    this.now = now;
    budget = new Budget(parts.staging());
    words = new Words(parts);
  }

  private @Nullable Drafts drafts(Query.Repair repair) {
    RepairAttempt epoch = repair.drafts() ? repairs.of(repair.id()) : null;
    return epoch == null ? null : epoch.drafts();
  }

  /** What a repair does to the action at a position, or null if nothing. */
  @Nullable Touch touch(Query.Repair repair, Position position) {
    Drafts drafts = drafts(repair);
    Revised drafted = drafts == null ? null : drafts.get(position);
    if (drafted != null) {
      return new Touch(drafted, drafted.revisions().size() - 1, true);
    }
    Revised published = parts.history().get(position);
    if (published != null) {
      for (int index = published.revisions().size() - 1; index >= 0; index--) {
        if (repair.id() == 0 || published.revisions().get(index).repair() == repair.id()) {
          return new Touch(published, index, false);
        }
      }
    }
    return null;
  }

  Holdings holdings(Touch touch) {
    long repair = touch.revision().repair();
    RepairAttempt epoch = repairs.of(repair);
    Holdings drafted = epoch == null ? null : epoch.holdingsAt(touch.position());
    return drafted != null
        ? drafted
        : Holdings.ofClosedEpochs(
            parts.staging().store(),
            parts.history().revisions().epochsOf(repair),
            touch.position());
  }

  /** The action at a position, as a repair's draft has it if that is asked for. */
  @Nullable Revised action(Query.Repair repair, Position position) {
    Drafts drafts = drafts(repair);
    return drafts == null ? parts.history().get(position) : drafts.drafted(position);
  }

  /** The action at a position, in history or in any draft. */
  @Nullable Revised anywhere(Position position) {
    Revised found = parts.history().get(position);
    for (long id : openRepairs()) {
      found = found == null ? action(new Query.Repair(id, true), position) : found;
    }
    return found;
  }

  List<Long> openRepairs() {
    return repairs.standing().openRepairs();
  }

  /** A repair's next action with any bit of a {@link Listings} mask. */
  @Nullable Position next(Query.Repair repair, Position after, long mask) {
    RepairAttempt epoch = repairs.of(repair.id());
    boolean listed = epoch != null && (repair.drafts() || epoch.isApplying());
    return Position.earlier(
        parts.listings().next(repair.id(), after, mask),
        epoch != null && listed ? epoch.drafts().next(after, mask) : null);
  }

  @Nullable Position nextDrafted(Query.Repair repair, Position after, long mask) {
    Drafts drafts = drafts(repair);
    return drafts == null ? null : drafts.next(after, mask);
  }

  /** The next action that awaits a decision in a plan, or else in history. */
  @Nullable Position nextUndecided(Query.Repair plan, Position after) {
    return plan.drafts()
        ? nextDrafted(plan, after, Listings.bit(Status.AWAITING_DECISION))
        : parts.listings().nextUndecided(after);
  }

  /** Drafts are indexed as they are made, so this finds their writes too. */
  @Nullable Position previousWriter(RowRef row, long cells, Position before) {
    return parts.history().previous(Terms.row(row), Terms.writes(cells), before);
  }

  /** The same, unless it has expired. */
  @Nullable Position retainedWriter(RowRef row, long cells, Position before) {
    Position writer = previousWriter(row, cells, before);
    return writer != null && isRepairable(writer) ? writer : null;
  }

  /** A cell's right value just before an action, or null if it lies behind too many writes. */
  @Nullable Value valueBefore(Touch touch, RowRef row, int cell) {
    Drafts drafts = drafts(new Query.Repair(touch.revision().repair(), touch.isDraft()));
    long added = 0;
    Position at = touch.position();
    for (int step = 0; step < VALUE_STEPS; step++) {
      budget.spend(1);
      Position earlier = previousWriter(row, Cells.bit(cell), at);
      if (earlier == null) {
        // No draft changes what no retained action wrote.
        Value oldest = new PastValues(row, cell).within(VALUE_STEPS, at, repairs.pastOf(row));
        return oldest == null ? null : oldest.plus(added);
      }
      at = earlier;
      Revised writer = drafts == null ? parts.history().get(at) : drafts.drafted(at);
      Write write = writer == null ? null : writer.current().write(row);
      if (write != null && write.sets(cell)) {
        return write.values().get(cell).plus(added);
      }
      added += write == null ? 0 : write.values().get(cell).count();
    }
    return null;
  }

  OutsideEffect show(EffectView view) {
    return new OutsideEffect(
        view.id().toString(),
        view.repair(),
        view.id().action(),
        view.id().name(),
        parts.service().name(),
        view.kind(),
        view.reference(),
        view.status(),
        null,
        view.sent() == null ? null : parse(view.sent()),
        view.right() == null ? null : parse(view.right()),
        view.decisions().stream()
            .map(
                word ->
                    "%s said %s: %s"
                        .formatted(word.principal(), Enums.word(word.resolution()), word.reason()))
            .reduce(
                view.steps().isEmpty() ? view.note() : view.note() + ". " + view.steps(),
                (note, word) -> note.isEmpty() ? word : note + ". " + word));
  }

  JsonNode parse(String json) {
    budget.spendOn(json);
    return Json.treeOrText(json);
  }

  boolean isRepairable(Position position) {
    return position.clock() >= horizon();
  }

  /** Actions below this clock value have expired. They are on disk for a while, and not shown. */
  long horizon() {
    return repairs.standing().horizon();
  }

  /** An action, unless it has expired. */
  @Nullable Revised retained(Position position) {
    return isRepairable(position) ? parts.history().get(position) : null;
  }
}

package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.partition.CorrectedCalls;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * In a {@linkplain Directive.Redo redo}, goes through the actions that this partition has revised
 * since an epoch. Other partitions may lack what went with those revisions, so each action's inputs
 * are asked for again, and its outputs told again.
 */
final class Recheck {
  private static final long ALL = Long.MAX_VALUE;

  /** Stands among the epochs for the one in which 0.3.0 has published a part of this repair. */
  private static final long DROPPED = 0;

  private static final int MOST_REMEMBERED_ROWS = 16_384;

  private final Parts parts;
  private final Rulings rulings;
  private final Drafts drafts;
  private final RepairQueue queue;
  private final Messenger messenger;
  private final Notices notices;
  private final Findings findings;
  private final Guesses guesses;
  private final OrderTrail trail;
  private final Register<Long> horizon;

  /** Those that are left, and how far the first has been read. */
  private final Register<List<Long>> epochs;

  private final Register<Position> reached;

  /** The clock value up to which the {@link CorrectedCalls} have been asked for, or all. */
  private final Register<Long> corrected;

  /** From where each row's readers have been told, since one notice covers all later changes. */
  private final Map<RowRef, Position> told = new HashMap<>();

  /** The epochs' listings are in the store from this batch on. */
  private long notBefore;

  Recheck(
      Parts parts,
      int space,
      Rulings rulings,
      Drafts drafts,
      RepairQueue queue,
      Messenger messenger,
      Notices notices,
      Findings findings,
      Guesses guesses,
      OrderTrail trail,
      Register<Long> horizon) {
    this.trail = trail;
    this.parts = parts;
    this.rulings = rulings;
    this.drafts = drafts;
    this.queue = queue;
    this.messenger = messenger;
    this.notices = notices;
    this.findings = findings;
    this.guesses = guesses;
    this.horizon = horizon;
    epochs = parts.staging().register(space, Tables.Epoch.RECHECK_EPOCHS, Codec.NUMBERS, List.of());
    reached =
        parts
            .staging()
            .register(space, Tables.Epoch.RECHECK_REACHED, Codec.POSITION, Position.START);
    corrected = parts.staging().register(space, Tables.Epoch.RECHECK_CORRECTED, Codec.NUMBER, ALL);
  }

  void begin(long fromEpoch) {
    var all = new ArrayList<>(parts.history().revisions().keptFrom(fromEpoch));
    if (next(DROPPED, Position.START) != null) {
      all.addFirst(DROPPED);
    }
    epochs.set(List.copyOf(all));
    corrected.set(Math.max(0, horizon.get() - 1));
    notBefore = parts.staging().openBatch();
  }

  /** It asks about parents, which may be of any age. */
  Position lowMark() {
    return isDone() ? Position.END : Position.START;
  }

  /**
   * Whether all that is queued is past where it has got to, or past a position once it is done. A
   * redo then goes on though the queue is full, which live traffic could keep so for ever.
   */
  boolean isBehindTheQueue(Position afterwards) {
    return (isDone() ? afterwards : reached.get()).isBefore(queue.lowMark());
  }

  /** Does a slice, and returns whether there was one. */
  boolean work() {
    if (isDone() || parts.staging().committedBatch() < notBefore) {
      return false;
    }
    var quota = Quota.page(parts.settings().sliceSteps());
    if (corrected.get() != ALL) {
      List<CorrectedCalls.Entry> page =
          CorrectedCalls.after(parts.staging(), corrected.get(), quota);
      page.forEach(
          call -> messenger.send(call.source(), new Message.Resend(call.parent(), call.index())));
      corrected.set(page.isEmpty() ? ALL : page.getLast().parent().clock());
    }
    while (!epochs.get().isEmpty() && !quota.isSpent()) {
      Position after = Position.max(reached.get(), Position.before(horizon.get()));
      Position next = next(epochs.get().getFirst(), after);
      if (next != null) {
        reached.set(next);
      } else if (trail.remind(epochs.get().getFirst(), horizon.get(), quota)) {
        epochs.set(List.copyOf(epochs.get().subList(1, epochs.get().size())));
        reached.set(Position.START);
      }
      Revised revised = next == null ? null : drafts.drafted(next);
      quota.spend(revised == null ? 0 : recheck(revised));
    }
    return true;
  }

  private @Nullable Position next(long epoch, Position after) {
    return epoch == DROPPED
        ? parts.listings().nextWhole(rulings.repair(), after, Cells.ALL)
        : parts.listings().nextOfEpoch(epoch, after, Cells.ALL);
  }

  private boolean isDone() {
    return epochs.get().isEmpty() && corrected.get() == ALL;
  }

  /** Returns about how much it has read. */
  private long recheck(Revised revised) {
    Action action = revised.action();
    Position position = action.position();
    if (action.origin() instanceof Origin.Called call && call.parent().clock() >= horizon.get()) {
      // It counts as withdrawn, unless its parent offers it again.
      guesses.amend(action, new Visit.Offer(null, position.isLive() ? null : action));
      messenger.send(call.source(), new Message.Resend(call.parent(), call.index()));
      Message.Ordered.of(action, call, revised.verdicts().inForce().stream())
          .forEach(order -> messenger.send(call.source(), order));
    }
    // A source that has lost the repair behind a value sees no change in it, and sends no notice.
    revised.current().reads().remotes().forEach(notices::doubt);
    // A dropped epoch has not ended alone, so its key's later actions may not have been visited.
    queue.add(
        action.key(), position, epochs.get().getFirst() == DROPPED ? Visit.REBASED : Visit.PLAIN);
    resend(revised, _ -> true);
    long chars = 0;
    for (Run run : runsOf(revised)) {
      run.writes().forEach(write -> tellReaders(write.row(), position));
      chars += run.loadedChars() + run.outputChars();
    }
    if (action.origin() instanceof Origin.Request && revised.mayHaveAnotherAnswer()) {
      notices.answerChanged(position, revised.answerCells().get(1));
    }
    return chars;
  }

  private void tellReaders(RowRef row, Position from) {
    if (parts.readers().isRead(row.table())
        && from.isBefore(told.getOrDefault(row, Position.END))) {
      if (told.size() == MOST_REMEMBERED_ROWS) {
        told.clear();
      }
      told.put(row, from);
      notices.tellUnknown(row, parts.schema().cells(row.table()), from, parts.clock().read());
    }
  }

  void receive(int from, Message.Resend question) {
    Revised parent = drafts.drafted(question.position());
    if (parent != null) {
      resend(
          parent,
          call -> call.index() == question.index() && parts.catalog().targetOf(call) == from);
    }
  }

  /** Withdraws the calls that an action once made, and offers those that it makes now. */
  private void resend(Revised parent, Predicate<Call> wanted) {
    List<Call> standing = parent.current().calls().stream().filter(wanted).toList();
    var former = new LinkedHashSet<Call>();
    for (Run run : runsOf(parent)) {
      run.calls().stream().filter(wanted).forEach(call -> former.add(call.withInput("")));
    }
    standing.forEach(call -> former.remove(call.withInput("")));
    former.forEach(call -> findings.amend(new Finding.Amended(parent.action(), call, true)));
    standing.forEach(call -> findings.amend(new Finding.Amended(parent.action(), call, false)));
  }

  private static List<Run> runsOf(Revised revised) {
    var runs = new ArrayList<>(List.of(revised.action().run()));
    revised.revisions().forEach(revision -> runs.add(revision.run()));
    return runs;
  }
}

package dev.unpick.core.repair;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each add that an epoch takes back with one later request that added its exact opposite.
 * Such a request may have been a fix by hand, so it counts as having read its counters.
 *
 * <p>An add that is taken back is a debt, and the next such request that has paid none pays it.
 * Requests are found by their amounts, so a counter's other adds cost nothing.
 */
final class HandFixes {
  private final Desk desk;
  private final History history;

  /** Both are listed under the term of the requests that pay. */
  private final Timelines<Long, Boolean> debts;

  /** With the number of debts that each leaves open. */
  private final Timelines<Long, Long> payments;

  HandFixes(Desk desk, int space) {
    this.desk = desk;
    history = desk.parts().history();
    debts = new Timelines<>(desk.parts().staging(), space, 'H', Encoder::fixed, Timelines.NO_VALUE);
    payments = new Timelines<>(desk.parts().staging(), space, 'J', Encoder::fixed, Codec.NUMBER);
  }

  /** An action's draft has been replaced. */
  void redrafted(Revised stored, @Nullable Draft old, @Nullable Draft draft) {
    if (takesBack(old) == takesBack(draft)) {
      return;
    }
    Position position = stored.action().position();
    for (Add add : Add.of(stored.current())) {
      long term = Terms.requested(add.opposite());
      if (takesBack(draft)) {
        debts.put(term, position, Terms.PRESENT, true);
      } else {
        debts.remove(term, position);
      }
      queueNext(term, position);
    }
  }

  /** Whoever undoes an action by a decision has seen what it did. */
  private static boolean takesBack(@Nullable Draft draft) {
    Revision revision = draft == null ? null : draft.revision();
    return revision != null
        && revision.run().isCancelled()
        && (revision.verdict() == null || revision.verdict().choice() != Ruling.Choice.UNDO);
  }

  /** Lets an action pay what is open before it. Returns the change behind a debt that it pays. */
  Trigger.@Nullable Read pair(Action action) {
    Position position = action.position();
    List<Add> adds = Add.requested(action.origin(), action.run());
    Trigger.Read paid = null;
    for (Add add : adds) {
      long term = Terms.requested(add);
      long open = openBefore(term, position);
      // Records of release 0.3.0 are not indexed by amount, so they could not be paid one for one.
      open = open > 0 && position.equals(history.ceiling(term, Terms.PRESENT, position)) ? open : 0;
      if (Math.max(0, open - 1) != leftOpen(term, position)) {
        queueNext(term, position);
      }
      if (open > 0) {
        payments.put(term, position, Terms.PRESENT, open - 1);
        Position debt =
            Objects.requireNonNull(debts.previous(term, position, Terms.PRESENT)).position();
        paid = new Trigger.Read(desk.parts().id(), add.row(), add.cell(), debt.successor());
      } else if (payments.get(term, position) != null) {
        payments.remove(term, position);
      }
    }
    if (paid != null) {
      Run reader = action.run().withReads("", counters(adds));
      history.index(action, reader, _ -> Value.Missing.ABSENT);
    }
    return paid;
  }

  /** The counters that a live run counts as reading, without their values. None unless it pays. */
  List<Reads.Local> impliedReads(Origin origin, Run run) {
    List<Add> adds = Add.requested(origin, run);
    return adds.stream().anyMatch(add -> openBefore(Terms.requested(add), Position.END) > 0)
        ? counters(adds).rows()
        : List.of();
  }

  private static Reads counters(List<Add> adds) {
    return new Reads(
        adds.stream().map(add -> add.read(Cells.EMPTY)).toList(), List.of(), List.of(), List.of());
  }

  private long openBefore(long term, Position position) {
    if (debts.isEmpty(term)) {
      return 0;
    }
    Position previous = history.previous(term, Terms.PRESENT, position);
    long open = previous == null ? 0 : leftOpen(term, previous);
    var debt = debts.next(term, previous == null ? Position.START : previous, Terms.PRESENT);
    for (; debt != null && debt.position().isBefore(position); open++) {
      debt = debts.next(term, debt.position(), Terms.PRESENT);
    }
    return open;
  }

  private long leftOpen(long term, Position position) {
    var payment = payments.get(term, position);
    return payment == null ? 0 : payment.value();
  }

  private void queueNext(long term, Position after) {
    Position next = history.next(term, Terms.PRESENT, after);
    if (next != null) {
      desk.queue().add(next, Visit.PLAIN);
    }
  }
}

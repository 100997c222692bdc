package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.question.QuestionLists;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Tables;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;

/**
 * Lists the orders that find no action. An order names its action by a position, which a restore
 * can lose, and a call that only a plan has made may no longer be made. One is listed until a draft
 * has its action.
 */
final class MissedOrders {
  private final History history;
  private final QuestionLists questions;
  private final Rulings rulings;
  private final Drafts drafts;

  /** By the name of their position, the orders whose actions history lacks. */
  private final StateTable<Position, VerdictLog> watched;

  private final Register<Boolean> watching;

  MissedOrders(
      History history,
      QuestionLists questions,
      Staging staging,
      int space,
      Rulings rulings,
      Drafts drafts) {
    this.history = history;
    this.questions = questions;
    this.rulings = rulings;
    this.drafts = drafts;
    watched = staging.table(space, Tables.Epoch.WATCHED_ORDERS, Keys::of, HistoryCodec.VERDICTS);
    watching = staging.register(space, Tables.Epoch.WATCHING_ORDERS, RepairAttempt.FLAG, false);
  }

  /** Takes the verdicts of a brief, which may be a repeated one. */
  void take(List<VerdictLog.Entry> orders, long horizon) {
    for (VerdictLog.Entry order : orders) {
      Position position = order.verdict().action().position();
      if (position.clock() >= horizon
          && mayMissUnseen(order.verdict())
          && history.get(position) == null) {
        watching.set(true);
        watchAt(position, order);
      }
    }
  }

  private void watchAt(Position position, VerdictLog.Entry order) {
    var all = new LinkedHashSet<>(ordersAbout(position));
    if (all.add(order)) {
      watched.put(position.name(), new VerdictLog(List.copyOf(all)));
    }
    review(position, drafts.action(position) != null);
  }

  private static boolean mayMissUnseen(Ruling.Verdict verdict) {
    return verdict.choice() == Ruling.Choice.UNDO || verdict.edits();
  }

  /** The action at a position has another draft, or none. */
  void redrafted(Position position) {
    if (!watching.get()) {
      return;
    }
    Action action = drafts.action(position);
    review(position, action != null);
    if (action != null) {
      history.placesOf(action.home().position()).forEach(place -> review(place, true));
    }
  }

  private void review(Position place, boolean found) {
    var question = new Question.Key(rulings.repair(), Question.Kind.MISSED_ORDER, "");
    for (VerdictLog.Entry order : ordersAbout(place)) {
      ActionId named = order.verdict().action();
      String note =
          "Repair %d was to %s it"
              .formatted(order.repair(), order.verdict().edits() ? "amend" : "undo");
      if (found
          || rulings.placesOf(named.position()).stream()
              .anyMatch(each -> drafts.action(each) != null)) {
        questions.remove(question, named, note);
      } else {
        questions.add(question, named, note);
      }
    }
  }

  private List<VerdictLog.Entry> ordersAbout(Position position) {
    return Objects.requireNonNullElse(watched.get(position.name()), VerdictLog.NONE).entries();
  }
}

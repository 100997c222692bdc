package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Losses;
import dev.unpick.core.link.Posting;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.SentPostings;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.OrderedCall;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Tables;

/**
 * In a {@linkplain Directive.Redo redo}, finds what this partition still has of the histories that
 * others have lost. Its reads of them are checked, postings from them are undone, and postings to
 * them are sent again.
 */
final class LossScan {
  private final Parts parts;
  private final Rulings rulings;
  private final RepairQueue queue;
  private final Messenger messenger;
  private final Notices notices;
  private final Repairs.Host host;

  /** How far this partition's actions have been read, or the end, and the last that needs to be. */
  private final Register<Position> actions;

  private final Register<Long> lastClock;

  /** The same for its {@link SentPostings}. */
  private final Register<Position> postings;

  /** All of those are in the store from this batch on. */
  private long notBefore;

  LossScan(
      Parts parts,
      int space,
      Rulings rulings,
      RepairQueue queue,
      Messenger messenger,
      Notices notices,
      Repairs.Host host) {
    this.parts = parts;
    this.rulings = rulings;
    this.queue = queue;
    this.messenger = messenger;
    this.notices = notices;
    this.host = host;
    actions =
        parts
            .staging()
            .register(space, Tables.Epoch.LOSS_SCAN_ACTIONS, Codec.POSITION, Position.END);
    lastClock = parts.staging().register(space, Tables.Epoch.LOSS_SCAN_CLOCK, Codec.NUMBER, 0L);
    postings =
        parts
            .staging()
            .register(space, Tables.Epoch.LOSS_SCAN_POSTINGS, Codec.POSITION, Position.END);
  }

  /** Call it when the rulings have come. */
  void begin(long horizon) {
    if (!rulings.losses().isEmpty()) {
      parts.loss().redoing(rulings.repair(), rulings.losses(), horizon);
      listEarlierLosses();
      HistoryLost all = rulings.losses().values().stream().reduce(HistoryLost::plus).orElseThrow();
      actions.set(Position.before(Math.max(horizon, all.afterClock())));
      postings.set(actions.get());
      // This partition may have yet to hear from their new leaders, and would trust a lost receipt.
      rulings.losses().keySet().forEach(parts.coverage()::forget);
      lastClock.set(parts.clock().read());
      notBefore = parts.staging().openBatch();
    }
  }

  /** What a person says of a kind counts in every partition, and for each of its losses. */
  private void listEarlierLosses() {
    HistoryLost latest = rulings.losses().get(parts.id());
    for (Losses redone : parts.loss().redone().byRepair().values()) {
      HistoryLost earlier = redone.byPartition().get(parts.id());
      if (earlier != null && (latest == null || !latest.covers(earlier))) {
        list(
            "had an earlier loss, %s. What you say that receivers hold must cover that too"
                .formatted(earlier.describe()));
      }
    }
  }

  private void list(String note) {
    var question = new Question.Key(rulings.repair(), Question.Kind.HISTORY_LOST, "");
    parts.questions().add(question, null, parts.catalog().groupName(parts.id()) + " " + note);
  }

  Position lowMark() {
    return Position.min(actions.get(), postings.get());
  }

  /** Does a slice, and returns whether there was one. */
  boolean work() {
    if (lowMark().equals(Position.END) || parts.staging().committedBatch() < notBefore) {
      return false;
    }
    var quota = Quota.page(parts.settings().sliceSteps());
    Position last = Position.END;
    if (!postings.get().equals(Position.END)) {
      for (Posting posting : SentPostings.after(parts.staging(), postings.get(), quota)) {
        last = posting.ran();
        if (mayBeLost(last.partition(), last)) {
          messenger.send(last.partition(), new Message.Repost(posting));
        }
      }
      postings.set(last);
      return true;
    }
    long after = actions.get().clock() - (actions.get().partition() == parts.id() ? 0 : 1);
    for (byte[] record : parts.staging().store().records(after, quota)) {
      Action action = HistoryCodec.ACTION.decode(record);
      last = action.position();
      check(action);
    }
    actions.set(last.clock() >= lastClock.get() ? Position.END : last);
    return true;
  }

  private void check(Action action) {
    for (Reads.Remote read : action.run().reads().remotes()) {
      // However old the read, its source may have lost the note of this reader. Asking renews that.
      if (mayBeLost(read.partition(), action.position()) && !isEmptied(read.partition())) {
        notices.doubt(read);
        queue.add(action.key(), action.position(), Visit.PLAIN);
      }
    }
    if (action.origin() instanceof Origin.Request request
        && request.sender() instanceof ActionId(int sender, Position position)
        && position.isLive()
        && mayBeLost(sender, position)) {
      messenger.send(sender, new Message.Sender(action.position(), position, false));
    }
  }

  /** All its readers would be asked about, and none has any value to run on. */
  private boolean isEmptied(int partition) {
    return lossOf(partition).startedEmpty();
  }

  private boolean mayBeLost(int partition, Position position) {
    // No stamp goes with a posting or a receipt, so a lost clock may have been past the loss's end.
    return rulings.losses().containsKey(partition)
        && position.clock() > lossOf(partition).afterClock();
  }

  private HistoryLost lossOf(int partition) {
    return rulings.losses().getOrDefault(partition, HistoryLost.NONE);
  }

  void receive(int from, Message.Sender message) {
    if (message.isLost()) {
      var orphan = new ActionId(parts.id(), message.position());
      host.requestVerdict(Ruling.Verdict.orphaned(orphan, isEmptied(from)));
    } else if (parts.history().live(message.sender()) == null) {
      messenger.send(from, new Message.Sender(message.position(), message.sender(), true));
    }
  }

  /** Whether an action, or one that led to it, may be lost. */
  boolean beginBefore(Position action) {
    return rulings.losses().keySet().stream().anyMatch(partition -> mayBeLost(partition, action));
  }

  /** This partition lacks the caller of a call that has led to an undo or an amendment. */
  void listIfItsCallerIsLost(OrderedCall call) {
    if (call.parent().isLive() && mayBeLost(parts.id(), call.parent())) {
      parts
          .questions()
          .add(
              new Question.Key(rulings.repair(), Question.Kind.MISSED_ORDER, ""),
              call.named(),
              "Repair %d had an order about it, and %s, which had led to it, is lost"
                  .formatted(call.repair(), new ActionId(parts.id(), call.parent())));
    }
  }

  void receive(Message.Repost message) {
    host.repost(message.posting());
  }
}

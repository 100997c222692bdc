package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.replay.Message;
import dev.unpick.model.Position;

/** One epoch's part in putting right what a resume or a restore loses, now or later. */
record Redoing(Recheck recheck, LossScan losses, OrderTrail trail, OrphanedOrders orphans)
    implements WorkSource {
  void begin(Directive.Redo redo, long horizon) {
    recheck.begin(redo.fromEpoch());
    losses.begin(horizon);
  }

  @Override
  public Position lowMark() {
    return Position.min(recheck.lowMark(), losses.lowMark());
  }

  @Override
  public boolean work(boolean queueIsFull) {
    return (!queueIsFull || recheck.isBehindTheQueue(losses.lowMark()))
        && (recheck.work() || losses.work());
  }

  void receive(int from, Message.AboutLoss message) {
    switch (message) {
      case Message.Resend question -> recheck.receive(from, question);
      case Message.Ordered ordered -> trail.receive(ordered, losses);
      case Message.Reminder reminder -> orphans.remindedOf(reminder.call());
      case Message.Sender sender -> losses.receive(from, sender);
      case Message.Repost repost -> losses.receive(repost);
    }
  }
}

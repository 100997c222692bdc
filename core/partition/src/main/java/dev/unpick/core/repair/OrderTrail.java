package dev.unpick.core.repair;

import dev.unpick.core.Settings;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.OrderedCall;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Arrays;

/**
 * A caller's notes of the calls that one epoch's orders were about. They stay with the epoch's
 * revisions, so that a redo can tell a callee which has lost such a call.
 */
final class OrderTrail {
  /**
   * Each takes a round trip, and a chain of live calls can have any length. A redo goes on as far
   * as its losses reach.
   */
  private static final int MOST_CALLERS = 64;

  private final Settings settings;
  private final Staging staging;
  private final Drafts drafts;
  private final Messenger messenger;
  private final StateTable<CallKey, OrderedCall> notes;
  private final Register<Boolean> hasNotes;

  /** The last note of a closed epoch that has been told again, or empty. */
  private final Register<byte[]> reminded;

  OrderTrail(Settings settings, Staging staging, long epoch, Drafts drafts, Messenger messenger) {
    this.settings = settings;
    this.staging = staging;
    this.drafts = drafts;
    this.messenger = messenger;
    notes =
        staging.table(
            Spaces.ofRevisions(epoch),
            Tables.Revisions.ORDER_TRAIL,
            CallKey::bytes,
            OrderedCall.CODEC);
    hasNotes =
        staging.register(
            Spaces.ofEpoch(epoch), Tables.Epoch.HAS_ORDER_TRAIL, RepairAttempt.FLAG, false);
    reminded =
        staging.register(Spaces.ofEpoch(epoch), Tables.Epoch.REMINDED, Codec.BYTES, new byte[0]);
  }

  boolean hasNotes() {
    return hasNotes.get();
  }

  /** A call that runs again makes its own calls anew, so the note goes on to the next caller. */
  void receive(Message.Ordered message, LossScan losses) {
    OrderedCall call = message.call();
    var key = new CallKey(call.parent(), call.index());
    Action parent = drafts.action(call.parent());
    if (parent == null) {
      losses.listIfItsCallerIsLost(call);
    }
    if (parent == null || notes.get(key) != null) {
      return;
    }
    notes.put(key, call);
    hasNotes.set(true);
    if (parent.origin() instanceof Origin.Called origin
        && (message.callers() < MOST_CALLERS || losses.beginBefore(origin.parent()))) {
      var above = OrderedCall.of(parent, origin, call.named(), call.repair());
      messenger.send(
          origin.source(), new Message.Ordered(message.position(), above, message.callers() + 1));
    }
  }

  /** Tells the callees of some more of a closed epoch's notes. Returns whether that was all. */
  boolean remind(long closed, long horizon, Quota quota) {
    byte[] last = reminded.get();
    byte[] from =
        last.length == 0
            ? new byte[] {Tables.Revisions.ORDER_TRAIL}
            : Arrays.copyOf(last, last.length + 1);
    var entries =
        staging
            .store()
            .entries(
                Spaces.ofRevisions(closed),
                from,
                new byte[] {Tables.Revisions.ORDER_TRAIL + 1},
                settings.sliceSteps());
    while (entries.hasNext() && !quota.isSpent()) {
      var entry = entries.next();
      OrderedCall call = OrderedCall.CODEC.decode(entry.value());
      if (call.ran().isLive() && call.parent().clock() >= horizon) {
        messenger.send(call.ran().partition(), new Message.Reminder(call));
      }
      reminded.set(entry.key());
      quota.spend(entry.bytes());
    }
    if (!entries.hasNext()) {
      reminded.set(new byte[0]);
    }
    return !entries.hasNext();
  }
}

package dev.unpick.core.repair;

import dev.unpick.core.exec.Program;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.WaitingCalls;
import dev.unpick.core.replay.Message;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Writes final amendments into the calls that still wait, so that the repair need not stay open
 * until they can run. They would have run in that form anyway.
 */
final class StuckCalls {
  /** Most calls run by themselves well within this. */
  private static final long PAUSE_MICROS = 1_000_000;

  private final Parts parts;
  private final Rulings rulings;
  private final Amendments amendments;
  private final Queue<Delivery.Lane> due = new ArrayDeque<>();

  /** By lane, the number of the last call that needs no more looks. */
  private final Map<Delivery.Lane, Long> passed = new HashMap<>();

  private long begunAt;

  StuckCalls(Parts parts, Amendments amendments, Rulings rulings) {
    this.rulings = rulings;
    this.parts = parts;
    this.amendments = amendments;
  }

  /** One slice. Returns whether it did anything. */
  boolean work(Position frontier, long now) {
    begunAt = amendments.isEmpty() ? now : begunAt;
    if (due.isEmpty() && Math.abs(now - begunAt) >= PAUSE_MICROS) {
      begunAt = now;
      due.addAll(amendments.lanes());
      passed.keySet().retainAll(amendments.lanes());
    }
    boolean any = !due.isEmpty();
    var quota = Quota.page(parts.settings().sliceSteps());
    while (!due.isEmpty() && !quota.isSpent()) {
      Delivery.Lane lane = due.element();
      WaitingCalls.Waiting next = parts.waiting().after(lane, passed.getOrDefault(lane, 0L));
      quota.spend(next == null ? 0 : next.delivery().input().length());
      if (next == null || !next.delivery().cause().isBefore(frontier)) {
        due.remove();
        continue;
      }
      passed.put(lane, next.number());
      Message.CallChange amendment = amendments.latestFor(next.delivery());
      if (amendment != null && isSurelyNoFact(next.delivery())) {
        parts.waiting().correct(next, amendment.input(), rulings.repair());
        amendments.settled(next.delivery());
      }
    }
    return any;
  }

  /** A fact must run as it was sent, and be asked about. */
  private boolean isSurelyNoFact(Delivery call) {
    String sent = call.inputUnlessWithdrawn();
    return sent == null
        || (parts.code().active() != null
            && parts.code().forCall(call.handler(), sent, call.key())
                instanceof Program.Handled<?> it
            && !it.isFact());
  }
}

package dev.unpick.core.query;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.attach.Lag;
import dev.unpick.core.attach.UnexplainedWrites;
import dev.unpick.core.outbox.Gate;
import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.WaitingCalls;
import dev.unpick.core.state.QueueSample;
import dev.unpick.model.Position;
import dev.unpick.model.api.Query;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.view.Backlogs;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures what waits in a partition, when asked. Nothing is kept up for it meanwhile. */
final class Queues {
  /** Each costs a record's read. */
  private static final int DECISIONS_EXAMINED = 16;

  private static final int CALLS_EXAMINED = 1024;

  private Queues() {}

  static Query.Queues measure(Evidence evidence) {
    var outbox = new QueueSample(evidence.now);
    var failing = new QueueSample(evidence.now);
    String failure = evidence.outbox.views().sample(outbox, failing, evidence.now);
    var decisions = new QueueSample(evidence.now);
    evidence.outbox.views().sampleAwaitingDecision(decisions);
    sampleDecisions(evidence, decisions);
    Gate gate = evidence.outbox.gate();
    Gate.Obstacle obstacle = gate.obstacle();
    return new Query.Queues(
        outbox.result(),
        failing.result().seconds(),
        failure,
        inbox(evidence.parts.waiting(), evidence.now),
        decisions.result(),
        evidence.outbox.holds().count(Backlogs.MOST_COUNTED),
        TimeUnit.MICROSECONDS.toSeconds(gate.shutMicros()),
        obstacle == null ? "" : obstacle.reason(),
        Lag.seconds(evidence.parts.staging().store(), evidence.now),
        Lag.unrecorded(evidence.parts.staging().store()),
        UnexplainedWrites.count(evidence.parts.staging().store()),
        evidence.outbox.everParked() + evidence.parts.listings().askedLive(),
        erasures(evidence.parts.erased(), evidence.now));
  }

  private static Query.Waiting erasures(ErasedKeys erased, long now) {
    List<Long> live = erased.progress().live();
    long since =
        live.stream()
            .filter(stamp -> requireNonNull(erased.progress().of(stamp)).left() > 0)
            .findFirst()
            .orElse(now);
    return new Query.Waiting(
        live.size(), TimeUnit.MICROSECONDS.toSeconds(Math.max(0, now - since)), 0);
  }

  private static Query.Waiting inbox(WaitingCalls calls, long now) {
    var sample = new QueueSample(now);
    sample.count(calls.count());
    Origin.Called oldest = calls.count() == 0 ? null : calls.oldestCall(CALLS_EXAMINED);
    if (oldest != null) {
      sample.since(oldest.parent().clock());
    }
    return sample.result();
  }

  private static void sampleDecisions(Evidence evidence, QueueSample sample) {
    Parts parts = evidence.parts;
    sample.count(parts.listings().countUndecided(Backlogs.MOST_COUNTED));
    Position at = Position.START;
    for (int seen = 0;
        seen < DECISIONS_EXAMINED
            && !evidence.budget.isSpent()
            && (at = parts.listings().nextUndecided(at)) != null;
        seen++) {
      Revised action = parts.history().get(at);
      if (action != null) {
        sample.madeBy(action.standing().repair(), at);
      }
    }
  }
}

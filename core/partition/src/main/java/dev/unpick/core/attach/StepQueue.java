package dev.unpick.core.attach;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that wait for the adapter to come for them. A new leader's outbox makes them anew.
 */
public final class StepQueue {

  private static final Outcome NOT_FETCHED =
      Outcome.notSent("No adapter has come for it. Is `unpick attach run` running?", 0);

  private final Outbox outbox;
  private final ArrayDeque<Attempt> waiting = new ArrayDeque<>();
  private final Map<EffectId, Attempt> fetched = new LinkedHashMap<>();

  public StepQueue(Outbox outbox) {
    this.outbox = outbox;
  }

  public void add(Attempt attempt) {
    waiting.add(attempt);
  }

  /**
   * The database remembers the keys of steps that this partition has lost, and may have reversed
   * them since. So each loss gives the steps new keys, and one that is done again does no harm.
   */
  public Synced.@Nullable Step take(long lossFoundAt, long now) {
    tick(now);
    Attempt attempt = waiting.poll();
    if (attempt == null) {
      return null;
    }
    fetched.put(attempt.effect(), attempt);
    return new Synced.Step(
        attempt.effect().toString(),
        attempt.number(),
        outbox.views().repairOf(attempt.effect()),
        attempt.key() + "@" + lossFoundAt,
        attempt.verb() == Attempt.Verb.VOID,
        Json.read(attempt.payload(), Attached.Stands.class));
  }

  /** Otherwise the outbox would wait over a minute for the steps of an adapter that has gone. */
  public void giveUpOnFetched(long now) {
    fetched
        .values()
        .forEach(
            attempt ->
                outbox.submit(attempt.ended(Outcome.unknown("The adapter started again")), now));
    fetched.clear();
  }

  public void end(Sync.Ended step, long now) {
    fetched.remove(EffectId.parse(step.effect()));
    outbox.submit(
        new OutboxCommand.Attempted(
            EffectId.parse(step.effect()), step.attempt(), step.outcome(), null),
        now);
  }

  public void tick(long now) {
    while (!waiting.isEmpty() && waiting.element().notAfterMicros() < now) {
      outbox.submit(waiting.remove().ended(NOT_FETCHED), now);
    }
  }
}

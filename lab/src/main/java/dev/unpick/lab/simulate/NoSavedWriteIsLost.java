package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Batch;
import dev.unpick.node.http.Exchange;
import dev.unpick.testkit.MemoryCluster;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Promise 1. An answered request is in the record, once, and a retry gets its first answer. A read
 * sees every write that was answered before it began.
 */
final class NoSavedWriteIsLost implements Checker {
  private final MemoryCluster cluster;
  private final Map<String, Action> recorded = new HashMap<>();
  private final Map<String, Long> firstAnsweredAt = new HashMap<>();

  /** For each partition, by the true time of an answer, the latest action answered by then. */
  private final Map<Integer, NavigableMap<Long, Long>> answered = new HashMap<>();

  NoSavedWriteIsLost(MemoryCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append append : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(append.bytes());
      if (action.origin() instanceof Origin.Request request && !action.isErasure()) {
        Action earlier = recorded.put(request.idempotencyKey(), action);
        require(earlier == null, () -> "One request ran twice: " + earlier + " and " + action);
      }
    }
  }

  /** What a majority has lost is beyond the promise. */
  @Override
  public void wentBack(int group, long lastClock) {
    recorded
        .values()
        .removeIf(
            action ->
                action.position().partition() == group && action.position().clock() > lastClock);
    firstAnsweredAt.keySet().retainAll(recorded.keySet());
    answered.remove(group);
  }

  @Override
  public void answered(Exchange exchange) {
    NavigableMap<Long, Long> clocks =
        answered.computeIfAbsent(exchange.partition(), _ -> new TreeMap<>(Map.of(0L, 0L)));
    if (exchange.command() instanceof Command.Write write) {
      checkWrite(exchange, write, clocks);
    } else if (exchange.reply() instanceof Reply.Read read) {
      long seen = clocks.headMap(exchange.sentAt(), false).lastEntry().getValue();
      require(read.receipt().clock() >= seen, () -> "A read missed " + seen + ": " + exchange);
    }
  }

  private void checkWrite(Exchange exchange, Command.Write write, NavigableMap<Long, Long> clocks) {
    Action action = recorded.get(write.idempotencyKey());
    ActionId id =
        switch (exchange.reply()) {
          case Reply.Done done -> done.action();
          case Reply.Refused refusal -> refusal.action();
          default -> throw new Violation(getClass(), "Not an answer to a write: " + exchange);
        };
    long now = cluster.timeline().now();
    if (id == null) {
      Problem problem = ((Reply.Refused) exchange.reply()).problem();
      boolean isRetry =
          firstAnsweredAt.getOrDefault(write.idempotencyKey(), now) < exchange.sentAt();
      require(
          !isRetry || problem.retryable(),
          () -> "A retry did not get its first answer: " + exchange);
      return;
    }
    require(
        action != null && matches(action, id, exchange.reply()),
        () -> exchange + " is recorded as " + action);
    firstAnsweredAt.putIfAbsent(write.idempotencyKey(), now);
    clocks.put(now, Math.max(id.position().clock(), clocks.lastEntry().getValue()));
  }

  private static boolean matches(Action action, ActionId id, Reply reply) {
    return action.position().equals(id.position())
        && (reply instanceof Reply.Done done
            ? action.run().isDone() && action.run().answer().equals(done.answer())
            : !action.run().isDone());
  }

  /** Other checkers pass over what a repair says has expired. */
  @Override
  public void repairDone(RepairView repair) {
    var kept =
        Duration.of(cluster.timeline().now() - repair.expiredBeforeMicros(), ChronoUnit.MICROS);
    require(
        kept.plusMinutes(1).compareTo(cluster.settings().retention()) > 0,
        () -> "History has expired early, says repair " + repair.id());
  }
}

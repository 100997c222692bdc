package dev.unpick.node.replica;

import dev.unpick.connectors.Connectors;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.OutboxCommand.Attempted;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.ReplySink;
import dev.unpick.node.transport.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Carries out released attempts, each once, and reports back to whoever leads their partition by
 * then. The outboxes' windows bound how many are open.
 */
final class Dispatcher {
  // A report that is lost can cost a person's decision, so it is worth some persistence.
  private static final int MAX_REPORT_TRIES = 50;
  private static final long RETRY_MILLIS = 100;

  private final Connectors connectors;
  private final Router router;
  private final SteadyClock clock;
  private final AtomicInteger open = new AtomicInteger();
  private volatile boolean closed;

  Dispatcher(Connectors connectors, Router router, SteadyClock clock) {
    this.clock = clock;
    this.connectors = connectors;
    this.router = router;
  }

  void dispatch(int group, List<Attempt> attempts, BooleanSupplier leads) {
    open.addAndGet(attempts.size());
    Map<Integer, List<Attempt>> inside = new TreeMap<>();
    for (Attempt attempt : attempts) {
      switch (attempt.target()) {
        case Attempt.Outside _ ->
            connectors.dispatch(attempt, leads, ended -> report(group, List.of(ended), 1));
        case Attempt.Inside target ->
            inside.computeIfAbsent(target.partition(), _ -> new ArrayList<>()).add(attempt);
      }
    }
    inside.forEach((partition, batch) -> invoke(group, partition, batch));
  }

  boolean isBusy() {
    return open.get() > 0;
  }

  /** Gives open attempts a while to finish and be reported. */
  void close(Duration grace) {
    Waiting.until(() -> open.get() == 0, grace);
    connectors.close();
    Waiting.until(() -> open.get() == 0, Duration.ofMillis(500));
    closed = true;
  }

  private void invoke(int group, int partition, List<Attempt> attempts) {
    long now = clock.micros();
    List<Attempt> timely = new ArrayList<>();
    List<Attempted> ended = new ArrayList<>();
    for (Attempt attempt : attempts) {
      if (now <= attempt.notAfterMicros()) {
        timely.add(attempt);
      } else {
        ended.add(attempt.ended(Outcome.notStarted()));
      }
    }
    List<Command.Invoke> calls =
        timely.stream().map(it -> it.invocation((Attempt.Inside) it.target())).toList();
    var _ =
        router
            .execute(partition, calls, ReplySink.NONE)
            .thenAccept(
                replies -> {
                  for (int i = 0; i < replies.size(); i++) {
                    Attempt attempt = timely.get(i);
                    ended.add(attempt.answered((Attempt.Inside) attempt.target(), replies.get(i)));
                  }
                  report(group, ended, 1);
                });
  }

  private void report(int group, List<Attempted> ended, int tries) {
    var _ =
        router
            .execute(group, ended, ReplySink.NONE)
            .thenAccept(
                replies -> {
                  if (replies.stream().anyMatch(Dispatcher::isRetryable)
                      && tries < MAX_REPORT_TRIES
                      && !closed) {
                    CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(() -> report(group, ended, tries + 1));
                  } else {
                    open.addAndGet(-ended.size());
                  }
                });
  }

  private static boolean isRetryable(Reply reply) {
    return reply instanceof Reply.Refused refused && refused.problem().retryable();
  }
}

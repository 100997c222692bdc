package dev.unpick.cli.mirror;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.api.Refusal;
import dev.unpick.postgres.Postgres;
import dev.unpick.terminal.Terminal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs a mirror for each selected service, also for those that a deployment adds meanwhile. */
final class Mirrors {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(2);

  private final Mirror.Source source;
  private final Postgres postgres;
  private final Terminal terminal;

  /** The services whose tables have another history's rows: until their next try, and ever. */
  private final Set<String> waiting = new HashSet<>();

  private final Set<String> reported = new HashSet<>();

  Mirrors(Mirror.Source source, Postgres postgres, Terminal terminal) {
    this.source = source;
    this.postgres = postgres;
    this.terminal = terminal;
  }

  /** Returns how many changes were written, which it does only with {@code once}. */
  long run(List<String> names, boolean once, boolean recopy)
      throws ExecutionException, InterruptedException, SQLException {
    Schema schema = source.schema();
    var selection = new Selection(names, schema);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      CompletionService<Long> finished = new ExecutorCompletionService<>(threads);
      try {
        Set<String> started = new HashSet<>();
        long changes = 0;
        int ended = 0;
        do {
          boolean late = !started.isEmpty();
          for (String service : selection.services(schema)) {
            if (started.add(service)) {
              var mirror = new Mirror(source, postgres, selection, service, terminal, threads);
              var _ =
                  finished.submit(
                      () -> once ? mirror.catchUp(recopy) : mirror.follow(recopy, late));
            }
          }
          Future<Long> done = finished.poll(LOOK_AGAIN.toMillis(), TimeUnit.MILLISECONDS);
          if (done != null) {
            try {
              changes += done.get();
              ended++;
            } catch (ExecutionException e) {
              setAside(e, once ? Set.of() : started);
            }
          } else if (!once) {
            schema = newerThan(schema);
            started.removeAll(waiting);
            waiting.clear();
          }
        } while (ended < started.size());
        return changes;
      } finally {
        threads.shutdownNow();
        postgres.close();
      }
    }
  }

  /**
   * A service that began again after a restore may have its last rows here. It is tried again until
   * they have been dropped, unless all the running services are like that.
   */
  private void setAside(ExecutionException failure, Set<String> running) throws ExecutionException {
    Throwable cause = failure.getCause();
    if (cause == null || !(cause.getCause() instanceof Origins.Foreign one)) {
      throw failure;
    }
    waiting.add(one.service);
    if (waiting.containsAll(running)) {
      throw failure;
    }
    if (reported.add(one.service)) {
      terminal.say(one.service + ": stopped. " + cause.getMessage());
    }
  }

  private Schema newerThan(Schema known) {
    try {
      return source.schema();
    } catch (Refusal refusal) {
      if (!refusal.problem().retryable()) {
        throw refusal;
      }
      return known; // Each service's mirror reports the outage.
    }
  }
}

package dev.unpick.cli.mirror;

import dev.unpick.client.wire.Schema;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.view.FeedPage;
import dev.unpick.postgres.Postgres;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Follows one service's feed into PostgreSQL. It fetches a page while it writes the one before. */
final class Mirror {
  /** A row that changes often is written once in this time, and a quiet cluster is left alone. */
  private static final Duration POLL = Duration.ofMillis(200);

  private static final Duration RETRY = Duration.ofSeconds(1);

  /** A node waits out an election for each page, so these many mean that a partition is down. */
  private static final int SILENT_PAGES = 5;

  /** What a mirror needs of a cluster. Several threads call it. */
  interface Source {
    Schema schema();

    FeedPage feed(String service, @Nullable String cursor);
  }

  private record Fetched(FeedPage page, Instant asked) {}

  private final Source source;
  private final Postgres postgres;
  private final Selection selection;
  private final String service;
  private final Terminal terminal;
  private final ExecutorService threads;
  private boolean begun;
  private boolean recopy;
  private long changes;
  private String status = "";

  Mirror(
      Source source,
      Postgres postgres,
      Selection selection,
      String service,
      Terminal terminal,
      ExecutorService threads) {
    this.source = source;
    this.postgres = postgres;
    this.selection = selection;
    this.service = service;
    this.terminal = terminal;
    this.threads = threads;
  }

  /** Returns how many changes it wrote, once PostgreSQL has all that was saved before the call. */
  long catchUp(boolean recopy) throws InterruptedException {
    this.recopy = recopy;
    try {
      run(true);
    } catch (SQLException e) {
      throw failure(e);
    }
    terminal.say("%s: wrote %s".formatted(service, Words.count(changes, "change")));
    return changes;
  }

  /** Ends only in an exception. Once it has begun, it waits out an outage of either side. */
  long follow(boolean recopy, boolean othersHaveBegun) throws InterruptedException {
    this.recopy = recopy;
    begun = othersHaveBegun;
    while (true) {
      try {
        run(false);
      } catch (SQLException e) {
        boolean mayPass = Postgres.mayPass(e) || isDenied(e);
        if (!(begun && mayPass) && !MirroredTable.IN_USE.equals(e.getSQLState())) {
          throw failure(e);
        }
        report("waiting for PostgreSQL: " + explain(e));
      } catch (Refusal refusal) {
        // During a deployment, some nodes do not know a new service yet.
        if (!refusal.problem().retryable() && refusal.problem() != Problem.NOT_FOUND) {
          throw refusal;
        }
        report("waiting for Unpick: " + refusal.getMessage());
      }
      Thread.sleep(RETRY);
    }
  }

  private CommandFailure failure(SQLException cause) {
    return new CommandFailure("PostgreSQL, for " + service + ": " + explain(cause), cause);
  }

  private static String explain(SQLException failure) {
    return failure.getMessage()
        + (isDenied(failure)
            ? "\n"
                + "The mirror's role must write every row. Where row security applies to it, give"
                + " it BYPASSRLS"
            : "");
  }

  private static boolean isDenied(SQLException failure) {
    return "42501".equals(failure.getSQLState());
  }

  /** Goes on from PostgreSQL's own cursor, since a commit whose answer was lost may stand. */
  private void run(boolean once) throws SQLException, InterruptedException {
    try (var target = new Target(postgres.connect(), service)) {
      while (!target.tryLock()) {
        if (once) {
          throw new CommandFailure("Another mirror is writing " + service + " to this database");
        }
        report("standing by, while another mirror writes");
        begun = true;
        Thread.sleep(RETRY);
      }
      if (begun) {
        target.requireNotEmptied();
      }
      Future<Fetched> next = fetch(prepare(target, source.schema()), Duration.ZERO);
      begun = true;
      for (int silentPages = 0; ; ) {
        Fetched fetched = take(next);
        FeedPage page = fetched.page;
        List<FeedPage.Row> rows =
            page.changes().stream()
                .filter(
                    row -> target.keeps(row.table()) || selection.includes(service, row.table()))
                .toList();
        if (target.meetsNewField(rows) || !target.hasColumnsFor(rows)) {
          Schema schema = source.schema();
          if (!target.hasColumnsFor(rows) || !target.agreesWith(ownIn(schema))) {
            next = fetch(prepare(target, schema), POLL);
            continue;
          }
        }
        silentPages = page.unavailable().isEmpty() ? 0 : silentPages + 1;
        boolean last = once && (page.caughtUp() || silentPages > SILENT_PAGES);
        if (!last) {
          next = fetch(page.cursor(), page.more() ? Duration.ZERO : POLL);
        }
        String refusal = target.write(page, rows, fetched.asked);
        changes += rows.size();
        if (last && !page.caughtUp()) {
          throw new Refusal(Problem.UNAVAILABLE, page.unavailable().getFirst());
        } else if (last && refusal != null) {
          throw new CommandFailure(refusal);
        } else if (last) {
          return;
        } else if (refusal != null) {
          report("following, but not current: " + refusal);
        } else {
          report(page);
        }
      }
    }
  }

  private Schema.Service ownIn(Schema schema) {
    return schema.services().stream()
        .filter(each -> each.name().equals(service))
        .findFirst()
        .orElseThrow(
            () -> new Refusal(Problem.NOT_FOUND, "The token reaches no service " + service));
  }

  private @Nullable String prepare(Target target, Schema schema) throws SQLException {
    target.requireOwnCluster(source, recopy);
    String cursor = target.prepare(schema.cluster(), ownIn(schema), selection, recopy);
    recopy = false;
    return cursor;
  }

  private Future<Fetched> fetch(@Nullable String cursor, Duration delay) {
    return threads.submit(
        () -> {
          Thread.sleep(delay);
          Instant asked = Instant.now();
          return new Fetched(source.feed(service, cursor), asked);
        });
  }

  private static Fetched take(Future<Fetched> fetch) throws InterruptedException {
    try {
      return fetch.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private void report(FeedPage page) {
    if (!page.unavailable().isEmpty()) {
      report("waiting for " + page.unavailable().getFirst());
    } else if (page.copying()) {
      report("copying every row");
    } else if (page.caughtUp()) {
      report("caught up, and following");
    }
  }

  private void report(String now) {
    if (!now.equals(status)) {
      terminal.say(service + ": " + now);
      status = now;
    }
  }
}

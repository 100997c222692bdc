package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Table;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Runs {@code unpick mirror} beside a benchmark, times it, and compares its tables at the end. */
final class MirrorWatch implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration BEFORE = Duration.ofSeconds(5);

  private final Testbed bed;
  private final String url;
  private final Path log;
  private final Process mirror;
  private final long startMicros = Span.nowMicros();

  /** From the moment as of which every service was current, to the moment that this was seen. */
  private final List<Span> lags = new CopyOnWriteArrayList<>();

  private final Thread watcher;

  /** Returns once the mirror has copied every row. */
  MirrorWatch(Testbed bed, String url, Figures figures) throws IOException {
    this.bed = bed;
    this.url = url;
    log = bed.folder().resolve("mirror.log");
    mirror = CommandProcess.start(bed, log, "mirror", "--recopy", "--to=" + url);
    watcher = Thread.ofPlatform().daemon().start(this::watch);
    figures.put("mirror_copy_s", secondsUntilCurrentAs(startMicros));
  }

  private void watch() {
    long services = bed.catalog().services().size();
    String query =
        "select (extract(epoch from min(current_at)) * 1e6)::bigint from unpick_mirror.services"
            + " having count(current_at) = "
            + services;
    try (Connection postgres = DriverManager.getConnection(url);
        var statement = postgres.createStatement()) {
      while (!mirror.waitFor(POLL)) {
        try (var rows = statement.executeQuery(query)) {
          if (rows.next()) {
            lags.add(Span.since(rows.getLong(1)));
          }
        } catch (SQLException e) {
          if (!"42P01".equals(e.getSQLState())) { // The mirror has not made the table yet.
            throw e;
          }
        }
      }
    } catch (SQLException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private double secondsUntilCurrentAs(long micros) {
    while (watcher.isAlive()) {
      for (Span lag : lags) {
        if (lag.fromMicros() >= micros) {
          return new Span(micros, lag.toMicros()).seconds();
        }
      }
      LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), POLL).toMicros());
    }
    throw new CommandFailure("The mirror or PostgreSQL has stopped. See " + log);
  }

  /** Call it once all traffic has ended. */
  void finish(Span repair, Figures figures) {
    figures
        .put("mirror_lag_s_before", longestLag(Span.ending(repair.fromMicros(), BEFORE)))
        .put("mirror_lag_s_during", longestLag(repair))
        .put("mirror_right_s", secondsUntilCurrentAs(repair.toMicros()));
    secondsUntilCurrentAs(Span.nowMicros());
    figures.put("mirror_cpu_s", mirror.info().totalCpuDuration().orElseThrow().toSeconds());
    long compared = 0;
    try (Connection postgres = DriverManager.getConnection(url)) {
      for (Deployment service : bed.catalog().services()) {
        for (Table table : service.service().tables()) {
          Map<String, String> mirrored = read(postgres, table);
          compared += mirrored.size();
          Page.forEach(
              paging -> bed.inspector().exportRows(service.name(), table.name(), paging),
              row -> {
                boolean same = text(row.fields()).equals(mirrored.remove(row.key()));
                figures.error("wrong_mirrored_rows", same ? 0 : 1);
              });
          figures.error("wrong_mirrored_rows", mirrored.size());
        }
      }
    } catch (SQLException e) {
      throw new CommandFailure("PostgreSQL: " + e.getMessage(), e);
    }
    figures.put("mirrored_rows", compared);
  }

  private double longestLag(Span time) {
    return lags.stream()
        .filter(lag -> time.contains(lag.toMicros()))
        .mapToDouble(Span::seconds)
        .max()
        .orElse(0);
  }

  private static Map<String, String> read(Connection postgres, Table table) throws SQLException {
    String query =
        "select _key, to_jsonb(t) - '_key' - '_copy' from \"%s\".\"%s\" t"
            .formatted(table.service(), table.name());
    var all = new HashMap<String, String>();
    try (var statement = postgres.createStatement();
        var rows = statement.executeQuery(query)) {
      while (rows.next()) {
        all.put(rows.getString(1), text(Json.read(rows.getString(2), ObjectNode.class)));
      }
    }
    return all;
  }

  private static String text(JsonNode fields) {
    return fields.properties().stream()
        .filter(field -> !field.getValue().isNull())
        .map(Object::toString)
        .sorted()
        .collect(Collectors.joining(","));
  }

  @Override
  public void close() {
    mirror.destroyForcibly();
  }
}

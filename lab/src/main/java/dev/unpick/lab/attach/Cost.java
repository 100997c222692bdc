package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.load.Span;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What recording costs pgbench, against no recording and against logical decoding. Each has its own
 * database, and they take turns in a shuffled order. Commits are synchronous.
 */
record Cost(Site site, Figures figures) {
  static final String FULL_IDENTITY = onEachTable("alter table %s replica identity full;");

  private static final String PLAIN = "plain";
  private static final String JOURNAL = "journal";
  private static final String DECODING = "decoding";
  private static final int ROUND_SECONDS = 3;

  /** The WAL has neither the role nor the statement, so a trigger has to put them there. */
  private static final String ANNOUNCE =
      """
      create publication everything for tables in schema public;
      create function announce() returns trigger language plpgsql security definer as $$ begin
        if pg_logical_emit_message(true, session_user::text, current_query()) is null then end if;
        return null; end $$;
      """
          + onEachTable(
              "create trigger announce before insert or update or delete on %s execute function"
                  + " announce();");

  private static String onEachTable(String statement) {
    return Stream.of("accounts", "tellers", "branches", "history")
        .map(table -> statement.replace("%s", "pgbench_" + table))
        .collect(joining());
  }

  void measure(int rounds) throws Exception {
    var kinds = new ArrayList<>(List.of(PLAIN, JOURNAL, DECODING));
    var rates = new HashMap<String, List<Double>>();
    for (String kind : kinds) {
      site.primary()
          .run(
              "postgres",
              "create database " + kind + " template " + Site.TEMPLATE + " strategy file_copy");
    }
    site.primary().run(DECODING, FULL_IDENTITY, ANNOUNCE);
    site.attach(JOURNAL);
    for (int round = -2; round < rounds; round++) {
      Collections.shuffle(kinds);
      for (String kind : kinds) {
        double rate = kind.equals(DECODING) ? whileDecoding() : run(kind).finish();
        long end = Span.nowMicros();
        site.awaitRecorded(JOURNAL);
        if (round >= 0) {
          rates.computeIfAbsent(kind, _ -> new ArrayList<>()).add(rate);
          rates
              .computeIfAbsent(kind + " lag", _ -> new ArrayList<>())
              .add(Span.since(end).seconds());
        }
      }
    }
    double plain = median(rates, PLAIN);
    figures
        .put("plain_rate", Math.round(plain))
        .put("throughput_share", Math.round(100 * median(rates, JOURNAL) / plain) / 100.0)
        .put("decoding_share", Math.round(100 * median(rates, DECODING) / plain) / 100.0)
        .put("recorded_after_s", median(rates, JOURNAL + " lag"))
        .put(
            "bytes_per_transaction",
            number(
                "select pg_total_relation_size('unpick.journal') / count(*) from pgbench_history"))
        .put(
            "inbox_mb",
            number(
                "select pg_total_relation_size('unpick.inbox') +"
                    + " pg_total_relation_size('unpick.small_entries') >> 20"));
  }

  private long number(String query) throws SQLException {
    return Long.parseLong(site.primary().ask(JOURNAL, query).getFirst());
  }

  private Pgbench run(String database) throws IOException {
    return Pgbench.start(site, database, "app", "-c 8 -j 4 -T " + ROUND_SECONDS);
  }

  /** The slot lasts one round, or it would decode the other databases' WAL in theirs. */
  private double whileDecoding() throws Exception {
    site.primary().run(DECODING, "select pg_create_logical_replication_slot('cost', 'pgoutput')");
    Process reader =
        site.launch(
            site.primary()
                .client(
                    "pg_recvlogical",
                    Server.ADMIN,
                    "-d",
                    DECODING,
                    "-Scost",
                    "--start",
                    "-F0",
                    "-f/dev/null",
                    "-oproto_version=1",
                    "-opublication_names=everything",
                    "-omessages=true"),
            "decoding.log");
    String active = "select count(*) from pg_replication_slots where active";
    site.await("decoding to begin", () -> number(active) == 1);
    double rate = run(DECODING).finish();
    reader.destroyForcibly().waitFor();
    site.await("decoding to end", () -> number(active) == 0);
    site.primary().run(DECODING, "select pg_drop_replication_slot('cost')");
    return rate;
  }

  private static double median(Map<String, List<Double>> rates, String kind) {
    List<Double> sorted = requireNonNull(rates.get(kind)).stream().sorted().toList();
    return sorted.get(sorted.size() / 2);
  }
}

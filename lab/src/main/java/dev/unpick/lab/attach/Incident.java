package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.UnpickClient;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.load.Span;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * pgbench is the application. A bad role and a clerk write beside it, and the bad role is revoked.
 */
final class Incident {
  static final String BANK = "bank";

  private static final String ACCOUNT = "UPDATE pgbench_accounts SET ";

  /** Rows come and go only under negative keys, where pgbench's own script does not look. */
  private static final List<String> CHANGES =
      List.of(
          ACCOUNT + "abalance = :v, filler = :f WHERE aid = :a",
          ACCOUNT + "abalance = :v WHERE aid = :a",
          ACCOUNT + "filler = :f WHERE aid = :a",
          ACCOUNT + "abalance = abalance + :v WHERE aid = :a",
          ACCOUNT + "abalance = abalance + :v WHERE aid = :x",
          ACCOUNT + "filler = :f WHERE aid = :x",
          "INSERT INTO pgbench_accounts VALUES (:x, 1, :v, :f) ON CONFLICT DO NOTHING",
          "DELETE FROM pgbench_accounts WHERE aid = :x");

  private static final int DECISIONS_UNDONE = 100;

  private final Site site;
  private final Figures figures;
  private final int rate;
  private final List<Pgbench> load = new ArrayList<>();
  private final List<Pgbench> ended = new ArrayList<>();
  private final Map<String, Integer> ranks = new HashMap<>();
  private long compensated;
  private @Nullable Server crashed;
  private @Nullable String crashedAt;
  private List<Committed> beforeCrash = List.of();

  Incident(Site site, Figures figures, int rate) throws SQLException {
    this.site = site;
    this.figures = figures;
    this.rate = rate;
    site.primary().run("postgres", "create database " + BANK + " template " + Site.TEMPLATE);
    for (String role : List.of("app", "bad", "clerk")) {
      site.primary()
          .run(BANK, "alter role " + role + " in database bank set log_min_duration_statement = 0");
    }
    site.primary().run(BANK, Cost.FULL_IDENTITY, Committed.SLOT);
  }

  /** The live load goes on afterwards. */
  void doDamage(int transactions) throws Exception {
    startLoad();
    // Some find no row to change, and so are no transactions.
    int each = Math.ceilDiv(transactions * 112, 800);
    Pgbench.start(
            site,
            BANK,
            "bad",
            "-c 8 -j 2 -t " + each + " -b tpcb-like@24" + Pgbench.scripts(site, "bad", CHANGES))
        .finish();
  }

  private void startLoad() throws IOException {
    load.add(Pgbench.start(site, BANK, "app", "-c 8 -T 86400 -R " + Math.ceilDiv(2 * rate, 3)));
    load.add(
        Pgbench.start(
            site,
            BANK,
            "clerk",
            "-c 4 -T 86400 -R " + Math.ceilDiv(rate, 3) + Pgbench.scripts(site, "clerk", CHANGES)));
  }

  private void stopLoad(boolean counted) throws IOException, InterruptedException {
    for (Pgbench each : load) {
      each.stop();
      figures.error("failed_live_transactions", counted ? each.failures() : 0);
    }
    ended.addAll(load);
    load.clear();
  }

  void repair(boolean withFaults, Duration calm) throws Exception {
    site.awaitRecorded(BANK);
    Thread.sleep(calm);
    long start = Span.nowMicros();
    long repair = site.revoke("bad");
    if (withFaults) {
      breakThings(repair);
    }
    site.await(
        "the undos",
        () -> watch(repair) >= 0 && UnpickClient.await(site.operator().show(repair)).settled());
    Span during = Span.since(start);
    stopLoad(true);
    RepairView done = UnpickClient.await(site.operator().show(repair));
    figures
        .put("undone", watch(repair))
        .put("blocked_s", new Span(start, done.blockedMicros()).seconds())
        .put("published_s", new Span(start, done.doneMicros()).seconds())
        .put("repair_s", during.seconds());
    putLatency("before", Span.ending(start, calm));
    putLatency("during", during);
  }

  /** A kill between an undo and its report has Unpick repeat those voids. */
  private void breakThings(long repair) throws Exception {
    site.killLeaderOf(0);
    site.await("the first undo", () -> watch(repair) > 0);

    for (Pgbench each : load) {
      figures.error("failed_live_transactions", each.failures());
    }
    figures.put("undone_before_failover", watch(repair));
    crashed = site.primary();
    crashedAt = site.failOver(BANK, Committed.SLOT);
    stopLoad(false);
    startLoad();
    awaitMore(repair);
    site.startAdapter(BANK);
    awaitMore(repair);
    site.killLeaderOf(1);
  }

  private void awaitMore(long repair) throws Exception {
    long before = watch(repair);
    site.await(
        "more undos",
        () -> watch(repair) > before || UnpickClient.await(site.operator().show(repair)).settled());
  }

  /** Counts the statuses that have fallen, and returns how many undos are confirmed. */
  private long watch(long repair) {
    for (OutsideEffect effect :
        site.inspect().outside(repair, EffectFilter.ALL, new Paging(null, 50)).items()) {
      Integer before = ranks.put(effect.id(), effect.status().rank());
      figures.error("fallen_statuses", before != null && before > effect.status().rank() ? 1 : 0);
    }
    long now =
        site.inspect().outsideCounts(repair).stream()
            .mapToLong(kind -> kind.statuses().getOrDefault(Status.COMPENSATED, 0L))
            .sum();
    figures.error("fallen_statuses", Math.max(0, compensated - now));
    compensated = now;
    return now;
  }

  private void putLatency(String when, Span span) throws IOException {
    var micros = new Histogram(3);
    for (Pgbench each : ended) {
      each.addLatencies(span, micros);
    }
    figures.put("live_p50_ms_" + when, micros.getValueAtPercentile(50) / 1000.0);
    figures.put("live_p99_ms_" + when, micros.getValueAtPercentile(99) / 1000.0);
  }

  void undoBy(RejectedUndo method) throws Exception {
    Set<String> listed = method.undo(site.primary(), BANK, Incident::isBad);
    stopLoad(true);
    figures.put("listed_rows", listed.size());
    figures.error(
        "wrong_rows",
        SqlOracle.check(site.primary(), BANK, history(), Incident::isBad, listed).wrongRows());
  }

  private static boolean isBad(Committed transaction) {
    return transaction.role().equals("bad");
  }

  /**
   * Checks the repair. Then it undoes some decisions and reinstates, under load, and checks each.
   */
  void checkAll(boolean goOn) throws Exception {
    Map<Long, Decision> asked = check(Incident::isBad, Incident::isBad);
    figures.put("decisions", asked.size());
    if (goOn) {
      Set<Long> undone =
          asked.keySet().stream().limit(DECISIONS_UNDONE).collect(Collectors.toSet());
      asked.keySet().retainAll(undone);
      Predicate<Committed> isDecided = transaction -> undone.contains(transaction.xid());
      startLoad();
      List<String> ids = asked.values().stream().map(Decision::id).toList();
      if (!ids.isEmpty()) {
        site.awaitSettled(
            requireNonNull(
                site.inspect().decide(DecisionOrder.of("undo", "A benchmark", ids)).repair()));
      }
      stopLoad(true);
      check(isDecided.or(Incident::isBad), isDecided.or(Incident::isBad));
      startLoad();
      long start = Span.nowMicros();
      site.awaitSettled(
          UnpickClient.await(site.operator().reinstate("bad", "A benchmark", true)).id());
      figures.put("reinstate_s", Span.since(start).seconds());
      stopLoad(true);
      check(isDecided, isDecided.or(Incident::isBad));
    }
    checkRecord();
    figures.error(
        "verify_failed", site.launch(site.attachCommand("verify", BANK), "verify.log").waitFor());
  }

  private List<Committed> history() throws Exception {
    if (crashed != null) {
      site.startOldPrimary();
      beforeCrash = Committed.readAll(crashed, BANK, crashedAt);
      crashed.crash();
      crashed = null;
    }
    return Stream.concat(
            beforeCrash.stream(), Committed.readAll(site.primary(), BANK, null).stream())
        .toList();
  }

  /** Returns the open decisions, by xid. */
  private Map<Long, Decision> check(Predicate<Committed> isUndone, Predicate<Committed> wasUndone)
      throws Exception {
    site.awaitRecorded(BANK);
    List<Committed> history = history();
    SqlOracle oracle = SqlOracle.check(site.primary(), BANK, history, isUndone, Set.of());
    var asked = new HashMap<Long, Decision>();
    // The clerk sometimes happens to write a value that has just been undone.
    var relapses = new HashSet<Long>();
    for (Decision decision :
        Page.all(paging -> site.inspect().decisions(DecisionFilter.OPEN, paging))) {
      JsonNode input = decision.input();
      figures.error("undos_not_made", input == null ? 1 : 0);
      if (input != null) {
        asked.put(input.path("xid").asLong(), decision);
        if (input.has("suspect")) {
          relapses.add(input.path("xid").asLong());
        }
      }
    }
    Set<String> damaged = cellsOf(history, wasUndone).collect(Collectors.toSet());
    figures
        .error("wrong_rows", oracle.wrongRows())
        .error(
            "missed_questions",
            oracle.metWrongRow().stream().filter(xid -> !asked.containsKey(xid)).count())
        .error(
            "needless_questions",
            asked.keySet().stream()
                .filter(xid -> !oracle.metWrongRow().contains(xid))
                .filter(xid -> !relapses.contains(xid))
                .count())
        .error(
            "other_cells_written",
            cellsOf(history, each -> each.role().isEmpty())
                .filter(cell -> !damaged.contains(cell))
                .count());
    return asked;
  }

  private static Stream<String> cellsOf(List<Committed> history, Predicate<Committed> among) {
    return history.stream()
        .filter(among)
        .flatMap(each -> each.rows().stream())
        .flatMap(row -> row.cells().stream());
  }

  private void checkRecord() throws Exception {
    var surplus = new HashMap<String, Integer>();
    history().stream()
        .filter(each -> !each.role().isEmpty())
        .forEach(each -> surplus.put(each.role() + each.xid(), -1));
    figures.put("transactions", surplus.size());
    Page.forEach(
        paging -> site.inspect().exportHistory(BANK, TimeRange.ALL, paging),
        record -> {
          String principal = record.action().principal();
          if (!Set.of(Server.ADMIN, Attached.PRINCIPAL).contains(principal)) {
            surplus.merge(
                principal + requireNonNull(requireNonNull(record.first()).input()).path("xid"),
                1,
                Integer::sum);
          }
        });
    figures.error(
        "not_recorded_once", surplus.values().stream().filter(count -> count != 0).count());
  }
}

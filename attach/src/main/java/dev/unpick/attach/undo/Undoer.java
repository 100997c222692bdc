package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Packer;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.attach.Exposure;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches steps, and carries them out many at a time. They come in no useful order, so one that a
 * constraint stops is kept, and is refused only once nothing else arrives or succeeds.
 */
public final class Undoer {
  private static final int STEPS_PER_FETCH = 4096;

  /** About as many rows are locked at once, unless one transaction had more. */
  private static final int ROWS_PER_UNDO = 6000;

  /** About as many parts are read at once, unless one transaction has more. */
  private static final int PARTS_PER_UNDO = 256;

  /** So many stopped steps may be what keeps Unpick from handing out those that would free them. */
  private static final int CROWD = 2048;

  private static final int TRIES_FOR_LOCKS = 3;

  /** Live writers queue behind a patient try, so after one that failed they get this long. */
  private static final Duration RESPITE = Duration.ofSeconds(4);

  private static final Duration ROUND = Duration.ofSeconds(15);

  /** Unpick gives up on an attempt after a minute. */
  private static final Duration KEPT = Duration.ofSeconds(35);

  private static final Set<String> BUSY = Set.of("55P03", "40P01");

  /** The steps of one transaction. */
  private static final class Unit {
    final Map<String, Synced.Step> steps = new LinkedHashMap<>();
    final long sinceNanos = System.nanoTime();
    String obstacle = "Other steps came first";

    /** How many undos had succeeded when a conflict stopped it, or -1. */
    long stoppedAt = -1;

    /** A live write can overtake one try, since no lock keeps a row absent. */
    int conflicts;

    Synced.Step any() {
      return steps.values().iterator().next();
    }

    List<Long> numbers() {
      return steps.values().stream().map(step -> step.what().number()).toList();
    }

    boolean isWhole() {
      return steps.values().stream()
          .anyMatch(step -> step.what().last() && step.what().part() < steps.size());
    }
  }

  private final Sql sql;
  private final Packer packer;
  private final long journal;
  private final Duration lull;
  private final Function<Sync, Synced> partition;

  /** By the number of the first part. */
  private final TreeMap<Long, Unit> units = new TreeMap<>();

  private final List<Sync.Ended> outcomes = new ArrayList<>();
  private long newsNanos = System.nanoTime();
  private long waitedInVainNanos = System.nanoTime() - RESPITE.toNanos();
  private long succeeded;
  private boolean exposed = true;
  private boolean anew = true;

  /**
   * The connection is its own, and does not commit by itself. After a lull, no more steps are
   * expected.
   */
  public Undoer(
      Sql sql, Packer packer, long journal, Function<Sync, Synced> partition, Duration lull)
      throws SQLException {
    this.lull = lull;
    this.sql = sql;
    this.packer = packer;
    this.journal = journal;
    this.partition = partition;
    Sessions.pinText(sql);

    sql.connection().commit();
  }

  /** Does what there is to do. Returns whether there may be more at once. */
  public boolean work() throws SQLException {
    boolean news = false;
    while (fetch()) {
      news = true;
    }
    long newsBefore = newsNanos;
    boolean quiet = isOlder(newsNanos, lull);
    var due = new ArrayList<Unit>();
    for (Unit unit : units.descendingMap().values()) {
      boolean ready = quiet ? unit.stoppedAt < succeeded : unit.stoppedAt < 0 && unit.isWhole();
      if (ready && (leavesAPart(unit, true) || leavesAPart(unit, false))) {
        unit.obstacle = "It waits for the other parts of its transaction to be sent";
      } else if (ready) {
        due.add(unit);
      }
    }
    due.sort(Comparator.comparingLong(unit -> unit.any().ends() ? 0 : unit.any().what().number()));
    if (!due.isEmpty()) {
      packer.rewriting().lock();
      try {
        carryOut(due);
      } finally {
        packer.rewriting().unlock();
      }
    }
    boolean crowded = units.size() >= CROWD;
    for (Unit unit : List.copyOf(units.values())) {
      if (quiet && newsNanos == newsBefore && unit.stoppedAt == succeeded) {
        boolean first = unit.any().attempt() % (1 << Attempt.COUNT_BITS) <= 1;
        end(
            unit,
            crowded && first ? Outcome.notSent(unit.obstacle, 0) : Outcome.refused(unit.obstacle));
      } else if (isOlder(unit.sinceNanos, KEPT)) {
        end(unit, Outcome.notSent(unit.obstacle, 0));
      }
    }
    sql.connection().commit();
    return news || !outcomes.isEmpty();
  }

  /** Whether it would undo, or else bring back, some of a transaction without the rest. */
  private boolean leavesAPart(Unit unit, boolean ends) throws SQLException {
    var isLast = new HashMap<Long, Boolean>();
    for (Synced.Step step : unit.steps.values()) {
      if (step.ends() == ends && step.what().ofCommit()) {
        isLast.put(step.what().number(), step.what().last());
      }
    }
    long first = unitOf(unit.any());
    boolean whole = isLast.isEmpty();
    for (long number = first; !whole; number++) {
      if (isLast.containsKey(number)) {
        whole = isLast.getOrDefault(number, false);
      } else if (!needsNoStep(number, ends)) {
        return true;
      } else {
        whole =
            new Journal(sql, packer.layouts())
                .from(number).stream().limit(1).allMatch(Commit::last);
      }
    }
    return false;
  }

  /** Release 0.5.0 could undo one part alone, and no reinstatement brings that back. */
  private boolean needsNoStep(long number, boolean ends) throws SQLException {
    String cancelled = "select count(*) from unpick.rulings where number = ? and cancelled";
    return ends
        ? sql.number(cancelled, number) > 0
        : sql.number(cancelled + " and whole", number) == 0;
  }

  private static boolean isOlder(long nanos, Duration age) {
    return System.nanoTime() - nanos > age.toNanos();
  }

  /** Hands in outcomes and takes steps. Returns whether there were any of either. */
  private boolean fetch() throws SQLException {
    List<Sync.Ended> told = outcomes.subList(0, Math.min(outcomes.size(), STEPS_PER_FETCH));
    var exposures = new Exposures(sql);
    // They go with the outcomes, so that a repair has its questions when it is settled.
    List<Exposure> found = exposed ? exposures.list() : List.of();
    Sync sync = Sync.undoing(journal, found, List.copyOf(told), STEPS_PER_FETCH, anew);
    // Reports may be far behind, and Unpick must be able to tell if the database loses these undos.
    Sync.Mark reached =
        told.isEmpty() ? null : new Journal(sql, packer.layouts()).markOf(packer.pack());
    List<Synced.Step> steps =
        partition.apply(reached == null ? sync : sync.reaching(reached)).steps();
    if (exposed) {
      exposures.clear();
      sql.connection().commit();
      exposed = false;
    }
    anew = false;
    boolean any = !told.isEmpty();
    told.clear();
    if (steps.isEmpty()) {
      newsNanos = any ? System.nanoTime() : newsNanos;
      return any;
    }
    Set<String> done = Journal.done(sql, steps);
    for (Synced.Step step : steps) {
      if (step.what().journal() != journal) {
        end(step, Outcome.refused("It is from a journal that has been removed"));
      } else if (done.contains(step.key())) {
        end(step, Outcome.done(""));
      } else {
        units.computeIfAbsent(unitOf(step), _ -> new Unit()).steps.put(step.key(), step);
      }
    }
    newsNanos = System.nanoTime();
    return true;
  }

  static long unitOf(Synced.Step step) {
    return step.what().number() - step.what().part();
  }

  private void carryOut(List<Unit> due) throws SQLException {
    var steps = new LinkedHashMap<String, Synced.Step>();
    var taken = new ArrayList<Unit>();
    int largeParts = 0;
    for (int at = 0; at < due.size() && largeParts < PARTS_PER_UNDO; at++) {
      Unit unit = due.get(at);
      taken.add(unit);
      steps.putAll(unit.steps);
      largeParts += unit.steps.size() - 1;
    }
    Logs logs;
    try {
      logs = new Logs(new Journal(sql, packer.layouts()), packer, List.copyOf(steps.values()));
    } catch (Conflict tooLarge) {
      if (taken.size() > 1) {
        carryOut(taken.subList(0, taken.size() / 2));
      } else {
        stop(taken.getFirst(), tooLarge.getMessage());
      }
      return;
    }
    long startNanos = System.nanoTime();
    var slice = new ArrayList<Unit>();
    int rows = 0;
    for (Unit unit : taken) {
      // One that has got more steps meanwhile waits for the next round.
      if (!steps.keySet().containsAll(unit.steps.keySet())) {
        continue;
      }
      slice.add(unit);
      rows += unit.numbers().stream().mapToInt(logs::rowsOf).sum();
      if (rows >= ROWS_PER_UNDO) {
        attempt(logs, slice, startNanos);
        slice.clear();
        rows = 0;
        // Unpick then prepares the next round's steps while the database does this one's.
        if (outcomes.size() >= STEPS_PER_FETCH) {
          fetch();
        }
      }
    }
    attempt(logs, slice, startNanos);
  }

  /** Halves what fails, until the transactions that cannot be undone are alone. */
  private void attempt(Logs logs, List<Unit> slice, long startNanos) throws SQLException {
    if (slice.isEmpty() || isOlder(startNanos, ROUND)) {
      return;
    }
    List<Synced.Step> steps = slice.stream().flatMap(unit -> unit.steps.values().stream()).toList();
    String conflict = null;
    var locking = new Locking(sql);
    for (int tries = 1; tries <= TRIES_FOR_LOCKS && conflict == null; tries++) {
      boolean patient =
          tries == TRIES_FOR_LOCKS && slice.size() == 1 && isOlder(waitedInVainNanos, RESPITE);
      if (patient) {
        locking.bePatient();
      }
      try {
        Undo.carryOut(sql, logs, steps, locking);
        succeeded++;
        exposed = true;
        slice.forEach(unit -> end(unit, Outcome.done("")));
        return;
      } catch (Conflict e) {
        conflict = e.getMessage();
      } catch (SQLException e) {
        String state = String.valueOf(e.getSQLState());
        if (!BUSY.contains(state)
            && !Postgres.isAboutARow(e)
            && !state.startsWith("42")
            && !state.equals("55000")) {
          throw e;
        }
        conflict =
            BUSY.contains(state) ? null : "%.500s".formatted(e.getMessage()).replace("\n ", "");
      }
      sql.connection().rollback();
      waitedInVainNanos = patient ? System.nanoTime() : waitedInVainNanos;
    }
    if (slice.size() > 1) {
      attempt(logs, slice.subList(0, slice.size() / 2), startNanos);
      attempt(logs, slice.subList(slice.size() / 2, slice.size()), startNanos);
    } else {
      stop(slice.getFirst(), conflict);
    }
  }

  /** The conflict is null if it only lacked a lock. */
  private void stop(Unit unit, @Nullable String conflict) {
    unit.obstacle = requireNonNullElse(conflict, "Another transaction holds its rows");
    unit.stoppedAt = (conflict == null || ++unit.conflicts == 1) ? -1 : succeeded;
  }

  private void end(Unit unit, Outcome outcome) {
    units.remove(unitOf(unit.any()));
    unit.steps.values().forEach(step -> end(step, outcome));
  }

  private void end(Synced.Step step, Outcome outcome) {
    outcomes.add(Sync.Ended.of(step, outcome));
  }
}

package dev.unpick.verify;

import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Report;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has the oracle judge a copy of a cluster, and says what that shows about one repair. */
public final class RepairVerifier {
  private static final int EXAMPLE_CHARS = 4000;

  private final ClusterCopy copy;
  private final RepairView repair;
  private final ClusterCopy baseline;
  private @Nullable ClusterCopy forLateStart;
  private final @Nullable RecordedLosses losses;
  private List<DatabaseCheck> databases = List.of();

  /**
   * @param earlier a copy from before the repair, which lets the replay start late
   * @throws VerifyException if the copy cannot show anything about that repair
   */
  public RepairVerifier(ClusterCopy copy, long repair, @Nullable ClusterCopy earlier) {
    this.copy = copy;
    this.repair = copy.doneRepair(repair);

    if (copy.isRedoing()) {
      throw new VerifyException(
          "At " + copy.time() + " the cluster was redoing repairs that a resume had lost");
    }
    losses = copy.hasLostHistory() ? new RecordedLosses(copy) : null;
    baseline = earlier != null && canStartFrom(earlier) ? earlier : copy;
    forLateStart = earlier;
  }

  /** Replays all that is retained, which also checks what came before the repair. */
  public RepairVerifier fromTheStart() {
    forLateStart = null;
    return this;
  }

  /** Takes what attached databases have shown against the same copy. */
  public RepairVerifier withDatabases(List<DatabaseCheck> checked) {
    databases = checked;
    return this;
  }

  /** What was past repair in that copy has not changed since. */
  private boolean canStartFrom(ClusterCopy earlier) {
    return copy.firstClock() <= earlier.horizon()
        && earlier.publishing().isEmpty()
        && earlier.repairs().stream()
            .noneMatch(it -> it.id() == repair.id() && it.doneMicros() != 0);
  }

  /** An oracle for this copy, which the caller may give threads and memory. */
  public Oracle oracle() {
    Oracle oracle =
        Oracle.of(copy.catalog(), copy.partitions(), copy.repairsInForce())
            .withOrders(copy::orders)
            .upgradedAfter(copy.lastRepairOfEarlierRelease())
            .withDeployments((_, _) -> Oracle.Presence.EITHER)
            .withCallsInFlight()
            .startingAt(copy.firstClock(), baseline.partitions())
            .beside(copy.publishing());
    return losses == null ? oracle : oracle.afterLosing(losses);
  }

  /** Runs that oracle. Only a replay of all that is retained can find a repair wrong. */
  public Verification verify(Oracle oracle) {
    Verification late = forLateStart == null ? null : verifyLate(oracle, forLateStart);
    return late != null && late.result() != Verification.Result.WRONG
        ? late
        : verify(oracle, copy.firstClock(), baseline, Set.of());
  }

  private @Nullable Verification verifyLate(Oracle oracle, ClusterCopy earlier) {
    OptionalLong start = LateStart.find(copy, earlier, repair.id(), oracle);
    return start.isEmpty() || !copy.missingReleases().isEmpty()
        ? null
        : verify(oracle, start.getAsLong(), earlier, Set.of());
  }

  /** It leaves out the keys that some repairs have reached, since their orders are lost. */
  private Verification verify(Oracle oracle, long start, ClusterCopy rows, Set<Long> leftOut) {
    var own = new RevisionScan(copy, repair.id());
    var waiting = new HashSet<Map.Entry<Position, Integer>>();
    Report now =
        oracle
            .startingAt(start, rows.partitions())
            .withCallsInFlight(
                (caller, call) -> {
                  if (caller.clock() < repair.createdMicros()) {
                    waiting.add(Map.entry(caller, call.index()));
                  }
                })
            .check();
    // Later repairs may have changed what starting rows of the same copy rest on.
    boolean startIsSure = start == 0 || !rows.equals(copy);
    boolean isWhole =
        losses == null
            || (losses.orphans().isEmpty() && copy.lastLossMicros() < repair.createdMicros());
    var reports = new ArrayList<>(List.of(now));
    long unchecked = own.replaced;
    if (own.replaced > 0 && startIsSure) {
      Report then = oracle.checkEarlier(Map.of(repair.id(), own.last));
      // It may rest on work that was lost since. Then a match is proof, and a difference is none.
      if (isWhole || then.isClean()) {
        reports.add(then);
        unchecked = Math.min(own.replaced, own.actionCount() - then.actions());
      }
    }
    List<Verification.Check> checks = checks(reports, own);
    boolean isClean = checks.stream().allMatch(check -> check.errors() == 0);
    if (!isClean && !copy.missingReleases().isEmpty()) {
      throw new VerifyException(
          "The replay differs, but it lacks the code of the releases " + copy.missingReleases());
    }
    Set<Long> lost = isClean ? Set.of() : copy.lostRevisers();
    if (!leftOut.containsAll(lost)) {
      var unjudged = new HashSet<>(lost);
      unjudged.addAll(copy.publishing());
      return verify(oracle.beside(unjudged), start, rows, lost);
    }
    // No order explains a cell that differs although every action is as the replay has it.
    if (!lost.isEmpty() && !differsOnlyInState(checks)) {
      throw new VerifyException(
          "The replay differs, but a resume of the coordinator may have lost orders that it needs");
    }
    var caveats = new Caveats(copy, repair, own, now, waiting.size(), leftOut, databases);
    List<String> gaps = caveats.gaps(startIsSure, unchecked, reports);
    Verification.Result ifClean =
        gaps.isEmpty() ? Verification.Result.VERIFIED : Verification.Result.INCOMPLETE;
    return new Verification(
        repair.id(),
        isClean && databaseFaults().isEmpty() ? ifClean : Verification.Result.WRONG,
        repair.orders(),
        copy.time().toString(),
        start == 0 ? null : Instant.EPOCH.plus(start, ChronoUnit.MICROS).toString(),
        start == 0 ? null : rows.time().toString(),
        now.actions(),
        copy.repairs().stream().filter(it -> it.doneMicros() != 0).count(),
        own.actions,
        own.effects,
        withCheckOfDatabases(checks),
        gaps,
        caveats.trusted(start > copy.firstClock()),
        repair.untraced(),
        Stream.concat(
                reports.stream().map(Report::examples), Stream.of(own.examples, databaseFaults()))
            .flatMap(List::stream)
            .map(it -> it.substring(0, Math.min(it.length(), EXAMPLE_CHARS)))
            .distinct()
            .toList());
  }

  private List<String> databaseFaults() {
    return databases.stream().flatMap(it -> it.result().faults().stream()).toList();
  }

  private List<Verification.Check> withCheckOfDatabases(List<Verification.Check> others) {
    var all = new ArrayList<>(others);
    for (DatabaseCheck database : databases) {
      String name = copy.catalog().ofPartition(database.partition()).name();
      all.add(
          new Verification.Check(
              "database:" + name,
              "The database %s holds the replay's rows".formatted(name),
              database.result().faultCount()));
    }
    return all;
  }

  private static boolean differsOnlyInState(List<Verification.Check> checks) {
    List<String> failed =
        checks.stream().filter(it -> it.errors() > 0).map(Verification.Check::name).toList();
    return failed.contains("state") && List.of("state", "closure").containsAll(failed);
  }

  private static List<Verification.Check> checks(List<Report> reports, RevisionScan own) {
    ToLongFunction<ToLongFunction<Report>> sum = count -> reports.stream().mapToLong(count).sum();
    return List.of(
        new Verification.Check(
            "state", "Stored state equals the serial replay", sum.applyAsLong(Report::wrongCells)),
        new Verification.Check(
            "closure",
            "Nothing outside the closure has changed",
            sum.applyAsLong(Report::changedOutsideClosure)),
        new Verification.Check(
            "actions",
            "Every affected action is listed, with the right status",
            sum.applyAsLong(
                it ->
                    it.unlistedEffects()
                        + it.wrongStatuses()
                        + it.needlessDecisions()
                        + it.missingDecisions())),
        new Verification.Check(
            "records",
            "Recorded reads and results are the replay's",
            sum.applyAsLong(Report::wrongRecords)),
        new Verification.Check(
            "calls", "No call ran twice or out of order", sum.applyAsLong(Report::brokenCalls)),
        new Verification.Check(
            "effects", "Every changed outside effect has a status", own.effectsWithoutStatus));
  }
}

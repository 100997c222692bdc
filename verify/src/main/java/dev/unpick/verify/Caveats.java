package dev.unpick.verify;

import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Attached;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Puts into words what a verification has not shown. */
record Caveats(
    ClusterCopy copy,
    RepairView repair,
    RevisionScan own,
    Report replay,
    long waitingCalls,
    Set<Long> lostRepairs,
    List<DatabaseCheck> databases) {
  private static final List<String> ALWAYS_TRUSTED =
      List.of(
          "The stores hold the requests and the orders as they were given",
          "An action whose input and reads are unchanged had the results that it recorded",
          "The cluster's jars, which ran in the replay's process, left the replay alone",
          "Receivers did what they confirmed, and only once",
          "Unpick's own code decodes the stores, the orders and the effects' statuses");

  private static final List<String> TRUSTED_OF_DATABASES =
      List.of(
          "An attached database's journal has its transactions, and the adapter reported them"
              + " truly",
          "Rules were followed rightly in what an erasure may have touched, in transactions that"
              + " cite receipts, in long values and renamed enums, and while any repair was"
              + " publishing",
          "Undos were right in tables with no primary key, in tables that were converted or dropped"
              + " since, and in numbers of over 100 digits");

  /** What could hide an error of this very repair. */
  List<String> gaps(boolean startIsSure, long replacedUnchecked, List<Report> replays) {
    var gaps = new ArrayList<String>();
    add(
        gaps,
        exempt(Oracle.Exemption.UNDER_REPAIR),
        "Actions left out, with their rows, since " + whyLeftOut());
    if (copy.firstClock() > 0) {
      long counted = repair.partitions().stream().mapToLong(it -> it.tally().actionCount()).sum();
      add(gaps, counted - own.actionCount(), "Actions of this repair that have expired");
    }
    addGapsOfDatabases(gaps);
    add(gaps, own.withoutCode, "Actions whose code the nodes said was missing");
    add(
        gaps,
        replays.stream()
            .mapToLong(it -> it.exempt().getOrDefault(Oracle.Exemption.UNPROVEN, 0L))
            .max()
            .orElse(0),
        "Actions in doubt whose results rest on the engine's word");
    add(gaps, waitingCalls, "Calls from before this repair that have not run");
    add(
        gaps,
        repair.id() <= copy.lastRepairOfEarlierRelease() ? own.actionCount() : 0,
        "Actions that were judged only by their values, since an earlier release began this"
            + " repair");
    add(
        gaps,
        own.unsupportedEffects.sum(),
        "Outside effects whose records do not bear their statuses out");
    add(gaps, own.expiredEffects, "Outside effects whose statuses have expired");
    add(
        gaps,
        replay.exemptByRepair().getOrDefault(repair.id(), 0L),
        "Actions of this repair that could not be replayed");
    add(gaps, replacedUnchecked, "Actions that were checked only as later repairs left them");
    if (!startIsSure) {
      gaps.add(
          "History has expired, and there is no copy from shortly before the repair. A wrong cell"
              + " would go unnoticed if no retained action sets or reads it");
    }
    return gaps;
  }

  private void addGapsOfDatabases(List<String> gaps) {
    for (int partition : changedDatabases()) {
      if (databases.stream().noneMatch(it -> it.partition() == partition)) {
        String name = copy.catalog().ofPartition(partition).name();
        gaps.add("The rows in the database %s. Give its URL with --db".formatted(name));
      }
    }
    add(
        gaps,
        databases.stream().mapToLong(it -> it.result().repairedSince()).sum(),
        "Rows of attached databases that were still being put right");
    repair.openQuestions().stream()
        .filter(it -> it.kind() == Question.Kind.UNSEEN_READERS)
        .forEach(
            it ->
                gaps.add(
                    "What else read %s. The question %s is open".formatted(it.subject(), it.id())));
  }

  private List<Integer> changedDatabases() {
    return own.partitions.stream()
        .filter(it -> Attached.is(copy.catalog().ofPartition(it).service()))
        .toList();
  }

  private String whyLeftOut() {
    var reasons = new ArrayList<String>();
    if (!copy.publishing().isEmpty()) {
      reasons.add("the repairs " + copy.publishing() + " were being published");
    }
    if (!lostRepairs.isEmpty()) {
      reasons.add("the orders behind the repairs " + lostRepairs + " are lost");
    }
    return String.join(", and ", reasons);
  }

  List<String> trusted(boolean startedLate) {
    var trusted = new ArrayList<>(ALWAYS_TRUSTED);
    if (startedLate) {
      trusted.add(
          "History from before the orders' reach, which the repair has not changed, left the right"
              + " rows");
    } else if (copy.firstClock() > 0) {
      trusted.add("Expired history left the right rows");
    }
    add(
        trusted,
        startedLate ? 0 : exempt(Oracle.Exemption.EXPIRED_SOURCE),
        "Actions that rest on expired history");
    if (copy.catalog().services().stream().anyMatch(it -> Attached.is(it.service()))) {
      trusted.addAll(TRUSTED_OF_DATABASES);
    }
    if (!repair.untraced().isEmpty()) {
      trusted.add(
          "Nothing but the rules passed on the wrong values in "
              + String.join(", ", repair.untraced()));
    }
    add(
        trusted,
        exempt(Oracle.Exemption.UNKEPT_CODE),
        "Actions whose code release 0.3.0 did not keep");

    add(
        trusted,
        copy.lastRepairOfEarlierRelease(),
        "Repairs of earlier releases, whose questions stand as they asked them");
    if (copy.hasLostHistory()) {
      trusted.add(
          "A resume or a restore accounts for missing callers, and for actions that its redo"
              + " revised twice or to no effect");
    }
    return trusted;
  }

  private long exempt(Oracle.Exemption reason) {
    return replay.exempt().getOrDefault(reason, 0L);
  }

  private static void add(List<String> list, long count, String what) {
    if (count > 0) {
      list.add(String.format(Locale.ROOT, "%s: %,d", what, count));
    }
  }
}

package dev.unpick.lab.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds what a take-back makes of an action's earlier runs to the promise: it leaves what there
 * would have been without the repair. So nothing from before that repair is touched, and none of
 * its orders or values is in the run that a doubt keeps.
 */
final class FallbackAudit {
  private final Subject subject;
  private final Rulings rulings;
  private final World world;
  private final List<Revision> all;
  private final Revision latest;

  /** The subject has a revision, and those of every position that it has had. */
  FallbackAudit(Subject subject, Rulings rulings, World world) {
    this.subject = subject;
    this.rulings = rulings;
    this.world = world;
    all = subject.recorded().revisions();
    latest = all.getLast();
  }

  /** What is wrong with its latest revision, or null. */
  @Nullable String fault(boolean isPatched, boolean isRecordedFact) {
    long reach = rulings.reachOf(latest.repair(), subject.id());
    for (long voided : latest.voids()) {
      if (rulings.order(voided) < reach
          && all.subList(0, all.size() - 1).stream()
              .noneMatch(each -> each.voids().contains(voided))) {
        return "it voids a run from before what is taken back";
      }
    }
    boolean lostItsCode =
        isPatched && rulings.patches.hasOneOf(rulings.verdicts.takenBackBy(latest.repair()));
    for (Revision earlier : all.subList(0, all.size() - 1)) {
      if (Fallback.ran(earlier) && isPassedOver(earlier) && !lostItsCode && !mayRest(earlier)) {
        return "it passes over a later run that had nothing of what is taken back";
      }
    }
    Revision again = latest.reworked();
    if (again != null && !isPatched && rulings.order(again.repair()) < reach) {
      return "it reworks a run from before what is taken back";
    }
    if (again != null
        && isRecordedFact
        && !isPatched
        && !rulings.verdicts.about(subject.id()).hasInputFrom(again.repair())) {
      return "it runs a fact again for a repair that gave it no input";
    }
    Revision kept = new Fallback(subject, rulings).source(true);
    if (reach == Long.MAX_VALUE
        || !latest.awaitsDecision()
        || Fallback.ran(latest)
        || !kept.run().isDone()
        || kept.repair() == 0
        || kept.offered() == null) {
      return null;
    }
    String ordered =
        rulings
            .verdicts
            .about(subject.id())
            .until(repair -> rulings.order(repair) > rulings.order(kept.repair()))
            .input(kept.offered());
    if (!parse(ordered).equals(parse(kept.run().input()))) {
      return "the run that it keeps has not the input that the standing orders gave it";
    }
    return hasTakenBackValue(kept) ? "the run that it keeps has a value that is taken back" : null;
  }

  /** Whether the latest revision is the first to void it, though its own repair stands. */
  private boolean isPassedOver(Revision run) {
    return latest.voids().contains(run.repair())
        && !takenBack().contains(run.repair())
        && all.subList(0, all.size() - 1).stream()
            .noneMatch(each -> each.voids().contains(run.repair()));
  }

  private Set<Long> takenBack() {
    var gone = new HashSet<>(rulings.verdicts.turnedBy(latest.repair(), subject.id()));
    gone.addAll(rulings.verdicts.disownedBy(latest.repair()));
    gone.add(rulings.verdicts.takenBackBy(latest.repair()));
    return gone;
  }

  /**
   * Whether it had an order that has ended, or a value that this repair changes or one of those
   * brought.
   */
  private boolean mayRest(Revision run) {
    if (all.stream()
            .anyMatch(each -> each.reworked() != null && each.reworked().repair() == run.repair())
        || !run.verdicts().markedAs(latest.verdicts()).sum().equals(run.verdicts().sum())) {
      return true;
    }
    Revision published = all.get(all.size() - 2);
    Set<Object> suspect = valuesIn(published.offered(), published.run().reads());
    suspect.removeAll(
        valuesIn(subject.offered(), world.now(subject.partition(), published.run().reads())));
    for (Revision each : all.subList(0, all.indexOf(run))) {
      if (takenBack().contains(each.repair())) {
        suspect.addAll(valuesIn(each.offered(), each.run().reads()));
        // The same counter may be behind a guard with another floor.
        for (Reads.Guard guard :
            published.run().isCancelled() ? each.run().reads().guards() : List.<Reads.Guard>of()) {
          if (run.run().reads().guards().stream()
              .anyMatch(it -> it.row().equals(guard.row()) && it.cell() == guard.cell())) {
            return true;
          }
        }
      }
    }
    return !Collections.disjoint(suspect, valuesIn(run.offered(), run.run().reads()))
        || !world.stillShows(run.run().reads().citations());
  }

  /** One that came with that repair, has been there ever since, and is gone now. */
  private boolean hasTakenBackValue(Revision kept) {
    long gone = rulings.verdicts.takenBackBy(latest.repair());
    int index = all.stream().map(Revision::repair).toList().indexOf(gone);
    if (index < 0 || rulings.order(kept.repair()) < rulings.order(gone)) {
      return false;
    }
    Run first = subject.action().run();
    Revision before =
        index > 0 ? all.get(index - 1) : Revision.of(0, first.input(), VerdictLog.NONE, first);
    Set<Object> values = valuesIn(kept.offered(), kept.run().reads());
    values.removeAll(valuesIn(before.offered(), before.run().reads()));
    all.subList(index, all.size() - 1)
        .forEach(each -> values.retainAll(valuesIn(each.offered(), each.run().reads())));
    values.removeAll(valuesIn(subject.offered(), Reads.NONE));
    values.removeAll(Runs.atoms(world.now(subject.partition(), kept.run().reads())));
    return !values.isEmpty();
  }

  private static Set<Object> valuesIn(@Nullable String offered, Reads reads) {
    var values = new HashSet<>(Runs.atoms(reads));
    if (offered != null && !offered.isEmpty()) {
      parse(offered)
          .properties()
          .forEach(member -> values.add(Map.entry(member.getKey(), member.getValue())));
    }
    return values;
  }

  private static JsonNode parse(String input) {
    return Json.read(input, JsonNode.class);
  }
}

package dev.unpick.core.coordinator;

import static java.util.stream.Collectors.joining;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Backlogs.OfRepair;
import dev.unpick.model.view.Backlogs.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Says what each unfinished repair waits for, and for how long it has. */
record Waits(
    Catalog catalog,
    RepairStore repairStore,
    BlockWatch blocks,
    Function<Repair, @Nullable RepairProgress> courses) {
  private static final int HOLDERS_NAMED = 4;

  Query.RepairWaits answer(Query.ShowRepairWaits query, Expiry expiry, long now) {
    var waits = new ArrayList<OfRepair>();
    for (Repair repair : repairStore.open()) {
      RepairProgress course = courses.apply(repair);
      if (course != null) {
        String holders = describe(course.holders(now));
        waits.add(new OfRepair(repair.id, Wait.PROGRESS, seconds(course.movedAt(), now), holders));
        Long sealedAt = course.sealedAt();
        if (sealedAt != null) {
          waits.add(new OfRepair(repair.id, Wait.SEAL, seconds(sealedAt, now), holders));
        }
        RepairView.Outage outage = course.outage();
        if (outage != null) {
          String absent = outage.absent().stream().limit(HOLDERS_NAMED).collect(joining(", "));
          waits.add(new OfRepair(repair.id, Wait.OUTAGE, seconds(course.movedAt(), now), absent));
        }
      }
      if (repair.phase() == Phase.QUEUED) {
        waits.add(new OfRepair(repair.id, Wait.TURN, age(repair, now), ""));
      }
      if (repair.phase() == Phase.PLAN) {
        waits.add(new OfRepair(repair.id, Wait.APPROVAL, age(repair, now), ""));
      }
    }
    for (Repair repair : repairStore.active(Repair::isUnconfirmed)) {
      String holders = describe(blocks.unconfirmedIn(repair));
      waits.add(new OfRepair(repair.id, Wait.PROGRESS, age(repair, now), holders));
    }
    for (Repair repair :
        repairStore.active(
            each -> each.needed != null || (each.isWithheld() && !each.phase().isStopped()))) {
      waits.add(
          new OfRepair(
              repair.id,
              Wait.LIMIT,
              age(repair, now),
              repairStore.questions().of(repair).stream()
                  .filter(Question::holdsEffects)
                  .map(Question::id)
                  .collect(joining(", "))));
    }
    repairStore
        .questions()
        .openByRepair()
        .forEach((id, open) -> waits.add(forAnswers(id, open, now)));
    var ages = new TreeMap<Long, Long>();
    for (long id : query.repairs()) {
      Repair repair = repairStore.find(id);
      ages.put(id, repair == null || repair.phase().isOpen() ? 0 : age(repair, now));
    }
    return new Query.RepairWaits(waits, ages, expiry.overdueSeconds(), expiry.holder());
  }

  private String describe(Map<Integer, String> holders) {
    return holders.entrySet().stream()
        .limit(HOLDERS_NAMED)
        .map(holder -> catalog.groupName(holder.getKey()) + " " + holder.getValue())
        .collect(joining("; "));
  }

  private static OfRepair forAnswers(long repair, List<Question> open, long now) {
    long since = open.stream().mapToLong(Question::askedMicros).min().orElseThrow();
    return new OfRepair(
        repair,
        Wait.ANSWER,
        seconds(since, now),
        open.stream().limit(HOLDERS_NAMED).map(Question::id).collect(joining(", ")));
  }

  private static long age(Repair repair, long now) {
    return seconds(Math.max(repair.doneMicros, repair.orders.getLast().atMicros()), now);
  }

  private static long seconds(long since, long now) {
    return since == 0 ? 0 : TimeUnit.MICROSECONDS.toSeconds(Math.max(0, now - since));
  }
}

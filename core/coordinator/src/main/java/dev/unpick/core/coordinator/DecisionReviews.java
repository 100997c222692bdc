package dev.unpick.core.coordinator;

import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A principal's decisions and amendments come and go with its requests. */
record DecisionReviews(RepairStore repairStore) {
  /** Gives a new repair a ruling for each order that its principals have given. */
  void addTo(Repair repair) {
    var reviews = new LinkedHashSet<Ruling.Recall>();
    for (Ruling.OnPrincipal ruling : repair.rulingsOf(Ruling.OnPrincipal.class)) {
      String name = ruling.principal();
      for (long id :
          ruling instanceof Ruling.Unblock ? List.<Long>of() : repairStore.deciders().of(name)) {
        Repair other = Objects.requireNonNull(repairStore.find(id));
        if (other.phase() == Phase.DISCARDED
            || (other.phase().isPublished()
                && Math.max(other.doneMicros, other.latestClock)
                    < repairStore.coordinatorState().horizon)) {
          continue;
        }
        Predicate<@Nullable Authority> isCovered =
            order ->
                order != null
                    && order.names().contains(name)
                    && (!(ruling instanceof Ruling.Revoke range) || range.spans(order.atMicros()));
        var recalls = new ArrayList<>(Verdicts.recalls(other, Ruling.Choice.REVIEW, isCovered));
        for (Ruling.Recall each : other.reopenings()) {
          if (isCovered.test(other.authorityOf(0))) {
            recalls.add(
                new Ruling.Recall(
                    each.repair(), each.from(), each.to(), Ruling.Choice.RESTORE, true));
          }
        }
        reviews.addAll(recalls);
        if (!recalls.isEmpty() && other.earliestClock < repairStore.coordinatorState().horizon) {
          new RepairRange(repairStore).cutShort(repair);
        }
      }
    }
    repair.rulings.addAll(reviews);
  }
}

package dev.unpick.verify;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The unblockings and reinstatements that only the revocation log still shows. */
record LostPardons(CoordinatorArchive archive, List<RepairView> repairs) {
  /** The repairs, with the revocations that those have ended cut short or left out. */
  List<RepairView> applied() {
    return repairs.stream()
        .map(
            repair ->
                repair.withRulings(
                    repair.rulings().stream().flatMap(it -> restOf(it, repair)).toList()))
        .toList();
  }

  private Stream<Ruling> restOf(Ruling ruling, RepairView repair) {
    if (!(ruling instanceof Ruling.Revoke revoke)
        || repair.doneMicros() == 0
        || isEndedOnRecord(revoke.principal(), repair)) {
      return Stream.of(ruling);
    }
    return archive.revocationsOf(revoke.principal()).stream()
        .filter(it -> it.repair() == repair.id())
        .map(it -> Objects.requireNonNullElse(it.revocation().lastClock(), Long.MAX_VALUE))
        .max(Comparator.naturalOrder())
        .<Ruling>map(end -> end == Long.MAX_VALUE ? revoke : revoke.endedAt(end))
        .stream();
  }

  private boolean isEndedOnRecord(String principal, RepairView revocation) {
    return repairs.stream()
        .filter(it -> it.order() > revocation.order())
        .flatMap(it -> it.rulings().stream())
        .anyMatch(
            List.<Ruling>of(
                    new Ruling.Reinstate(principal), new Ruling.Retract(principal, revocation.id()))
                ::contains);
  }
}

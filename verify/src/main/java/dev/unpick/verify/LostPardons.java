package dev.unpick.verify;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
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
    // Release 0.3.0 did not note which repair had made a revocation.
    List<PrincipalState.InForce> left =
        archive.revocationsOf(revoke.principal()).stream()
            .filter(it -> it.repair() == repair.id() || it.repair() == 0)
            .toList();
    long end =
        left.stream()
            .mapToLong(
                it -> Objects.requireNonNullElse(it.revocation().lastClock(), Long.MAX_VALUE))
            .max()
            .orElse(Long.MAX_VALUE);
    return left.isEmpty()
        ? Stream.empty()
        : Stream.of(end == Long.MAX_VALUE ? revoke : revoke.endedAt(end));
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

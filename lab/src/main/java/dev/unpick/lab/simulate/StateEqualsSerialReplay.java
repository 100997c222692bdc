package dev.unpick.lab.simulate;

import static java.util.stream.Collectors.toSet;

import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Report;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Promises 2 to 4, for actions. The moment that each repair is done, and again at the end, every
 * cell, revision and decision is the oracle's.
 */
final class StateEqualsSerialReplay implements Checker {
  private final Catalog catalog;
  private final Replicas replicas;
  private final Repairs repairs;
  private final Rollout rollout;
  private final OrdersAreAsGiven orders;
  private final Consumer<Oracle.Effect> effects;
  private final Losses losses;
  private final OrdersInForce inForce;
  private @Nullable Report last;

  StateEqualsSerialReplay(
      Catalog catalog,
      Replicas replicas,
      Repairs repairs,
      Rollout rollout,
      OrdersAreAsGiven orders,
      Consumer<Oracle.Effect> effects,
      Losses losses,
      OrdersInForce inForce) {
    this.losses = losses;
    this.inForce = inForce;
    this.catalog = catalog;
    this.replicas = replicas;
    this.repairs = repairs;
    this.rollout = rollout;
    this.orders = orders;
    this.effects = effects;
  }

  @Override
  public void repairDone(RepairView repair) {
    if (!repair.overtakes()) {
      // An overtaker that waits for an absent partition can end later. Its keys are judged then.
      check(oracle().withCallsInFlight().beside(publishing(RepairView::overtakes)));
      return;
    }
    if (losses.includeOrders()) {
      return; // Adopted orders belong to no one repair. The one ahead is judged when it is done.
    }
    require(oracle().onEffect(_ -> {}).withCallsInFlight().beside(publishing(_ -> true)).check());
    require(oracle().checkEarlier(Map.of(repair.id(), Position.END)));
  }

  private Set<Long> publishing(Predicate<RepairView> which) {
    return repairs.publishing().stream().filter(which).map(RepairView::id).collect(toSet());
  }

  @Override
  public void ended() {
    check(oracle());
  }

  /** The oracle's last report. */
  Report report() {
    return Objects.requireNonNull(last);
  }

  private Oracle oracle() {
    Oracle oracle =
        losses.includeOrders()
            ? inForce.oracle(catalog)
            : Oracle.of(catalog, replicas.stores(), repairs.views()).withOrders(orders::of);
    return (losses.any() ? oracle.afterLosing(losses) : oracle)
        .onKeptRun(new RelapsesAreCounted(replicas, repairs)::checkKept)
        .withDeployments(this::presence)
        .onEffect(effects)
        .thoroughly();
  }

  /** After a loss, a repair's number no longer tells when it ran. */
  private Oracle.Presence presence(long release, long repair) {
    return losses.any()
        ? rollout.presence(release, 0, Repairs.NEVER - 1)
        : rollout.presence(release, repairs.of(repair).createdAt, repairs.of(repair).doneAt);
  }

  private void check(Oracle oracle) {
    last = oracle.check();
    require(last);
  }

  private void require(Report report) {
    require(
        report.isClean(),
        () -> report.errors() + " errors, first " + report.examples().getFirst() + repairs);
  }
}

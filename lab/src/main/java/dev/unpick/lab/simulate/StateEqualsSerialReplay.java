package dev.unpick.lab.simulate;

import dev.unpick.lab.oracle.Oracle;
import dev.unpick.lab.oracle.Report;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import java.util.Objects;
import java.util.function.Consumer;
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
  private @Nullable Report last;

  StateEqualsSerialReplay(
      Catalog catalog,
      Replicas replicas,
      Repairs repairs,
      Rollout rollout,
      OrdersAreAsGiven orders,
      Consumer<Oracle.Effect> effects) {
    this.catalog = catalog;
    this.replicas = replicas;
    this.repairs = repairs;
    this.rollout = rollout;
    this.orders = orders;
    this.effects = effects;
  }

  @Override
  public void repairDone(RepairView repair) {
    check(oracle().withCallsInFlight());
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
    return Oracle.of(catalog, replicas.stores(), repairs.views())
        .withDeployments(
            (release, repair) ->
                rollout.presence(release, repairs.of(repair).createdAt, repairs.of(repair).doneAt))
        .withOrders(orders::of)
        .onEffect(effects)
        .thoroughly();
  }

  private void check(Oracle oracle) {
    Report report = oracle.check();
    require(
        report.isClean(),
        () -> report.errors() + " errors, first " + report.examples().getFirst() + repairs);
    last = report;
  }
}

package dev.unpick.testkit;

import static dev.unpick.testkit.CrmAndSales.CASH;
import static dev.unpick.testkit.CrmAndSales.CUSTOMERS;
import static dev.unpick.testkit.CrmAndSales.DAYS;
import static dev.unpick.testkit.CrmAndSales.SALES;
import static dev.unpick.testkit.CrmAndSales.TERMS;
import static dev.unpick.testkit.CrmAndSales.assertWaits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.CrmAndSales.In;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two services that declare nothing take turns to be down, until the repair keeps its seal. The one
 * that is up has then promised, and the other has yet to.
 */
final class StoredSealTest {
  private static final Endpoint<In> SPEND = new Endpoint<>("crm", "spend", In.class, "key");
  private static final Endpoint<In> LOOK = new Endpoint<>("sales", "look", In.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("crm")
                      .tables(CUSTOMERS)
                      .handler(
                          Handler.of(
                              SPEND,
                              1,
                              (it, in) -> {
                                if (CrmAndSales.customer(it).atLeast(CASH, in.number())) {
                                  CrmAndSales.customer(it).add(CASH, -in.number());
                                }
                              }))
                      .build(),
                  1)
              .add(
                  Service.named("sales")
                      .tables(TERMS)
                      .handler(Handler.of(LOOK, 1, (_, _) -> {}))
                      .build(),
                  1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();
  private final Group crm = cluster.group(1);
  private final Group sales = cluster.group(SALES);
  private RepairView repair;

  private void run(long millis) {
    cluster.timeline().runFor(Duration.ofMillis(millis));
  }

  private void turn(Group goes, Group returns) {
    goes.stop(0);
    returns.start();
    run(3000);
  }

  @BeforeEach
  void sealAmidTurns() {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("cash", 100));
    unpick.as("ann").insert(TERMS, "usual", Map.of("days", 30));
    unpick.as("bot").set(CASH, "c", 0L);
    unpick.as("bot").set(DAYS, "usual", 1L);
    unpick.settleAfterEachWrite(false);
    crm.stop(0);
    repair = unpick.startRevoking("bot");
    run(3000);
    turn(sales, crm);
    turn(crm, sales);
    turn(sales, crm);
  }

  private void spend() {
    unpick.as("ann").call(SPEND, new In("c", 80));
  }

  @Test
  void theRepairSaysWhomItWaitsFor() {
    RepairView shown = unpick.show(repair);

    assertThat(shown.outage().sealed()).isTrue();
    assertThat(shown.holdingUp())
        .containsExactly(
            new RepairView.Holdup(
                "sales/0", "is silent, and has yet to come to rest under the seal"));
    turn(crm, sales);
    assertThat(unpick.show(repair).holdingUp())
        .containsExactly(
            new RepairView.Holdup("crm/0", "is silent, and has yet to switch its keys"));
  }

  @Test
  void aPromiseCountsThoughNoLeaderOfTheCoordinatorSeesBothServices() {
    crm.stop(0);
    cluster.coordinator().restart();

    turn(crm, sales);

    assertThat(unpick.get(DAYS, "usual")).isEqualTo(30);
  }

  @Test
  void newLeadersKeepThePromise() {
    cluster.coordinator().restart();
    crm.restart();
    run(1000);

    assertWaits(this::spend);
  }

  @Test
  void anAbsenceThatIsMuchLongerLiftsTheSeal() {
    assertWaits(this::spend);
    run(5000);

    spend();
  }

  /** The coordinator's last word from the crm is its promise, but it has let a write in since. */
  private void assertNoSwitchOnTheOldPromise() {
    for (int turns = 0; turns < 2; turns++) {
      turn(crm, sales);
      assertThat(unpick.get(DAYS, "usual")).isEqualTo(1);
      sales.stop(0);
      run(2000);
    }
  }

  @Test
  void aPromiseEndsWithItsSeal() {
    Network.Hold reports = cluster.network().hold((from, to) -> from == 1 && to == 0);
    run(5000);
    spend();
    crm.stop(0);
    reports.drop();

    assertNoSwitchOnTheOldPromise();
  }

  @Test
  void alsoIfAResumeHasLostThatEnd() {
    Group.Point sealed = cluster.coordinator().point();
    run(5000);
    spend();
    crm.stop(0);
    cluster.coordinator().resumeFrom(sealed);
    cluster.coordinator().start();

    assertNoSwitchOnTheOldPromise();
  }
}

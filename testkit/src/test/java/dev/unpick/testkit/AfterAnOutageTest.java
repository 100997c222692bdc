package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.CHECKED;
import static dev.unpick.testkit.ShopAndBank.HELD;
import static dev.unpick.testkit.ShopAndBank.INVOICE;
import static dev.unpick.testkit.ShopAndBank.LIMIT;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.POSTAGE;
import static dev.unpick.testkit.ShopAndBank.QUOTE;
import static dev.unpick.testkit.ShopAndBank.VISIT;
import static dev.unpick.testkit.ShopAndBank.VISITS;
import static dev.unpick.testkit.ShopAndBank.handler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bank was away while a field of the shop switched. It is back, and far from caught up. */
final class AfterAnOutageTest {
  private static final Endpoint<In> SORT = new Endpoint<>("sorter", "sort", In.class, "key");

  private final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();
  private final Group shop = cluster.group(1);
  private final Group bank = cluster.group(2);
  private final Actor ann = unpick.as("ann");

  private static long limit(Context context) {
    return context.lookUp(ACCOUNTS, "a").get(LIMIT);
  }

  private static Catalog catalog() {
    Service shop =
        Service.named("shop")
            .tables(ORDERS)
            .handler(
                handler(VISIT, (it, in) -> it.row(ORDERS, in.key()).set(VISITS, in.number()))
                    .writes(VISITS))
            .handler(
                handler(CHECKED, (it, in) -> it.row(ORDERS, in.key()).set(HELD, in.number()))
                    .writes(HELD))
            .handler(
                handler(QUOTE, (it, in) -> it.row(ORDERS, in.key()).set(POSTAGE, limit(it)))
                    .writes(POSTAGE))
            .build();
    Service bank =
        Service.named("bank")
            .tables(ACCOUNTS)
            .handler(handler(INVOICE, AfterAnOutageTest::invoice).calls(CHECKED))
            .build();
    return new Catalog().add(shop, 1).add(bank, 1);
  }

  private static void invoice(Context context, In in) {
    long limit = context.row(ACCOUNTS, "a").get(LIMIT);
    context.call("checked", CHECKED, new In("b", limit + in.number()));
  }

  /** It makes its call only if the limit is the number in its input. */
  private static void sort(Context context, In in) {
    if (limit(context) == in.number()) {
      context.call("visit", VISIT, in);
    }
  }

  @BeforeEach
  void spoilBoth() {
    ann.insert(ACCOUNTS, "a", Map.of("limit", 5));
    ann.insert(ORDERS, "a", Map.of("visits", 1));
    ann.insert(ORDERS, "b", Map.of());
    unpick.as("bot").set(LIMIT, "a", 900L);
    unpick.as("bot").set(VISITS, "a", 9L);
  }

  private void run(int millis) {
    cluster.timeline().runFor(Duration.ofMillis(millis));
  }

  private RepairView switchWithoutTheBank() {
    unpick.settleAfterEachWrite(false);
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    run(3000);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    bank.holdRepair(true);
    bank.start();
    run(3000);
    return repair;
  }

  /** Repeats a request for three seconds at most, for as long as it is under repair. */
  private Reply keepTrying(Endpoint<In> endpoint, In in) {
    var request =
        new Command.Invoke(Caller.of("ann"), "once", endpoint.name(), Json.write(in), List.of());
    Group group = cluster.partitionOf(endpoint.service(), in.key());
    Reply reply = cluster.call(group, request);
    for (int tries = 0; tries < 30 && isUnderRepair(reply); tries++) {
      run(100);
      reply = cluster.call(group, request);
    }
    return reply;
  }

  private static boolean isUnderRepair(Reply reply) {
    return reply instanceof Reply.Refused it && it.problem() == Problem.UNDER_REPAIR;
  }

  /** With 900 the live run would make the call, and with 5 only the replay would. */
  @ParameterizedTest
  @ValueSource(longs = {900, 5})
  void aServiceThatIsDeployedNowCannotChangeWhatHasSwitched(long callsAt) {
    RepairView repair = switchWithoutTheBank();
    cluster.deploy(
        catalog()
            .add(
                Service.named("sorter")
                    .handler(handler(SORT, AfterAnOutageTest::sort).calls(VISIT))
                    .build(),
                1));
    cluster.groups().forEach(Group::restart);
    run(2000);

    Reply reply = keepTrying(SORT, new In("a", callsAt));
    run(1000);

    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    assertThat(reply).matches(AfterAnOutageTest::isUnderRepair);
    bank.holdRepair(false);
    unpick.finish(repair);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    assertThat(keepTrying(SORT, new In("a", callsAt))).isInstanceOf(Reply.Done.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandlerThatFirstLooksTheBankUpDoesNotWaitForTheRepair(boolean failsOver) {
    RepairView repair = switchWithoutTheBank();
    if (failsOver) {
      cluster.coordinator().restart();
      shop.restart();
      run(2000);
    }

    assertThat(keepTrying(QUOTE, new In("b", 0))).isInstanceOf(Reply.Done.class);

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);
    bank.holdRepair(false);
    unpick.finish(repair);
    assertThat(unpick.get(POSTAGE, "b")).isEqualTo(5);
  }

  @Test
  void norWhileTheBankKeepsTheShopBusyWithAmendments() {
    int invoices = 6000;
    for (int number = 1; number <= invoices; number++) {
      ann.call(INVOICE, new In("a", number));
    }
    RepairView repair = switchWithoutTheBank();
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return 100_000;
          }
        });
    bank.holdRepair(false);
    run(500);

    assertThat(keepTrying(QUOTE, new In("b", 0))).isInstanceOf(Reply.Done.class);

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);
    unpick.finish(repair);
    assertThat(unpick.get(HELD, "b")).isEqualTo(5 + invoices);
  }
}

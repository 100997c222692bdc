package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Orders call billing, while the replicas of the two get a new release at different times. */
final class DeploymentTest {
  record Order(String customer) {}

  record Charge(String customer, long amount) {}

  record ChargeIn(String customer, long amount, String currency) {}

  private static final int ORDERS = 1;
  private static final int BILLING = 2;

  private final Table cart = Table.of("orders", "cart");
  private final Field<Long> price = cart.integer("price");
  private final Table account = Table.of("billing", "account");
  private final Field<Long> owed = account.counter("owed");
  private final Table rates = Table.of("billing", "rates");
  private final Endpoint<Order> place = new Endpoint<>("orders", "place", Order.class, "customer");
  private final Endpoint<Charge> charge =
      new Endpoint<>("billing", "charge", Charge.class, "customer");
  private final Endpoint<ChargeIn> chargeIn =
      new Endpoint<>("billing", "charge", ChargeIn.class, "customer");

  private final Handler<Order> placeFree = Handler.of(place, 1, (_, _) -> {});
  private final Handler<Charge> chargeWithTax = taxed(1, 16);

  private long priceOf(Context context, Order in) {
    return context.row(cart, in.customer()).get(price);
  }

  private void callBilling(Context context, Order in) {
    long amount = priceOf(context, in);
    if (amount > 0) {
      context.call("charge", charge, new Charge(in.customer(), amount));
    }
  }

  private void add(Context context, long amount) {
    Row row = context.row(account, context.key());
    (row.exists() ? row : row.insert()).add(owed, amount);
  }

  private Handler<Charge> taxed(int version, int percent) {
    return Handler.of(
        charge, version, (context, in) -> add(context, in.amount() * (100 + percent) / 100));
  }

  private Handler<Order> placing(int version, BiConsumer<Context, Order> body) {
    return Handler.of(place, version, body);
  }

  private Service orders(Handler<?>... handlers) {
    return with(Service.named("orders").tables(cart), handlers);
  }

  private Service billing(Handler<?>... handlers) {
    return with(Service.named("billing").tables(account), handlers);
  }

  private static Service with(Service.Builder service, Handler<?>... handlers) {
    List.of(handlers).forEach(service::handler);
    return service.build();
  }

  private TestCluster start(Service... services) {
    var catalog = new Catalog();
    List.of(services).forEach(service -> catalog.add(service, 1));
    var unpick = TestCluster.of(catalog, Settings.defaults("test"));
    unpick.as("ann").insert(cart, "ann", Map.of("price", 1000));
    return unpick;
  }

  private void order(TestCluster unpick) {
    unpick.as("ann").call(place, new Order("ann"));
  }

  /** Returns the group, whose leaders keep the old release. */
  private static Group deployExceptTo(TestCluster unpick, int late, Service... services) {
    Group group = unpick.cluster().group(late);
    group.lagBehind(unpick.cluster().catalog());
    unpick.deploy(services);
    return group;
  }

  private static void catchUp(TestCluster unpick, Group group) {
    group.lagBehind(null);
    group.restart();
    unpick.settle();
  }

  private void assertOwed(TestCluster unpick, long amount) {
    assertThat(unpick.get(owed, "ann")).isEqualTo(amount);
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void aCallWaitsForItsHandler() {
    var unpick = start(orders(placeFree), billing());
    Group billing =
        deployExceptTo(
            unpick,
            BILLING,
            orders(placeFree, placing(2, this::callBilling)),
            billing(chargeWithTax));
    order(unpick);
    billing.restart();

    catchUp(unpick, billing);

    assertOwed(unpick, 1160);
  }

  private Service billingInCurrencies() {
    return billing(
        chargeWithTax, Handler.of(chargeIn, 2, (context, in) -> add(context, in.amount() * 2)));
  }

  @Test
  void aCallWaitsForTheVersionThatKnowsItsField() {
    var unpick = start(orders(placeFree), billing(chargeWithTax));
    Handler<Order> inEuros =
        placing(2, (context, _) -> context.call("c", chargeIn, new ChargeIn("ann", 1000, "EUR")));
    Group billing =
        deployExceptTo(unpick, BILLING, orders(placeFree, inEuros), billingInCurrencies());
    order(unpick);

    catchUp(unpick, billing);

    assertOwed(unpick, 2000);
  }

  @Test
  void anOlderCallersInputRunsTheVersionThatTakesIt() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    unpick.deploy(orders, billingInCurrencies());
    unpick.as("bot").set(price, "ann", 100L);

    order(unpick);
    assertOwed(unpick, 116);

    unpick.revoke("bot");
    assertOwed(unpick, 1160);
  }

  @Test
  void aCallThatExistsOnlyInTheReplayRunsTheCodeOfItsTime() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    unpick.as("bot").set(price, "ann", 0L);
    order(unpick);
    unpick.deploy(orders, billing(chargeWithTax, taxed(2, 20)));
    order(unpick);

    unpick.revoke("bot");

    assertOwed(unpick, 1160 + 1200);
  }

  @Test
  void aLeaderWithOldJarsReplaysTheNewVersion() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    Catalog old = unpick.cluster().catalog();
    unpick.deploy(orders, billing(chargeWithTax, taxed(2, 20)));
    unpick.as("bot").set(price, "ann", 100L);
    order(unpick);
    unpick.cluster().group(BILLING).lagBehind(old);
    unpick.cluster().group(BILLING).restart();

    unpick.revoke("bot");

    assertOwed(unpick, 1200);
  }

  @Test
  void aVersionThatWasDroppedStillReplaysItsActions() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    unpick.as("bot").set(price, "ann", 100L);
    order(unpick);
    unpick.deploy(orders, billing(taxed(2, 20)));

    unpick.revoke("bot");

    assertOwed(unpick, 1160);
  }

  @Test
  void anEditThatShowsOnlyOnRepairedValuesChangesNoOldAction() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    unpick.as("bot").set(price, "ann", 100L);
    order(unpick);
    Handler<Charge> edited =
        Handler.of(
            charge,
            1,
            (context, in) -> add(context, in.amount() * 116 / 100 + (in.amount() > 500 ? 50 : 0)));
    unpick.deploy(orders, billing(edited));
    order(unpick);

    unpick.revoke("bot");

    assertOwed(unpick, 1160 + 1210);
  }

  @Test
  void aReplayMayAskAnOldLeaderAboutANewTable() {
    var unpick = start(orders(placeFree), billing(chargeWithTax));
    Handler<Order> rated =
        placing(
            2,
            (context, in) -> {
              if (priceOf(context, in) > 0 && !context.lookUp(rates, "eur").exists()) {
                callBilling(context, in);
              }
            });
    deployExceptTo(
        unpick,
        BILLING,
        orders(placeFree, rated),
        with(Service.named("billing").tables(account, rates), chargeWithTax));
    unpick.as("bot").set(price, "ann", 0L);
    order(unpick);

    unpick.revoke("bot");

    assertOwed(unpick, 1160);
  }

  @Test
  void aRepairWaitsForALeaderThatKnowsTheNewService() {
    var unpick = start(orders(placeFree));
    Catalog old = unpick.cluster().catalog();
    unpick.deploy(orders(placeFree, placing(2, this::callBilling)), billing(chargeWithTax));
    order(unpick);
    unpick.as("bot").call(place, new Order("ann"));
    Group orders = unpick.cluster().group(ORDERS);
    orders.lagBehind(old);
    orders.restart();

    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    catchUp(unpick, orders);
    unpick.finish(repair);

    assertOwed(unpick, 1160);
  }

  @Test
  void aNewReleaseRunsOnlyOnceEveryReplicaHasIt() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    Catalog old = unpick.cluster().catalog();
    var refund = new Endpoint<>("billing", "refund", Order.class, "customer");
    Group billing =
        deployExceptTo(
            unpick,
            BILLING,
            orders,
            billing(taxed(2, 20), Handler.of(refund, 1, (context, _) -> add(context, -1))));
    billing.lagBehind(unpick.cluster().catalog());
    billing.restart();
    unpick.cluster().coordinator().stop(0);

    unpick.as("ann").call(charge, new Charge("ann", 1000));
    order(unpick);
    assertThatThrownBy(() -> unpick.as("ann").call(refund, new Order("ann")))
        .hasMessageContaining("once every replica of billing/0 runs it");
    assertThat(unpick.get(owed, "ann")).isEqualTo(2 * 1160);

    catchUp(unpick, billing);
    order(unpick);
    assertThat(unpick.get(owed, "ann")).isEqualTo(2 * 1160 + 1200);

    unpick.cluster().deploy(old);
    catchUp(unpick, billing);
    order(unpick);
    assertThat(unpick.get(owed, "ann")).isEqualTo(3 * 1160 + 1200);
  }

  private TestCluster startWithAFailingCharge() {
    Handler<Charge> failing =
        Handler.of(charge, 1, (context, in) -> add(context, 1160 / (in.amount() / 1000 - 1)));
    var unpick = start(orders(placing(1, this::callBilling)), billing(failing));
    unpick.cluster().coordinator().stop(0);
    order(unpick);
    unpick.cluster().coordinator().start();
    return unpick;
  }

  @Test
  void aLiveCallThatFailsIsListed() {
    var unpick = startWithAFailingCharge();

    assertThat(unpick.decisions())
        .singleElement()
        .satisfies(decision -> assertThat(decision.doubt().detail()).contains("by zero"));

    unpick.decide(unpick.decisions().getFirst().keep());
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void aFailedCallThatARepairMendsIsNoLongerListed() {
    var unpick = startWithAFailingCharge();
    unpick.as("ann").set(price, "ann", 2000L);
    unpick.as("bot").set(price, "ann", 1000L);
    order(unpick);
    assertThat(unpick.decisions()).hasSize(2);

    unpick.revoke("bot");
    assertThat(unpick.decisions()).hasSize(1);
    assertThat(unpick.get(owed, "ann")).isEqualTo(1160);

    unpick.reinstate("bot");
    assertThat(unpick.decisions()).hasSize(2);
  }

  @Test
  void aCallWhoseCodeIsLateIsListedAndThenRunsByItself() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing());
    order(unpick);
    assertThat(unpick.decisions()).isEmpty();

    unpick.advance(Duration.ofMinutes(16));
    assertThat(unpick.decisions()).hasSize(1);

    unpick.deploy(orders, billing(chargeWithTax));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
    assertOwed(unpick, 1160);
  }

  @Test
  void aFailedCallCanBeRunOnTheCodeThatMendsIt() {
    var unpick = startWithAFailingCharge();
    unpick.deploy(orders(placing(1, this::callBilling)), billing(chargeWithTax));
    MemoryCluster cluster = unpick.cluster();
    var inspector = cluster.inspector(Viewer.operator("olga"));
    String group = "call-failed:billing:charge";
    assertThat(inspector.decisionGroups(DecisionFilter.OPEN))
        .extracting(DecisionGroup::id)
        .containsExactly(group);

    String id =
        inspector.decisions(DecisionFilter.OPEN, new Paging(null, 10)).items().getFirst().id();
    inspector.decide(DecisionOrder.of("run", "mended", List.of(id)));
    cluster.timeline().runFor(Duration.ofSeconds(3));

    assertOwed(unpick, 1160);
    assertThat(inspector.decisionGroups(DecisionFilter.OPEN)).isEmpty();
  }

  @Test
  void aQuestionAboutLostCodeSettlesItselfWhenACopyComes() {
    Service orders = orders(placing(1, this::callBilling));
    var unpick = start(orders, billing(chargeWithTax));
    Catalog first = unpick.cluster().catalog();
    unpick.as("bot").set(price, "ann", 100L);
    order(unpick);
    unpick.deploy(orders, billing(taxed(2, 20)));
    unpick.cluster().loseCode(first);
    unpick.revoke("bot");
    assertThat(unpick.decisions()).hasSize(1);

    unpick.cluster().keepCode(first);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertOwed(unpick, 1160);
  }

  @Test
  void aFailedCallThatIsBroughtBackAsItWasNeedsNoCode() {
    var unpick = startWithAFailingCharge();
    Catalog first = unpick.cluster().catalog();
    Action call = new Archive(unpick.cluster().group(BILLING).store()).actions(0, 1).getFirst();
    var undoing = unpick.decide(Ruling.Verdict.cancel(new ActionId(BILLING, call.position())));
    unpick.deploy(orders(placing(1, this::callBilling)), billing(chargeWithTax));
    unpick.cluster().loseCode(first);

    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), undoing.id())));

    assertThat(unpick.decisions())
        .map(it -> it.doubt().cause())
        .containsExactly(Doubt.Cause.CALL_FAILED);
  }
}

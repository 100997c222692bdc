package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Releases;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A handler's logic is edited, its version is not raised, and no copy of the old code was kept. */
final class EditedHandlerTest {
  record Order(String id, String product) {}

  record Charge(String account, long amount) {}

  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Field<Long> deposit = product.integer("deposit");
  private final Table order = Table.of("shop", "order");
  private final Field<Long> total = order.integer("total");
  private final Field<Long> owed = order.counter("owed");
  private final Table line = Table.scannable("shop", "line");
  private final Endpoint<Order> place = new Endpoint<>("shop", "place", Order.class, "id");
  private final Endpoint<Charge> charge = new Endpoint<>("shop", "charge", Charge.class, "account");
  private final EffectKind<Mail> mail = EffectKind.through("smtp", "mail", Mail.class);
  private final TestCluster unpick = TestCluster.of(shop(this::plain));

  private long cost(Context context, Order in) {
    return context.lookUp(product, in.product()).get(price);
  }

  private void save(Context context, Order in, long amount) {
    context.row(order, in.id()).insert().set(total, amount);
  }

  private void plain(Context context, Order in) {
    save(context, in, cost(context, in));
  }

  private void withFee(Context context, Order in) {
    save(context, in, cost(context, in) + 50);
  }

  private void charge(Context context, Charge in) {
    Row account = context.row(order, in.account());
    (account.exists() ? account : account.insert()).add(owed, in.amount());
  }

  private Service shop(BiConsumer<Context, Order> placing) {
    return Service.named("shop")
        .tables(product, order, line)
        .effect(mail)
        .handler(Handler.of(place, 1, placing))
        .handler(Handler.of(charge, 1, this::charge))
        .build();
  }

  private void orderAtABadPrice() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400, "deposit", 25));
    unpick.as("pricer").set(price, "tea", 1L);
    unpick.as("ann").call(place, new Order("17", "tea"));
  }

  /** Leaves the history as the conversion from release 0.3.0 does, if the jars have changed. */
  private void upgradeTo(BiConsumer<Context, Order> edited) {
    var unkept = Releases.Activation.ofVersions(0, Map.of("place", 1, "charge", 1));
    var put =
        new Batch.Put(
            Spaces.META,
            new byte[] {Tables.Meta.RELEASES},
            Releases.CODEC.encode(Releases.NONE.plus(unkept)));
    for (Group group : unpick.cluster().partitions()) {
      group.stop(0);
      long last = group.store().lastBatch();
      group.commit(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
    }
    unpick.deploy(shop(edited));
  }

  private void repairWith(BiConsumer<Context, Order> edited) {
    orderAtABadPrice();
    upgradeTo(edited);
    unpick.revoke("pricer");
  }

  private void assertAsked() {
    assertThat(unpick.get(total, "17")).isEqualTo(1);
    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.HANDLER_MISSING);
  }

  /** No edit has shown, so only the operator's word is needed. */
  private void assertRepairedOnceVouchedFor(long amount) {
    assertThat(unpick.decisions()).isNotEmpty();
    while (!unpick.decisions().isEmpty()) {
      assertThat(unpick.decisions())
          .allMatch(each -> each.doubt().cause() == Doubt.Cause.CODE_UNKEPT);
      Inspection operator = unpick.cluster().inspector(Viewer.operator("operator"));
      DecisionGroup group = operator.decisionGroups(DecisionFilter.OPEN).getFirst();
      Decided decided = operator.decide(DecisionOrder.ofGroup("run", "Never edited", group.id()));
      unpick.finish(unpick.order(new Control.Show(Objects.requireNonNull(decided.repair()))));
    }
    assertRepairedTo(amount);
  }

  private void assertRepairedTo(long amount) {
    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(total, "17")).isEqualTo(amount);
  }

  @Test
  void otherWritesAwaitADecision() {
    repairWith(this::withFee);

    assertAsked();
    assertThat(unpick.decisions().getFirst().doubt().detail())
        .isEqualTo(
            "Version 1 of place was edited: the loaded code no longer reproduces the record");
  }

  @Test
  void soDoTheyAfterAPrefixScanOfTheThirdRelease() {
    repairAfterAPrefixScan(this::withFee);

    assertAsked();
  }

  @Test
  void theNewEndOfAPrefixScanIsNoEdit() {
    repairAfterAPrefixScan(this::plain);

    assertRepairedOnceVouchedFor(400);
  }

  /** The first handler passes the bounds that 0.3.0 made of a prefix. */
  private void repairAfterAPrefixScan(BiConsumer<Context, Order> edited) {
    unpick.deploy(
        shop(
            (context, in) -> {
              context.scan(line, "17/", "17/" + Character.MAX_VALUE, 10);
              plain(context, in);
            }));
    repairWith(
        (context, in) -> {
          context.scan(line, "17/", 10);
          edited.accept(context, in);
        });
  }

  @Test
  void soDoesAnotherCall() {
    repairWith(
        (context, in) -> {
          plain(context, in);
          context.call("charge", charge, new Charge("ann", 5));
        });

    assertAsked();
  }

  @Test
  void soDoesAnotherEffect() {
    repairWith(
        (context, in) -> {
          plain(context, in);
          context.effect("mail", mail, "ann@example.com", new Mail("Order", "Thanks"));
        });

    assertAsked();
  }

  @Test
  void soDoesANewRejection() {
    repairWith(
        (context, in) -> {
          if (cost(context, in) < 10) {
            throw new Rejection("Too cheap");
          }
          plain(context, in);
        });

    assertAsked();
  }

  @Test
  void soDoesANewReadThatCounts() {
    repairWith(
        (context, in) ->
            save(
                context,
                in,
                cost(context, in) + context.lookUp(product, in.product()).get(deposit)));

    assertAsked();
  }

  @Test
  void aNewReadThatChangesNothingIsNoEdit() {
    repairWith(
        (context, in) -> {
          long extra = context.lookUp(product, in.product()).get(deposit);
          save(context, in, cost(context, in) + (in.product().equals("beer") ? extra : 0));
        });

    assertRepairedOnceVouchedFor(400);
  }

  @Test
  void anotherOrderOfStepsIsNoEdit() {
    unpick.deploy(
        shop(
            (context, in) -> {
              plain(context, in);
              context.row(order, in.id() + "/copy").insert();
              context.call("ann", charge, new Charge("ann", cost(context, in)));
              context.call("bob", charge, new Charge("bob", 5));
            }));

    repairWith(
        (context, in) -> {
          context.call("bob", charge, new Charge("bob", 5));
          context.call("ann", charge, new Charge("ann", cost(context, in)));
          context.row(order, in.id() + "/copy").insert();
          plain(context, in);
        });

    assertRepairedOnceVouchedFor(400);
    assertThat(unpick.get(owed, "ann")).isEqualTo(400);
  }

  @Test
  void actionsThatTheEditedCodeRanAreReplayedByIt() {
    unpick.deploy(shop(this::withFee));

    repairWith(this::withFee);

    assertRepairedOnceVouchedFor(450);
  }

  @Test
  void anActionRevisedByAnEarlierRepairIsCheckedToo() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    unpick.as("other").set(price, "tea", 7L);
    unpick.as("pricer").set(price, "tea", 1L);
    unpick.as("ann").call(place, new Order("17", "tea"));
    unpick.revoke("pricer");
    upgradeTo(this::withFee);

    RepairView relapse = unpick.startRevoking("other");
    unpick.settle();
    assertThat(unpick.show(relapse).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    unpick.apply(relapse);

    assertAsked();
  }

  @Test
  void aKeepStands() {
    repairWith(this::withFee);

    unpick.decide(unpick.decisions().getFirst().keep());

    assertRepairedTo(1);
  }

  @Test
  void withTheOldCodeBackANewPlanReExecutes() {
    orderAtABadPrice();
    upgradeTo(this::withFee);
    RepairView plan = unpick.plan("pricer");
    unpick.discard(plan);
    unpick.deploy(shop(this::plain));

    unpick.revoke("pricer");

    assertRepairedOnceVouchedFor(400);
  }

  @Test
  void withTheOldCodeBackAnAppliedRepairCanBeRedone() {
    repairWith(this::withFee);
    assertAsked();
    unpick.deploy(shop(this::plain));

    unpick.reinstate("pricer");
    unpick.revoke("pricer");

    assertRepairedOnceVouchedFor(400);
  }

  @Test
  void anEditThatTheRecordCannotShowIsNotReplayedUnasked() {
    repairWith(
        (context, in) -> save(context, in, cost(context, in) + (cost(context, in) > 100 ? 5 : 0)));

    assertThat(unpick.get(total, "17")).isEqualTo(1);
    assertThat(unpick.decisions()).hasSize(1);
  }

  @Test
  void aPatchToTheSameVersionVouchesForAllItsActions_alsoInLaterRepairs() {
    repairWith(this::plain);

    unpick.patch(place, 1, 1);

    assertRepairedTo(400);
    unpick.reinstate("pricer");
    assertRepairedTo(1);
  }
}

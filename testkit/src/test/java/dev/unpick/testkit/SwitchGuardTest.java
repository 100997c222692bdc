package dev.unpick.testkit;

import static dev.unpick.testkit.CrmAndSales.assertWaits;
import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.CHECKOUT;
import static dev.unpick.testkit.ShopAndBank.HELD;
import static dev.unpick.testkit.ShopAndBank.INSURED;
import static dev.unpick.testkit.ShopAndBank.LINES;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.PRICE;
import static dev.unpick.testkit.ShopAndBank.RATE;
import static dev.unpick.testkit.ShopAndBank.TARIFFS;
import static dev.unpick.testkit.ShopAndBank.handler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Outage;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A tariff has switched while the bank is down. Only the bank knows that an order should not be on
 * hold, so whatever relies on that must not get at the tariff.
 */
final class SwitchGuardTest {
  private static final int POST = 3;
  private static final Endpoint<In> LOWER = endpoint("lower");
  private static final Endpoint<In> ASK = endpoint("ask");
  private static final Endpoint<In> SET = endpoint("set");
  private static final Endpoint<In> INSURE = endpoint("insure");
  private static final Endpoint<In> COPY = endpoint("copy");

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(ShopAndBank.shop(), 1)
              .add(ShopAndBank.bank().build(), 1)
              .add(post(), 1)
              .add(Service.named("notes").tables(Table.of("notes", "note")).build(), 1),
          Settings.defaults("test"));
  private final Actor ann = unpick.as("ann");
  private RepairView repair;

  private static Endpoint<In> endpoint(String name) {
    return new Endpoint<>("post", name, In.class, "key");
  }

  private static Service post() {
    return Service.named("post")
        .tables(TARIFFS)
        .handler(handler(SET, SwitchGuardTest::set).writes(RATE))
        .handler(handler(LOWER, (it, in) -> unlessOnHold(it, () -> set(it, in))).writes(RATE))
        .handler(
            handler(
                    ASK,
                    (it, in) ->
                        unlessOnHold(it, () -> it.call("set", SET, new In("a", in.number()))))
                .calls(SET))
        .handler(
            handler(
                    INSURE,
                    (it, in) ->
                        unlessOnHold(it, () -> it.row(TARIFFS, in.key()).set(INSURED, in.number())))
                .writes(INSURED))
        .handler(
            handler(
                    COPY,
                    (it, in) -> set(it, new In(in.key(), it.row(TARIFFS, in.key()).get(INSURED))))
                .writes(RATE))
        .build();
  }

  private static void set(Context context, In in) {
    context.row(TARIFFS, in.key()).set(RATE, in.number());
  }

  private static void unlessOnHold(Context context, Runnable work) {
    if (context.lookUp(ORDERS, "a").get(HELD) == 0) {
      work.run();
    }
  }

  private void spoilATariffAndAnOrder() {
    ann.insert(ACCOUNTS, "a", Map.of("limit", 50));
    ann.insert(ORDERS, "a", Map.of("held", 0));
    ann.insert(LINES, "a/1", Map.of("price", 10));
    List.of("a", "b").forEach(key -> ann.insert(TARIFFS, key, Map.of("rate", 5, "insured", 0)));
    unpick.as("bot").set(PRICE, "a/1", 99L);
    unpick.as("bot").set(RATE, "a", 1L);
    ann.call(CHECKOUT, new In("a", 0));
  }

  private void switchATariffWithoutTheBank(Group... others) {
    spoilATariffAndAnOrder();
    unpick.cluster().group(2).stop(0);
    List.of(others).forEach(other -> other.stop(0));
    repair = unpick.startRevoking("bot");
    unpick.settleAfterEachWrite(false);
    letASealPass();
    assertThat(unpick.get(RATE, "a")).isEqualTo(5);
  }

  private void letASealPass() {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
  }

  /** The first try of a handler that has never read a held field waits for a new reach. */
  private void callAgainAfterASeal(Endpoint<In> handler, In in) {
    assertWaits(() -> ann.call(handler, in));
    letASealPass();
    ann.call(handler, in);
  }

  private void assertWaitsForTheBank(Endpoint<In> handler, In in) {
    for (int time = 0; time < 3; time++) {
      assertWaits(() -> ann.call(handler, in));
      letASealPass();
    }
    unpick.cluster().group(2).start();
    unpick.finish(repair);
    assertThat(unpick.get(RATE, "a")).isEqualTo(5);
    ann.call(handler, in);
    unpick.settle();
    assertThat(unpick.get(RATE, "a")).isEqualTo(7);
  }

  @Test
  void aWriteThatLooksAHeldValueUpWaitsOnlyWhereItsKeyHasSwitched() {
    switchATariffWithoutTheBank();
    callAgainAfterASeal(LOWER, new In("b", 7));

    assertWaitsForTheBank(LOWER, new In("a", 7));
  }

  @Test
  void oneThatMayCallWhatHasSwitchedWaitsUnderAnyKey() {
    switchATariffWithoutTheBank();
    assertWaitsForTheBank(ASK, new In("b", 7));
  }

  @Test
  void soDoesOneThatReadsWhatSuchAWriteMayChange() {
    switchATariffWithoutTheBank();
    callAgainAfterASeal(INSURE, new In("a", 7));

    assertWaitsForTheBank(COPY, new In("a", 0));
  }

  @Test
  void butNotOnceTheBankIsBack_thoughAnotherServiceIsAway() {
    switchATariffWithoutTheBank(unpick.cluster().group(4));
    callAgainAfterASeal(INSURE, new In("a", 7));
    unpick.cluster().group(2).start();
    letASealPass();
    letASealPass();
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.APPLYING);

    ann.call(COPY, new In("a", 0));
    long insured = unpick.get(INSURED, "a");
    assertThat(unpick.get(RATE, "a")).isEqualTo(insured);

    unpick.cluster().group(4).start();
    unpick.finish(repair);
    assertThat(unpick.get(RATE, "a")).isEqualTo(insured);
  }

  /** Returns as the post is about to hear of a seal, with the sealed rounds that it is sent. */
  private List<Outage> revokeUntilARoundIsSealed() {
    var rounds = new ArrayList<Outage>();
    MemoryCluster cluster = unpick.cluster();
    cluster.setConditions(
        new Conditions() {
          @Override
          public long[] messageDelays(int from, int to) {
            return new long[] {from == Catalog.COORDINATOR ? 50_000 : 200};
          }
        });
    cluster
        .network()
        .setTap(
            (from, to, message) -> {
              if (from == Catalog.COORDINATOR && to == POST) {
                sealedRoundsIn(message).forEach(rounds::add);
              }
            });
    cluster.group(2).stop(0);
    repair = unpick.startRevoking("bot");
    unpick.settleAfterEachWrite(false);
    assertThat(cluster.timeline().runUntil(() -> !rounds.isEmpty(), Duration.ofSeconds(5)))
        .isTrue();
    return rounds;
  }

  private static Stream<Outage> sealedRoundsIn(byte[] message) {
    return Envelope.CODEC.decode(message).frames().stream()
        .flatMap(
            it ->
                it instanceof Frame.Control control
                    ? ControlCodec.DIRECTIVE.decode(control.bytes()).drafts().stream()
                    : Stream.empty())
        .flatMap(it -> Stream.ofNullable(it.outage()))
        .filter(Outage::sealed);
  }

  @Test
  void aSealThatOutlastsTheCoordinatorHoldsUpOnlyWhatReliesOnTheBank() {
    spoilATariffAndAnOrder();
    ann.call(INSURE, new In("b", 1));
    revokeUntilARoundIsSealed();
    unpick.cluster().coordinator().stop(0);
    letASealPass();
    assertThat(unpick.get(RATE, "a")).isEqualTo(1);

    ann.set(INSURED, "a", 3L);
    assertWaits(() -> ann.call(INSURE, new In("a", 4)));

    unpick.cluster().coordinator().start();
    letASealPass();
    assertThat(unpick.get(RATE, "a")).isEqualTo(5);
    assertThat(unpick.get(INSURED, "a")).isEqualTo(3);
  }

  @Test
  void aRoundIsSealedAnewIfItReachesMoreThanWasAnnounced() {
    spoilATariffAndAnOrder();
    List<Outage> rounds = revokeUntilARoundIsSealed();

    ann.call(INSURE, new In("b", 1));
    letASealPass();

    assertThat(unpick.get(RATE, "a")).isEqualTo(5);
    assertThat(rounds)
        .filteredOn(it -> it.clearance() != null)
        .isNotEmpty()
        .noneMatch(it -> it.round() == rounds.getFirst().round());
  }

  @Test
  void aWriteThatReliesOnNothingHeldMayChangeWhatHasSwitched() {
    switchATariffWithoutTheBank();
    ann.call(SET, new In("a", 6));
    ann.call(COPY, new In("a", 0));

    assertThat(unpick.get(RATE, "a")).isZero();
  }
}

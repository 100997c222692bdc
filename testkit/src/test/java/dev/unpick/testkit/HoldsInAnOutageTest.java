package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that goes down just as a repair ends may have the decision that an effect needs. */
final class HoldsInAnOutageTest {
  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;
  private final MemoryCluster cluster = unpick.cluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPaymentWaitsForADecisionThatIsOutOfSight(boolean coordinatorRestarts) {
    shop.overpay("ann");
    unpick.revoke("nobody");
    Group returns = cluster.partitionOf("returns", "ann");
    var isAsked = new AtomicBoolean();
    cluster
        .network()
        .setTap(
            (_, to, message) -> {
              if (to == returns.number()
                  && Envelope.CODEC.decode(message).frames().stream()
                      .anyMatch(HoldsInAnOutageTest::isSearch)) {
                isAsked.set(true);
              }
            });
    unpick.startRevoking("bot");
    assertThat(cluster.timeline().runUntil(isAsked::get, Duration.ofSeconds(5))).isTrue();
    returns.stop(0);
    if (coordinatorRestarts) {
      cluster.coordinator().restart();
    }
    cluster.timeline().runFor(Duration.ofSeconds(40));
    assertThat(shop.payments("ann")).containsExactly(20_000L);
    assertThat(shop.corrections("ann")).isEmpty();

    returns.start();
    unpick.settle();
    shop.answer("rerun");
    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 2000L);
    assertThat(shop.corrections("ann")).hasSize(1);
  }

  /** The bank has an open decision and is down, and a fee of each other service is undone. */
  @Test
  void butOnlyWhereThatDecisionCouldLead() {
    EffectKind<In> fee =
        EffectKind.through("cards", "fee", In.class)
            .reversedBy(it -> new In(it.key(), -it.number()));
    var catalog = new Catalog().add(ShopAndBank.shop(), 1).add(ShopAndBank.bank().build(), 1);
    Map<String, Table> lookUps =
        new TreeMap<>(Map.of("near", ShopAndBank.ORDERS, "far", ShopAndBank.TARIFFS));
    catalog = catalog.add(Service.named("post").tables(ShopAndBank.TARIFFS).build(), 1);
    for (var each : lookUps.entrySet()) {
      Handler<In> charge =
          ShopAndBank.handler(
              charge(each.getKey()),
              (on, in) -> {
                var _ = on.lookUp(each.getValue(), "a").exists();
                on.effect("fee", fee, in.key(), in);
              });
      catalog =
          catalog.add(Service.named(each.getKey()).effect(fee).handler(charge.writes()).build(), 1);
    }
    var fees = TestCluster.of(catalog, Settings.defaults("test"));
    fees.as("bot").insert(ShopAndBank.ACCOUNTS, "a", Map.of("limit", 1));
    fees.as("ann").set(ShopAndBank.LIMIT, "a", 2L);
    List<Ruling.Verdict> undo =
        lookUps.keySet().stream()
            .map(name -> fees.as("ann").call(charge(name), new In(name, 5)).action())
            .map(action -> new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0))
            .toList();
    fees.revoke("bot");
    fees.cluster().group(2).stop(0);

    fees.order(new Control.Decide(fees.author(), null, undo));
    fees.cluster().timeline().runFor(Duration.ofSeconds(40));
    assertThat(fees.receivers().sent(fee)).hasSize(3).endsWith(new In("far", -5));

    fees.cluster().group(2).start();
    fees.settle();
    assertThat(fees.receivers().sent(fee)).hasSize(4).endsWith(new In("near", -5));
  }

  private static Endpoint<In> charge(String service) {
    return new Endpoint<>(service, "charge", In.class, "key");
  }

  private static boolean isSearch(Frame frame) {
    return frame instanceof Frame.Review(byte[] body)
        && ReviewMessage.CODEC.decode(body) instanceof ReviewMessage.Brief brief
        && brief.request() == ReviewMessage.Request.JOIN;
  }
}

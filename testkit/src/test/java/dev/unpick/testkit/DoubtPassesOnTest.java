package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An effect that is repeated after a resume runs a handler, which may have paid before. */
final class DoubtPassesOnTest {
  record Order(String id) {}

  private final EffectKind<Order> wire = EffectKind.through("wires", "wire", Order.class);
  private final Endpoint<Order> ship = new Endpoint<>("shop", "ship", Order.class, "id");
  private final Endpoint<Order> booked = new Endpoint<>("shop", "booked", Order.class, "id");
  private final Endpoint<Order> sell = new Endpoint<>("shop", "sell", Order.class, "id");
  private final Endpoint<Order> post = new Endpoint<>("bank", "post", Order.class, "id");
  private final EffectKind<Order> label =
      EffectKind.through("carrier", "label", Order.class)
          .deduplicatedFor(Duration.ofDays(1))
          .onResult(booked);
  private final EffectKind<Order> posting = EffectKind.into(post, "posting");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .effect(wire)
                      .effect(label)
                      .effect(posting)
                      .handler(Handler.of(ship, 1, (on, in) -> on.effect("it", label, in.id, in)))
                      .handler(Handler.of(sell, 1, (on, in) -> on.effect("it", posting, in.id, in)))
                      .handler(Handler.of(booked, 1, this::pay).internal())
                      .build(),
                  1)
              .add(
                  Service.named("bank")
                      .effect(wire)
                      .handler(Handler.of(post, 1, this::pay))
                      .build(),
                  1),
          Settings.defaults("test"));
  private final Group shop = unpick.cluster().group(1);
  private final Group bank = unpick.cluster().group(2);

  private void pay(Context context, Order order) {
    context.effect("it", wire, order.id, order);
  }

  private long wires(String id) {
    unpick.advance(Duration.ofSeconds(3));
    unpick.advance(Duration.ofSeconds(3));
    return unpick.receivers().log().stream()
        .filter(it -> it.kind().equals("wire") && it.reference().equals(id))
        .count();
  }

  private void assertPaidOnceAndAsked(String service) {
    assertThat(wires("a")).isOne();
    assertThat(
            unpick.cluster().inspector(Viewer.operator("olga")).decisionGroups(DecisionFilter.OPEN))
        .extracting(DecisionGroup::id)
        .containsExactly("outcome-unknown:" + service + ":wire");
  }

  @Test
  void aResultThatMayHaveRunDoesNotPayAgainUnasked() {
    unpick.receivers().behave(label, _ -> Outcome.notSent("HTTP 429", 0));
    unpick.as("till").call(ship, new Order("a"));
    Group.Point point = shop.point();
    unpick.receivers().behave(label, _ -> Outcome.done("{}"));
    assertThat(wires("a")).isOne();

    shop.resumeFrom(point);
    shop.start();

    assertPaidOnceAndAsked("shop");
  }

  @Test
  void norDoesAPostingThatBothItsEndsHaveLost() {
    unpick.as("till").call(sell, new Order("earlier"));
    unpick.settleAfterEachWrite(false);
    Group.Point ledger = bank.point();
    bank.stop(0);
    unpick.as("till").call(sell, new Order("a"));
    Group.Point sender = shop.point();
    bank.start();
    unpick.advance(Duration.ofMinutes(2));
    assertThat(wires("a")).isOne();

    shop.resumeFrom(sender);
    bank.resumeFrom(ledger);
    shop.start();
    bank.start();
    unpick.advance(Duration.ofSeconds(3));
    unpick.advance(Duration.ofMinutes(2));

    assertPaidOnceAndAsked("bank");
    unpick.as("till").call(sell, new Order("b"));
    assertThat(wires("b")).isOne();
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An effect that is repeated after a resume runs a handler, which may have paid before. */
final class DoubtPassesOnTest {
  record Order(String id) {}

  private final EffectKind<Order> wire = EffectKind.through("wires", "wire", Order.class);
  private final Endpoint<Order> ship = new Endpoint<>("shop", "ship", Order.class, "id");
  private final Endpoint<Order> booked = new Endpoint<>("shop", "booked", Order.class, "id");
  private final Endpoint<Order> sell = new Endpoint<>("shop", "sell", Order.class, "id");
  private final Endpoint<Order> order = new Endpoint<>("shop", "order", Order.class, "id");
  private final Endpoint<Order> post = new Endpoint<>("bank", "post", Order.class, "id");
  private final EffectKind<Order> label =
      EffectKind.through("carrier", "label", Order.class)
          .deduplicatedFor(Duration.ofDays(1))
          .onResult(booked);
  private final EffectKind<Order> posting =
      EffectKind.into(post, "posting").reversedBy(_ -> new Order("a"));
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
                      .handler(Handler.of(order, 1, (on, in) -> on.call("it", post, in)))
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
    assertPaidOnceAndAskedAbout(service + ":wire");
  }

  private void assertPaidOnceAndAskedAbout(String kind) {
    assertThat(wires("a")).isOne();
    assertThat(
            unpick.cluster().inspector(Viewer.operator("olga")).decisionGroups(DecisionFilter.OPEN))
        .extracting(DecisionGroup::id)
        .containsExactly("outcome-unknown:" + kind);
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

  /**
   * A sale at the very end of the log may be a replaced leader's, so its posting is asked about.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAPostingThatBothItsEndsHaveLost(boolean endsTheLog) {
    unpick.as("till").call(sell, new Order("earlier"));
    unpick.settleAfterEachWrite(false);
    Group.Point ledger = bank.point();
    bank.stop(0);
    unpick.as("till").call(sell, new Order("a"));
    if (!endsTheLog) {
      shop.restart();
      unpick.cluster().timeline().runFor(Duration.ofMillis(100));
    }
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

    assertPaidOnceAndAskedAbout(endsTheLog ? "shop:posting" : "bank:wire");
    unpick.as("till").call(sell, new Order("b"));
    assertThat(wires("b")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesABacklogWhoseAcknowledgementsTheCallerNeverSaved(boolean startsEmpty) {
    unpick.advance(Duration.ofSeconds(3));
    unpick.settleAfterEachWrite(false);
    Group.Point survivor = startsEmpty ? bank.pointAt(0) : bank.point();
    bank.stop(0);
    unpick.as("till").call(order, new Order("first"));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    unpick.as("till").call(order, new Order("a"));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    bank.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(20));
    assertThat(unpick.receivers().log()).hasSize(2);

    bank.resumeFrom(survivor);
    shop.restart();
    bank.start();

    assertPaidOnceAndAsked("bank");
    unpick.as("till").call(order, new Order("b"));
    assertThat(wires("b")).isOne();
  }

  @Test
  void norDoesAnUnfinishedEffect_ifOnlyAPeerShowsTheLoss() {
    unpick.settleAfterEachWrite(false);
    unpick.receivers().behave(wire, _ -> Outcome.notSent("HTTP 429", 30_000_000));
    unpick.as("till").call(post, new Order("a"));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    Group.Point snapshot = bank.point();
    unpick.receivers().behave(wire, _ -> Outcome.done(""));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(60));
    assertThat(wires("a")).isOne();

    unpick.receivers().behave(wire, _ -> Outcome.notSent("HTTP 429", 0));
    bank.goBackTo(snapshot);
    bank.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    unpick.receivers().behave(wire, _ -> Outcome.done(""));
    unpick.advance(Duration.ofMinutes(2));

    assertPaidOnceAndAsked("bank");
  }

  @Test
  void norDoesAPostingThatAPersonRightlyCallsLost() {
    unpick.as("till").call(sell, new Order("earlier"));
    List<Group.Point> backup = unpick.cluster().groups().stream().map(Group::point).toList();
    var sale =
        new Command.Invoke(Caller.of("till"), "key", "sell", Json.write(new Order("a")), List.of());
    unpick.send("shop", "a", sale, Reply.Done.class);
    assertThat(wires("a")).isOne();
    unpick.cluster().groups().forEach(it -> it.resumeFrom(backup.get(it.number())));
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofMinutes(2));
    unpick.send("shop", "a", sale, Reply.Done.class);
    unpick.advance(Duration.ofSeconds(3));

    var olga = unpick.cluster().inspector(Viewer.operator("olga"));
    Decision asked = Page.<Decision>all(it -> olga.decisions(DecisionFilter.OPEN, it)).getFirst();
    olga.decide(DecisionOrder.of("lost", "checked", List.of(asked.id())).asSeen(asked.seen()));

    assertPaidOnceAndAsked("bank");
  }

  @Test
  void norDoesTheReversalThatALostRepairHadPosted() {
    unpick.as("bot").call(sell, new Order("sale"));
    assertThat(wires("sale")).isOne();
    List<Group.Point> backup = unpick.cluster().groups().stream().map(Group::point).toList();
    unpick.revoke("bot");
    assertThat(wires("a")).isOne();

    unpick.cluster().groups().forEach(it -> it.resumeFrom(backup.get(it.number())));
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofMinutes(2));
    unpick.revoke("bot");
    var olga = unpick.cluster().inspector(Viewer.operator("olga"));
    for (int round = 0; round < 2; round++) {
      unpick.advance(Duration.ofSeconds(3));
      Page.<Decision>all(it -> olga.decisions(DecisionFilter.OPEN, it)).stream()
          .filter(it -> it.group().endsWith(":posting"))
          .forEach(
              it ->
                  olga.decide(
                      DecisionOrder.of("send", "checked", List.of(it.id())).asSeen(it.seen())));
    }

    assertPaidOnceAndAsked("bank");
  }
}

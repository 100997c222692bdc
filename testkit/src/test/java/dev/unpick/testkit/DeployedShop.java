package dev.unpick.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** A shop that charges for its sales, and releases of it that do so in other ways. */
abstract class DeployedShop {
  record Sale(String key) {}

  record Pay(String key, long amount) {}

  record PayIn(String key, long amount, String currency) {}

  record Paid(String key, String receipt) {}

  record PaidAt(String key, String receipt, String desk) {}

  final Table menu = Table.of("shop", "menu");
  final Field<Long> price = menu.integer("price");
  final Field<String> receipt = menu.text("receipt");
  final Table account = Table.of("ledger", "account");
  final Field<Long> owed = account.counter("owed");
  final Endpoint<Sale> sell = new Endpoint<>("shop", "sell", Sale.class, "key");
  final Endpoint<Paid> paid = new Endpoint<>("shop", "paid", Paid.class, "key");
  final Endpoint<Pay> post = new Endpoint<>("ledger", "post", Pay.class, "key");
  final Handler<Pay> posting =
      Handler.of(post, 1, (on, in) -> on.row(account, in.key).upsert().add(owed, in.amount));
  final Service ledger = Service.named("ledger").tables(account).handler(posting).build();

  static EffectKind<Pay> pay(String connector, String name) {
    return reversed(EffectKind.through(connector, name, Pay.class));
  }

  static EffectKind<Pay> reversed(EffectKind<Pay> kind) {
    return kind.deduplicatedFor(Duration.ofDays(1)).reversedBy(it -> new Pay(it.key, -it.amount));
  }

  Service shop(EffectKind<Pay> kind) {
    return shop(kind, (on, amount) -> on.effect("it", kind, on.key(), new Pay(on.key(), amount)));
  }

  Service shopInCurrencies(String connector) {
    var kind =
        EffectKind.through(connector, "pay", PayIn.class)
            .deduplicatedFor(Duration.ofDays(1))
            .reversedBy(it -> new PayIn(it.key, -it.amount, it.currency.strip()));
    return shop(
        kind, (on, amount) -> on.effect("it", kind, on.key(), new PayIn(on.key(), amount, "EUR")));
  }

  Service shop(EffectKind<?> kind, BiConsumer<Context, Long> charge) {
    return Service.named("shop")
        .tables(menu)
        .effect(kind)
        .handler(
            Handler.of(sell, 1, (on, _) -> charge.accept(on, on.lookUp(menu, "tea").get(price))))
        .handler(
            Handler.of(paid, 1, (on, in) -> on.row(menu, in.key).upsert().set(receipt, in.receipt)))
        .build();
  }

  /** The right price is 10, and a bot has made it 100. */
  TestCluster start(Service shop) {
    var unpick =
        TestCluster.of(new Catalog().add(shop, 1).add(ledger, 1), Settings.defaults("test"));
    unpick.as("ann").insert(menu, "tea", Map.of("price", 10));
    unpick.as("bot").set(price, "tea", 100L);
    return unpick;
  }

  void sell(TestCluster unpick, String key) {
    unpick.as("till").call(sell, new Sale(key));
  }

  /** The shop's leader has the new jar, and one of its followers has not. */
  Group beginDeploying(TestCluster unpick, Service shop) {
    Group group = unpick.cluster().group(1);
    group.lagBehind(unpick.cluster().catalog());
    unpick.deploy(shop, ledger);
    group.lagBehind(unpick.cluster().catalog());
    group.restart();
    unpick.settle();
    return group;
  }

  static void finishDeploying(TestCluster unpick, Group group) {
    group.lagBehind(null);
    group.restart();
    unpick.settle();
  }

  static List<String> heard(TestCluster unpick) {
    return unpick.receivers().log().stream().map(it -> provider(it) + " " + amount(it)).toList();
  }

  static String provider(Attempt attempt) {
    return ((Attempt.Outside) attempt.target()).connector();
  }

  static long amount(Attempt attempt) {
    return Json.read(attempt.payload(), JsonNode.class).path("amount").asLong();
  }

  static List<String> questions(TestCluster unpick) {
    return unpick
        .cluster()
        .inspector(Viewer.operator("olga"))
        .decisionGroups(new DecisionFilter(null, null, null))
        .stream()
        .map(DecisionGroup::id)
        .toList();
  }
}

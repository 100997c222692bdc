package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition that has finished its part of a repair and then goes down holds no corrections. */
final class CorrectionsInAnOutageTest {
  record Buy(String item, boolean ships) {}

  record Bill(String text) {}

  record Shipped(String item, @Nullable String code) {}

  private static final Table ITEMS = Table.of("shop", "items");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Endpoint<Buy> BUY = new Endpoint<>("shop", "buy", Buy.class, "item");
  private static final Endpoint<Shipped> SHIPPED =
      new Endpoint<>("shop", "shipped", Shipped.class, "item");
  private static final Endpoint<Shipped> TRACK =
      new Endpoint<>("other", "track", Shipped.class, "item");
  private static final EffectKind<Bill> MAIL =
      EffectKind.through("post", "mail", Bill.class)
          .correctedBy(changes -> new Bill("Not " + changes.getFirst().sent().text()));
  private static final EffectKind<Bill> LABEL =
      EffectKind.through("carrier", "label", Bill.class).voidable().onResult(SHIPPED);

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .tables(ITEMS)
                      .effect(MAIL)
                      .effect(LABEL)
                      .handler(Handler.of(BUY, 1, CorrectionsInAnOutageTest::buy))
                      .handler(
                          Handler.of(SHIPPED, 1, (it, in) -> it.call("track", TRACK, in))
                              .internal())
                      .build(),
                  2)
              .add(Service.named("other").handler(Handler.of(TRACK, 1, (_, _) -> {})).build(), 1),
          Settings.defaults("test"));

  private static void buy(Context context, Buy in) {
    var bill = new Bill(context.row(ITEMS, in.item).get(PRICE).toString());
    context.effect("bill", MAIL, "ann", bill);
    if (in.ships) {
      context.effect("label", LABEL, "parcel", bill);
    }
  }

  /**
   * A label's result needs a follow-up. If that reaches the absent service, it is waited for, up to
   * a point.
   */
  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "false, true, false",
    "false, true, true",
    "true, false, false"
  })
  void correctionsLeave(boolean isOfTheSameService, boolean ships, boolean reachesIt) {
    unpick
        .receivers()
        .behave(
            LABEL,
            attempt -> Outcome.done(reachesIt ? Json.write(Map.of("code", attempt.key())) : ""));
    unpick.as("ann").insert(ITEMS, "tea", Map.of("price", 4));
    unpick.as("agent").set(PRICE, "tea", 400L);
    unpick.as("ann").call(BUY, new Buy("tea", ships));
    MemoryCluster cluster = unpick.cluster();
    Group busy = cluster.partitionOf("shop", "tea");
    Group idle = cluster.group(isOfTheSameService ? 3 - busy.number() : 3);
    busy.holdRepair(true);
    unpick.startRevoking("agent");
    cluster.timeline().runFor(Duration.ofSeconds(1));

    idle.stop(0);
    busy.holdRepair(false);
    cluster.timeline().runFor(Duration.ofSeconds(40));
    if (reachesIt) {
      assertThat(unpick.receivers().sent(MAIL)).hasSize(1);
      unpick.advance(Duration.ofMinutes(10));
    }
    assertThat(unpick.receivers().sent(MAIL)).map(Bill::text).containsExactly("400", "Not 400");

    idle.start();
    cluster.timeline().runFor(Duration.ofSeconds(3));
    assertThat(unpick.receivers().sent(MAIL)).hasSize(2);
    assertThat(unpick.repairs()).allMatch(repair -> repair.settled());
  }
}

package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;

/** A service whose effects go to a handler of its own, so that a repair can outgrow a limit. */
final class Postbox {
  record Letter(String key, long amount) {}

  private static final Table BOX = Table.of("shop", "box");
  private static final Field<Long> TOTAL = BOX.counter("total");
  private static final Field<Long> RATE = BOX.integer("rate");
  private static final Endpoint<Letter> PRICE =
      new Endpoint<>("shop", "price", Letter.class, "key");
  private static final Endpoint<Letter> FRANK =
      new Endpoint<>("shop", "frank", Letter.class, "key");
  private static final Endpoint<Letter> SEND = new Endpoint<>("shop", "send", Letter.class, "key");
  private static final Endpoint<Letter> TAKE = new Endpoint<>("shop", "take", Letter.class, "key");
  private static final EffectKind<Letter> LETTER =
      EffectKind.into(TAKE, "letter").reversedBy(sent -> new Letter(sent.key, -sent.amount));

  private static final Service SERVICE =
      Service.named("shop")
          .tables(BOX)
          .effect(LETTER)
          .handler(
              Handler.of(PRICE, 1, (it, in) -> it.row(BOX, in.key).upsert().set(RATE, in.amount)))
          .handler(Handler.of(FRANK, 1, Postbox::frank))
          .handler(Handler.of(SEND, 1, (it, letter) -> it.effect("l", LETTER, "box", letter)))
          .handler(
              Handler.of(TAKE, 1, (it, in) -> it.row(BOX, in.key).upsert().add(TOTAL, in.amount))
                  .internal())
          .build();

  static final List<Service> SERVICES = List.of(SERVICE, Shop.SERVICES.getLast());

  private Postbox() {}

  private static void frank(Context context, Letter letter) {
    long postage = letter.amount * context.row(BOX, letter.key).get(RATE);
    if (postage > 10) {
      throw new Rejection("Too dear");
    }
    context.effect("l", LETTER, "box", new Letter("k", postage));
  }

  /** A letter went out at 9, and was repaired to 3. The plan puts it in doubt, at 9 again. */
  static long planARelapse(ShopCluster shop, UnpickClient client) throws InterruptedException {
    for (long rate : new long[] {50, 3, 9}) {
      await(
          client.write(
              shop.token("bot-" + rate, Role.AGENT),
              Request.invoke(PRICE, new Letter("rates", rate))));
    }
    await(
        client.write(
            shop.token("till", Role.AGENT), Request.invoke(FRANK, new Letter("rates", 1))));
    awaitTotal(shop, client, 9);
    Operator operator = client.operator(shop.token("admin", Role.OPERATOR));
    await(operator.apply(plan(operator, "bot-9").id(), "Too much", null));
    awaitTotal(shop, client, 3);
    return plan(operator, "bot-3").id();
  }

  /** Returns once the repair of two letters has outgrown a limit of one. Other plans stay open. */
  static long outgrowALimit(ShopCluster shop, UnpickClient client) throws InterruptedException {
    String bot = shop.token("bot", Role.AGENT);
    for (long amount : new long[] {1, 2}) {
      await(client.write(bot, Request.invoke(SEND, new Letter("k", amount))));
    }
    awaitTotal(shop, client, 3);
    Operator operator = client.operator(shop.token("admin", Role.OPERATOR));
    // A plan that is known to exceed its limit is not approved, so others keep it from a draft.
    RepairView plan;
    int others = 0;
    do {
      plan = plan(operator, "idle-" + others++);
    } while (plan.state() != RepairView.State.WAITING);
    long id = plan(operator, "bot").id();
    await(operator.apply(id, "One letter at most", 1L));
    while (await(operator.show(id)).doneMicros() == 0) {
      Thread.sleep(10);
    }
    return id;
  }

  private static RepairView plan(Operator operator, String principal) {
    return await(
        operator.revoke(new Orders.Revoke(List.of(Orders.Target.of(principal)), "r", false)));
  }

  static void awaitTotal(ShopCluster shop, UnpickClient client, long total)
      throws InterruptedException {
    String reader = shop.token("reader", Role.AUDITOR);
    while (!String.valueOf(await(client.get(reader, Request.get("shop", "box", "k"))).fields())
        .equals("{\"total\":" + total + "}")) {
      Thread.sleep(10);
    }
  }
}

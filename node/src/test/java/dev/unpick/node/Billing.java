package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;

/** Bills are posted to a ledger, and each answer of the ledger's is followed by a receipt. */
record Billing(ShopCluster shop, UnpickClient client) {
  record Entry(String key, long pence) {}

  private static final Table ACCOUNT = Table.of("shop", "account");
  private static final Field<Long> PRICE = ACCOUNT.integer("price");
  private static final Field<Long> DISCOUNT = ACCOUNT.counter("discount");
  private static final Table LEDGER = Table.of("shop", "ledger");
  private static final Field<Long> POSTED = LEDGER.counter("posted");
  private static final Field<Long> RECEIPTED = LEDGER.counter("receipted");

  private static final EffectKind<Entry> POSTING =
      EffectKind.into(endpoint("post"), "posting")
          .reversedBy(Billing::opposite)
          .worth(it -> new Money("GBP", it.pence))
          .onResult(endpoint("posted"));
  private static final EffectKind<Entry> RECEIPT =
      EffectKind.into(endpoint("file"), "receipt").reversedBy(Billing::opposite);

  static final List<Service> SERVICES =
      List.of(
          Service.named("shop")
              .tables(ACCOUNT, LEDGER)
              .effect(POSTING)
              .effect(RECEIPT)
              .handler(
                  Handler.of(
                      endpoint("price"),
                      1,
                      (it, in) -> it.row(ACCOUNT, in.key).upsert().set(PRICE, in.pence)))
              .handler(
                  Handler.of(
                      endpoint("discount"),
                      1,
                      (it, in) -> it.row(ACCOUNT, in.key).add(DISCOUNT, in.pence)))
              .handler(Handler.of(endpoint("bill"), 1, Billing::bill))
              .handler(Handler.answering(endpoint("post"), 1, Billing::post).internal())
              .handler(
                  Handler.of(endpoint("posted"), 1, (it, in) -> it.effect("r", RECEIPT, in.key, in))
                      .internal())
              .handler(
                  Handler.of(
                          endpoint("file"),
                          1,
                          (it, in) -> it.row(LEDGER, in.key).upsert().add(RECEIPTED, in.pence))
                      .internal())
              .build(),
          Shop.SERVICES.getLast());

  private static Endpoint<Entry> endpoint(String name) {
    return new Endpoint<>("shop", name, Entry.class, "key");
  }

  private static Entry opposite(Entry sent) {
    return new Entry(sent.key, -sent.pence);
  }

  private static void bill(Context context, Entry in) {
    var account = context.row(ACCOUNT, in.key);
    var due = new Entry(in.key, account.get(PRICE) - account.get(DISCOUNT));
    context.effect("p", POSTING, in.key, due);
  }

  private static Entry post(Context context, Entry in) {
    context.row(LEDGER, in.key).upsert().add(POSTED, in.pence);
    return in;
  }

  /** The price is 10.00, and the bot makes it 100.00. A clerk who sees that may give a discount. */
  void overcharge(String account, long discount) throws InterruptedException {
    call("owner", "price", new Entry(account, 1000));
    call("bot", "price", new Entry(account, 10_000));
    if (discount > 0) {
      Session clerk = client.session(shop.token("clerk", Role.AGENT));
      await(clerk.get(Request.get("shop", "account", account)));
      await(clerk.write(Request.invoke(endpoint("discount"), new Entry(account, discount))));
    }
    call("till", "bill", new Entry(account, 0));
    awaitLedger(account, 10_000 - discount);
  }

  void billAgain(String account) {
    call("till", "bill", new Entry(account, 0));
  }

  private void call(String principal, String handler, Entry input) {
    await(
        client.write(shop.token(principal, Role.AGENT), Request.invoke(endpoint(handler), input)));
  }

  /** Returns once that much is posted and receipted. */
  void awaitLedger(String account, long pence) throws InterruptedException {
    String reader = shop.token("reader", Role.AUDITOR);
    String row = "{\"posted\":%d,\"receipted\":%d}".formatted(pence, pence);
    while (!row.equals(
        String.valueOf(
            await(client.get(reader, Request.get("shop", "ledger", account))).fields()))) {
      Thread.sleep(10);
    }
  }
}

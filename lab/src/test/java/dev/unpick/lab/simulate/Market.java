package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.MemoryCluster;
import java.time.Duration;
import java.util.List;

/**
 * The services of the {@link StoredRepair}s, with look-ups, counters, scans, calls that come and
 * go, serial numbers, effects and chains. Stored histories ran these handlers, so they never
 * change.
 */
final class Market {
  static final String AGENT = "agent";

  private static final int KEYS = 3;
  private static final int MAX_HOPS = 16;

  record Job(String key, int value) {}

  private static final Table ITEM = Table.of("stock", "item");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Field<Long> GRADE = ITEM.integer("grade");
  private static final Field<Long> COUNT = ITEM.counter("count");
  private static final Table LOT = Table.scannable("stock", "lot");
  private static final Field<Long> SIZE = LOT.integer("size");
  private static final Table ACCOUNT = Table.of("shop", "account");
  private static final Field<Long> LAST = ACCOUNT.integer("last");
  private static final Field<Long> RECEIPT = ACCOUNT.integer("receipt");
  private static final Field<Long> RUMOUR = ACCOUNT.integer("rumour");

  private static final Endpoint<Job> REPRICE = endpoint("stock", "reprice");
  private static final Endpoint<Job> DELIVER = endpoint("stock", "deliver");
  private static final Endpoint<Job> RESERVE = endpoint("stock", "reserve");
  private static final Endpoint<Job> SURVEY = endpoint("stock", "survey");
  private static final Endpoint<Job> ORDER = endpoint("shop", "order");
  private static final Endpoint<Job> GOSSIP = endpoint("shop", "gossip");
  private static final List<Endpoint<Job>> REQUESTS =
      List.of(REPRICE, REPRICE, DELIVER, SURVEY, ORDER, ORDER, GOSSIP);

  private static final EffectKind<Job> PARCEL =
      EffectKind.through("carrier", "parcel", Job.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(1));

  private Market() {}

  static Catalog catalog() {
    Service stock =
        Service.named("stock")
            .tables(ITEM, LOT)
            .handler(Handler.of(REPRICE, 1, Market::reprice))
            .handler(Handler.of(DELIVER, 1, Market::deliver))
            .handler(Handler.of(RESERVE, 1, Market::reserve))
            .handler(Handler.of(SURVEY, 1, Market::survey))
            .build();
    Service shop =
        Service.named("shop")
            .tables(ACCOUNT)
            .effect(PARCEL)
            .handler(Handler.of(ORDER, 1, Market::order))
            .handler(Handler.of(GOSSIP, 1, Market::gossip))
            .build();
    var catalog = new Catalog();
    catalog.add(stock, 2);
    catalog.add(shop, 2);
    return catalog;
  }

  /** Sends one request. Nobody minds a refusal. */
  static void request(MemoryCluster cluster, Dice dice, String idempotencyKey) {
    Endpoint<Job> endpoint = dice.pick(REQUESTS);
    int value = endpoint.equals(GOSSIP) ? dice.skewed(MAX_HOPS) : dice.below(5);
    var job = new Job(key(dice.below(KEYS)), value);
    Caller caller =
        Caller.of(endpoint.service().equals("stock") && dice.percent(20) ? AGENT : "staff");
    cluster
        .partitionOf(endpoint.service(), job.key())
        .submit(
            new Command.Invoke(caller, idempotencyKey, endpoint.name(), Json.write(job), List.of()),
            _ -> {});
  }

  private static void reprice(Context context, Job job) {
    Row item = existing(context, ITEM, job.key());
    long elsewhere = context.lookUp(ITEM, key(job.value())).find(GRADE).orElse(0L);
    item.set(PRICE, (item.find(PRICE).orElse(0L) + job.value()) % 5);
    if (job.value() % 2 == 0) {
      item.set(GRADE, (elsewhere + 1) % 3);
    }
  }

  private static void deliver(Context context, Job job) {
    existing(context, ITEM, job.key()).add(COUNT, 6);
    context.row(LOT, job.key() + "/" + job.value()).insert().set(SIZE, (long) job.value());
  }

  private static void reserve(Context context, Job job) {
    Row item = existing(context, ITEM, job.key());
    if (item.atLeast(COUNT, job.value())) {
      item.add(COUNT, -job.value());
    } else {
      item.set(GRADE, 0L);
    }
  }

  private static void survey(Context context, Job job) {
    List<Row> lots = context.scan(LOT, job.key() + "/0", job.key() + "/9", 2);
    existing(context, ITEM, job.key()).set(GRADE, (long) lots.size());
    if (!lots.isEmpty() && lots.getFirst().get(SIZE) < job.value()) {
      lots.getFirst().delete();
    }
  }

  private static void order(Context context, Job job) {
    RowView item = context.lookUp(ITEM, key(job.value()));
    long price = item.find(PRICE).orElse(0L);
    long last = price + item.find(price < 3 ? GRADE : COUNT).orElse(0L);
    Row account = existing(context, ACCOUNT, job.key());
    account.set(LAST, last);
    if (price % 2 == 1) {
      account.set(RECEIPT, context.serial("receipts", "receipt"));
      context.call("reserve", RESERVE, new Job(key(job.value()), (int) price));
    }
    if (price == 4) {
      account.set(RUMOUR, last);
    }
    if (last > 1) {
      String reference = context.id("parcel").toString();
      context.effect("parcel", PARCEL, reference, new Job(reference, (int) last));
    }
  }

  /** The value holds what was heard, and how many hops are left. */
  private static void gossip(Context context, Job job) {
    Row account = existing(context, ACCOUNT, job.key());
    long rumour = (account.find(RUMOUR).orElse(0L) * 31 + job.value() + 1) % 1009;
    account.set(RUMOUR, rumour);
    int hops = job.value() % MAX_HOPS;
    if (hops > 0) {
      String next = key(job.key().charAt(1) - '0' + 1);
      context.call("on", GOSSIP, new Job(next, MAX_HOPS * (int) rumour + hops - 1));
    }
  }

  private static Row existing(Context context, Table table, String key) {
    Row row = context.row(table, key);
    return row.exists() ? row : row.insert();
  }

  private static String key(int number) {
    return "k" + number % KEYS;
  }

  private static Endpoint<Job> endpoint(String service, String handler) {
    return new Endpoint<>(service, handler, Job.class, "key");
  }
}

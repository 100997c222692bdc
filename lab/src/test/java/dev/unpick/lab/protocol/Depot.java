package dev.unpick.lab.protocol;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import java.util.Objects;

/** A tiny service with one handler for each way in which an action can depend on another. */
final class Depot {
  record At(String key) {}

  record Amount(String key, long amount) {}

  /** A key here, and the depot whose row of the same key is meant. */
  record Via(String key, String depot) {}

  final String name;
  final Table bin;
  final Field<Long> value;
  final Field<Long> copy;
  final Field<Long> stock;
  final Table parcel;

  /** Sets {@code value}, reading nothing but whether the row exists. */
  final Endpoint<Amount> put;

  /** Like {@link #put}, but it creates a missing row. */
  final Endpoint<Amount> upsert;

  /** Adds one to {@code value} by reading it. */
  final Endpoint<At> bump;

  /** Sets {@code copy} to {@code value}, and answers with it. */
  final Endpoint<At> mirror;

  /** Sets {@code copy} to another depot's {@code value}. */
  final Endpoint<Via> fetch;

  /** Sets {@code value} to one more than that of the other of its own bins a and b. */
  final Endpoint<At> leapfrog;

  /** Fetches only if {@code value} is positive. */
  final Endpoint<Via> fetchIfPositive;

  /** Calls another depot's {@link #put} with {@code value}, if that is positive. */
  final Endpoint<Via> forward;

  /** Like {@link #forward}, but the callee must first look something up in the east. */
  final Endpoint<Via> forwardSlowly;

  final Endpoint<Amount> putSlowly;

  /** Calls another depot's {@link #bump}, if {@code value} is positive. */
  final Endpoint<Via> nudge;

  /** Has another depot add -3 to its {@code stock}, if {@code value} is positive. */
  final Endpoint<Via> reserve;

  /** Adds to {@code value} by reading it, and passes the sum back and forth. */
  final Endpoint<Amount> rally;

  final Endpoint<Amount> restock;

  /** Takes from {@code stock} behind a guard, or rejects. */
  final Endpoint<Amount> take;

  /** Sets {@code copy} to the number of parcels. */
  final Endpoint<At> countParcels;

  /** Sets {@code copy} to a serial number, if {@code value} is positive. */
  final Endpoint<At> numberIfPositive;

  private final Map<String, Depot> all;

  Depot(String name, Map<String, Depot> all) {
    this.name = name;
    this.all = all;
    all.put(name, this);
    bin = Table.of(name, "bin");
    value = bin.integer("value");
    copy = bin.integer("copy");
    stock = bin.counter("stock");
    parcel = Table.scannable(name, "parcel");
    put = endpoint("put", Amount.class);
    upsert = endpoint("upsert", Amount.class);
    bump = endpoint("bump", At.class);
    mirror = endpoint("mirror", At.class);
    fetch = endpoint("fetch", Via.class);
    leapfrog = endpoint("leapfrog", At.class);
    fetchIfPositive = endpoint("fetchIfPositive", Via.class);
    forward = endpoint("forward", Via.class);
    forwardSlowly = endpoint("forwardSlowly", Via.class);
    putSlowly = endpoint("putSlowly", Amount.class);
    nudge = endpoint("nudge", Via.class);
    reserve = endpoint("reserve", Via.class);
    rally = endpoint("rally", Amount.class);
    restock = endpoint("restock", Amount.class);
    take = endpoint("take", Amount.class);
    countParcels = endpoint("countParcels", At.class);
    numberIfPositive = endpoint("numberIfPositive", At.class);
  }

  private <I extends Record> Endpoint<I> endpoint(String handler, Class<I> input) {
    return new Endpoint<>(name, handler, input, "key");
  }

  Service service() {
    return Service.named(name)
        .tables(bin, parcel)
        .handler(Handler.of(put, 1, (c, in) -> row(c).set(value, in.amount)))
        .handler(Handler.of(upsert, 1, this::upsert))
        .handler(Handler.of(bump, 1, (c, _) -> row(c).set(value, row(c).get(value) + 1)))
        .handler(
            Handler.answering(mirror, 1, (c, _) -> row(c).set(copy, row(c).get(value)).get(copy)))
        .handler(Handler.of(fetch, 1, this::fetch))
        .handler(Handler.of(leapfrog, 1, this::leapfrog))
        .handler(Handler.of(fetchIfPositive, 1, this::fetchIfPositive))
        .handler(Handler.of(forward, 1, (c, in) -> forward(c, other(in.depot).put)))
        .handler(Handler.of(forwardSlowly, 1, (c, in) -> forward(c, other(in.depot).putSlowly)))
        .handler(Handler.of(putSlowly, 1, this::putSlowly))
        .handler(Handler.of(nudge, 1, this::nudge))
        .handler(Handler.of(reserve, 1, this::reserve))
        .handler(Handler.of(rally, 1, this::rally))
        .handler(Handler.of(restock, 1, (c, in) -> row(c).add(stock, in.amount)))
        .handler(Handler.of(take, 1, this::take))
        .handler(Handler.of(countParcels, 1, this::countParcels))
        .handler(Handler.of(numberIfPositive, 1, this::numberIfPositive))
        .build();
  }

  private Depot other(String depot) {
    return Objects.requireNonNull(all.get(depot));
  }

  private Row row(Context context) {
    return context.row(bin, context.key());
  }

  private void upsert(Context context, Amount in) {
    Row row = row(context);
    (row.exists() ? row : row.insert()).set(value, in.amount);
  }

  private void fetch(Context context, Via in) {
    Depot source = other(in.depot);
    row(context).set(copy, context.lookUp(source.bin, in.key).get(source.value));
  }

  private void leapfrog(Context context, At in) {
    row(context).set(value, context.lookUp(bin, in.key.equals("a") ? "b" : "a").get(value) + 1);
  }

  private void fetchIfPositive(Context context, Via in) {
    if (row(context).get(value) > 0) {
      fetch(context, in);
    }
  }

  private void forward(Context context, Endpoint<Amount> to) {
    long own = row(context).get(value);
    if (own > 0) {
      context.call("forward", to, new Amount(context.key(), own));
    }
  }

  private void nudge(Context context, Via in) {
    if (row(context).get(value) > 0) {
      context.call("nudge", other(in.depot).bump, new At(in.key));
    }
  }

  private void reserve(Context context, Via in) {
    if (row(context).get(value) > 0) {
      context.call("reserve", other(in.depot).restock, new Amount(in.key, -3));
    }
  }

  private void putSlowly(Context context, Amount in) {
    if (context.lookUp(other("east").bin, in.key).exists()) {
      row(context).set(value, in.amount);
    }
  }

  /** The north serves to the south, which returns the ball once. */
  private void rally(Context context, Amount in) {
    long sum = (row(context).get(value) * 31 + Math.abs(in.amount)) % 1_000_003;
    row(context).set(value, sum);
    if (name.equals("south")) {
      context.call("return", other("north").rally, new Amount(in.key, -sum - 1));
    } else if (in.amount >= 0) {
      context.call("serve", other("south").rally, new Amount(in.key, sum));
    }
  }

  private void take(Context context, Amount in) {
    if (!row(context).atLeast(stock, in.amount)) {
      throw new Rejection("Not enough in stock");
    }
    row(context).add(stock, -in.amount);
  }

  private void numberIfPositive(Context context, At in) {
    if (row(context).get(value) > 0) {
      row(context).set(copy, context.serial("numbers", "number"));
    }
  }

  private void countParcels(Context context, At in) {
    row(context).set(copy, (long) context.scan(parcel, in.key + "/", 100).size());
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;

/**
 * Shapes that grow with their history, which generated handlers on a few rows cannot make. In each,
 * one early action of the agent changes all that follows.
 */
final class Backlog {
  private enum Shape {
    /** Rows are added at the tail and taken from the head, by scans of limit 1. */
    QUEUE,
    /** Many keys look up one rate, and feed one total by calls. */
    SHARED_TOTAL,
    /** Each link looks up the one before, mostly in another partition. */
    LOOK_UP_CHAIN,
    /** A counter that every action reads and adds to. */
    HOT_COUNTER
  }

  record Step(String key, long number) {}

  private static final Table ITEM = Table.scannable("backlog", "item");
  private static final Field<Long> VALUE = ITEM.counter("value");
  private static final Endpoint<Step> ADD = endpoint("add");
  private static final Endpoint<Step> PUSH = endpoint("push");
  private static final Endpoint<Step> POP = endpoint("pop");
  private static final Endpoint<Step> FEED = endpoint("feed");
  private static final Endpoint<Step> LINK = endpoint("link");
  private static final Endpoint<Step> TALLY = endpoint("tally");

  private final Shape shape;
  private final int steps;

  Backlog(Dice dice, int steps) {
    this.shape = Shape.values()[dice.below(Shape.values().length)];
    this.steps = steps;
  }

  private static Endpoint<Step> endpoint(String name) {
    return new Endpoint<>("backlog", name, Step.class, "key");
  }

  static Service service() {
    return Service.named("backlog")
        .tables(ITEM)
        .handler(Handler.of(ADD, 1, (context, step) -> add(context, step.key, step.number)))
        .handler(
            Handler.of(POP, 1, (context, _) -> context.scan(ITEM, "q/", 1).forEach(Row::delete)))
        .handler(Handler.of(PUSH, 1, Backlog::push))
        .handler(Handler.of(FEED, 1, Backlog::feed))
        .handler(Handler.of(LINK, 1, Backlog::link))
        .handler(Handler.of(TALLY, 1, Backlog::tally))
        .build();
  }

  /** Plays one of its steps, which are numbered from 0. */
  void play(TestCluster unpick, int number, String agent) {
    Actor staff = unpick.as(Clients.STAFF);
    if (number == 0) {
      unpick.as(agent).call(PUSH, new Step("q", 0));
      unpick.as(agent).call(ADD, new Step("link0", 7));
      return;
    }
    switch (shape) {
      case QUEUE -> staff.call(number <= steps / 2 ? PUSH : POP, new Step("q", number));
      case SHARED_TOTAL -> staff.call(FEED, new Step("source" + number, number));
      case LOOK_UP_CHAIN -> staff.call(LINK, new Step("link" + number, number));
      case HOT_COUNTER -> staff.call(TALLY, new Step("link0", number));
    }
  }

  private static void add(Context context, String key, long amount) {
    Row row = context.row(ITEM, key);
    (row.exists() ? row : row.insert()).add(VALUE, amount);
  }

  private static void push(Context context, Step step) {
    context.row(ITEM, "%s/%06d".formatted(step.key, step.number)).insert();
  }

  private static long linkValue(Context context, long number) {
    return context.lookUp(ITEM, "link" + number).find(VALUE).orElse(0L);
  }

  private static void feed(Context context, Step step) {
    context.call("total", ADD, new Step("total", 1 + linkValue(context, 0)));
  }

  private static void link(Context context, Step step) {
    add(context, step.key, 1 + linkValue(context, step.number - 1));
  }

  private static void tally(Context context, Step step) {
    long seen = context.row(ITEM, step.key).find(VALUE).orElse(0L);
    add(context, step.key, 1 + seen % 3);
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Turn;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** A shop and a bank, and a large repair that is held up in a third service. */
abstract class SlowRepair {
  record In(String key, long number) {}

  record Labelled(String key, @Nullable String code) {}

  static final Table ITEMS = Table.of("shop", "items");
  static final Field<Long> PRICE = ITEMS.integer("price");
  static final Field<Long> COUNT = ITEMS.integer("count");
  static final Field<Long> TOTAL = ITEMS.integer("total");
  static final Field<Long> ENOUGH = ITEMS.integer("enough");
  static final Field<String> CODE = ITEMS.text("code");
  static final Field<Long> STOCK = ITEMS.counter("stock");
  static final Table BILLS = Table.of("bank", "bills");
  static final Field<Long> OWED = BILLS.integer("owed");
  static final Table NOTES = Table.of("slow", "notes");
  static final Field<Long> NOTE = NOTES.integer("note");
  static final Endpoint<In> BUY = new Endpoint<>("shop", "buy", In.class, "key");
  static final Endpoint<In> SHIP = new Endpoint<>("shop", "ship", In.class, "key");
  static final Endpoint<In> MOVE = new Endpoint<>("shop", "move", In.class, "key");
  static final Endpoint<In> CHECK = new Endpoint<>("shop", "check", In.class, "key");
  static final Endpoint<In> QUOTE = new Endpoint<>("shop", "quote", In.class, "key");
  static final Endpoint<In> BILL = new Endpoint<>("bank", "bill", In.class, "key");
  static final Endpoint<In> COPY = new Endpoint<>("bank", "copy", In.class, "key");
  static final Endpoint<In> OFFER = new Endpoint<>("shop", "offer", In.class, "key");
  static final Endpoint<In> ADD_JAM = new Endpoint<>("shop", "addJam", In.class, "key");
  static final Endpoint<Labelled> LABELLED =
      new Endpoint<>("shop", "labelled", Labelled.class, "key");
  static final Endpoint<In> RELAY = new Endpoint<>("slow", "relay", In.class, "key");
  static final Endpoint<In> REPRICE = new Endpoint<>("shop", "reprice", In.class, "key");
  static final EffectKind<In> LABEL =
      EffectKind.through("carrier", "label", In.class).voidable().onResult(LABELLED);
  static final int BANK = 2;
  static final int SLOW = 3;
  static final Duration BACKLOG = Duration.ofSeconds(20);

  final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .tables(ITEMS)
                      .effect(LABEL)
                      .handler(Handler.of(REPRICE, 1, (it, in) -> item(it).set(PRICE, in.number)))
                      .handler(
                          Handler.of(LABELLED, 1, (it, in) -> item(it).set(CODE, in.code))
                              .internal())
                      .handler(Handler.of(BUY, 1, SlowRepair::buy))
                      .handler(Handler.of(SHIP, 1, SlowRepair::ship))
                      .handler(Handler.of(MOVE, 1, (it, in) -> item(it).add(STOCK, in.number)))
                      .handler(Handler.of(CHECK, 1, SlowRepair::check))
                      .handler(Handler.of(OFFER, 1, SlowRepair::offer))
                      .handler(Handler.of(ADD_JAM, 1, SlowRepair::addJam))
                      .handler(Handler.answering(QUOTE, 1, (it, _) -> item(it).get(PRICE)))
                      .build(),
                  1)
              .add(
                  Service.named("bank")
                      .tables(BILLS)
                      .handler(Handler.of(BILL, 1, (it, in) -> bill(it).set(OWED, in.number)))
                      .handler(Handler.of(COPY, 1, SlowRepair::copy))
                      .build(),
                  1)
              .add(
                  Service.named("slow")
                      .tables(NOTES)
                      .handler(Handler.of(RELAY, 1, (it, in) -> it.call("price", REPRICE, in)))
                      .build(),
                  1),
          Settings.defaults("test"));
  final MemoryCluster cluster = unpick.cluster();

  private static Row item(Context context) {
    return context.row(ITEMS, context.key());
  }

  private static Row bill(Context context) {
    return context.row(BILLS, context.key()).upsert();
  }

  private static void buy(Context context, In in) {
    var total = new In(in.key, item(context).get(PRICE) * item(context).get(COUNT));
    item(context).set(TOTAL, total.number);
    context.call("bill", BILL, total);
    context.effect("label", LABEL, in.key, total);
  }

  private static void ship(Context context, In in) {
    long worth = item(context).get(PRICE) + context.lookUp(BILLS, in.key).get(OWED);
    context.effect("label", LABEL, in.key, new In(in.key, worth));
  }

  private static void check(Context context, In in) {
    item(context).set(ENOUGH, item(context).atLeast(STOCK, in.number) ? 1L : 0L);
  }

  private static void offer(Context context, In in) {
    if (item(context).get(COUNT) > 0) {
      context.call("copy", COPY, new In("jam", in.number));
    }
  }

  private static void addJam(Context context, In in) {
    if (item(context).get(COUNT) > 0) {
      context.call("jam", BUY, new In("jam", 0));
    }
  }

  private static void copy(Context context, In in) {
    bill(context).set(OWED, in.number == 0 ? 0L : context.lookUp(ITEMS, in.key).get(PRICE));
  }

  @BeforeEach
  void stock() {
    for (String key : List.of("tea", "jam")) {
      unpick.as("ann").insert(ITEMS, key, Map.of("price", 2, "count", 3, "stock", 10));
    }
  }

  /** The large repair's frontier will not get past this. */
  void frontierStopsHere() {
    unpick.as("large").upsert(NOTES, "a", Map.of(NOTE.name(), 1));
  }

  RepairView startLarge() {
    holdUpTheSlowService();
    return after(unpick.startRevoking("large"));
  }

  void holdUpTheSlowService() {
    cluster.setConditions(
        new Conditions() {
          @Override
          public long backlogDelay(int group) {
            return group == SLOW ? BACKLOG.toNanos() / 1000 : 0;
          }
        });
  }

  RepairView after(RepairView repair) {
    cluster.timeline().runFor(Duration.ofSeconds(1));
    return unpick.show(repair);
  }

  long planAmending(Amendment amendment) {
    var order = new AmendmentOrder(List.of(amendment), "a test", null, null);
    return cluster.inspector(Viewer.operator("operator")).amend(unpick.author(), order).id();
  }

  RepairView startAmending(Amendment amendment) {
    return unpick.order(new Control.Apply(unpick.author(), planAmending(amendment), null));
  }

  ActionId callInTheBank(RepairView draft) {
    return cluster
        .inspector(Viewer.operator("operator"))
        .effects(draft.id(), new EffectFilter(null, null, null, true, false), Paging.first(100))
        .items()
        .stream()
        .map(it -> it.action().id())
        .filter(it -> it.partition() == BANK)
        .findFirst()
        .orElseThrow();
  }

  void assertOvertakes(RepairView small, RepairView large) {
    assertThat(after(small).state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.show(small).turn()).isEqualTo(Turn.of(large.id(), Turn.Reason.OVERTAKES));
    assertThat(unpick.show(large).state()).isEqualTo(RepairView.State.APPLYING);
    assertThat(unpick.show(small).order()).isLessThan(unpick.show(large).order());
  }

  void assertWaits(RepairView small, RepairView ahead, Turn.Reason reason) {
    assertThat(after(small).turn()).isEqualTo(Turn.of(ahead.id(), reason));
    assertThat(unpick.show(small).state()).isEqualTo(RepairView.State.WAITING);
  }

  void finishAll() {
    cluster.setConditions(Conditions.CALM);
    unpick.advance(BACKLOG);
    unpick.repairs().forEach(unpick::finish);
  }
}

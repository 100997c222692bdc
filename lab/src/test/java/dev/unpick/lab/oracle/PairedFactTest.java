package dev.unpick.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A question about a fix by hand must not hide that a fact has seen something wrong. */
final class PairedFactTest {
  record Amount(String key, long added) {}

  private final Table table = Table.of("shop", "row");
  private final Field<Long> price = table.integer("price");
  private final Field<Long> worth = table.integer("worth");
  private final Field<Long> stock = table.counter("stock");
  private final Endpoint<Amount> count = new Endpoint<>("shop", "count", Amount.class, "key");
  private final Endpoint<Amount> take = new Endpoint<>("shop", "take", Amount.class, "key");
  private final Catalog catalog = new Catalog().add(shop(1), 1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private final Store store = unpick.cluster().group(1).store();
  private final ActionId fact;

  private Service shop(int version) {
    return Service.named("shop")
        .tables(table)
        .handler(Handler.of(count, version, this::count).fact())
        .handler(
            Handler.of(
                take, 1, (context, in) -> context.row(table, in.key()).add(stock, in.added())))
        .build();
  }

  private void count(Context context, Amount in) {
    Row row = context.row(table, in.key());
    row.set(worth, row.get(price) * in.added());
    row.add(stock, in.added());
  }

  PairedFactTest() {
    unpick.as("ann").insert(table, "a", Map.of("price", 5, "stock", 100));
    unpick.as("pricer").set(price, "a", 1L);
    unpick.as("taker").call(take, new Amount("a", -30));
    fact = unpick.as("ann").call(count, new Amount("a", 30)).action();
  }

  private Report check() {
    return Oracle.of(unpick.cluster().catalog(), List.of(store), unpick.repairs()).check();
  }

  /** Gives the latest revision the question of a fix by hand in place of its own. */
  private void askOnlyAboutTheFix(boolean kept) {
    assertThat(check().examples()).isEmpty();
    Revision[] all =
        Objects.requireNonNull(unpick.revised().get(fact)).revisions().toArray(Revision[]::new);
    Doubt right = Objects.requireNonNull(all[all.length - 1].doubt());
    assertThat(right.cause()).isEqualTo(Doubt.Cause.FACT_CHANGED);
    var wrong = new Doubt(Doubt.Cause.FIXED_BY_HAND, "", "", right.seen(), kept);
    all[all.length - 1] = Spoiler.withDoubt(all[all.length - 1], wrong);
    new Spoiler(store).revise(fact, all);
  }

  @Test
  void whenItIsPaired() {
    unpick.revoke("taker", "pricer");

    askOnlyAboutTheFix(false);

    assertThat(check().wrongStatuses()).isOne();
  }

  @Test
  void underAPatchThatLeftItAlone() {
    unpick.deploy(shop(2));
    unpick.patch(count, 1, 2);
    unpick.revoke("taker", "pricer");

    askOnlyAboutTheFix(false);

    assertThat(check().wrongStatuses()).isOne();
  }

  @Test
  void aKeepSettlesTheQuestion_alsoIfItsPlanAmendsTheFact() {
    unpick.revoke("taker");
    Ruling.Verdict keep = unpick.decisions().getFirst().keep();
    var amended =
        new Ruling.Verdict(fact, Ruling.Choice.REPLACE, Json.write(new Amount("a", 30)), 0);
    RepairView plan =
        unpick.order(new Control.Amend(unpick.author(), null, List.of(amended), false));
    unpick.order(new Control.Decide(unpick.author(), plan.id(), List.of(keep)));
    unpick.apply(unpick.await(plan, RepairView.State.PLANNED));

    assertThat(unpick.decisions()).isEmpty();
    assertThat(check().examples()).isEmpty();
  }

  @Test
  void onceItHasBeenKept() {
    unpick.revoke("taker");
    unpick.decide(unpick.decisions().getFirst().keep());
    unpick.revoke("pricer");

    askOnlyAboutTheFix(true);

    assertThat(check().missingDecisions()).isOne();
  }
}

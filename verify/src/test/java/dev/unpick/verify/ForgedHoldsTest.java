package dev.unpick.verify;

import static dev.unpick.verify.Verification.Result.INCOMPLETE;
import static dev.unpick.verify.Verification.Result.VERIFIED;
import static dev.unpick.verify.Verification.Result.WRONG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.oracle.Forgery;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stores in which a sale in doubt has wrong results, with rows that agree with them. */
final class ForgedHoldsTest {
  record Sale(String key) {}

  private static final long REFUSED = 5000;
  private static final Table ITEMS = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Table RATES = Table.of("shop", "rate");
  private static final Field<Long> FEE = RATES.integer("fee");
  private static final Table ACCOUNTS = Table.of("shop", "account");
  private static final Field<Long> OWED = ACCOUNTS.counter("owed");
  private static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "key");
  private static final Endpoint<Sale> QUOTE = new Endpoint<>("shop", "quote", Sale.class, "key");
  private static final EffectKind<Sale> MAIL =
      EffectKind.through("mail", "quote", Sale.class).voidable();

  private final Catalog catalog =
      new Catalog()
          .add(
              Service.named("shop")
                  .tables(ITEMS, RATES, ACCOUNTS)
                  .effect(MAIL)
                  .handler(Handler.of(SELL, 1, ForgedHoldsTest::sell))
                  .handler(Handler.of(QUOTE, 1, ForgedHoldsTest::quote))
                  .build(),
              1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private ActionId sale;

  private static void sell(Context context, Sale in) {
    long price = context.row(ITEMS, in.key).get(PRICE);
    long fee = context.row(RATES, in.key).get(FEE);
    if (price == REFUSED) {
      throw new Rejection("No such price");
    }
    context.row(ACCOUNTS, in.key).add(OWED, price + fee);
  }

  /** Gives each change of the price an outside effect, for which a repair can be withheld. */
  private static void quote(Context context, Sale in) {
    context.effect("quote", MAIL, in.key, new Sale("" + context.row(ITEMS, in.key).get(PRICE)));
  }

  private void sellAt900(String accountant) {
    unpick.as(accountant).insert(ACCOUNTS, "ann", Map.of("owed", 1000));
    unpick.as("owner").insert(ITEMS, "ann", Map.of("price", 10));
    unpick.as("owner").insert(RATES, "ann", Map.of("fee", 0));
    unpick.as("greedy").set(FEE, "ann", 1L);
    unpick.as("temp").set(PRICE, "ann", 30L);
    unpick.as("clerk").set(PRICE, "ann", REFUSED);
    unpick.as("bot").set(PRICE, "ann", 900L);
    sale = unpick.as("till").call(SELL, new Sale("ann")).action();
    unpick.as("till").call(QUOTE, new Sale("ann"));
  }

  private RepairView reinstate(String principal, @Nullable Long limit) {
    return apply(unpick.order(new Control.Reinstate(unpick.author(), principal, false)), limit);
  }

  private RepairView apply(RepairView plan, @Nullable Long limit) {
    unpick.cluster().group(1).holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), limit));
    unpick.cluster().group(1).holdRepair(false);
    unpick.advance(Duration.ofSeconds(2));
    return unpick.show(plan);
  }

  private RepairView holdBehindAWithheldPrice() {
    sellAt900("owner");
    unpick.revoke("temp", "clerk", "bot", "greedy");
    assertThat(reinstate("temp", 0L).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    RepairView holder = reinstate("clerk", null);
    assertThat(unpick.get(OWED, "ann")).isEqualTo(1010);
    assertThat(verify(holder, stores()).result()).isEqualTo(VERIFIED);
    return holder;
  }

  @Test
  void aHoldThatAnEarlierReleaseLeftIsNoError() {
    RepairView holder = holdBehindAWithheldPrice();

    Oracle oracle = Oracle.of(catalog, stores().subList(1, 2), unpick.repairs());

    assertThat(oracle.upgradedAfter(holder.id()).check().examples()).isEmpty();
  }

  @Test
  void unlessTheActionNeverHadThoseResults() {
    RepairView holder = holdBehindAWithheldPrice();

    Oracle oracle = Oracle.of(catalog, forged(1077, adding(77)).subList(1, 2), unpick.repairs());

    assertThat(oracle.upgradedAfter(holder.id()).check().wrongStatuses()).isOne();
  }

  @Test
  void aHoldAtResultsThatNobodyHasApprovedIsWrong() {
    RepairView holder = holdBehindAWithheldPrice();

    assertThat(verify(holder, forged(1030, adding(30))).result()).isEqualTo(WRONG);
  }

  @Test
  void soIsARelapseThatIsNotHeld() {
    RepairView holder = holdBehindAWithheldPrice();

    List<Store> unheld =
        forged(
            1900,
            it -> {
              Doubt doubt = it.doubt();
              return adding(900)
                  .apply(it)
                  .withDoubt(new Doubt(doubt.cause(), "", "", doubt.seen(), false, false));
            });

    assertThat(verify(holder, unheld).result()).isEqualTo(WRONG);
  }

  @Test
  void soIsAHeldAddThatOverwritesItsCounter_afterAKeepInAPlan() {
    sellAt900("clerk");
    unpick.revoke("temp");
    RepairView plan = unpick.plan("clerk", "bot", "greedy");
    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    var asked =
        Page.all(paging -> operator.decisions(new DecisionFilter(plan.id(), null, null), paging))
            .getFirst();
    operator.decide(
        DecisionOrder.of("keep", "a test", List.of(asked.id()))
            .asSeen(asked.seen())
            .onPlan(plan.id()));
    apply(plan, null);
    RepairView holder = reinstate("clerk", null);
    assertThat(unpick.get(OWED, "ann")).isEqualTo(1010);
    assertThat(verify(holder, stores(), ForgedHoldsTest::unnoted).result()).isEqualTo(VERIFIED);

    List<Store> overwritten =
        forged(
            10,
            it ->
                with(
                    it,
                    own ->
                        new Write(own.row(), own.addMask(), 0, own.values(), owed(1000), false)));

    // Only a node that had lacked the code could not have told the add from an insert.
    assertThat(verify(holder, overwritten, ForgedHoldsTest::unnoted).result())
        .isEqualTo(INCOMPLETE);
    assertThat(Oracle.of(catalog, overwritten.subList(1, 2), unpick.repairs()).check().wrongCells())
        .isOne();
  }

  @Test
  void resultsThatOnlyMissingCodeWouldExplainAreNotVerified() {
    sellAt900("owner");
    RepairView repair = unpick.revoke("bot", "greedy");
    assertThat(unpick.get(OWED, "ann")).isEqualTo(1900);
    assertThat(verify(repair, stores()).result()).isEqualTo(VERIFIED);

    Verification found = verify(repair, forged(1901, adding(901)));

    assertThat(found.result()).isEqualTo(INCOMPLETE);
    assertThat(found.gaps()).singleElement().asString().contains("the engine's word: 1");
  }

  @Test
  void norIsAHoldByAReleaseThatDidNotRecordWhatWasWithheld() {
    RepairView holder = holdBehindAWithheldPrice();
    var copy = new ClusterCopy(unpick.now(), catalog, forged(1030, adding(30)));
    List<RepairView> unrecorded = Forgery.withoutWithheld(copy.repairs());

    Verification found =
        new RepairVerifier(copy, holder.id(), null)
            .verify(Oracle.of(catalog, copy.partitions(), unrecorded));

    assertThat(found.result()).isEqualTo(INCOMPLETE);
  }

  private static UnaryOperator<Revision> adding(long amount) {
    return it ->
        with(
            it,
            own ->
                new Write(
                    own.row(),
                    0,
                    own.addMask(),
                    owed(amount).only(own.addMask()),
                    own.before(),
                    false));
  }

  /** Release 0.5.0 stored a kept add that made its row like a plain insert. */
  private static Revision unnoted(Revision revision) {
    return revision.doubt() != null && revision.doubt().kept()
        ? with(revision, Write::effect)
        : revision;
  }

  private static Revision with(Revision revision, UnaryOperator<Write> change) {
    return revision.with(
        revision.run().withWrites(revision.run().writes().stream().map(change).toList()));
  }

  private static Cells owed(long amount) {
    return Cells.of(Value.Flag.TRUE, Value.ofCount(amount));
  }

  private List<Store> stores() {
    var stores = new ArrayList<Store>();
    for (var group : unpick.cluster().groups()) {
      var store = new MemoryStore();
      group.log().forEach(store::apply);
      stores.add(store);
    }
    return stores;
  }

  /** A copy with another last revision of the sale, and another balance. */
  private List<Store> forged(long balance, UnaryOperator<Revision> change) {
    List<Store> stores = stores();
    Store shop = stores.get(1);
    Revised right = unpick.revised().get(sale);
    var revisions = new ArrayList<>(right.revisions());
    revisions.add(change.apply(revisions.removeLast()));
    Forgery.replace(shop, new Revised(right.action(), revisions, null));
    byte[] row = Keys.of(right.action().run().writes().getFirst().row());
    var put = new Batch.Put(Spaces.ROWS, row, Codec.CELLS.encode(owed(balance)));
    long last = shop.lastBatch();
    shop.apply(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
    return stores;
  }

  private Verification verify(RepairView repair, List<Store> stores, UnaryOperator<Revision> each) {
    Revised now = new Archive(stores.get(1)).revised(sale.position());
    Forgery.replace(
        stores.get(1),
        new Revised(now.action(), now.revisions().stream().map(each).toList(), now.writes()));
    return verify(repair, stores);
  }

  private Verification verify(RepairView repair, List<Store> stores) {
    var verifier =
        new RepairVerifier(new ClusterCopy(unpick.now(), catalog, stores), repair.id(), null);
    return verifier.verify(verifier.oracle());
  }
}

package dev.unpick.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undone request is not replayed, so nothing shows any longer that its rejection was right. */
final class UndoneRejectionTest {
  record Item(String key) {}

  private static final Table ITEMS = Table.of("shop", "items");
  private static final Field<Long> STOCK = ITEMS.integer("stock");
  private static final Field<Long> CREDIT = ITEMS.integer("credit");
  private static final Endpoint<Item> BUY = new Endpoint<>("shop", "buy", Item.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(ITEMS)
              .handler(Handler.of(BUY, 1, UndoneRejectionTest::buy))
              .build());

  private static void buy(Context context, Item item) {
    if (context.row(ITEMS, item.key).get(STOCK) == 0) {
      throw new Rejection("Sold out");
    }
  }

  private Reply.Refused buyOnAWrongStock() {
    unpick.as("ann").insert(ITEMS, "tea", Map.of("stock", 5));
    unpick.as("bot").set(STOCK, "tea", 0L);
    return refusalOf(() -> unpick.as("buyer").call(BUY, new Item("tea")));
  }

  private static Reply.Refused refusalOf(Runnable write) {
    return catchThrowableOfType(RefusedException.class, write::run).refusal();
  }

  private ActionId creditFor(Reply.Refused rejection) {
    Receipt receipt = Json.read(requireNonNull(rejection.receipt()), Receipt.class);
    return unpick.as("ann").cite(receipt).set(CREDIT, "tea", 500L).action();
  }

  private void assertVerifies() {
    assertThat(check(unpick.repairs()).examples()).isEmpty();
  }

  private Report check(List<RepairView> repairs) {
    return oracle(repairs).check();
  }

  private Oracle oracle(List<RepairView> repairs) {
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    return Oracle.of(unpick.cluster().catalog(), stores, repairs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"buyer, bot", "bot, buyer", "bot and buyer"})
  void whoeverCitedItIsAsked(String repairs) {
    ActionId credit = creditFor(buyOnAWrongStock());

    for (String repair : repairs.split(", ", -1)) {
      unpick.revoke(repair.split(" and "));
    }

    assertThat(unpick.status(credit)).contains(Status.AWAITING_DECISION);
    assertVerifies();
  }

  @Test
  void untilItsSenderIsReinstated() {
    ActionId credit = creditFor(buyOnAWrongStock());
    unpick.revoke("buyer");
    assertThat(unpick.status(credit)).contains(Status.AWAITING_DECISION);

    unpick.reinstate("buyer");

    assertThat(unpick.decisions()).isEmpty();
    assertVerifies();
  }

  @Test
  void itsReceiptIsStale() {
    Reply.Refused rejection = buyOnAWrongStock();

    unpick.revoke("bot", "buyer");

    assertThat(refusalOf(() -> creditFor(rejection)).problem()).isEqualTo(Problem.STALE_RECEIPT);
  }

  private Reply.Refused undoneByAnEarlierRelease(boolean thenUpgraded) {
    Reply.Refused rejection = buyOnAWrongStock();
    unpick.revoke("buyer");
    ActionId purchase = requireNonNull(rejection.action());
    Revised undone = requireNonNull(unpick.revised().get(purchase));
    Group group = unpick.cluster().group(purchase.partition());
    group.stop(0);
    Forgery.replace(
        group.store(), Revised.never(undone.action()).plus(undone.standing().with(Run.CANCELLED)));
    if (thenUpgraded) {
      byte[] unread = Staging.tagged(Tables.Meta.EARLIER_REFUSALS_READ, new byte[0]);
      long last = group.store().lastBatch();
      var puts = List.of(new Batch.Put(Spaces.META, unread, null));
      group.store().apply(new Batch(last + 1, last, puts, List.of(), List.of(), 0));
    }
    group.start();
    return rejection;
  }

  @Test
  void whoeverCitesOneThatAnEarlierReleaseUndidIsAskedToo() {
    ActionId credit = creditFor(undoneByAnEarlierRelease(true));

    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.status(credit)).contains(Status.AWAITING_DECISION);
    assertVerifies();
    assertThat(check(unpick.repairs()).exempt()).doesNotContainKey(Oracle.Exemption.UNPROVEN);
  }

  @Test
  void whatAnEarlierReleaseUndidWithoutAskingIsNoError_butUnproven() {
    creditFor(undoneByAnEarlierRelease(false));

    assertThat(check(unpick.repairs()).wrongStatuses()).as("by this release").isOne();
    Report earlier = check(Forgery.withoutWithheld(unpick.repairs()));
    assertThat(earlier.examples()).isEmpty();
    assertThat(earlier.exempt()).containsEntry(Oracle.Exemption.UNPROVEN, 1L);
  }

  @Test
  void onlyTheRedoOfAnEarlierReleasesRepairMayReviseItAgain_andOnlyToMarkIt() {
    ActionId purchase = requireNonNull(buyOnAWrongStock().action());
    long repair = unpick.revoke("buyer").id();
    Revision marked = requireNonNull(unpick.revised().get(purchase)).standing();
    Group group = unpick.cluster().group(purchase.partition());
    List<RepairView> repairs = unpick.repairs();
    group.stop(0);
    var spoiler = new Spoiler(group.store());

    spoiler.revise(purchase, marked.with(Run.CANCELLED), marked);
    assertThat(oracle(repairs).upgradedAfter(repair).check().examples()).isEmpty();
    assertThat(check(repairs).wrongStatuses()).as("by this release").isOne();

    spoiler.revise(purchase, marked, marked);
    assertThat(oracle(repairs).upgradedAfter(repair).check().wrongStatuses()).isOne();
  }
}

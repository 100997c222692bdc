package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.FeedPage;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann is erased, and all that is hers has the word "secret" in it. Bob stays. */
class ErasureTest {
  record Order(String customer, String id, String note) {}

  record Mail(String to, String text) {}

  private static final String ANN = "secret-ann";
  private static final List<String> EVERYWHERE = List.of("shop", "billing");
  private static final Paging PAGE = Paging.first(100);

  private static final Table CUSTOMERS = Table.of("shop", "customers");
  private static final Field<String> EMAIL = CUSTOMERS.text("email");
  private static final Field<Long> VISITS = CUSTOMERS.counter("visits");
  private static final Table ORDERS = Table.scannable("shop", "orders");
  private static final Field<String> NOTE = ORDERS.text("note");
  private static final Table PRICES = Table.of("shop", "prices");
  private static final Field<Long> PRICE = PRICES.integer("price");
  private static final Table BILLS = Table.of("billing", "bills");
  private static final Field<String> ITEM = BILLS.text("item");
  private static final Endpoint<Order> ORDER =
      new Endpoint<>("shop", "order", Order.class, "customer");
  private static final Endpoint<Order> FILL =
      new Endpoint<>("shop", "fill", Order.class, "customer");
  private static final Endpoint<Order> UNCOUNT =
      new Endpoint<>("shop", "uncount", Order.class, "customer");
  private static final Endpoint<Order> BILL =
      new Endpoint<>("billing", "bill", Order.class, "customer");
  private static final EffectKind<Mail> MAIL =
      EffectKind.through("post", "mail", Mail.class)
          .reversedBy(it -> new Mail(it.to, "Ignore: " + it.text));

  private TestCluster unpick = start(ApprovalPolicy.NONE);
  private final List<ActionId> annsActions = new ArrayList<>();

  private static TestCluster start(ApprovalPolicy policy) {
    Service shop =
        Service.named("shop")
            .tables(CUSTOMERS, ORDERS, PRICES)
            .effect(MAIL)
            .handler(Handler.of(ORDER, 1, ErasureTest::order))
            .handler(Handler.of(FILL, 1, ErasureTest::fill))
            .handler(
                Handler.of(UNCOUNT, 1, (it, in) -> it.row(CUSTOMERS, in.customer).add(VISITS, -1)))
            .build();
    Service billing =
        Service.named("billing")
            .tables(BILLS)
            .handler(
                Handler.of(
                    BILL,
                    1,
                    (it, in) ->
                        it.row(BILLS, in.customer + "/" + in.id).upsert().set(ITEM, in.note)))
            .build();
    return TestCluster.of(
        new Catalog().add(shop, 2).add(billing, 2),
        Settings.defaults("test").withApprovals(policy));
  }

  private static void order(Context context, Order in) {
    long price = context.lookUp(PRICES, "tea").get(PRICE);
    if (price < 100) {
      String to = context.row(CUSTOMERS, in.customer).get(EMAIL);
      context.row(CUSTOMERS, in.customer).add(VISITS, 1);
      context.row(ORDERS, in.customer + "/" + in.id).insert().set(NOTE, in.note + price);
      context.effect("mail", MAIL, in.customer + in.id, new Mail(to, in.note + price));
      context.call("bill", BILL, in);
    }
  }

  private static void fill(Context context, Order in) {
    IntStream.range(0, 500)
        .forEach(
            it -> context.row(ORDERS, in.customer + "/" + in.id + it).insert().set(NOTE, in.note));
  }

  @BeforeEach
  void open() {
    unpick.as("clerk").insert(PRICES, "tea", Map.of("price", 5));
    annsActions.add(
        unpick
            .as("clerk")
            .insert(CUSTOMERS, ANN, Map.of("email", "secret@a", "visits", 0))
            .action());
    unpick.as("clerk").insert(CUSTOMERS, "bob", Map.of("email", "bob@a", "visits", 0));
  }

  private void bothOrder(String principal, String id) {
    annsActions.add(unpick.as(principal).call(ORDER, new Order(ANN, id, "secret tea")).action());
    unpick.as(principal).call(ORDER, new Order("bob", id, "plain tea"));
  }

  private Inspection inspect() {
    return unpick.cluster().inspector(Viewer.operator("olga"));
  }

  private long mailsToAnn() {
    return unpick.receivers().log().stream().filter(it -> it.payload().contains("secret")).count();
  }

  private void assertNothingShowsAnn() {
    Inspection cluster = inspect();
    var shown = new ArrayList<Object>();
    for (Table table : List.of(CUSTOMERS, ORDERS, BILLS)) {
      shown.add(cluster.exportRows(table.service(), table.name(), PAGE));
      shown.add(cluster.exportHistory(table.service(), TimeRange.ALL, PAGE));
      shown.add(cluster.feed(table.service(), null));
    }
    shown.add(cluster.history(new CellName("shop", "customers", ANN, null), PAGE));
    shown.add(cluster.requests("clerk", TimeRange.ALL, PAGE));
    shown.add(cluster.decisions(DecisionFilter.OPEN, PAGE));
    shown.add(cluster.decisionGroups(DecisionFilter.OPEN));
    shown.add(cluster.erasures(Long.MAX_VALUE, 100));
    for (ActionId action : annsActions) {
      shown.add(cluster.action(action));
      shown.add(cluster.sources(action));
      if (unpick.status(action).isPresent()) {
        shown.add(cluster.why(action, null));
      }
    }
    unpick.questions().forEach(it -> shown.add(unpick.listed(it)));
    for (RepairView repair : unpick.repairs()) {
      cluster.audit(repair.id(), shown::add);
      shown.add(cluster.effects(repair.id(), EffectFilter.ALL, PAGE));
    }
    assertThat(shown.stream().map(Json::write))
        .noneMatch(it -> it.contains("secret"))
        .anyMatch(it -> it.contains("bob@a"));
  }

  @Test
  void allRowsUnderTheKeyGo_andTheirHistoryIsHidden() {
    unpick.as("bot").set(PRICE, "tea", 1L);
    bothOrder("clerk", "1");
    unpick.revoke("bot");

    Erasure done = unpick.erase(EVERYWHERE, ANN, "nobody");
    assertThat(done.state()).isEqualTo(Erasure.State.ERASED);
    assertThat(done.rows()).isEqualTo(3);
    assertThat(done.rowless()).isEqualTo(2);
    assertThat(unpick.get(ITEM, "bob/1")).isEqualTo("plain tea");
    assertNothingShowsAnn();
  }

  @Test
  void aRepairBringsBackNoRowThatAnAgentHadDeleted_andMailsOnlyTheOthers() {
    bothOrder("clerk", "1");
    unpick.as("bot").delete(ORDERS, ANN + "/1");
    unpick.as("bot").set(PRICE, "tea", 1L);
    bothOrder("clerk", "2");
    unpick.erase(EVERYWHERE, ANN);
    long before = mailsToAnn();

    unpick.revoke("bot");
    assertThat(mailsToAnn()).isEqualTo(before);
    assertThat(unpick.receivers().sent(MAIL))
        .contains(new Mail("bob@a", "plain tea5"), new Mail("bob@a", "Ignore: plain tea1"));
    assertThat(unpick.decisions()).isEmpty();
    assertNothingShowsAnn();
  }

  @Test
  void aQuestionListsHerAddsWithoutHerKey() {
    unpick.as("bot").call(UNCOUNT, new Order(ANN, "", ""));
    bothOrder("clerk", "1");
    unpick.revoke("bot");
    assertThat(Json.write(unpick.listed(unpick.questions().getFirst()))).contains(ANN);

    unpick.erase(EVERYWHERE, ANN);
    assertNothingShowsAnn();
  }

  @Test
  void norAnyThatOnlyTheRepairMakes() {
    unpick.as("bot").set(PRICE, "tea", 500L);
    bothOrder("clerk", "1");
    unpick.erase(EVERYWHERE, ANN);

    unpick.revoke("bot");
    assertThat(mailsToAnn()).isZero();
    assertThat(unpick.get(ITEM, "bob/1")).isEqualTo("plain tea");
    assertNothingShowsAnn();
  }

  @Test
  void norDoesAReinstatement() {
    bothOrder("bot", "1");
    unpick.revoke("bot");
    unpick.erase(EVERYWHERE, ANN);
    long before = mailsToAnn();

    unpick.reinstate("bot");
    assertThat(mailsToAnn()).isEqualTo(before);
    assertThat(unpick.exists(ORDERS, "bob/1")).isTrue();
    assertNothingShowsAnn();
  }

  @Test
  void norAPlanThatWasDraftedBefore() {
    unpick.as("bot").set(PRICE, "tea", 500L);
    bothOrder("clerk", "1");
    RepairView plan = unpick.plan("bot");
    unpick.erase(EVERYWHERE, ANN);
    assertNothingShowsAnn();

    unpick.apply(plan);
    assertThat(mailsToAnn()).isZero();
    assertNothingShowsAnn();
  }

  @Test
  void aPlanCountsNoMailToHer_whetherItWasDraftedBeforeOrAfter() {
    unpick.as("bot").set(PRICE, "tea", 1L);
    bothOrder("clerk", "1");
    RepairView plan = unpick.plan("bot");
    assertThat(RepairView.Total.of(plan.partitions()).outside()).isEqualTo(2);

    unpick.erase(EVERYWHERE, ANN);
    unpick.advance(Duration.ofSeconds(2));
    assertThat(RepairView.Total.of(unpick.show(plan).partitions()).outside()).isEqualTo(1);
    unpick.discard(plan);
    assertThat(RepairView.Total.of(unpick.plan("bot").partitions()).outside()).isEqualTo(1);
  }

  @Test
  void aMailThatWasRefusedIsLeft_thoughItsGroupIsSentAgain() {
    unpick.receivers().behave(MAIL, _ -> Outcome.refused("Full"));
    bothOrder("clerk", "1");
    unpick.erase(EVERYWHERE, ANN);
    unpick.receivers().behave(MAIL, _ -> Outcome.done(""));

    var group = inspect().decisionGroups(DecisionFilter.OPEN).getFirst();
    inspect().decide(DecisionOrder.ofGroup("send", "Try again", group.id()).asSeen(group.seen()));
    unpick.settle();
    assertThat(unpick.receivers().sent(MAIL)).containsExactly(new Mail("bob@a", "plain tea5"));
    assertThat(inspect().decisionGroups(DecisionFilter.OPEN)).isEmpty();
  }

  @Test
  void aRestoreToBeforeTheOrderErasesAgain() {
    bothOrder("clerk", "1");
    long cut = unpick.cluster().timeline().now();
    long id = unpick.erase(EVERYWHERE, ANN).id();

    RestoredBank.markRestored(unpick.cluster(), cut);
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
    assertThat(unpick.erasure(id).state()).isEqualTo(Erasure.State.ERASED);
    assertNothingShowsAnn();
  }

  @Test
  void aPartitionThatLosesTwoOrdersGetsBothAgain() {
    bothOrder("clerk", "1");
    Group partition = unpick.cluster().partitionOf("shop", ANN);
    Group.Point before = partition.point();
    unpick.erase(EVERYWHERE, ANN);
    unpick.erase(EVERYWHERE, "a", "b", "c", "d");

    partition.resumeFrom(before);
    partition.start();
    unpick.advance(Duration.ofSeconds(10));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    assertThat(inspect().erasures(Long.MAX_VALUE, 9))
        .allMatch(it -> it.state() == Erasure.State.ERASED);
    assertThat(unpick.exists(CUSTOMERS, ANN)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderThatTheCoordinatorAndItsPartitionBothLoseIsAskedFor(boolean anotherComesFirst) {
    MemoryCluster cluster = unpick.cluster();
    unpick.erase(EVERYWHERE, "a");
    Group partition = cluster.partitionOf("shop", ANN);
    Group.Point before = partition.point();
    Group.Point unordered = cluster.coordinator().point();
    unpick.erase(List.of("shop"), ANN);

    cluster.partitions().forEach(it -> it.stop(0));
    partition.resumeFrom(before);
    if (anotherComesFirst) {
      cluster.coordinator().goBackTo(unordered); // Only an unannounced loss lets an order in.
      cluster.coordinator().start();
      unpick.startErasing(EVERYWHERE, "b");
    } else {
      cluster.coordinator().resumeWithoutPagesFrom(unordered);
      cluster.coordinator().start();
    }
    cluster.partitions().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(10));

    assertThat(notesAboutErasures()).singleElement().asString().contains("Give each again");
    unpick.erase(List.of("shop"), ANN);
    assertThat(unpick.exists(CUSTOMERS, ANN)).isFalse();
    unpick.questions().forEach(unpick::close);
    cluster.coordinator().restart();
    unpick.advance(Duration.ofSeconds(10));
    assertThat(unpick.questions()).isEmpty();
  }

  @Test
  void butPagesBringItBack_andItsRowsGoAgain() {
    MemoryCluster cluster = unpick.cluster();
    Group partition = cluster.partitionOf("shop", ANN);
    Group.Point before = partition.point();
    Group.Point unordered = cluster.coordinator().point();
    unpick.erase(List.of("shop"), ANN);

    partition.resumeFrom(before);
    cluster.coordinator().resumeFrom(unordered);
    cluster.groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(10));

    assertThat(unpick.exists(CUSTOMERS, ANN)).isFalse();
    assertThat(notesAboutErasures()).isEmpty();
  }

  @Test
  void noneIsAskedForIfTheCoordinatorHasLostOnlyOtherThings() {
    unpick.erase(EVERYWHERE, ANN);
    Group coordinator = unpick.cluster().coordinator();
    Group.Point before = coordinator.point();
    unpick.revoke("bot");

    coordinator.resumeFrom(before);
    coordinator.start();
    unpick.advance(Duration.ofSeconds(10));

    assertThat(notesAboutErasures()).isEmpty();
  }

  private List<String> notesAboutErasures() {
    return unpick.questions().stream()
        .flatMap(question -> unpick.listed(question).stream())
        .map(QuestionItem::note)
        .filter(note -> note.contains("erasure"))
        .toList();
  }

  @Test
  void aCallThatWasOnItsWayLeavesNoRow() {
    Group billing = unpick.cluster().partitionOf("billing", ANN);
    billing.stop(0);
    unpick.settleAfterEachWrite(false);
    bothOrder("clerk", "1");
    Group shop = unpick.cluster().partitionOf("shop", ANN);
    shop.stop(0);
    unpick.cluster().network().dropAll();
    billing.start();
    unpick.erase(List.of("billing"), ANN);

    shop.start();
    unpick.advance(Duration.ofSeconds(5));
    assertThat(unpick.exists(BILLS, ANN + "/1")).isFalse();
    assertThat(unpick.exists(BILLS, "bob/1")).isTrue();
  }

  @Test
  void theKeyCanBeUsedAgain_andWhatFollowsIsRepairedAndShown() {
    unpick.erase(EVERYWHERE, ANN);
    unpick.as("clerk").insert(CUSTOMERS, ANN, Map.of("email", "new@a", "visits", 0));
    unpick.as("bot").set(EMAIL, ANN, "wrong@a");
    unpick.revoke("bot");

    assertThat(unpick.get(EMAIL, ANN)).isEqualTo("new@a");
    assertThat(Json.write(inspect().history(new CellName("shop", "customers", ANN, "email"), PAGE)))
        .contains("wrong@a")
        .doesNotContain("secret@a");
  }

  @Test
  void aLargeKeyTakesSeveralActions_andAFollowerOfTheFeedHearsOfEachRow() {
    IntStream.range(0, 5)
        .forEach(it -> unpick.as("clerk").call(FILL, new Order(ANN, it + "-", "secret")));
    FeedPage page = inspect().feed("shop", null);
    while (!page.caughtUp()) {
      page = inspect().feed("shop", page.cursor());
    }
    assertThat(unpick.erase(EVERYWHERE, ANN).rows()).isEqualTo(2501);

    var changes = new ArrayList<FeedPage.Row>();
    do {
      page = inspect().feed("shop", page.cursor());
      changes.addAll(page.changes());
    } while (!page.caughtUp());
    assertThat(changes).hasSize(2501).allMatch(it -> it.fields() == null);
  }

  @Test
  void neitherTheErasureNorWhatItHasErasedCanBeAmended() {
    unpick.erase(List.of("shop"), ANN);
    var hidden =
        inspect().exportHistory("shop", TimeRange.ALL, PAGE).items().stream()
            .filter(it -> it.action().key().equals("(erased)"))
            .toList();
    assertThat(hidden).hasSize(2);
    for (var version : hidden) {
      var amendment =
          version.action().handler().equals("$erase")
              ? new Amendment(version.action().id(), true, null, null)
              : new Amendment(version.action().id(), null, null, Map.of("email", "x"));
      assertThatThrownBy(() -> unpick.amend(amendment))
          .hasMessageMatching(".* is (an erasure|erased), .*");
    }
    assertThat(unpick.repairs()).isEmpty();
  }

  @Test
  void underAnApprovalPolicyItTakesTwoOperators() {
    unpick = start(new ApprovalPolicy(1000L, null, null));
    open();
    for (String operator : List.of("olga", "olga")) {
      assertThatThrownBy(() -> eraseAs(operator)).hasMessageContaining("two operators");
    }
    assertThat(unpick.exists(CUSTOMERS, ANN)).isTrue();

    eraseAs("otto");
    unpick.advance(Duration.ofSeconds(1));
    assertThat(unpick.exists(CUSTOMERS, ANN)).isFalse();
  }

  @Test
  void aDatabasesPlaceNeedsATablesName() {
    var attached =
        TestCluster.of(new Catalog().add(Attached.service("db"), 1), Settings.defaults("test"));

    assertThatThrownBy(() -> attached.startErasing(List.of("db."), ANN))
        .hasMessageContaining("name a table, as db.TABLE");
  }

  private void eraseAs(String operator) {
    inspect()
        .erase(
            new ErasureCommand.Erase(
                new Control.Author(operator, "Asked", ""), EVERYWHERE, List.of(ANN), 0));
  }

  @Test
  void onItsDateNoStoreHasAnythingOfTheKey_thoughRepairsHaveCopiedIt() {
    unpick.as("bot").set(PRICE, "tea", 1L);
    bothOrder("clerk", "1");
    bothOrder("thief", "2");
    unpick.revoke("thief");
    long id = unpick.erase(EVERYWHERE, ANN).id();
    unpick.advance(Duration.ofDays(10));
    unpick.revoke("bot");
    unpick.questions().forEach(unpick::close);
    long date = unpick.erasure(id).goneMicros();
    assertThat(unpick.placesOf("secret")).isNotEmpty();

    unpick.advanceTo(date);
    assertThat(unpick.placesOf("secret")).isEmpty();
    assertThat(unpick.erasure(id).state()).isEqualTo(Erasure.State.GONE);
    assertThat(unpick.placesOf("bob@a")).isNotEmpty();
  }
}

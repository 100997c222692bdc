package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays that make their calls in another order, or with others in between. */
final class CallOrderTest {
  record Item(String key, String name) {}

  private final Table lot = Table.scannable("hall", "lot");
  private final Field<String> bidders = lot.text("bidders");
  private final Table desk = Table.of("office", "desk");
  private final Field<String> claims = desk.text("claims");
  private final Field<String> barred = desk.text("barred");
  private final Table paper = Table.of("office", "paper");
  private final Field<String> stamp = paper.text("stamp");
  private final Table label = Table.of("hall", "label");
  private final Field<String> code = label.text("code");
  private final Endpoint<Item> close = new Endpoint<>("hall", "close", Item.class, "key");
  private final Endpoint<Item> claim = new Endpoint<>("office", "claim", Item.class, "key");
  private final Endpoint<Item> invoice = new Endpoint<>("office", "invoice", Item.class, "key");
  private final Endpoint<Item> tag = new Endpoint<>("hall", "invoice", Item.class, "key");
  private final Endpoint<Item> both = new Endpoint<>("hall", "both", Item.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("hall")
              .tables(lot, label)
              .handler(Handler.of(close, 1, this::close))
              .handler(Handler.of(tag, 1, this::tag))
              .handler(Handler.of(both, 1, this::both))
              .build(),
          Service.named("office")
              .tables(desk, paper)
              .handler(Handler.of(claim, 1, this::claim))
              .handler(Handler.of(invoice, 1, this::invoice))
              .build());
  private final Actor clerk = unpick.as("clerk");

  private void close(Context context, Item in) {
    Row row = context.row(lot, in.key());
    for (Row slot : context.scan(lot, in.key() + "/", 10)) {
      slot.get(bidders)
          .chars()
          .mapToObj(Character::toString)
          .forEach(name -> context.call(name, claim, new Item(row.key(), name)));
    }
  }

  private void claim(Context context, Item in) {
    Row row = context.row(desk, in.key());
    if (row.get(barred).contains(in.name())) {
      throw new Rejection("Barred");
    }
    row.set(claims, row.get(claims) + in.name());
    context.call("it", invoice, new Item("paper-" + in.name(), in.name()));
  }

  private void invoice(Context context, Item in) {
    context
        .row(paper, in.key())
        .insert()
        .set(stamp, context.id("it") + " " + context.serial("papers", "it") + " " + context.now());
  }

  private void tag(Context context, Item in) {
    context.row(label, in.key()).insert().set(code, context.id("it").toString());
  }

  private void both(Context context, Item in) {
    context.call("it", tag, in);
    context.call("it", invoice, in);
  }

  /** Each pair is a slot's right bidders, and those that its bot puts there. */
  private void closeWith(String... rightAndWrong) {
    clerk.insert(desk, "vase", Map.of("claims", "", "barred", ""));
    for (int slot = 0; slot < rightAndWrong.length / 2; slot++) {
      clerk.insert(lot, "vase/" + slot, Map.of("bidders", rightAndWrong[2 * slot]));
      unpick.as("bot" + slot).set(bidders, "vase/" + slot, rightAndWrong[2 * slot + 1]);
    }
    clerk.call(close, new Item("vase", ""));
  }

  private List<String> stamps(String names) {
    return names.chars().mapToObj(name -> "" + unpick.get(stamp, "paper-" + (char) name)).toList();
  }

  /** The claim as it now stands. */
  private ActionId claimOf(String name) {
    return unpick.revised().entrySet().stream()
        .filter(each -> each.getValue().action().handler().equals("claim"))
        .filter(each -> String.valueOf(each.getValue().offered()).contains('"' + name + '"'))
        .map(Map.Entry::getKey)
        .collect(
            Collectors.reducing((one, other) -> Assertions.<ActionId>fail(one + " and " + other)))
        .orElseThrow();
  }

  @Test
  void callsToOneKeyRunInTheOrderOfTheReplay() {
    closeWith("abc", "cba");
    List<String> issued = stamps("abc");

    unpick.revoke("bot0");

    assertThat(unpick.get(claims, "vase")).isEqualTo("abc");
    assertThat(stamps("abc")).isEqualTo(issued).doesNotContain("null");
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void callsGoBackToWhereTheyRanIfTheRepairIsTakenBack() {
    closeWith("abc", "cba");
    List<String> issued = stamps("abc");
    unpick.revoke("bot0");

    unpick.reinstate("bot0");

    assertThat(unpick.get(claims, "vase")).isEqualTo("cba");
    assertThat(stamps("abc")).isEqualTo(issued);
    assertThat(claimOf("b").position().isLive()).isTrue();
  }

  @Test
  void aNewCallAheadOfAnotherLeavesThatOneWhereItIs() {
    closeWith("a", "", "b", "");
    unpick.revoke("bot1");
    List<String> issued = stamps("b");
    ActionId before = claimOf("b");

    RepairView second = unpick.revoke("bot0");

    assertThat(unpick.get(claims, "vase")).isEqualTo("ab");
    assertThat(claimOf("b")).isEqualTo(before);
    assertThat(stamps("b")).isEqualTo(issued);
    assertThat(unpick.revised().values())
        .filteredOn(each -> each.action().key().equals("paper-b"))
        .singleElement()
        .matches(each -> each.standing().repair() != second.id());
  }

  @Test
  void anOrderThatIsTakenBackLeavesNoCallLaterThanItWouldHaveRun() {
    closeWith("a", "", "b", "b", "", "");
    ActionId last = clerk.set(bidders, "vase/2", "").action();
    clerk.call(close, new Item("vase", ""));
    RepairView mistake =
        unpick.decide(Ruling.Verdict.amend(last, "{\"fields\":{\"bidders\":\"a\"}}"));
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), mistake.id())));

    unpick.revoke("bot0");

    assertThat(unpick.get(claims, "vase")).isEqualTo("abab");
    assertThat(unpick.revised().values())
        .noneMatch(it -> it.action().position().isLive() && it.offered() == null);
  }

  @Test
  void aCallThatMovesKeepsItsRulingBothWays() {
    closeWith("", "", "ab", "ba");
    unpick.revoke("bot1");
    unpick.amend(Amendment.undo(claimOf("b")));
    assertThat(unpick.get(claims, "vase")).isEqualTo("a");

    unpick.reinstate("bot1");
    assertThat(unpick.get(claims, "vase")).isEqualTo("a");
    unpick.revoke("bot1");

    assertThat(unpick.get(claims, "vase")).isEqualTo("a");
    assertThat(unpick.exists(paper, "paper-b")).isFalse();
  }

  @Test
  void aRulingIsTakenBackWhereverItsCallHasMoved() {
    closeWith("", "", "ab", "ba");
    unpick.revoke("bot1");
    RepairView undoing = unpick.amend(Amendment.undo(claimOf("b")));
    unpick.reinstate("bot1");

    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), undoing.id())));

    assertThat(unpick.get(claims, "vase")).isEqualTo("ba");
  }

  @Test
  void aCallThatMovesKeepsItsQuestionAndThenItsAnswer() {
    clerk.insert(desk, "vase", Map.of("claims", "", "barred", "b"));
    unpick.as("lenient").set(barred, "vase", "");
    clerk.insert(lot, "vase/0", Map.of("bidders", "ab"));
    unpick.as("bot").set(bidders, "vase/0", "ba");
    clerk.call(close, new Item("vase", ""));
    List<String> issued = stamps("b");
    unpick.revoke("lenient");
    assertThat(unpick.decisions()).hasSize(1);

    unpick.revoke("bot");

    assertThat(unpick.decisions())
        .singleElement()
        .matches(it -> it.doubt().cause() == Doubt.Cause.NOW_REJECTED);
    assertThat(stamps("b")).isEqualTo(issued);
    unpick.decide(unpick.decisions().getFirst().keep());
    unpick.reinstate("bot");
    assertThat(unpick.get(claims, "vase")).isEqualTo("ba");
    assertThat(stamps("b")).isEqualTo(issued);
  }

  @Test
  void newCallsKeepTheirOrderWhenThereIsNoRoomLeftBetweenThem() {
    closeWith("a", "", "b", "", "c", "", "d", "", "e", "", "f", "", "g", "", "h", "");
    unpick.revoke("bot7");
    List<String> issued = stamps("h");
    for (int bot = 6; bot >= 0; bot--) {
      unpick.revoke("bot" + bot);
      assertThat(unpick.get(claims, "vase")).isEqualTo("abcdefgh".substring(bot));
    }
    assertThat(stamps("h")).isEqualTo(issued);
  }

  @Test
  void callsWithOneNameToTwoServicesGetDifferentIds() {
    clerk.call(both, new Item("one", ""));

    assertThat(unpick.get(stamp, "one")).doesNotContain(unpick.get(code, "one"));
  }

  @Test
  void aCallStaysUndoneThoughItsCallerLosesThePlaceThatItGaveIt() {
    closeWith("a", "", "b", "");
    Group hall = unpick.cluster().partitionOf("hall", "vase");
    Group.Point point = hall.point();
    unpick.revoke("bot1");
    unpick.amend(Amendment.undo(claimOf("b")));
    unpick.revoke("bot0");
    List<String> issued = stamps("ab");

    hall.goBackTo(point);
    hall.start();
    unpick.advance(Duration.ofSeconds(4));

    assertThat(unpick.get(claims, "vase")).isEqualTo("a");
    assertThat(stamps("ab")).isEqualTo(issued);
  }

  @Test
  void aNewCallDoesNotOvertakeOneThatIsHeldSinceItsCallerWentBack() {
    Group hall = unpick.cluster().partitionOf("hall", "vase");
    Group office = unpick.cluster().partitionOf("office", "vase");
    clerk.insert(desk, "vase", Map.of("claims", "", "barred", ""));
    clerk.insert(lot, "vase/0", Map.of("bidders", "a"));
    clerk.insert(lot, "vase/1", Map.of("bidders", "b"));
    unpick.as("bot").set(bidders, "vase/1", "");
    Group.Point point = hall.point();
    unpick.revoke("bot");
    for (int lost = 0; lost < 3; lost++) {
      clerk.call(both, new Item("vase", ""));
    }
    office.stop(0);
    hall.resumeFrom(point);
    hall.start();
    clerk.call(close, new Item("vase", ""));
    clerk.set(bidders, "vase/0", "");
    clerk.call(close, new Item("vase", ""));

    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));

    var answers = new AtomicInteger();
    Network.Hold allButTheFirst =
        unpick
            .cluster()
            .network()
            .hold(
                (from, to) ->
                    from == office.number()
                        && to == hall.number()
                        && answers.getAndIncrement() > 0);
    office.start();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    allButTheFirst.release();
    unpick.advance(Duration.ofSeconds(4));

    assertThat(unpick.get(claims, "vase")).isEqualTo("abb");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderAboutANewCallIsGivenOnceThatIsPublished_andFollowsItWhenItsParentMoves(boolean back) {
    clerk.insert(desk, "vase", Map.of("claims", "", "barred", ""));
    unpick.as("strict").set(barred, "vase", "ab");
    clerk.insert(lot, "vase/0", Map.of("bidders", "ab"));
    unpick.as("bot").set(bidders, "vase/0", "ba");
    clerk.call(close, new Item("vase", ""));
    if (back) {
      unpick.revoke("bot");
    }
    RepairView plan = unpick.plan("strict");
    Inspection operator = unpick.cluster().inspector(Viewer.operator("operator"));
    var all = new EffectFilter(null, null, null, null, false);
    List<Amendment> undos =
        Page.all(paging -> operator.effects(plan.id(), all, paging)).stream()
            .map(AffectedAction::action)
            .filter(each -> each.handler().equals("invoice"))
            .map(each -> Amendment.undo(each.id()))
            .toList();
    assertThatThrownBy(
            () ->
                operator.amend(
                    unpick.author(), new AmendmentOrder(undos, "a test", plan.id(), null)))
        .hasMessageContaining("Apply the plan");

    unpick.apply(plan);
    RepairView undoing =
        operator.amend(unpick.author(), new AmendmentOrder(undos, "a test", null, null));
    var _ = back ? unpick.reinstate("bot") : unpick.revoke("bot");
    unpick.apply(unpick.await(undoing, RepairView.State.PLANNED));

    assertThat(unpick.get(claims, "vase")).isEqualTo(back ? "ba" : "ab");
    assertThat(stamps("ab")).containsOnly("null");
    assertThat(unpick.questions()).isEmpty();
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), undoing.id())));
    assertThat(stamps("ab")).doesNotContain("null");
  }

  @Test
  void aNewCallsIdsDoNotDependOnThePlaceOfItsParent() {
    assertThat(new CallOrderTest().idAfter("bot0", "bot1")).isEqualTo(idAfter("bot1", "bot0"));
  }

  private String idAfter(String... revoked) {
    closeWith("a", "", "b", "");
    List.of(revoked).forEach(unpick::revoke);
    return stamps("b").getFirst().substring(0, 36);
  }
}

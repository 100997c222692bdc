package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.ACCOUNTS;
import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.LABEL;
import static dev.unpick.testkit.ErasedShop.ORDERS;
import static dev.unpick.testkit.ErasedShop.PAY;
import static dev.unpick.testkit.ErasedShop.PRICE;
import static dev.unpick.testkit.ErasedShop.SHIP;
import static dev.unpick.testkit.ErasedShop.STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.ErasedShop.Order;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All that is Ann's has the word "secret" in it, wherever it is kept and whoever has read it. */
class ErasedIsHiddenTest {
  private static final String ANN = "secret-ann";
  private static final Paging PAGE = Paging.first(100);

  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  /** A clerk reads an order, and writes to an account of nobody's. */
  private ActionId readAndWrite(String order, String account) {
    Actor clerk = unpick.as("clerk");
    clerk.readRow(ORDERS, order);
    return clerk.insert(ACCOUNTS, account, Map.of("owed", 1)).action();
  }

  private String allAbout(ActionId action) {
    Inspection cluster = shop.inspect();
    return Json.write(
        List.of(
            cluster.action(action),
            cluster.why(action, null),
            cluster.sources(action),
            cluster.decisions(DecisionFilter.OPEN, PAGE),
            cluster.decisionGroups(DecisionFilter.OPEN),
            cluster.effects(1, EffectFilter.ALL, PAGE),
            cluster.requests("clerk", TimeRange.ALL, PAGE),
            cluster.exportHistory("billing", TimeRange.ALL, PAGE)));
  }

  @Test
  void herRowIsHiddenInTheActionsThatCitedIt_andNoOtherRowIs() {
    unpick.as("owner").insert(ORDERS, ANN + "/1", Map.of("state", "secret"));
    unpick.as("owner").insert(ORDERS, "bob/1", Map.of("state", "plain"));
    unpick.as("bot").set(STATE, ANN + "/1", "secret too");
    ActionId citing = readAndWrite(ANN + "/1", "a");
    readAndWrite("bob/1", "b");
    unpick.revoke("bot");
    assertThat(allAbout(citing)).contains("secret too");

    unpick.erase(List.of("shop"), ANN);
    assertThat(allAbout(citing)).contains("plain").doesNotContain("secret");
    unpick.as("owner").insert(ORDERS, ANN + "/1", Map.of("state", "new life"));
    assertThat(Json.write(shop.inspect().action(readAndWrite(ANN + "/1", "c"))))
        .contains("new life");
    shop.partition("shop", ANN).stop(0);
    assertThat(Json.write(shop.inspect().action(citing))).doesNotContain("secret");
  }

  @Test
  void anAmendmentOfHerActionIsHidden_thoughItsInputLacksHerKey() {
    ActionId hers = unpick.as("clerk").insert(ORDERS, "ann/1", Map.of("state", "a")).action();
    ActionId his = unpick.as("clerk").insert(ORDERS, "ann2/1", Map.of("state", "b")).action();
    long repair =
        unpick
            .amend(
                new Amendment(hers, null, null, Map.of("fields.state", "secret")),
                new Amendment(his, null, null, Map.of("fields.state", "plain")))
            .id();
    unpick.erase(EVERYWHERE, "ann");

    assertThat(Json.write(shop.inspect().decided(repair, PAGE)))
        .contains("plain")
        .doesNotContain("secret");
  }

  @Test
  void anEffectThatSomebodyAnsweredKeepsOnlyTheAnswer() {
    unpick
        .receivers()
        .behave(
            LABEL,
            it ->
                it.verb() == Attempt.Verb.VOID
                    ? Outcome.refused("Gone")
                    : Outcome.done("{\"code\":\"c\"}"));
    unpick.as("bot").call(SHIP, new Order(ANN, "secret-1", "secret street", 0));
    long repair = unpick.revoke("bot").id();
    var group = shop.inspect().decisionGroups(DecisionFilter.OPEN).getFirst();
    shop.inspect()
        .decide(DecisionOrder.ofGroup("leave", "Collected", group.id()).asSeen(group.seen()));
    unpick.settle();

    unpick.advanceTo(unpick.erase(EVERYWHERE, ANN).goneMicros());
    assertThat(unpick.placesOf("secret")).isEmpty();
    assertThat(Json.write(shop.inspect().outside(repair, EffectFilter.ALL, PAGE)))
        .contains("Collected")
        .doesNotContain("secret");
  }

  @Test
  void anAgentsReadOfHerRowGoes_whetherItsTaskRestsOrGoesOnReading() {
    unpick.as("clerk").insert(ORDERS, ANN + "/1", Map.of("state", "secret"));
    unpick.as("clerk").insert(ORDERS, "bob/1", Map.of("state", "plain"));
    List.of("resting", "busy").forEach(task -> read(task, ANN + "/1"));

    long date = unpick.erase(EVERYWHERE, ANN).goneMicros();
    for (int halfDay = 0; halfDay < 6; halfDay++) {
      unpick.advance(Duration.ofHours(12));
      read("busy", "bob/1");
    }
    unpick.advanceTo(date);
    assertThat(unpick.placesOf("secret")).isEmpty();
  }

  @Test
  void anOpenEffectOfHersIsHiddenInTheBacklog_andAfterARestore() {
    unpick.receivers().behave(LABEL, _ -> Outcome.notSent("No road to secret street", 1_000_000));
    unpick.settleAfterEachWrite(false);
    shop.call(SHIP, ANN, "secret-1");
    shop.pass(5);
    assertThat(Json.write(shop.inspect().backlogs())).contains("secret street");
    long cut = unpick.cluster().timeline().now();
    unpick.startErasing(EVERYWHERE, ANN);
    shop.pass(2);
    assertThat(Json.write(shop.inspect().backlogs())).contains("label").doesNotContain("secret");

    restoreTo(cut);
    Reply open =
        unpick.cluster().call(shop.partition("shop", ANN), new RestoreCommand.ShowRestore(null, 9));
    assertThat(Json.write(open)).contains("label").doesNotContain("secret");
  }

  @Test
  void aRefundThatARestoreHasLostIsListedWithoutHerName() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(PAY, ANN, "secret-1");
    shop.call(PAY, "bob", "plain-1");
    long cut = unpick.cluster().timeline().now();
    unpick.revoke("bot");
    unpick.erase(EVERYWHERE, ANN);

    restoreTo(cut);
    assertThat(Json.write(unpick.questions().stream().map(unpick::listed).toList()))
        .contains("plain-1", "an erased key")
        .doesNotContain("secret");
  }

  @Test
  void aPartitionThatHasLostAnErasureAnswersNoLookUpUntilItHasItAgain() {
    Group prices = shop.partition("shop", "tea");
    String buyer =
        Stream.of("a", "b", "c", "d")
            .filter(it -> !shop.partition("shop", it).equals(prices))
            .findFirst()
            .orElseThrow();
    Group.Point before = prices.point();
    unpick.erase(EVERYWHERE, "tea");
    unpick.cluster().coordinator().stop(0);
    prices.resumeFrom(before);
    prices.start();

    unpick.settleAfterEachWrite(false);
    String input = Json.write(new Order(buyer, "1", "", 0));
    var pay = new Command.Invoke(Caller.of("clerk"), "", "pay", input, List.of());
    assertThat(unpick.cluster().call(shop.partition("shop", buyer), pay))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem()).isEqualTo(Problem.UNAVAILABLE));
  }

  private void restoreTo(long cut) {
    RestoredBank.markRestored(unpick.cluster(), cut);
    unpick.cluster().groups().forEach(Group::start);
    shop.pass(10);
  }

  private void read(String task, String order) {
    Receipt receipt = unpick.as("agent").readRow(ORDERS, order).receipt();
    var read = new ReadSetCommand.Read(receipt, unpick.cluster().timeline().now(), 0);
    for (Group group : unpick.cluster().groups()) {
      unpick.cluster().call(group, new ReadSetCommand.AddRead(task, read, List.of()));
    }
  }
}

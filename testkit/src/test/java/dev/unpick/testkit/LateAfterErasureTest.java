package dev.unpick.testkit;

import static dev.unpick.testkit.ErasedShop.ACCOUNTS;
import static dev.unpick.testkit.ErasedShop.BUY;
import static dev.unpick.testkit.ErasedShop.EVERYWHERE;
import static dev.unpick.testkit.ErasedShop.LABEL;
import static dev.unpick.testkit.ErasedShop.ORDERS;
import static dev.unpick.testkit.ErasedShop.OWED;
import static dev.unpick.testkit.ErasedShop.POST;
import static dev.unpick.testkit.ErasedShop.PRICE;
import static dev.unpick.testkit.ErasedShop.SHIP;
import static dev.unpick.testkit.ErasedShop.STATE;
import static dev.unpick.testkit.ErasedShop.STATEMENT;
import static dev.unpick.testkit.ErasedShop.SUBSCRIBE;
import static dev.unpick.testkit.ErasedShop.WITHDRAW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.DatedKeys;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.ErasedShop.Order;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a request from before an erasure does after it is erased too, and nothing else is. */
class LateAfterErasureTest {
  private final ErasedShop shop = new ErasedShop();
  private final TestCluster unpick = shop.unpick;

  private String history(String service) {
    return Json.write(shop.inspect().exportHistory(service, TimeRange.ALL, Paging.first(100)));
  }

  @Test
  void aLateResultLosesItsOwnWrites_andHerNewRowsStay() {
    unpick.receivers().behave(LABEL, _ -> Outcome.notSent("Busy", 1_000_000));
    unpick.settleAfterEachWrite(false);
    shop.call(SHIP, "ann", "old");
    unpick.startErasing(EVERYWHERE, "ann");
    shop.pass(2);
    shop.call(SHIP, "ann", "new");

    unpick.receivers().behave(LABEL, _ -> Outcome.done("{\"code\":\"c\"}"));
    shop.pass(60);
    assertThat(unpick.exists(ORDERS, "ann/old")).isFalse();
    assertThat(unpick.get(STATE, "ann/new")).isEqualTo("sent");
    assertThat(history("shop")).contains("ann/new").doesNotContain("\"old\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "shop", "billing"})
  void herNewCallsStand_whicheverClockIsAhead(String fast) {
    (fast.equals("coordinator") ? unpick.cluster().coordinator() : shop.partition(fast, "ann"))
        .skew(Duration.ofSeconds(30));
    unpick.erase(EVERYWHERE, "ann");

    unpick.as("clerk").insert(ACCOUNTS, "ann", Map.of("owed", 50));
    shop.call(BUY, "ann", "new");
    assertThat(unpick.get(OWED, "ann")).isEqualTo(60);
    assertThat(unpick.get(STATE, "ann/new")).isEqualTo("invoiced");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aChainOfCallsThatOutlastsTheErasureLeavesNoRow_andStillReachesOtherKeys(int shopAhead) {
    shop.partition("shop", "ann").skew(Duration.ofSeconds(shopAhead));
    shop.pass(3); // A jump of the clock looks like a pause, in which an order may have been missed.
    unpick.settleAfterEachWrite(false);
    shop.partition("billing", "ann").stop(0);
    shop.call(BUY, "ann", "old");
    unpick.startErasing(EVERYWHERE, "ann");
    shop.pass(2);

    shop.partition("billing", "ann").start();
    shop.pass(5);
    assertThat(unpick.exists(ACCOUNTS, "ann")).isFalse();
    assertThat(unpick.exists(ORDERS, "ann/old")).isFalse();
    assertThat(unpick.get(OWED, "total")).isEqualTo(10);
    assertThat(history("shop") + history("billing")).doesNotContain("ann street");
  }

  @Test
  void aNewCallWaitsForTheErasureThatItsReceiverHasMissed() {
    unpick.settleAfterEachWrite(false);
    shop.partition("billing", "ann").stop(0);
    shop.call(BUY, "ann", "old");
    unpick.startErasing(EVERYWHERE, "ann");
    shop.pass(2);
    shop.call(BUY, "ann", "new");

    unpick.cluster().coordinator().stop(0);
    shop.partition("billing", "ann").start();
    shop.pass(5);
    unpick.cluster().coordinator().start();
    shop.pass(5);
    assertThat(unpick.get(OWED, "ann")).isEqualTo(10);
    assertThat(unpick.get(OWED, "total")).isEqualTo(20);
    assertThat(unpick.get(STATE, "ann/new")).isEqualTo("invoiced");
  }

  @Test
  void aCallerThatWasAwayForTheOrderDoesNotLoseHerNewCalls() {
    unpick.settleAfterEachWrite(false);
    Group caller = shop.partition("shop", "ann");
    caller.stop(0);
    assertThat(unpick.erase(List.of("billing"), "ann").state()).isEqualTo(Erasure.State.ERASED);
    unpick.cluster().coordinator().stop(0);
    caller.start();
    shop.pass(2);

    shop.call(BUY, "ann", "new");
    shop.pass(2);
    assertThat(unpick.get(OWED, "ann")).isEqualTo(10);
  }

  @Test
  void anotherKeysCallsDoNotWaitForAnOrderThatTheirReceiverHasMissed() {
    unpick.settleAfterEachWrite(false);
    Group receiver = shop.partition("billing", "bob");
    receiver.stop(0);
    unpick.erase(List.of("shop"), "ann");
    unpick.cluster().coordinator().stop(0);
    receiver.start();
    shop.pass(2);

    shop.call(BUY, "bob", "1");
    shop.pass(2);
    assertThat(unpick.get(OWED, "bob")).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "looked-up"})
  void aLateCallCannotSpendHerNewBalance(String id) {
    unpick.settleAfterEachWrite(false);
    Group caller = shop.partition("shop", "ann");
    Group receiver = shop.partition("billing", "ann");
    receiver.stop(0);
    shop.call(WITHDRAW, "ann", id, 100);
    caller.stop(0);
    unpick.cluster().network().dropAll();
    receiver.start();
    unpick.erase(List.of("billing"), "ann");
    unpick.as("clerk").insert(ACCOUNTS, "ann", Map.of("owed", 100));

    caller.start();
    shop.pass(5);
    assertThat(unpick.receivers().sent(STATEMENT)).isEmpty();
    shop.call(WITHDRAW, "ann", "new", 100);
    shop.pass(5);
    assertThat(unpick.receivers().sent(STATEMENT)).hasSize(1);
  }

  @Test
  void aLoopThatCountsInHerRowsEnds() {
    unpick.settleAfterEachWrite(false);
    Group caller = shop.partition("shop", "ann");
    Group receiver = shop.partition("billing", "ann");
    receiver.stop(0);
    shop.call(SUBSCRIBE, "ann", "old");
    caller.stop(0);
    unpick.cluster().network().dropAll();
    receiver.start();
    unpick.erase(List.of("billing"), "ann");
    caller.start();
    shop.pass(2);

    assertThat(unpick.receivers().sent(STATEMENT)).hasSize(1);
    assertThat(unpick.get(OWED, "total")).isEqualTo(10);
    shop.call(SUBSCRIBE, "ann", "new");
    shop.pass(2);
    assertThat(unpick.receivers().sent(STATEMENT)).hasSize(4);
  }

  @Test
  void aCallThatARepairAddsToHerNewRequestStands_thoughItsReceiversClockIsAhead() {
    shop.partition("billing", "ann").skew(Duration.ofSeconds(20));
    unpick.as("bot").set(PRICE, "tea", 300L);
    unpick.erase(EVERYWHERE, "ann");
    shop.call(BUY, "ann", "new");

    unpick.revoke("bot");
    assertThat(unpick.get(OWED, "total")).isEqualTo(10);
    assertThat(unpick.get(OWED, "ann")).isEqualTo(10);
    assertThat(unpick.get(STATE, "ann/new")).isEqualTo("invoiced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseReceiverWasDown_andALaterRepairFindsItAgain(boolean backForTheRevocation) {
    unpick.as("bot").set(PRICE, "tea", 300L);
    unpick.settleAfterEachWrite(false);
    Group receiver = shop.partition("billing", "ann");
    shop.call(BUY, "ann", "old");
    receiver.stop(0);
    unpick.startErasing(EVERYWHERE, "ann");
    shop.pass(2);
    shop.call(BUY, "ann", "new");
    if (backForTheRevocation) {
      receiver.start();
      shop.pass(5);
    } else {
      unpick.cluster().timeline().after(3_000_000, receiver::start);
    }

    unpick.revoke("bot");

    assertThat(unpick.get(OWED, "ann")).isEqualTo(10);
    assertThat(unpick.get(OWED, "total")).isEqualTo(20);
    unpick.reinstate("bot");
    assertThat(unpick.exists(ACCOUNTS, "ann")).isFalse();
    unpick.revoke("bot");
    assertThat(unpick.get(OWED, "ann")).isEqualTo(10);
    unpick.erase(EVERYWHERE, "ann");
    unpick.reinstate("bot");
    assertThat(unpick.exists(ACCOUNTS, "ann")).isFalse();
  }

  @Test
  void aRepairsPostingsNeitherChangeHerNewAccountNorMailHer() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(POST, "ann", "1");
    shop.call(POST, "bob", "2");
    unpick.erase(EVERYWHERE, "ann");
    unpick.as("clerk").insert(ACCOUNTS, "ann", Map.of("owed", 50));

    unpick.revoke("bot");
    assertThat(unpick.get(OWED, "ann")).isEqualTo(50);
    assertThat(unpick.get(OWED, "bob")).isEqualTo(10);
    assertThat(unpick.receivers().sent(STATEMENT))
        .filteredOn(it -> it.note().startsWith("ann"))
        .hasSize(1);
    assertThat(history("billing")).doesNotContain("ann street");
  }

  @Test
  void aCallThatARepairAddsBehindALateOneLosesItsWritesToo() {
    unpick.settleAfterEachWrite(false);
    shop.partition("billing", "ann").stop(0);
    shop.call(BUY, "ann", "1");
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(BUY, "ann", "2");
    unpick.startErasing(EVERYWHERE, "ann");
    shop.pass(2);
    shop.partition("billing", "ann").start();
    shop.pass(5);

    unpick.revoke("bot");
    assertThat(unpick.get(OWED, "total")).isEqualTo(20);
    assertThat(unpick.exists(ACCOUNTS, "ann")).isFalse();
    assertThat(unpick.exists(ORDERS, "ann/2")).isFalse();
  }

  @Test
  void afterARestoreARequestThatMayBeOldIsRefused_andHerNewRowsStay() {
    long cut = unpick.cluster().timeline().now();
    shop.pass(2);
    String before = DatedKeys.of(unpick.now(), "a");
    shop.pass(2);
    long id = unpick.erase(EVERYWHERE, "ann").id();
    shop.pass(2);
    String after = DatedKeys.of(unpick.now(), "b");
    shop.pass(2);
    RestoredBank.markRestored(unpick.cluster(), cut);
    unpick.cluster().groups().forEach(Group::start);
    shop.pass(3);
    assertThat(unpick.erasure(id).state()).isEqualTo(Erasure.State.ERASED);

    assertThat(ship("new", after)).isInstanceOf(Reply.Done.class);
    assertThat(List.of(ship("old", before), ship("old", "undated")))
        .allMatch(it -> it instanceof Reply.Refused refused && refused.detail().contains("erased"));
    shop.pass(3);
    assertThat(unpick.exists(ORDERS, "ann/new")).isTrue();
    assertThat(unpick.exists(ORDERS, "ann/old")).isFalse();
  }

  @Test
  void aPostingThatHerMissingAccountRefusesIsPutToAPerson() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    shop.call(POST, "ann", "1");
    unpick.erase(List.of("billing"), "ann");

    unpick.revoke("bot");
    assertThat(shop.inspect().decisionGroups(DecisionFilter.OPEN)).hasSize(1);
    assertThat(unpick.exists(ACCOUNTS, "ann")).isFalse();
  }

  @Test
  void herRequestIsNotRunAgain_thoughItsKeyIsOverADayOld() {
    var first = (Reply.Done) ship("old", "first");
    unpick.erase(EVERYWHERE, "ann");
    unpick.advanceTo(unpick.cluster().timeline().now() + TimeUnit.DAYS.toMicros(3));

    assertThat(((Reply.Done) ship("old", "first")).action()).isEqualTo(first.action());
    assertThat(unpick.exists(ORDERS, "ann/old")).isFalse();
    assertThat(ship("new", "first")).isInstanceOf(Reply.Done.class);
    assertThat(unpick.exists(ORDERS, "ann/new")).isTrue();
  }

  private Reply ship(String id, String idempotencyKey) {
    String input = Json.write(new Order("ann", id, "", 0));
    var request = new Command.Invoke(Caller.of("clerk"), idempotencyKey, "ship", input, List.of());
    return unpick.cluster().call(shop.partition("shop", "ann"), request);
  }
}

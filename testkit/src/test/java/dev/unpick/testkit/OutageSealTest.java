package dev.unpick.testkit;

import static dev.unpick.testkit.CrmAndSales.CASH;
import static dev.unpick.testkit.CrmAndSales.COLLECT;
import static dev.unpick.testkit.CrmAndSales.CUSTOMERS;
import static dev.unpick.testkit.CrmAndSales.POST;
import static dev.unpick.testkit.CrmAndSales.SALES;
import static dev.unpick.testkit.CrmAndSales.TERMS;
import static dev.unpick.testkit.CrmAndSales.WITHDRAW;
import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.CHECKOUT;
import static dev.unpick.testkit.ShopAndBank.DISCOUNT;
import static dev.unpick.testkit.ShopAndBank.LINES;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.PRICE;
import static dev.unpick.testkit.ShopAndBank.bank;
import static dev.unpick.testkit.ShopAndBank.post;
import static dev.unpick.testkit.ShopAndBank.shop;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.testkit.CrmAndSales.In;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In an outage too, a balance goes from its recorded value straight to its final one. */
final class OutageSealTest {
  private final TestCluster unpick = CrmAndSales.withCalls();
  private final MemoryCluster cluster = unpick.cluster();
  private final Group crm = cluster.group(1);

  private void run(long millis) {
    cluster.timeline().runFor(Duration.ofMillis(millis));
  }

  /** The bot has emptied an account, and some partitions make no headway with its repair. */
  private RepairView applyWithoutThePost(List<Group> slow) {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("cash", 100));
    unpick.as("bot").call(WITHDRAW, new In("c", 100));
    unpick.as("bot").insert(TERMS, "odd", Map.of("days", 1));
    // An idle partition would refuse wrong values anyway.
    unpick.as("ann").call(COLLECT, new In("c", 500));
    RepairView plan = unpick.plan("bot");
    unpick.settleAfterEachWrite(false);
    cluster.group(POST).stop(0);
    slow.forEach(each -> each.holdRepair(true));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    run(3000);
    return plan;
  }

  /** Returns whether sales have saved that. */
  private boolean collect() {
    var replies = new ArrayList<Reply>();
    String input = Json.write(new In("c", 80));
    for (int attempt = 0; attempt < 500; attempt++) {
      cluster
          .group(SALES)
          .submit(
              new Command.Invoke(Caller.of("ann"), "once", "collect", input, List.of()),
              replies::add);
      run(2);
    }
    assertThat(replies)
        .isNotEmpty()
        .allMatch(
            it ->
                !(it instanceof Reply.Refused refusal)
                    || refusal.problem() == Problem.UNDER_REPAIR);
    return replies.stream().anyMatch(Reply.Done.class::isInstance);
  }

  @Test
  void workThatHasJoinedIsReplayedBeforeAnythingSwitches() {
    applyWithoutThePost(cluster.partitions());
    assertThat(collect()).isTrue();

    var seen = new TreeSet<Long>();
    for (Group partition : cluster.partitions()) {
      partition.holdRepair(false);
      run(500);
      seen.add(unpick.get(CASH, "c"));
    }

    assertThat(seen).containsExactly(0L, 20L);
  }

  /** N6304. */
  @Test
  void aNewLeaderRefusesNoMoreThanTheLastDid_thoughTheCoordinatorIsDown() {
    unpick.as("ann").insert(CUSTOMERS, "sound", Map.of("cash", 100));
    applyWithoutThePost(List.of(crm));
    unpick.as("ann").call(WITHDRAW, new In("sound", 1));

    cluster.coordinator().stop(0);
    crm.restart();
    run(3000);

    unpick.as("ann").call(WITHDRAW, new In("sound", 1));
    assertThat(unpick.get(CASH, "sound")).isEqualTo(98);
    assertThat(collect()).isFalse();
  }

  enum Fault {
    NONE,
    NEW_LEADERS,
    THE_POST_RETURNS,
    IT_RETURNS_TO_A_NEW_COORDINATOR,
    THE_COORDINATOR_CANNOT_HEAR_THE_CRM
  }

  @ParameterizedTest
  @EnumSource
  void onceAnythingHasSwitchedNoWorkJoinsThroughWhatHasYetTo(Fault fault) {
    RepairView repair = applyWithoutThePost(List.of(crm));
    assertThat(unpick.exists(TERMS, "odd")).isFalse();
    boolean unheard = fault == Fault.THE_COORDINATOR_CANNOT_HEAR_THE_CRM;
    Network.Hold reports = cluster.network().hold((from, to) -> unheard && from == 1 && to == 0);
    switch (fault) {
      case NEW_LEADERS -> cluster.groups().subList(0, POST).forEach(Group::restart);
      case THE_POST_RETURNS -> cluster.group(POST).start();
      case IT_RETURNS_TO_A_NEW_COORDINATOR -> {
        cluster.coordinator().restart();
        cluster.group(POST).start();
      }
      default -> {}
    }
    run(3000);

    assertThat(collect()).isFalse();

    crm.holdRepair(false);
    run(500);
    assertThat(collect()).isTrue();
    assertThat(unpick.get(CASH, "c")).isEqualTo(20);
    reports.release();
    cluster.group(POST).start();
    unpick.finish(repair);
    assertThat(unpick.get(CASH, "c")).isEqualTo(20);
  }

  /** Only the bank knows that the order should not be on hold, and that the discount applies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatReliesOnAHeldValueWaitsIfItCouldChangeWhatHasSwitched(boolean newLeaders) {
    var shop =
        TestCluster.of(
            new Catalog().add(shop(), 1).add(bank().build(), 1).add(post(), 1),
            Settings.defaults("test"));
    Actor ann = shop.as("ann");
    ann.insert(ACCOUNTS, "a", Map.of("limit", 50));
    ann.insert(ORDERS, "a", Map.of("held", 0));
    ann.insert(LINES, "a/1", Map.of("price", 10));
    shop.as("bot").set(PRICE, "a/1", 99L);
    ann.call(CHECKOUT, new ShopAndBank.In("a", 0));
    shop.cluster().group(2).stop(0);
    RepairView repair = shop.startRevoking("bot");
    shop.cluster().timeline().runFor(Duration.ofSeconds(3));
    shop.settleAfterEachWrite(false);
    assertThat(shop.get(PRICE, "a/1")).isEqualTo(10);
    if (newLeaders) {
      shop.cluster().groups().subList(0, 2).forEach(Group::restart);
      shop.cluster().timeline().runFor(Duration.ofSeconds(2));
    }
    CrmAndSales.assertWaits(() -> ann.call(DISCOUNT, new ShopAndBank.In("a", 7)));
    ann.set(PRICE, "a/1", 12L);
    shop.cluster().group(2).start();
    shop.finish(repair);
    ann.call(DISCOUNT, new ShopAndBank.In("a", 7));

    assertThat(shop.get(PRICE, "a/1")).isEqualTo(7);
  }
}

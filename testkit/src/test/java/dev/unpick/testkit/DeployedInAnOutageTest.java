package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.LIMIT;
import static dev.unpick.testkit.ShopAndBank.MOVE;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.SEIZE;
import static dev.unpick.testkit.ShopAndBank.STOCK;
import static dev.unpick.testkit.ShopAndBank.VISIT;
import static dev.unpick.testkit.ShopAndBank.VISITS;
import static dev.unpick.testkit.ShopAndBank.handler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.ShopAndBank.In;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A release may write or call more than the one under which fields have switched. */
final class DeployedInAnOutageTest {
  private static final int BANK = 2;
  private static final Handler<In> FIRST =
      handler(MOVE, (it, in) -> it.row(ORDERS, in.key()).add(STOCK, in.number())).writes(STOCK);
  private static final Handler<In> SECOND =
      Handler.of(MOVE, 2, (it, in) -> it.row(ORDERS, in.key()).set(VISITS, in.number()))
          .writes(VISITS);

  private static Catalog catalog(Service.Builder shop, Service.Builder bank) {
    return new Catalog().add(shop.build(), 1).add(bank.build(), 1);
  }

  private static Service.Builder bank() {
    return Service.named("bank")
        .tables(ACCOUNTS)
        .handler(handler(SEIZE, ShopAndBank::seize).calls(MOVE));
  }

  private static Service.Builder shop() {
    return Service.named("shop")
        .tables(ORDERS)
        .handler(FIRST)
        .handler(
            handler(VISIT, (it, in) -> it.row(ORDERS, in.key()).set(VISITS, in.number()))
                .writes(VISITS));
  }

  private final TestCluster unpick =
      TestCluster.of(catalog(shop(), bank()), Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  @BeforeEach
  void spoilBoth() {
    unpick.as("ann").insert(ACCOUNTS, "a", Map.of("limit", 0));
    unpick.as("ann").insert(ORDERS, "a", Map.of("visits", 1));
    unpick.as("bot").set(LIMIT, "a", 50L);
    unpick.as("bot").set(VISITS, "a", 9L);
    unpick.settleAfterEachWrite(false);
  }

  @Test
  void aCallThatOnlyTheNewCodeOfTheAbsentMakesWaits_ifItMayWriteWhatHasSwitched() {
    Handler<In> visit =
        Handler.of(
            SEIZE,
            2,
            (it, in) -> {
              if (it.row(ACCOUNTS, in.key()).get(LIMIT) > 0) {
                it.call("visit", VISIT, in);
              }
            });
    Group bank = cluster.group(BANK);
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runFor(Duration.ofSeconds(3));
    cluster.deploy(catalog(shop(), bank().handler(visit.calls(VISIT))));
    bank.holdRepair(true);
    bank.start();
    cluster.timeline().runFor(Duration.ofSeconds(1));

    unpick.as("ann").call(SEIZE, new In("a", 7));
    cluster.timeline().runFor(Duration.ofSeconds(1));

    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    bank.holdRepair(false);
    unpick.finish(repair);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
  }

  /** K417. The bank has no guard, and the shop's sees no call. */
  @Test
  void norDoesOneThatOnlyItsReplayMakesLeaveASwitchedFieldWrong() {
    Handler<In> visit =
        Handler.of(
            SEIZE,
            2,
            (it, in) -> {
              if (it.row(ACCOUNTS, in.key()).get(LIMIT) == 0) {
                it.call("visit", VISIT, in);
              }
            });
    Group bank = cluster.group(BANK);
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runFor(Duration.ofSeconds(3));
    cluster.deploy(catalog(shop(), bank().handler(visit.calls(VISIT))));
    bank.holdRepair(true);
    bank.start();
    cluster.timeline().runFor(Duration.ofSeconds(1));

    String input = Json.write(new In("a", 7));
    var _ =
        cluster.call(
            bank, new Command.Invoke(Caller.of("ann"), "s", SEIZE.name(), input, List.of()));
    cluster.timeline().runFor(Duration.ofSeconds(1));
    long meanwhile = unpick.get(VISITS, "a");
    bank.holdRepair(false);
    unpick.finish(repair);

    KnownBug.stillBreaks(() -> assertThat(meanwhile).isEqualTo(unpick.get(VISITS, "a")));
  }

  @Test
  void aCallThatTheAbsentMayWithdrawWaits_ifItsNewCodeMayWriteWhatHasSwitched() {
    Network.Hold calls = cluster.network().hold((from, to) -> from == BANK && to == 1);
    Network.Hold orders = cluster.network().hold((from, to) -> from + to == BANK && from != to);
    unpick.as("ann").call(SEIZE, new In("a", 7));
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runFor(Duration.ofSeconds(3));
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);

    cluster.deploy(catalog(shop().handler(SECOND), bank()));
    cluster.group(1).restart();
    cluster.timeline().runFor(Duration.ofSeconds(1));
    calls.release();
    cluster.timeline().runFor(Duration.ofSeconds(3));

    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    orders.release();
    unpick.finish(repair);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
  }

  /** The bank's new code makes a call, and in the replay another behind it. */
  private Set<Long> visitsWhileTheReplayAddsCalls(Handler<In> callee) {
    Handler<In> twice =
        Handler.of(
            SEIZE,
            2,
            (it, in) -> {
              long limit = it.row(ACCOUNTS, in.key()).get(LIMIT);
              it.call("first", VISIT, new In(in.key(), 1 + limit));
              if (limit == 0) {
                it.call("second", VISIT, new In(in.key(), 1));
              }
            });
    Group bank = cluster.group(BANK);
    bank.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runFor(Duration.ofSeconds(3));
    cluster.deploy(catalog(shop().handler(callee), bank().handler(twice.calls(VISIT))));
    cluster.group(1).restart();
    bank.holdRepair(true);
    bank.start();
    cluster.timeline().runFor(Duration.ofSeconds(1));

    var seen = new TreeSet<Long>();
    for (int step = 0; step < 500; step++) {
      bank.holdRepair(step < 10);
      String input = Json.write(new In("a", 0));
      bank.submit(
          new Command.Invoke(Caller.of("ann"), "s" + step, SEIZE.name(), input, List.of()),
          _ -> {});
      cluster.timeline().runFor(Duration.ofMillis(2));
      seen.add(unpick.get(VISITS, "a"));
    }
    unpick.finish(repair);
    assertThat(unpick.get(VISITS, "a")).isEqualTo(1);
    return seen;
  }

  @Test
  void ifItIsAheadOfACallThatTheReplayAdds_itWaitsForItsFinalInput() {
    Handler<In> visit =
        Handler.of(VISIT, 2, (it, in) -> it.row(ORDERS, in.key()).set(VISITS, in.number()));

    assertThat(visitsWhileTheReplayAddsCalls(visit.writes(VISITS))).containsExactly(1L);
  }

  @Test
  void andIsLeftToTheReplayIfItReadsAWrongValue() {
    unpick.as("ann").set(STOCK, "a", 1L);
    unpick.as("bot").set(STOCK, "a", 9L);
    Handler<In> copy =
        Handler.of(
            VISIT,
            2,
            (it, in) -> it.row(ORDERS, in.key()).set(VISITS, it.row(ORDERS, in.key()).get(STOCK)));

    Set<Long> seen = visitsWhileTheReplayAddsCalls(copy.writes(VISITS));

    assertThat(seen).containsExactly(1L);
    ActionId left =
        unpick.revised().entrySet().stream()
            .filter(it -> it.getValue().action().run().isLeftToReplay())
            .findFirst()
            .orElseThrow()
            .getKey();
    assertThat(unpick.status(left)).contains(Status.RE_EXECUTED);
    assertThat(cluster.inspector(Viewer.operator("operator")).why(left, null).ruling())
        .contains(" revoked bot: ");
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What it takes, and what it costs, to find out that a partition has lost some of its history. */
final class NoticingLossTest {
  private static final int PARTITIONS = 64;

  private int messages;

  private TestCluster wideCluster() {
    Service service = Service.named("wide").tables(Table.of("wide", "rows")).build();
    TestCluster unpick =
        TestCluster.of(new Catalog().add(service, PARTITIONS), Settings.defaults("test"));
    unpick.settle();
    unpick
        .cluster()
        .network()
        .setTap(
            (from, to, _) ->
                messages += from != Catalog.COORDINATOR && to != Catalog.COORDINATOR ? 1 : 0);
    return unpick;
  }

  @Test
  void newLeadersSendNothingToPartitionsThatTheyDoNotUse() {
    TestCluster unpick = wideCluster();

    unpick.cluster().partitions().forEach(Group::restart);
    unpick.settle();

    assertThat(messages).isZero();
  }

  @Test
  void aLossThatOnlyAnIdlePeerKnowsOfIsFound() {
    var shop = new TillAndLedger();
    shop.setSpecial("owner", "s");
    shop.unpick.settle();
    Group.Point beforeTheyMet = shop.till.point();
    Network.Hold unreported =
        shop.unpick.cluster().network().hold((_, to) -> to == Catalog.COORDINATOR);
    shop.sell("clerk", "x");
    assertThat(shop.posted()).isEqualTo("x");

    shop.till.goBackTo(beforeTheyMet);
    unreported.drop();
    shop.till.start();
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    assertThat(shop.posted()).isEmpty();
  }

  @Test
  void aLostCallIsUndoneAgainIfItsCalleeThenGoesBackToo() {
    var shop = new TillAndLedger();
    shop.sell("clerk", "a");
    Group.Point till = shop.till.point();
    shop.sell("clerk", "x");
    Group.Point ledger = shop.ledger.point();
    shop.coordinator.stop(0);
    shop.till.resumeFrom(till);
    shop.till.start();
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    shop.ledger.resumeFrom(ledger);
    shop.ledger.start();
    shop.coordinator.start();
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(shop.posted()).isEqualTo("a");
  }

  /** It takes each word of its successor for a loss, and skips a second for that. */
  @Test
  void aLeaderThatWasReplacedMovesNoClock() {
    var shop = new TillAndLedger();
    shop.setSpecial("owner", "s");
    shop.ledger.depose(0, Duration.ofMinutes(1));
    String input = Json.write(new TillAndLedger.Sale("ann", ""));
    var lookUp = new Command.Invoke(Caller.of("clerk"), "", "post-special", input, List.of());
    var leads = new ArrayList<Long>();

    for (int round = 0; round < 10; round++) {
      shop.ledger.submitToDeposed(lookUp, _ -> {});
      shop.ledger.submit(
          lookUp,
          reply ->
              leads.add(
                  ((Reply.Done) reply).action().position().clock() - shop.ledger.wallClock()));
      shop.unpick.cluster().timeline().runFor(Duration.ofMillis(300));
    }

    assertThat(leads).hasSize(10).allMatch(micros -> micros < 500_000);
  }
}

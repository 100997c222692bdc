package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.RelayMessage;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A caller and its callee are never up together, so all between them goes in parcels. */
final class TakingTurnsTest {
  private static final Duration TURN = Duration.ofMillis(1500);

  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;

  @Test
  void theNextCoordinatorKnowsHowFarAnAbsentPartitionHadGot() {
    shop.setSpecial("owner", "s");
    shop.postSpecial("bot");
    shop.till.stop(0);
    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(TURN);
    shop.ledger.stop(0);
    unpick.cluster().timeline().runFor(TURN);

    shop.coordinator.restart();
    unpick.cluster().timeline().runFor(TURN);

    assertThat(unpick.show(repair).holdingUp())
        .map(RepairView.Holdup::partition)
        .containsExactly("till/0");
  }

  /** Each delivers a parcel that was once left at the coordinator. */
  private final List<Runnable> copies = new ArrayList<>();

  private int requests;

  @BeforeEach
  void spoilTheSpecial() {
    shop.setSpecial("owner", "s");
    shop.sell("clerk", "a*");
    shop.setSpecial("bot", "w");
    shop.sell("clerk", "*");
    Network network = unpick.cluster().network();
    network.setTap(
        (from, to, message) -> {
          for (Frame frame : Envelope.CODEC.decode(message).frames()) {
            if (to == Catalog.COORDINATOR
                && frame instanceof Frame.Relayed(RelayMessage.Carried left)) {
              Frame delivery =
                  new Frame.Relayed(new RelayMessage.Carried(from, left.edition(), left.parcel()));
              byte[] copy = Envelope.CODEC.encode(new Envelope(to, List.of(delivery)));
              copies.add(() -> network.send(to, left.peer(), copy));
            }
          }
        });
  }

  private void sell(String items) {
    for (int at = 0; at < items.length(); at++) {
      String input = Json.write(new TillAndLedger.Sale("ann", items.substring(at, at + 1)));
      shop.till.submit(
          new Command.Invoke(Caller.of("clerk"), "sale-" + ++requests, "sell", input, List.of()),
          _ -> {});
      runFor(Duration.ofMillis(20));
    }
  }

  private void runFor(Duration time) {
    unpick.cluster().timeline().runFor(time);
  }

  private void tillsTurn(String items) {
    shop.ledger.stop(0);
    shop.till.start();
    sell(items);
    runFor(TURN);
  }

  private void ledgersTurn() {
    shop.till.stop(0);
    shop.ledger.start();
    runFor(TURN);
  }

  private void deliverOldCopies() {
    List.copyOf(copies).forEach(Runnable::run);
    runFor(Duration.ofMillis(50));
  }

  /** A plan keeps the relay going, and is drafted again after a loss. */
  private RepairView planWithTheLedgerDown() {
    RepairView plan = unpick.plan("bot");
    shop.ledger.stop(0);
    shop.till.restart();
    return plan;
  }

  @Test
  void aRepairEndsWhileNewCallsAreMadeAndAmendedInEachTurn() {
    shop.ledger.stop(0);
    RepairView repair = unpick.startRevoking("bot");

    for (int turn = 0; turn < 8; turn++) {
      tillsTurn("*b");
      ledgersTurn();
    }

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    assertThat(shop.posted()).startsWith("asssb").doesNotContain("w");
    shop.till.start();
    assertBothHold(shop.sold());
    assertThat(unpick.repairs()).hasSize(1);
  }

  @Test
  void callsThatCameInParcelsAreNoLossWhenTheTwoMeet() {
    RepairView plan = planWithTheLedgerDown();
    tillsTurn("bc");
    ledgersTurn();
    assertThat(shop.posted()).isEqualTo("aswbc");
    shop.coordinator.restart();
    var searches = new ArrayList<Frame>();
    unpick
        .cluster()
        .network()
        .setTap(
            (_, _, message) ->
                Envelope.CODEC.decode(message).frames().stream()
                    .filter(Frame.Callers.class::isInstance)
                    .forEach(searches::add));

    shop.till.start();
    sell("d");

    assertBothHold("aswbcd");
    assertThat(searches).isEmpty();
    unpick.apply(plan);
    assertBothHold("assbcd");
  }

  @Test
  void aParcelOfALostHistoryIsVoidOnceItsSenderHasAsked() {
    RepairView plan = planWithTheLedgerDown();
    runFor(TURN);
    Group.Point point = shop.till.point();
    tillsTurn("xy");
    assertThat(copies).isNotEmpty();
    shop.coordinator.restart();
    shop.till.goBackTo(point);
    shop.till.start();
    shop.ledger.start();
    runFor(TURN);
    shop.ledger.restart();
    runFor(TURN);

    deliverOldCopies();
    assertThat(shop.posted()).isEqualTo("asw");
    sell("bcd");

    assertBothHold("aswbcd");
    unpick.apply(plan);
    assertBothHold("assbcd");
  }

  @Test
  void callsThatAreNumberedLikeLostOnesAreNotTakenForThose() {
    RepairView plan = planWithTheLedgerDown();
    runFor(TURN);
    Group.Point point = shop.till.point();
    tillsTurn("xy");
    ledgersTurn();
    assertThat(shop.posted()).isEqualTo("aswxy");
    shop.till.goBackTo(point);

    for (String items : List.of("bcd", "e")) {
      tillsTurn(items);
      ledgersTurn();
    }
    shop.till.start();

    unpick.advance(Duration.ofMinutes(1)); // A follow-up waits that long beside a plan.
    assertBothHold("aswbcde");
    unpick.apply(plan);
    assertBothHold("assbcde");
  }

  @Test
  void norForLostOnesThatWentDirectly() {
    RepairView plan = unpick.plan("bot");
    sell("b");
    runFor(TURN);
    Group.Point point = shop.till.point();
    Network.Hold unreported = unpick.cluster().network().hold((_, to) -> to == Catalog.COORDINATOR);
    sell("xy");
    shop.till.goBackTo(point);
    unreported.drop();

    for (String items : List.of("cde", "f")) {
      tillsTurn(items);
      ledgersTurn();
    }
    shop.till.start();

    unpick.advance(Duration.ofMinutes(1));
    assertBothHold("aswbcdef");
    unpick.apply(plan);
    assertBothHold("assbcdef");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eitherGoesBackBetweenTurns_andOldParcelsArriveAtAnyTime(int seed) {
    var random = new Random(seed);
    RepairView plan = planWithTheLedgerDown();
    Group loser = random.nextBoolean() ? shop.till : shop.ledger;
    Group.Point point = loser.point();
    int loss = random.nextInt(3, 8);
    char item = 'b';
    for (int step = 0; step < 10; step++) {
      if (step == loss) {
        loser.goBackTo(point);
      }
      switch (random.nextInt(5)) {
        case 0, 1 -> tillsTurn(item++ + "*".repeat(random.nextInt(3)));
        case 2, 3 -> ledgersTurn();
        default -> {
          shop.till.start();
          shop.ledger.start();
          sell("" + item++);
        }
      }
      if (random.nextBoolean()) {
        deliverOldCopies();
      }
      point = step < loss && random.nextInt(3) == 0 ? loser.point() : point;
    }
    shop.till.start();
    shop.ledger.start();

    unpick.advance(Duration.ofMinutes(1));
    String sold = shop.sold();
    assertBothHold(sold);
    unpick.apply(plan);
    assertBothHold(sold.replace('w', 's'));
  }

  private void assertBothHold(String items) {
    unpick.advance(Duration.ofSeconds(2));
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items);
    assertThat(shop.posted()).isEqualTo(items);
  }
}

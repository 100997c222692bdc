package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.view.Page;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that has expired is no proof that a call, or its caller, was lost. */
final class ExpiryAmidRecoveryTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private final Network network = unpick.cluster().network();
  private final Timeline timeline = unpick.cluster().timeline();

  @Test
  void aCallThatExpiresWhileItsCalleeLooksForLostOnesDoesNotRunAgain() {
    shop.sell("clerk", "ab");
    Group.Point point = shop.ledger.point();
    Network.Hold undirectedTill = hold(Catalog.COORDINATOR, shop.till.number());
    passRetention();
    shop.sell("clerk", "c");
    timeline.runFor(Duration.ofSeconds(3));
    Network.Hold undirectedLedger = hold(Catalog.COORDINATOR, shop.ledger.number());
    shop.ledger.resumeFrom(point);
    shop.ledger.start();
    runUntilSent(Frame.MissingCalls.class);

    Network.Hold answer = hold(shop.till.number(), shop.ledger.number());
    undirectedLedger.drop();
    timeline.runFor(Duration.ofSeconds(3));
    answer.drop();
    timeline.runFor(Duration.ofSeconds(3));
    undirectedTill.drop();

    assertBothHold("abc");
  }

  @Test
  void aCallThatARepairHadWithdrawnIsNotFetchedOnceThatHasExpired() {
    shop.sell("clerk", "a");
    Group.Point point = shop.ledger.point();
    shop.sell("bot", "x");
    unpick.revoke("bot");
    passRetention();
    shop.sell("clerk", "b");
    timeline.runFor(Duration.ofSeconds(3));

    Network.Hold undirected = hold(Catalog.COORDINATOR, shop.ledger.number());
    shop.ledger.resumeFrom(point);
    shop.ledger.start();
    timeline.runFor(Duration.ofSeconds(5));
    undirected.drop();

    assertBothHold("ab");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostCallDoesNotExpireBeforeItsCalleeHasHeardFromTheCaller(boolean secondLeader) {
    shop.sell("clerk", "a");
    Group.Point point = shop.ledger.point();
    shop.sell("clerk", "b");
    Network.Hold apart = hold(shop.till.number(), shop.ledger.number());
    shop.ledger.resumeFrom(point);
    shop.ledger.start();
    timeline.runFor(Duration.ofSeconds(5));
    if (secondLeader) {
      shop.ledger.restart();
    }

    outlastRetention(apart);

    assertBothHold("ab");
  }

  @Test
  void norWhileItIsFetched() {
    shop.sell("clerk", "a");
    Group.Point point = shop.ledger.point();
    shop.sell("clerk", "b");
    shop.ledger.resumeFrom(point);
    shop.ledger.start();
    runUntilSent(Frame.MissingCalls.class);

    outlastRetention(hold(shop.till.number(), shop.ledger.number()));

    assertBothHold("ab");
  }

  @Test
  void norDoesACallWhoseCallerIsLost() {
    shop.sell("clerk", "a");
    Group.Point point = shop.till.point();
    shop.sell("clerk", "x");
    shop.till.resumeFrom(point);
    shop.till.start();
    runUntilSent(Frame.Callers.class);

    outlastRetention(hold(shop.till.number(), shop.ledger.number()));

    assertBothHold("a");
  }

  /** K404. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatHadWaitedForAllOfTheRetention(boolean secondLeader) {
    shop.sell("clerk", "a");
    Network.Hold apart = hold(shop.till.number(), shop.ledger.number());
    unpick.settleAfterEachWrite(false);
    shop.sell("clerk", "b");
    long calledAt = timeline.now();
    passRetention();
    shop.setSpecial("clerk", "s");
    timeline.runFor(Duration.ofSeconds(5));
    Group.Point point = shop.ledger.point();
    apart.drop();
    timeline.runFor(Duration.ofSeconds(5));
    if (secondLeader) {
      shop.till.restart();
    }
    timeline.jump(Duration.ofHours(3));
    timeline.runFor(Duration.ofSeconds(5));
    assertThat(shop.posted()).isEqualTo("ab");

    shop.ledger.resumeFrom(point);
    shop.ledger.start();

    assertBothHold("ab");
    timeline.jump(Duration.ofDays(2));
    timeline.runFor(Duration.ofSeconds(5));
    assertThat(new CoordinatorArchive(unpick.cluster().coordinator().store()).horizon())
        .isGreaterThan(calledAt);
  }

  @Test
  void aSurvivorThatIsOlderThanTheRetentionSaysWhichCallsItCannotFetch() {
    shop.sell("clerk", "a");
    Group.Point point = shop.ledger.point();
    shop.sell("clerk", "b");
    passRetention();
    shop.setSpecial("clerk", "s");
    timeline.runFor(Duration.ofSeconds(5));

    shop.ledger.resumeFrom(point);
    shop.ledger.start();
    timeline.runFor(Duration.ofSeconds(5));

    assertThat(shop.posted()).isEqualTo("a");
    var inspector = unpick.cluster().inspector(Viewer.operator("operator"));
    String question = unpick.questions().getFirst().id();
    assertThat(Page.all(it -> inspector.questionItems(question, it)).toString())
        .contains("does not run a lost call again that was made before");
  }

  private void outlastRetention(Network.Hold apart) {
    timeline.runFor(Duration.ofSeconds(5));
    passRetention();
    shop.setSpecial("clerk", "s");
    timeline.runFor(Duration.ofSeconds(5));
    apart.drop();
    timeline.runFor(Duration.ofSeconds(5));
  }

  private void passRetention() {
    unpick.settleAfterEachWrite(false);
    timeline.jump(Duration.ofDays(40));
    timeline.runFor(Duration.ofSeconds(3));
  }

  private Network.Hold hold(int sender, int receiver) {
    return network.hold((from, to) -> from == sender && to == receiver);
  }

  private void runUntilSent(Class<? extends Frame> wanted) {
    var sent = new ArrayList<Frame>();
    network.setTap((_, _, message) -> sent.addAll(Envelope.CODEC.decode(message).frames()));
    assertThat(
            timeline.runUntil(
                () -> sent.stream().anyMatch(wanted::isInstance), Duration.ofSeconds(9)))
        .isTrue();
  }

  private void assertBothHold(String items) {
    unpick.advance(Duration.ofSeconds(5));
    assertThat(shop.sold()).isEqualTo(items);
    assertThat(shop.posted()).isEqualTo(items);
  }
}

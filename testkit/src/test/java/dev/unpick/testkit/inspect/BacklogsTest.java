package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Backlogs;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each kind of waiting becomes a trouble after its time, and stops being one when it ends. */
class BacklogsTest {
  private final TestCluster test = Teashop.open();

  private Backlogs backlogs() {
    return Teashop.inspect(test).backlogs();
  }

  private List<String> troublesAfter(Duration time) {
    test.cluster().timeline().jump(time);
    test.cluster().timeline().runFor(Duration.ofMillis(300));
    return backlogs().troubles();
  }

  @Test
  void correctionsThatCannotBeSentAreNamedWithTheirErrorAcrossAFailover() {
    Teashop.spoil(test, 700);
    assertThat(troublesAfter(Duration.ofDays(3))).isEmpty();
    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.notSent("Connection refused", 0));
    RepairView repair = test.await(test.startRevoking("pricer"), RepairView.State.DONE);
    assertThat(troublesAfter(Duration.ZERO)).as("their actions' age does not count").isEmpty();
    test.cluster().groups().forEach(Group::restart);

    assertThat(troublesAfter(Duration.ofSeconds(70)))
        .singleElement()
        .asString()
        .matches(
            "books/.: attempts to send have been failing for 7. s: [0-9]+ in the outbox. invoice:"
                + " Connection refused");
    assertThat(backlogs().partitions())
        .filteredOn(each -> each.outbox().seconds() / 10 == 7)
        .as("those that were in flight at the failover may have gone to a person")
        .map(each -> each.outbox().count() + each.decisions().count())
        .containsExactly(700L);

    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.done(""));
    for (int step = 0; step < 20; step++) {
      test.advance(Duration.ofMinutes(10)); // Those in doubt are looked up for an hour.
    }
    test.finish(repair);
    assertThat(backlogs().troubles()).isEmpty();
    assertThat(backlogs().partitions()).allMatch(each -> each.outbox().count() == 0);
  }

  @Test
  void aReceiverThatHasAcceptedAnEffectMayTakeItsTime() {
    Service books = test.cluster().catalog().serviceOrThrow("books").service();
    List<EffectKind<?>> kinds = List.of(Teashop.invoice().searchable());
    test.deploy(
        test.cluster().catalog().serviceOrThrow("shop").service(),
        new Service("books", books.tables(), books.handlers(), kinds, books.independent()));
    test.receivers().behave(Teashop.INVOICE, _ -> Outcome.pending(3_600_000_000L));
    Teashop.spoil(test, 1);

    assertThat(troublesAfter(Duration.ofMinutes(30))).isEmpty();
    assertThat(backlogs().partitions()).anyMatch(each -> each.outbox().count() == 1);
  }

  @Test
  void aForgottenPlanAndARepairOverItsLimitAreNotCalledStalled() {
    Teashop.spoil(test, 3);
    RepairView plan = test.plan("pricer");
    assertThat(troublesAfter(Duration.ofMinutes(59))).isEmpty();
    assertThat(troublesAfter(Duration.ofMinutes(2)))
        .singleElement()
        .asString()
        .startsWith("Repair 1 has been an open plan for 61 min");

    test.discard(plan);
    Network.Hold silence = test.cluster().network().hold((_, _) -> true);
    RepairView repair = test.startRevoking("pricer");
    test.order(new Control.Apply(test.author(), repair.id(), 1L));
    silence.release();
    test.await(repair, RepairView.State.NEEDS_APPROVAL);
    test.settle();
    assertThat(troublesAfter(Duration.ofMinutes(20)))
        .singleElement()
        .asString()
        .startsWith("Repair 2 has needed approval for 20 min");

    test.apply(repair);
    assertThat(backlogs().troubles()).isEmpty();
  }

  @Test
  void aStalledRepairNamesThePartitionThatHoldsItUp() {
    Teashop.spoil(test, 3);
    Group down = test.cluster().partitionOf("books", "ann");
    down.stop(0);
    RepairView repair = test.startRevoking("pricer");
    assertThat(troublesAfter(Duration.ofSeconds(100))).isEmpty();

    String name = test.cluster().catalog().groupName(down.number());
    assertThat(troublesAfter(Duration.ofSeconds(30)))
        .singleElement()
        .asString()
        .startsWith("Repair 1 has not moved for 2 min: " + name + " is silent");
    assertThat(backlogs().unavailable()).containsExactly(name);

    down.start();
    test.finish(repair);
    assertThat(backlogs().repairs()).isEmpty();
  }

  @Test
  void decisionsAreCountedAndAgeFromTheirRepair() {
    Teashop.spoil(test, 3);
    Teashop.remark(test, "clerk", 1);
    test.advance(Duration.ofDays(3));
    test.revoke("pricer");
    assertThat(troublesAfter(Duration.ofHours(23))).isEmpty();

    assertThat(troublesAfter(Duration.ofHours(2)))
        .singleElement()
        .asString()
        .endsWith("a decision has been open for 25 h: 1 in all");

    Decision only = test.decisions().getFirst();
    test.decide(only.keep());
    assertThat(backlogs().troubles()).isEmpty();
    assertThat(backlogs().partitions()).allMatch(each -> each.decisions().count() == 0);
  }

  @Test
  void callsThatWaitForTheirHandlerAreATrouble() {
    var catalog = test.cluster().catalog();
    var books = catalog.serviceOrThrow("books").service();
    var shop = catalog.serviceOrThrow("shop").service();
    test.deploy(shop, Service.named("books").tables(Teashop.ACCOUNT).build());
    test.settleAfterEachWrite(false);
    for (String line : List.of("1", "2")) {
      test.as("buyer").call(Teashop.ORDER, new Teashop.Order(line, "ann", "tea"));
    }
    assertThat(troublesAfter(Duration.ZERO)).isEmpty();

    assertThat(troublesAfter(Duration.ofMinutes(3)))
        .singleElement()
        .asString()
        .endsWith("a call has waited for 3 min: 2 in the inbox");

    test.deploy(shop, books);
    assertThat(backlogs().troubles()).isEmpty();
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a provider sees when a repair moves a booking from one action to another. */
final class MovedEffectsTest extends TravelDesks {
  @Test
  void aSecondRequestThatIsNoLongerNeededLeavesItsBookingToTheFirst() {
    agent.set(X, "x", 5L);
    ann.call(ONCE, new Request("first", 10, "B", 2));
    agent.set(X, "x", 10L);
    ann.call(ONCE, new Request("first", 10, "B", 2));
    unpick.advance(Duration.ofHours(6));

    unpick.revoke("agent");

    assertThat(seen()).containsExactly("SEND 2");
    assertThat(questions()).isZero();
    assertThat(unpick.get(TICKET, "first")).isEqualTo("T1");
    assertThat(unpick.repairs()).as("the result stands, with no follow-up").hasSize(1);
  }

  @Test
  void aBookingThatItsTakerWantsAfterAllHasMoved_andNobodyHasKeptIt() {
    agent.call(ONCE, new Request("first", 10, "B", 3));
    var clerks = ann.call(ONCE, new Request("first", 10, "B", 1)).action();
    unpick.receivers().behave(BOOKING, _ -> Outcome.notSent("Busy", 0));
    RepairView repair = unpick.revoke("agent");

    unpick.decide(Ruling.Verdict.amend(clerks, "{\"seats\":3}"));
    unpick.advance(Duration.ofMinutes(5));

    var operator = unpick.cluster().inspector(Viewer.operator("olga"));
    assertThat(Page.all(paging -> operator.outside(repair.id(), EffectFilter.ALL, paging)))
        .map(OutsideEffect::status)
        .containsOnly(Status.UNDONE);
  }

  @Test
  void aTakerWhoseNewBookingIsInDoubtLosesItsOldResultOnceItsRepairIsApproved() {
    var first = ann.call(REQUEST, new Request("first", 10, "A", 2)).action();
    unpick
        .cluster()
        .setReceiver(
            it -> it.number() == 1 ? Outcome.unknown("No answer") : Outcome.refused("Key used"));
    var second = ann.call(REQUEST, new Request("first", 10, "B", 2)).action();
    unpick.advance(Duration.ofSeconds(5));
    unpick.cluster().setReceiver(unpick.receivers());
    var swap =
        List.of(Ruling.Verdict.amend(first, "{\"slot\":\"B\"}"), Ruling.Verdict.cancel(second));
    Network.Hold silence = unpick.cluster().network().hold((_, _) -> true);
    RepairView repair = unpick.order(new Control.Amend(unpick.author(), null, swap, false));
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));
    silence.release();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    unpick.apply(repair);
    unpick.advance(Duration.ofSeconds(3));

    assertThat(seen()).containsExactly("SEND 2", "VOID 2");
    assertThat(questions()).isOne();
    assertThat(unpick.get(TICKET, "first")).isNull();
  }

  @Test
  void aPlanDoesNotCountWhatOnlyMovesWithinAPartition() {
    mislead(Twin.OTHER_KEY, 2, 2);
    ann.call(REQUEST, new Request("first", 5, "B", 2));

    RepairView plan = unpick.plan("agent");

    assertThat(plan.partitions())
        .flatMap(share -> share.tally().outside().values())
        .containsExactly(new Tally.Outside(0, 0, 1, 0));
    unpick.apply(plan);
    assertThat(seen()).containsExactly("SEND 2", "SEND 2", "VOID 2");
  }

  @Test
  void aReplacedLeaderSurvivesTheHandoverThatIsMeantForItsSuccessor() {
    MemoryCluster cluster = unpick.cluster();
    Group taker = cluster.partitionOf("travel", "first");
    taker.depose(0, Duration.ofHours(1));
    mislead(Twin.OTHER_PARTITION, 2, 2);
    int giver = cluster.partitionOf("travel", desk(Twin.OTHER_PARTITION)).number();
    Network.Hold offers =
        cluster.network().hold((from, to) -> from == taker.number() && to == giver);
    // A new coordinator stores reports at once, and then not until this repair is done.
    cluster.coordinator().restart();
    unpick.startRevoking("agent");
    assertThat(cluster.timeline().runUntil(() -> offers.size() > 0, Duration.ofSeconds(9)))
        .isTrue();

    // The next one knows no leader's term, so the replaced leader obeys it and joins the round.
    cluster.coordinator().restart();
    offers.release();
    unpick.settle();

    assertThat(seen()).containsExactly("SEND 2");
  }

  @ParameterizedTest
  @EnumSource
  void theSurvivorInheritsTheKeyAndTheResult(Twin twin) {
    mislead(twin, 2, 2);
    String key = unpick.receivers().log().getFirst().key();

    RepairView repair = unpick.revoke("agent");
    assertThat(unpick.show(repair).settled()).isTrue();
    assertThat(seen()).containsExactly("SEND 2");
    assertThat(unpick.get(TICKET, "first")).isEqualTo("T1");
    assertThat(unpick.get(TICKET, desk(twin))).isEqualTo(twin == Twin.SAME_KEY ? "T1" : null);

    unpick.reinstate("agent");
    assertThat(seen()).containsExactly("SEND 2");
    assertThat(unpick.get(TICKET, desk(twin))).isEqualTo("T1");

    unpick.revoke("agent");
    unpick.revoke("ann");
    assertThat(seen()).containsExactly("SEND 2", "VOID 2");
    assertThat(unpick.receivers().log().getLast().amends()).containsExactly(key);
    assertThat(unpick.get(TICKET, "first")).isNull();
    assertThat(unpick.get(TICKET, desk(twin))).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void anotherPayloadWaitsUntilTheOldOneIsTakenBack(Twin twin) {
    mislead(twin, 3, 2);

    unpick.revoke("agent");

    assertThat(seen()).containsExactly("SEND 2", "VOID 2", "SEND 3");
    assertThat(unpick.get(TICKET, "first")).isEqualTo("T2");
  }

  @ParameterizedTest
  @EnumSource
  void aRefusedVoidLeavesItBookedOnce(Twin twin) {
    mislead(twin, 3, 2);
    unpick
        .receivers()
        .behave(
            BOOKING,
            one -> one.verb() == Attempt.Verb.VOID ? Outcome.refused("Too late") : provider(one));

    unpick.revoke("agent");

    assertThat(seen()).containsExactly("SEND 2");
    assertThat(questions()).isOne();
    assertThat(unpick.get(TICKET, "first")).isEqualTo("T1");
  }

  @ParameterizedTest
  @EnumSource
  void effectsAreNettedOneForOne(Twin twin) {
    mislead(twin, 2, 2);
    ann.call(REQUEST, new Request(desk(twin), 5, "B", 2));
    ann.call(REQUEST, new Request("first", 10, "C", 2));

    unpick.revoke("agent");

    assertThat(unpick.receivers().log())
        .map(one -> one.verb() + " " + one.reference())
        .containsExactlyInAnyOrder("SEND B", "SEND B", "VOID B", "SEND C");
  }

  @ParameterizedTest
  @EnumSource
  void aBookingInDoubtIsSettledUnderItsOwnKeyByTheSurvivor(Twin twin) {
    unpick.settleAfterEachWrite(false);
    unpick
        .cluster()
        .setReceiver(
            attempt -> {
              unpick.receivers().attempt(attempt);
              return Outcome.unknown("The answer was lost");
            });
    mislead(twin, 2, 2);
    unpick.startRevoking("agent");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    unpick.cluster().setReceiver(unpick.receivers());
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    assertThat(seen()).containsExactly("SEND 2");
    assertThat(unpick.get(TICKET, "first")).isEqualTo("T1");
  }
}

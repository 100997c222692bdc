package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens while the partitions vote on an overtaker, and if one goes down afterwards. */
class OvertakingVoteTest extends SlowRepair {
  /** Returns once the partitions are asked to vote. The bank's vote is then held back. */
  private Network.Hold holdVoteOn(RepairView small) {
    while (unpick.show(small).state() != RepairView.State.APPLYING) {
      cluster.timeline().runFor(Duration.ofNanos(100_000));
    }
    var hold = cluster.network().hold((from, to) -> from == BANK && to == Catalog.COORDINATOR);
    cluster.timeline().runFor(Duration.ofMillis(50));
    return hold;
  }

  /** Returns once the small repair has ended everywhere but in the bank, which has voted for it. */
  private Network.Hold cutOffTheBankAfterItsVote(RepairView small) {
    Network.Hold vote = holdVoteOn(small);
    var directives =
        cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to == BANK);
    vote.release();
    cluster.timeline().runFor(Duration.ofMillis(50));
    var both =
        cluster
            .network()
            .hold((from, to) -> Set.of(BANK, Catalog.COORDINATOR).containsAll(List.of(from, to)));
    directives.drop();
    cluster.timeline().runFor(Duration.ofSeconds(4));
    return both;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionThatGoesDownAfterItsVoteHoldsUpNoOtherRepair(boolean restarts) {
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    ActionId slip = unpick.as("ann").set(PRICE, "jam", 7L).action();
    frontierStopsHere();
    RepairView large = startLarge();
    RepairView small = unpick.startRevoking("small");
    Network.Hold outage = cutOffTheBankAfterItsVote(small);
    if (restarts) {
      cluster.groups().forEach(Group::restart);
    }

    assertOvertakes(after(startAmending(Amendment.undo(slip))), large);
    assertThat(unpick.show(small).state()).isEqualTo(RepairView.State.APPLYING);

    outage.drop();
    assertThat(after(after(small)).state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
    assertThat(unpick.show(small).partitions())
        .anyMatch(it -> it.partition() == BANK && it.tally().actionCount() > 0)
        .allMatch(it -> it.tally().published() == it.tally().actionCount());
  }

  @Test
  void whatAnEarlierReleasesOvertakerPublishesJoinsTheRepairAhead() {
    frontierStopsHere();
    unpick.as("large").set(PRICE, "jam", 100L);
    unpick.as("small").set(COUNT, "tea", 0L);
    unpick.as("ann").call(OFFER, new In("tea", 1));
    startLarge();
    HaltedStores.withNoSetsNoted(cluster.group(1));
    RepairView small = unpick.startRevoking("small");
    Network.Hold outage = cutOffTheBankAfterItsVote(small);
    HaltedStores.withAnEarlierOvertaker(cluster.group(BANK));
    outage.drop();
    assertThat(after(after(small)).state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.get(OWED, "jam")).isEqualTo(100);

    finishAll();

    assertThat(unpick.get(OWED, "jam")).isEqualTo(2);
  }

  /** N6306. */
  @Test
  void noneOfItsOutsideEffectsLeavesMeanwhile() {
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    frontierStopsHere();
    startLarge();
    RepairView small = unpick.startRevoking("small");
    Network.Hold outage = cutOffTheBankAfterItsVote(small);
    cluster.timeline().runFor(Duration.ofSeconds(10));

    assertThat(unpick.get(TOTAL, "tea")).isEqualTo(6);
    assertThat(unpick.receivers().sent(LABEL)).extracting(In::number).containsExactly(10L);

    outage.drop();
    finishAll();
    assertThat(unpick.receivers().sent(LABEL)).extracting(In::number).containsExactly(10L, 6L);
  }

  @Test
  void norDoesOneThatHangsOnADecisionInItsLastPart() {
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    Actor clerk = unpick.as("clerk");
    clerk.read(OWED, "tea");
    clerk.insert(BILLS, "jam", Map.of("owed", 4));
    unpick.as("ann").call(SHIP, new In("jam", 0));
    ActionId slip = unpick.as("ann").set(PRICE, "jam", 7L).action();
    unpick.as("ann").call(SHIP, new In("jam", 0));
    frontierStopsHere();
    startLarge();
    RepairView small = unpick.startRevoking("small");
    Network.Hold outage = cutOffTheBankAfterItsVote(small);

    assertThat(after(startAmending(Amendment.undo(slip))).state()).isEqualTo(RepairView.State.DONE);
    cluster.timeline().runFor(Duration.ofSeconds(5));
    outage.drop();
    cluster.timeline().runFor(Duration.ofSeconds(5));

    assertThat(unpick.decisions()).hasSize(1);
    assertThat(unpick.receivers().sent(LABEL))
        .filteredOn(it -> it.key().equals("jam"))
        .extracting(In::number)
        .containsExactly(6L, 11L);
  }

  @Test
  void itCanBeStoppedMeanwhile() {
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    frontierStopsHere();
    RepairView large = startLarge();
    RepairView small = unpick.startRevoking("small");
    Network.Hold outage = cutOffTheBankAfterItsVote(small);

    unpick.order(new Control.Stop(unpick.author(), small.id()));

    assertThat(after(small).state()).isEqualTo(RepairView.State.STOPPING);
    outage.drop();
    cluster.setConditions(Conditions.CALM);
    unpick.advance(BACKLOG);
    unpick.finish(large);
    unpick.await(small, RepairView.State.STOPPED);
    unpick.settle();
    assertThat(unpick.get(COUNT, "tea")).isEqualTo(5);
    assertThat(unpick.get(OWED, "tea")).isEqualTo(10);
    assertThat(unpick.receivers().sent(LABEL).getLast().number()).isEqualTo(10);
  }

  @Test
  void norCanItsWrongValuesBeCitedMeanwhile() {
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    frontierStopsHere();
    startLarge();
    RepairView small = unpick.startRevoking("small");
    Network.Hold outage = cutOffTheBankAfterItsVote(small);
    unpick.settleAfterEachWrite(false);
    Actor clerk = unpick.as("clerk");
    assertThat(clerk.read(OWED, "tea")).isEqualTo(10);

    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> clerk.set(TOTAL, "jam", 10L));

    outage.drop();
    finishAll();
    assertThat(unpick.get(TOTAL, "jam")).isNull();
  }

  @Test
  void aRequestCannotJoinItOnceItsPartitionHasVoted() {
    unpick.as("small").set(COUNT, "tea", 5L);
    frontierStopsHere();
    RepairView large = startLarge();
    RepairView small = unpick.startRevoking("small");
    Network.Hold vote = holdVoteOn(small);

    unpick.settleAfterEachWrite(false);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> unpick.as("ann").call(BUY, new In("tea", 0)))
        .withMessageContaining("UNDER_REPAIR");

    vote.drop();
    assertOvertakes(small, large);
  }

  @Test
  void theLargeOneEndsLast_thoughItsWorkEndsDuringTheVote() {
    frontierStopsHere();
    unpick.as("large").set(PRICE, "jam", 100L);
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    endTheBacklogDuringAVote(startLarge());
  }

  @Test
  void norDoesItDraftOnValuesThatAreAboutToChange() {
    unpick.as("large").call(RELAY, new In("tea", 100));
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    RepairView large = startLarge();
    cluster.coordinator().restart();
    endTheBacklogDuringAVote(large);
  }

  private void endTheBacklogDuringAVote(RepairView large) {
    cluster.timeline().runFor(BACKLOG.minusMillis(1200));
    RepairView small = unpick.startRevoking("small");
    Network.Hold vote = holdVoteOn(small);

    cluster.setConditions(Conditions.CALM);
    cluster.timeline().runFor(Duration.ofMillis(400));
    assertThat(unpick.show(large).state()).isEqualTo(RepairView.State.APPLYING);
    vote.drop();

    assertThat(unpick.await(small, RepairView.State.DONE).overtakes()).isTrue();
    unpick.finish(large);

    assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
  }
}

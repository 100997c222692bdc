package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Network;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Blocking the agent, drafting in private, and plans. */
final class BlockAndDraftTest extends ThreeDepots {
  @Test
  void aRevocationIsIncompleteUntilEveryPartitionHasIt_andWhatSlipsInIsRepaired() {
    Network.Hold unreachable = cluster.network().hold((_, to) -> to == group(south).number());
    RepairView repair = unpick.startRevoking("bot");
    pass(500);

    assertThat(unpick.show(repair).notBlocked()).containsExactly("south/0");
    assertRefused(Problem.REVOKED, () -> bot.set(north.value, "a", 9L));
    bot.set(south.value, "a", 9L);

    unreachable.release();
    assertThat(unpick.finish(repair).notBlocked()).isEmpty();
    assertThat(unpick.get(south.value, "a")).isEqualTo(1);
    assertRefused(Problem.REVOKED, () -> bot.set(south.value, "a", 9L));
  }

  @Test
  void onlyReadersOfAChangedCellRunAgain_upToTheNextWriteThatReplacesIt() {
    bot.set(north.value, "a", 9L);
    Reply.Done reader = ann.call(north.mirror, A);
    Reply.Done otherRow = ann.call(north.mirror, B);
    Reply.Done overwrite = ann.call(north.put, amount(5));
    Reply.Done laterReader = ann.call(north.mirror, A);

    RepairView repair = unpick.revoke("bot");

    assertThat(unpick.status(reader.action())).contains(Status.RE_EXECUTED);
    assertThat(List.of(otherRow, overwrite, laterReader))
        .allMatch(done -> revisions(done).isEmpty());
    assertThat(executions(repair)).isEqualTo(1);
  }

  @Test
  void aBadWriteOfTheRightValueTaintsNothing() {
    bot.set(north.value, "a", 1L);
    Reply.Done reader = ann.call(north.mirror, A);

    unpick.revoke("bot");

    assertThat(revisions(reader)).isEmpty();
  }

  @Test
  void aPlanChangesNothing_refusesNothing_andFollowsLiveTraffic() {
    bot.set(north.value, "a", 9L);
    RepairView plan = unpick.plan("bot");

    Reply.Done live = ann.call(north.bump, A);
    ann.call(north.forward, via(south));

    assertThat(unpick.get(north.value, "a")).isEqualTo(10);
    assertThat(unpick.get(south.value, "a")).isEqualTo(10);
    assertThat(unpick.revised()).isEmpty();
    assertThat(
            unpick.show(plan).partitions().stream().mapToLong(p -> p.tally().actionCount()).sum())
        .isEqualTo(4);

    long drafted = executions(plan);
    unpick.apply(plan);

    assertThat(executions(plan)).as("applying has nothing left to run").isEqualTo(drafted);
    assertThat(unpick.status(live.action())).contains(Status.RE_EXECUTED);
    assertThat(unpick.get(south.value, "a")).isEqualTo(2);
  }

  @Test
  void anUndoThatIsOverruledOnItsPlanDoesNotDropAnEarlierReplacement() {
    ActionId put = ann.call(north.put, amount(5)).action();
    unpick.decide(new Ruling.Verdict(put, Ruling.Choice.REPLACE, Json.write(amount(6)), 0));
    RepairView plan = unpick.plan("bot");
    for (Ruling.Choice choice : List.of(Ruling.Choice.UNDO, Ruling.Choice.KEEP)) {
      var verdict = new Ruling.Verdict(put, choice, "", 0);
      unpick.order(new Control.Decide(unpick.author(), plan.id(), List.of(verdict)));
    }

    unpick.apply(plan);

    assertThat(unpick.get(north.value, "a")).isEqualTo(6);
  }

  @Test
  void aRefusedRequestThatWouldNowSucceedRunsIfItIsGivenItsOwnInputAgain() {
    ann.call(north.restock, amount(5));
    bot.call(north.take, amount(5));
    assertRefused(Problem.REJECTED, () -> ann.call(north.take, amount(2)));
    unpick.revoke("bot");
    assertThat(unpick.get(north.stock, "a")).isEqualTo(5);
    ActionId refused = List.copyOf(unpick.revised().keySet()).getLast();

    unpick.decide(new Ruling.Verdict(refused, Ruling.Choice.REPLACE, Json.write(amount(2)), 0));

    assertThat(unpick.get(north.stock, "a")).isEqualTo(3);
  }

  @Test
  void aDiscardedPlanLeavesNoTrace_butItsAgentStaysBlocked() {
    bot.set(north.value, "a", 9L);

    unpick.discard(unpick.plan("bot"));

    assertThat(unpick.get(north.value, "a")).isEqualTo(9);
    assertThat(unpick.revised()).isEmpty();
    assertRefused(Problem.REVOKED, () -> bot.set(north.value, "a", 8L));
  }

  @Test
  void anEmptyPlanDoesNotHideAnUnreachableService() {
    group(east).stop(0);
    var revocation = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    RepairView plan = unpick.order(new Control.Revoke(unpick.author(), List.of(revocation), false));
    pass(3000);

    assertThat(stateOf(plan)).isEqualTo(RepairView.State.DRAFTING);
    assertThat(unpick.show(plan).holdingUp())
        .extracting(RepairView.Holdup::partition)
        .contains("east/0");
    group(east).start();
    unpick.await(plan, RepairView.State.PLANNED);
  }

  @Test
  void oneRepairPublishesAtATime_andTheNextWaitsWithItsAgentBlocked() {
    Actor otherBot = unpick.as("other-bot");
    bot.call(north.put, amount(9));
    otherBot.call(north.bump, A);
    ann.call(north.forward, via(south));
    Network.Hold amendments = cut(group(north), group(south));

    RepairView first = unpick.startRevoking("bot");
    RepairView second = unpick.startRevoking("other-bot");
    pass(500);

    assertThat(stateOf(first)).isEqualTo(RepairView.State.APPLYING);
    assertThat(stateOf(second)).isEqualTo(RepairView.State.WAITING);
    assertRefused(Problem.REVOKED, () -> otherBot.call(east.bump, A));

    amendments.release();
    unpick.finish(second);
    assertThat(unpick.get(south.value, "a")).isEqualTo(1);
  }

  @Test
  void aLiveScanIsCheckedAgainstRowsThatADraftRemoves() {
    bot.insert(north.parcel, "a/1", Map.of());
    RepairView plan = unpick.plan("bot");
    ann.call(north.countParcels, A);

    unpick.apply(plan);

    assertThat(unpick.get(north.copy, "a")).isEqualTo(0);
  }

  @Test
  void aLiveScanIsCheckedAgainstRowsThatADraftBringsBack() {
    ann.insert(north.parcel, "a/1", Map.of());
    bot.delete(north.parcel, "a/1");
    RepairView plan = unpick.plan("bot");
    ann.call(north.countParcels, A);

    unpick.apply(plan);

    assertThat(unpick.get(north.copy, "a")).isEqualTo(1);
  }

  @Test
  void manyBadAddsCostOnePassOverTheGuards() {
    unpick.settleAfterEachWrite(false);
    ann.call(north.restock, amount(300));
    for (int i = 0; i < 200; i++) {
      bot.call(north.restock, amount(1));
      bot.call(north.restock, amount(1));
      ann.call(north.take, amount(2));
    }

    RepairView repair = unpick.revoke("bot");

    assertThat(unpick.decisions())
        .filteredOn(decision -> decision.doubt().cause() == Doubt.Cause.NOW_REJECTED)
        .hasSize(50);
    assertThat(unpick.decisions()).hasSize(50);
    assertThat(executions(repair)).isEqualTo(50);
  }

  @Test
  void manyBadVersionsCostOneRunOfEachRemoteReader() {
    unpick.settleAfterEachWrite(false);
    for (long version = 2; version < 102; version++) {
      bot.set(north.value, "a", version);
      ann.call(south.fetch, via(north));
      ann.call(south.fetch, via(north));
    }

    RepairView repair = unpick.revoke("bot");

    assertThat(executions(repair)).isEqualTo(200);
  }
}

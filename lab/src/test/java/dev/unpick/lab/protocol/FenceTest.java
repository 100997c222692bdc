package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Live traffic on damaged rows. */
final class FenceTest extends ThreeDepots {
  private final List<Problem> refusals = new ArrayList<>();
  private final List<Problem> bystandersRefusals = new ArrayList<>();
  private boolean flowing = true;

  /** Sends a request every millisecond, without waiting for answers. */
  private <I extends Record> void flow(Endpoint<I> endpoint, I input, List<Problem> problems) {
    var command =
        new Command.Invoke(Caller.of("ann"), "", endpoint.name(), Json.write(input), List.of());
    cluster
        .partitionOf(endpoint.service(), "a")
        .submit(
            command,
            reply -> {
              if (reply instanceof Reply.Refused refusal) {
                problems.add(refusal.problem());
              }
            });
    if (flowing) {
      cluster.timeline().after(1000, () -> flow(endpoint, input, problems));
    }
  }

  @Test
  void twoHotRowsThatFeedEachOtherAreRepaired_andBystandersAreNeverRefused() {
    bot.set(north.value, "a", 9L);
    flow(north.rally, amount(1), refusals);
    flow(north.bump, B, bystandersRefusals);
    pass(200);

    RepairView done = unpick.await(unpick.startRevoking("bot"), RepairView.State.DONE);
    flowing = false;

    assertThat(done.fences()).isPositive();
    assertThat(refusals).isNotEmpty().containsOnly(Problem.UNDER_REPAIR);
    assertThat(bystandersRefusals).isEmpty();
  }

  @Test
  void slowOldHistoryFencesNoReaderOfACellThatNobodyWrites() {
    bot.set(east.value, "a", 9L);
    ann.call(south.fetch, via(east));
    bot.set(north.value, "a", 9L);
    for (int ball = 0; ball < 150; ball++) {
      ann.call(north.leapfrog, ball % 2 == 0 ? B : A);
    }
    pass(6000);
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return 100_000;
          }
        });
    RepairView repair = unpick.startRevoking("bot");
    pass(3000);

    flow(south.fetch, via(east), refusals);
    pass(200);
    flowing = false;

    assertThat(stateOf(repair)).isEqualTo(RepairView.State.APPLYING);
    assertThat(refusals).isEmpty();
    unpick.finish(repair);
  }

  private RepairView startASlowRepair() {
    bot.set(north.value, "a", 9L);
    for (int ball = 0; ball < 1500; ball++) {
      ann.call(north.leapfrog, ball % 2 == 0 ? B : A);
    }
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return 100_000;
          }
        });
    RepairView repair = unpick.startRevoking("bot");
    pass(3000);
    return repair;
  }

  private void assertThatEastCanBeRead(RepairView repair) {
    flow(south.fetch, via(east), refusals);
    pass(400);
    refusals.clear();
    pass(100);
    flowing = false;

    assertThat(unpick.show(repair).frontierMicros()).isLessThan(repair.createdMicros());
    assertThat(refusals).isEmpty();
  }

  @Test
  void aPartitionWithNoWorkJoinsASlowRepairWhenItReadsAWrongCell() {
    bot.set(east.value, "a", 9L);

    assertThatEastCanBeRead(startASlowRepair());
  }

  @Test
  void freshDamageDoesNotCountAsStillBeingWritten() {
    unpick.settleAfterEachWrite(false);
    bot.set(east.value, "a", 9L);
    ann.call(south.fetch, via(east));

    assertThatEastCanBeRead(startASlowRepair());
  }

  @Test
  void threeShortOutagesDoNotSealIt() {
    bot.set(east.value, "a", 9L);
    ann.call(south.fetch, via(east));
    RepairView repair = startASlowRepair();

    for (int outage = 0; outage < 4; outage++) {
      Network.Hold reports = cut(group(north), cluster.coordinator());
      pass(1500);
      reports.release();
      pass(300);
    }

    assertThatEastCanBeRead(repair);
  }

  @Test
  void thereIsNoFenceWhileASilentPartitionHoldsTheFrontier() {
    bot.set(north.value, "a", 9L);
    flow(north.bump, A, refusals);
    group(east).stop(0);

    RepairView repair = unpick.startRevoking("bot");
    pass(2000);

    assertThat(refusals).isEmpty();
    group(east).start();
    unpick.await(repair, RepairView.State.DONE);
    flowing = false;
  }

  @Test
  void aRejectionThatRestsOnACellUnderRepairIsRetryableInstead() {
    ann.call(north.restock, amount(5));
    bot.call(north.take, amount(5));
    Network.Hold reports = cut(group(east), cluster.coordinator());
    RepairView repair = unpick.startRevoking("bot");
    pass(200);

    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(north.take, amount(2)));
    assertRefused(Problem.REJECTED, () -> ann.call(north.take, new Depot.Amount("b", 2)));

    reports.release();
    unpick.finish(repair);
    ann.call(north.take, amount(2));
  }

  @Test
  void soIsOneThatTheDraftRejectsToo_sinceAnAbsentDepotMayYetRestock() {
    ann.call(north.restock, amount(5));
    bot.call(north.take, amount(3));
    Network.Hold reports = cut(group(east), cluster.coordinator());
    RepairView repair = unpick.startRevoking("bot");
    pass(200);

    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(north.take, amount(5)));
    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(north.take, amount(6)));

    reports.release();
    unpick.finish(repair);
    assertRefused(Problem.REJECTED, () -> ann.call(north.take, amount(6)));
    assertThat(unpick.show(repair).fences()).isZero();
  }

  @Test
  void aCellIsUnderRepairWhileQueuedActionsHaveStillToRereadIt() {
    ann.call(north.restock, amount(5));
    bot.call(north.restock, amount(-5));
    bot.set(south.value, "a", 9L);
    RepairView plan = unpick.plan("bot");
    group(north).holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    pass(200);

    assertRefused(Problem.UNDER_REPAIR, () -> ann.call(north.take, amount(2)));

    group(north).holdRepair(false);
    unpick.finish(plan);
  }
}

package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.Network;
import org.junit.jupiter.api.Test;

/** What may be published, and when a repair is done. */
final class FrontierTest extends ThreeDepots {
  @Test
  void aPartitionThatHasNotReportedHoldsEverything() {
    bot.set(north.value, "a", 9L);
    group(east).stop(0);

    RepairView repair = unpick.startRevoking("bot");
    pass(2000);

    assertThat(unpick.get(north.value, "a")).isEqualTo(9);
    group(east).start();
    unpick.finish(repair);
    assertThat(unpick.get(north.value, "a")).isEqualTo(1);
  }

  @Test
  void anIdlePartitionsOutageHoldsNobodyUp_evenAcrossTheCoordinatorsFailover() {
    bot.set(north.value, "a", 9L);
    ann.call(north.forward, via(south));
    Network.Hold amendments = cut(group(north), group(south));
    RepairView repair = unpick.startRevoking("bot");
    pass(500);

    group(east).stop(0);
    cluster.coordinator().restart();
    amendments.release();

    unpick.finish(repair);
    assertThat(unpick.get(south.value, "a")).isEqualTo(1);
    group(east).start();
  }

  @Test
  void aMessageInFlightHoldsTheFrontierAtItsPosition() {
    bot.set(north.value, "b", 9L);
    bot.set(north.value, "a", 9L);
    long sent = ann.call(north.forward, via(south)).action().position().clock();
    bot.set(east.value, "a", 9L);
    Network.Hold amendments = cut(group(north), group(south));

    RepairView repair = unpick.startRevoking("bot");
    pass(2000);

    assertThat(unpick.show(repair).frontierMicros()).isEqualTo(sent);
    assertThat(unpick.get(north.value, "b")).as("before the message").isEqualTo(9);
    assertThat(unpick.get(north.value, "a")).as("the key of the message").isEqualTo(9);
    assertThat(unpick.get(east.value, "a")).as("after the message").isEqualTo(9);
    amendments.release();
    unpick.finish(repair);
  }

  @Test
  void anAcknowledgementToTheSenderIsNotEnough() {
    bot.set(north.value, "a", 9L);
    ann.call(north.forward, via(south));
    bot.set(east.value, "a", 9L);
    Network.Hold amendments = cut(group(north), group(south));
    RepairView repair = unpick.startRevoking("bot");
    pass(500);

    Network.Hold reports = cut(group(south), cluster.coordinator());
    amendments.release();
    pass(2000);

    assertThat(unpick.get(east.value, "a")).isEqualTo(9);
    assertThat(stateOf(repair)).isEqualTo(RepairView.State.APPLYING);
    reports.release();
    unpick.finish(repair);
  }

  @Test
  void eachPartitionPublishesAtItsOwnPace_andAnUnpublishedDraftIsNotDone() {
    bot.set(north.value, "a", 9L);
    bot.set(south.value, "a", 9L);
    RepairView plan = unpick.plan("bot");
    group(south).holdRepair(true);

    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    pass(2000);

    assertThat(unpick.get(north.value, "a")).isEqualTo(1);
    assertThat(unpick.get(south.value, "a")).isEqualTo(9);
    assertThat(stateOf(plan)).isEqualTo(RepairView.State.APPLYING);
    group(south).holdRepair(false);
    unpick.finish(plan);
  }

  @Test
  void aCounterIsCorrectedByADelta_whileOthersGoOnAdding() {
    bot.call(north.restock, amount(100));
    RepairView plan = unpick.plan("bot");
    Reply.Done add = ann.call(north.restock, amount(3));

    unpick.apply(plan);

    assertThat(unpick.get(north.stock, "a")).isEqualTo(3);
    assertThat(revisions(add)).isEmpty();
  }

  @Test
  void aRevisionIsPublishedOnce_whateverCrashes() {
    bot.set(north.value, "a", 9L);
    Reply.Done reader = ann.call(north.bump, A);
    ann.call(north.forward, via(south));
    RepairView repair = unpick.startRevoking("bot");

    for (int round = 0; round < 60; round++) {
      pass(1 + round / 4);
      Group victim = cluster.group(round % 4);
      victim.stop(round % 3);
      victim.start();
    }
    unpick.finish(repair);

    assertThat(revisions(reader)).hasSize(1);
    assertThat(unpick.get(south.value, "a")).isEqualTo(2);
  }
}

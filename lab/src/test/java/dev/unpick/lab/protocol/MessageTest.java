package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.testkit.Network;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Amendments, notices and questions between partitions. */
final class MessageTest extends ThreeDepots {
  @Test
  void aChangedCallIsReplaced() {
    bot.set(north.value, "a", 9L);
    ann.call(north.bump, A);
    ann.call(north.forward, via(south));

    unpick.revoke("bot");

    assertThat(unpick.get(south.value, "a")).isEqualTo(2);
  }

  @Test
  void aCallThatVanishesIsCancelled() {
    ann.set(north.value, "a", 0L);
    bot.set(north.value, "a", 9L);
    ann.call(north.forward, via(south));

    unpick.revoke("bot");

    assertThat(unpick.get(south.value, "a")).isEqualTo(1);
  }

  @Test
  void aNewCallRunsInThePast_inAServiceThatWasNeverInvolved() {
    ann.set(north.value, "a", 7L);
    bot.set(north.value, "a", 0L);
    ann.call(north.forward, via(east));
    ann.call(east.bump, A);

    unpick.revoke("bot");

    assertThat(unpick.get(east.value, "a")).isEqualTo(8);
  }

  @Test
  void aLateAmendmentReachesANewCallThatAnotherPlanHasJustIndexed() {
    bot.set(east.value, "a", 9L);
    ann.call(east.forward, via(south));
    bot.set(north.value, "a", 0L);
    ann.call(north.nudge, via(south));
    Network.Hold newCall = cut(group(north), group(south));
    Network.Hold earlierCall = cut(group(east), group(south));
    startPlanning("bot", "another");
    RepairView second = startPlanning("bot");
    pass(50);

    group(south).holdCommits(true);
    newCall.release();
    pass(20);
    earlierCall.release();
    pass(20);
    group(south).holdCommits(false);
    unpick.apply(unpick.await(second, RepairView.State.PLANNED));

    assertThat(unpick.get(south.value, "a")).isEqualTo(2);
  }

  @Test
  void aChangedCellReachesItsRemoteReaders_andOnlyThoseInItsInterval() {
    Reply.Done before = ann.call(south.fetch, via(north));
    bot.set(north.value, "a", 9L);
    Reply.Done during = ann.call(south.fetch, via(north));
    ann.set(north.value, "a", 9L);
    Reply.Done after = ann.call(south.fetch, via(north));

    unpick.revoke("bot");

    assertThat(revisions(before)).isEmpty();
    assertThat(revisions(during)).hasSize(1);
    assertThat(revisions(after)).isEmpty();
  }

  @Test
  void aRedraftAsksForACellThatItNeverRead_asItWasAtThatPosition() {
    ann.set(east.value, "a", 4L);
    bot.set(north.value, "a", 0L);
    ann.call(north.fetchIfPositive, via(east));
    ann.set(east.value, "a", 5L);

    unpick.revoke("bot");

    assertThat(unpick.get(north.copy, "a")).isEqualTo(4);
  }

  @Test
  void aMessageMovesTheClockPastItsPosition() {
    group(north).skew(Duration.ofMillis(400));
    unpick.settleAfterEachWrite(false);
    ann.set(north.value, "a", 7L);
    bot.set(north.value, "a", 0L);
    Reply.Done parent = ann.call(north.forward, via(south));
    Network.Hold reports = cut(group(north), cluster.coordinator());
    RepairView repair = unpick.startRevoking("bot");
    pass(50);

    Reply.Done live = ann.call(south.bump, B);

    assertThat(live.action().position()).isGreaterThan(parent.action().position());
    reports.release();
    unpick.finish(repair);
  }

  @Test
  void aWaitingCallWhoseAmendmentIsFinalRunsInItsCorrectedForm() {
    unpick.settleAfterEachWrite(false);
    bot.set(north.value, "a", 9L);
    Network.Hold lookUp = cut(group(east), group(south));
    ann.call(north.forwardSlowly, via(south));
    RepairView repair = unpick.startRevoking("bot");
    pass(1000);
    assertThat(stateOf(repair)).as("an amendment waits").isEqualTo(RepairView.State.APPLYING);

    lookUp.release();
    unpick.finish(repair);

    Action call = new Archive(group(south).store()).actions(0, 100).getLast();
    assertThat(call.run().input()).isEqualTo(Json.write(amount(1)));
  }

  @Test
  void anAmendmentToACallThatHasRunDoesNotWaitForLaterCalls() {
    unpick.settleAfterEachWrite(false);
    bot.set(north.value, "a", 9L);
    ann.call(north.forward, via(south));
    pass(100);
    Network.Hold lookUp = cut(group(east), group(south));
    ann.call(north.forwardSlowly, via(south));

    RepairView repair = unpick.startRevoking("bot");
    pass(1000);

    assertThat(unpick.get(south.value, "a")).isEqualTo(1);
    assertThat(stateOf(repair)).isEqualTo(RepairView.State.APPLYING);
    lookUp.release();
    unpick.finish(repair);
  }

  @Test
  void aFirstReadOfATableDuringARepairIsStillNoticed() {
    bot.set(north.value, "a", 9L);
    RepairView plan = unpick.plan("bot");
    ann.call(east.fetch, via(north));

    unpick.apply(plan);

    assertThat(unpick.get(east.copy, "a")).isEqualTo(1);
  }

  private RepairView startPlanning(String... principals) {
    var revocations = Stream.of(principals).map(one -> new Ruling.Revoke(one, 0, Long.MAX_VALUE));
    return unpick.order(new Control.Revoke(unpick.author(), revocations.toList(), false));
  }
}

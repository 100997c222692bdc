package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A resume loses a part of a repair that moved a booking from one action to another. */
final class LostMoveTest extends TravelDesks {
  static IntStream losses() {
    return IntStream.range(0, 40);
  }

  /** Half of the losses are the giver's, and half the taker's. */
  @ParameterizedTest
  @MethodSource("losses")
  void aPartitionThatLosesItsPartOfAMoveAsksOrGetsItRight_andLaterMovesWork(int loss) {
    mislead(Twin.OTHER_PARTITION, 2, 2);
    String desk = loss % 2 == 0 ? "first" : desk(Twin.OTHER_PARTITION);
    Group loser = unpick.cluster().partitionOf("travel", desk);
    Group.Point before = loser.point();
    unpick.revoke("agent");
    int batches = Math.min(before.batches() + loss / 2, loser.point().batches());

    loser.goBackTo(new Group.Point(batches, before.term()));
    loser.start();
    unpick.advance(Duration.ofSeconds(2));

    assertThat(seen()).containsExactly("SEND 2");
    assertThat(questions()).isLessThan(2);
    unpick.as("other").set(X, "x", 7L);
    ann.call(REQUEST, new Request("first", 10, "C", 3));
    ann.call(REQUEST, new Request(desk(Twin.OTHER_PARTITION), 7, "C", 3));
    assertThat(unpick.revoke("other").settled()).isTrue();
    assertThat(seen()).containsExactly("SEND 2", "SEND 3");
  }

  /** The provider got nothing in the lost time, and the taker has no reason to speak up. */
  @Test
  void aBookingWhoseGiverHasLostTheHandoverIsNotVoided() {
    agent.set(X, "x", 5L);
    ann.call(REQUEST, new Request(desk(Twin.OTHER_PARTITION), 5, "B", 2));
    ann.call(REQUEST, new Request("first", 10, "B", 2));
    Group giver = unpick.cluster().partitionOf("travel", desk(Twin.OTHER_PARTITION));
    Group.Point before = giver.point();
    unpick.revoke("agent");
    giver.resumeFrom(before);
    giver.start();
    unpick.advance(Duration.ofSeconds(5));
    assertThat(seen()).containsExactly("SEND 2");

    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    for (DecisionGroup asked : operator.decisionGroups(DecisionFilter.OPEN)) {
      operator.decide(DecisionOrder.ofGroup("send", "It stands", asked.id()).asSeen(asked.seen()));
    }
    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.receivers().standing(BOOKING)).hasSize(1);
    assertThat(seen()).containsExactly("SEND 2");
    assertThat(questions()).isZero();
    assertThat(unpick.get(TICKET, "first")).isEqualTo("T1");
    assertThat(unpick.get(TICKET, desk(Twin.OTHER_PARTITION))).isNull();
  }

  /** Half of the losses are the giver's, and half the taker's. */
  @ParameterizedTest
  @MethodSource("losses")
  void oneBookingStandsOnceAPersonHasSaidTheTruth_whereverItsMoveWasLost(int loss) {
    mislead(Twin.OTHER_PARTITION, 2, 2);
    String desk = loss % 2 == 0 ? "first" : desk(Twin.OTHER_PARTITION);
    Group loser = unpick.cluster().partitionOf("travel", desk);
    Group.Point before = loser.point();
    unpick.revoke("agent");
    int batches = Math.min(before.batches() + loss / 2, loser.point().batches());
    loser.resumeFrom(new Group.Point(batches, before.term()));
    loser.start();
    unpick.advance(Duration.ofSeconds(5));

    sayThatTheLostTimeSentNothing();

    assertThat(seen()).containsExactly("SEND 2");
    unpick.revoke("ann");
    sayThatTheLostTimeSentNothing();
    assertThat(seen()).containsExactly("SEND 2", "VOID 2");
  }

  @ParameterizedTest
  @MethodSource("losses")
  void alsoIfReleaseSixMadeTheMove_whichLoggedNone(int loss) {
    mislead(Twin.OTHER_PARTITION, 2, 2);
    String desk = loss % 2 == 0 ? "first" : desk(Twin.OTHER_PARTITION);
    Group loser = unpick.cluster().partitionOf("travel", desk);
    Group.Point before = loser.point();
    unpick.revoke("agent");
    int batches = Math.min(before.batches() + loss / 2, loser.point().batches());
    loser.resumeFrom(new Group.Point(batches, before.term()));
    unpick.cluster().partitions().forEach(LostMoveTest::upgradeFromReleaseSix);
    unpick.advance(Duration.ofSeconds(5));

    sayThatTheLostTimeSentNothing();

    assertThat(seen()).containsExactly("SEND 2");
    unpick.revoke("ann");
    sayThatTheLostTimeSentNothing();
    assertThat(seen()).containsExactly("SEND 2", "VOID 2");
  }

  private static void upgradeFromReleaseSix(Group group) {
    group.stop(0);
    var staging = new Staging(group.store(), 0, 1);
    staging.put(Spaces.OUTBOX + 3, new byte[] {Tables.OutboxNetting.HANDOVER_RANGE}, null);
    staging.put(Spaces.META, new byte[] {Tables.Meta.VALUE_FORMAT}, Codec.NUMBER.encode(5L));
    ValueFormat.noteStep(staging);
    group.commit(requireNonNull(staging.seal()));
    group.start();
  }

  @Test
  void aBookingThatWasHandedToALostActionIsVoided_onceThatIsApproved() {
    agent.set(X, "x", 5L);
    ann.call(REQUEST, new Request(desk(Twin.OTHER_PARTITION), 5, "B", 2));
    Group taker = unpick.cluster().partitionOf("travel", "first");
    Group.Point before = taker.point();
    ann.call(REQUEST, new Request("first", 10, "B", 2));
    RepairView repair = unpick.revoke("agent");
    taker.resumeFrom(before);
    taker.start();
    unpick.advance(Duration.ofSeconds(5));

    sayThatTheLostTimeSentNothing();
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    unpick.apply(repair);

    assertThat(seen()).containsExactly("SEND 2", "VOID 2");
  }

  /** What is shown as sent stands, and nothing else. */
  private void sayThatTheLostTimeSentNothing() {
    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    for (Decision asked : Page.all(paging -> operator.decisions(DecisionFilter.OPEN, paging))) {
      List<Holdings.Item> held =
          Stream.ofNullable(requireNonNull(asked.effect()).sent())
              .map(sent -> new Holdings.Item(null, null, sent, null, null))
              .toList();
      operator.decide(
          DecisionOrder.of("holds", "Looked up", List.of(asked.id()))
              .asSeen(asked.seen())
              .withInput(Json.MAPPER.valueToTree(new Holdings(held, null))));
    }
    unpick.advance(Duration.ofSeconds(5));
    assertThat(questions()).isZero();
  }

  @Test
  void aBookingWhoseTakerIsLostIsStillAskedAbout() {
    agent.set(X, "x", 5L);
    ann.call(REQUEST, new Request(desk(Twin.OTHER_PARTITION), 5, "B", 2));
    Group taker = unpick.cluster().partitionOf("travel", "first");
    Group.Point before = taker.point();
    ann.call(REQUEST, new Request("first", 10, "B", 3));
    unpick.receivers().behave(BOOKING, _ -> Outcome.refused("Too late"));
    unpick.revoke("agent");
    assertThat(questions()).isOne();

    taker.resumeFrom(before);
    taker.start();
    unpick.advance(Duration.ofSeconds(5));

    assertThat(seen()).containsExactly("SEND 2");
    assertThat(questions()).isOne();
  }

  @Test
  void laterMovesAlsoWorkIfTheCoordinatorLosesTheEndOfARepairThatOnlyOnePeerHadHeard() {
    mislead(Twin.OTHER_PARTITION, 2, 2);
    MemoryCluster cluster = unpick.cluster();
    Group deaf = cluster.partitionOf("travel", "first");
    RepairView repair = unpick.startRevoking("agent");
    var points = new ArrayList<>(List.of(cluster.coordinator().point()));
    cluster.onCommit(
        (group, batch) -> {
          boolean done =
              batch.puts().stream()
                  .anyMatch(put -> put.space() == Spaces.CONTROL && put.key()[0] == 'D');
          if (group == Catalog.COORDINATOR && done && points.size() == 1) {
            Group.Point now = cluster.coordinator().point();
            points.add(new Group.Point(now.batches() - 1, now.term()));
            deaf.stop(0);
          }
        });
    cluster.timeline().runFor(Duration.ofSeconds(2));
    cluster.coordinator().resumeFrom(points.getLast());
    cluster.coordinator().start();
    cluster.timeline().runFor(Duration.ofSeconds(2));
    deaf.start();
    cluster.timeline().runFor(Duration.ofSeconds(1));
    unpick.finish(repair);

    unpick.as("other").set(X, "x", 7L);
    ann.call(REQUEST, new Request("first", 10, "C", 3));
    ann.call(REQUEST, new Request(desk(Twin.OTHER_PARTITION), 7, "C", 3));

    unpick.revoke("other");
    unpick.advance(Duration.ofSeconds(5));

    assertThat(cluster.partitions())
        .flatMap(
            group -> Outbox.reading(group.store(), cluster.catalog(), group.number()).onTheirWay())
        .isEmpty();
    assertThat(seen()).containsExactly("SEND 2", "SEND 3");
  }
}

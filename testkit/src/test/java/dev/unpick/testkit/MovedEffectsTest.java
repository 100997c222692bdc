package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a provider sees when a repair moves a booking from one action to another. */
final class MovedEffectsTest {
  private static final Table LIMITS = Table.of("rules", "limits");
  private static final Field<Long> X = LIMITS.integer("x");
  private static final Table DESKS = Table.of("travel", "desks");
  private static final Field<String> TICKET = DESKS.text("ticket");
  private static final Table SLOTS = Table.of("travel", "slots");

  /** Books the slot, if x is as it says. */
  record Request(String desk, long ifX, String slot, long seats) {}

  record Seats(long seats) {}

  record Booked(String desk, String ticket) {}

  /** Where the second request is made, as seen from the first. */
  enum Twin {
    SAME_KEY,
    OTHER_KEY,
    OTHER_PARTITION
  }

  private static final Endpoint<Request> REQUEST =
      new Endpoint<>("travel", "request", Request.class, "desk");
  private static final Endpoint<Request> ONCE =
      new Endpoint<>("travel", "once", Request.class, "desk");
  private static final Endpoint<Booked> BOOKED =
      new Endpoint<>("travel", "booked", Booked.class, "desk");
  private static final EffectKind<Seats> BOOKING =
      EffectKind.through("provider", "booking", Seats.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(1))
          .searchable()
          .onResult(BOOKED);

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("rules").tables(LIMITS).build(), 1)
              .add(
                  Service.named("travel")
                      .tables(DESKS, SLOTS)
                      .effect(BOOKING)
                      .handler(Handler.of(REQUEST, 1, MovedEffectsTest::request))
                      .handler(Handler.of(ONCE, 1, MovedEffectsTest::once))
                      .handler(Handler.of(BOOKED, 1, MovedEffectsTest::booked).internal())
                      .build(),
                  3),
          Settings.defaults("test"));
  private final Actor agent = unpick.as("agent");
  private final Actor ann = unpick.as("ann");
  private int tickets;

  private static void request(Context context, Request in) {
    if (context.lookUp(LIMITS, "x").get(X) == in.ifX) {
      context.effect("seats", BOOKING, in.slot, new Seats(in.seats));
    }
  }

  private static void once(Context context, Request in) {
    var slot = context.row(SLOTS, in.desk + "/" + in.slot);
    if (context.lookUp(LIMITS, "x").get(X) == in.ifX && !slot.exists()) {
      slot.insert();
      context.effect("seats", BOOKING, in.slot, new Seats(in.seats));
    }
  }

  private static void booked(Context context, Booked in) {
    context.row(DESKS, in.desk).insert().set(TICKET, in.ticket);
  }

  @BeforeEach
  void open() {
    ann.insert(LIMITS, "x", Map.of("x", 10));
    unpick.receivers().behave(BOOKING, this::provider);
  }

  private Outcome provider(Attempt attempt) {
    return Outcome.done(
        attempt.verb() == Attempt.Verb.SEND ? "{\"ticket\":\"T" + ++tickets + "\"}" : "");
  }

  private String desk(Twin twin) {
    Group home = unpick.cluster().partitionOf("travel", "first");
    return twin == Twin.SAME_KEY
        ? "first"
        : IntStream.range(0, 99)
            .mapToObj(n -> "desk" + n)
            .filter(
                key ->
                    unpick.cluster().partitionOf("travel", key).equals(home)
                        == (twin == Twin.OTHER_KEY))
            .findFirst()
            .orElseThrow();
  }

  /** The first request is declined and the second books. Without the agent it is the other way. */
  private void mislead(Twin twin, long rightSeats, long wrongSeats) {
    agent.set(X, "x", 5L);
    ann.call(REQUEST, new Request("first", 10, "B", rightSeats));
    ann.call(REQUEST, new Request(desk(twin), 5, "B", wrongSeats));
  }

  private List<String> seen() {
    return unpick.receivers().log().stream()
        .map(one -> one.verb() + " " + Json.read(one.payload(), Seats.class).seats())
        .toList();
  }

  private long questions() {
    return unpick.cluster().partitions().stream()
        .map(group -> Outbox.reading(group.store(), unpick.cluster().catalog(), group.number()))
        .mapToLong(outbox -> outbox.views().awaitingDecisionCount())
        .sum();
  }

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
    unpick.cluster().partitions().forEach(MovedEffectsTest::upgradeFromReleaseSix);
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

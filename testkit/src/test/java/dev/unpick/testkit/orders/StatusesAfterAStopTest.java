package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Page;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No status claims what a stopped repair only planned. */
final class StatusesAfterAStopTest {
  record Trip(String key, long price) {}

  private static final Endpoint<Trip> BOOK = new Endpoint<>("shop", "book", Trip.class, "key");
  private static final EffectKind<Trip> SEAT = EffectKind.through("rail", "seat", Trip.class);
  private static final EffectKind<Trip> CARD =
      EffectKind.through("cards", "card", Trip.class)
          .reversedBy(sent -> new Trip(sent.key(), -sent.price()));

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .effect(SEAT)
              .effect(CARD)
              .handler(Handler.of(BOOK, 1, StatusesAfterAStopTest::book))
              .build());

  private static void book(Context context, Trip trip) {
    context.effect("card", CARD, trip.key(), trip);
    context.effect("seat", SEAT, trip.key(), trip);
  }

  private List<String> statuses(long repair) {
    return statuses(unpick, repair);
  }

  private static List<String> statuses(TestCluster unpick, long repair) {
    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    return Page.all(page -> operator.outside(repair, EffectFilter.ALL, page)).stream()
        .map(effect -> effect.kind() + " " + effect.status())
        .toList();
  }

  /** Repair 1 refunds a trip, and asks about its seat. Repair 2 would bring the trip back. */
  private RepairView reinstate(long limit, boolean stopsAtOnce) {
    unpick.as("bot").call(BOOK, new Trip("ann", 40));
    unpick.revoke("bot");
    holdRepairs(!stopsAtOnce);
    RepairView plan = unpick.order(new Control.Reinstate(unpick.author(), "bot", false));
    run();
    holdRepairs(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), limit));
    run();
    if (stopsAtOnce) {
      assertThat(unpick.order(new Control.Stop(unpick.author(), plan.id())).state())
          .isEqualTo(RepairView.State.STOPPING);
    }
    holdRepairs(false);
    run();
    return plan;
  }

  private void holdRepairs(boolean held) {
    unpick.cluster().partitions().forEach(partition -> partition.holdRepair(held));
  }

  private void run() {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoppedRepairAndItsTakeBackSendNothing_andAnOpenQuestionStaysOpen(boolean whilePublishing) {
    unpick.stop(reinstate(whilePublishing ? 100 : 0, whilePublishing));
    run();

    assertThat(unpick.receivers().sent(CARD)).extracting(Trip::price).containsExactly(40L, -40L);
    assertThat(List.of(statuses(1), statuses(2), statuses(3)))
        .containsExactly(
            List.of("card compensated", "seat awaiting-decision"),
            List.of("card undone", "seat undone"),
            List.of("card undone", "seat awaiting-decision"));
  }

  @Test
  void aTakeBackDoesNotReExecuteWhatTheReceiverNeverLost() {
    var depot = new Depot();
    var amendment = Depot.change(depot.charge("till", 100), "amount", 200);

    depot.unpick.stop(depot.withhold(() -> depot.plan(null, amendment)));

    assertThat(depot.card()).containsExactly(100L);
    assertThat(statuses(depot.unpick, 2)).containsExactly("card undone");
  }

  @Test
  void anApprovalEndsTheWaitOfWhatNeedsNothingSent() {
    RepairView withheld = reinstate(0, false);
    assertThat(statuses(2)).containsExactly("card pending", "seat pending");

    unpick.apply(withheld);
    run();

    assertThat(statuses(2)).containsExactly("card re-executed", "seat re-executed");
    assertThat(unpick.show(withheld).settled()).isTrue();
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handler that is refused because of the serial number that it drew. */
final class SerialTest {
  record Entry(String show, String guest) {}

  private final Table show = Table.of("hall", "show");
  private final Field<Long> seats = show.integer("seats");
  private final Table ticket = Table.of("hall", "ticket");
  private final Field<Long> number = ticket.integer("number");
  private final Endpoint<Entry> issue = new Endpoint<>("hall", "issue", Entry.class, "show");
  private final Endpoint<Entry> order = new Endpoint<>("hall", "order", Entry.class, "show");
  private final Endpoint<Entry> offer = new Endpoint<>("hall", "offer", Entry.class, "show");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("hall")
              .tables(show, ticket)
              .handler(Handler.of(issue, 1, this::issue))
              .handler(Handler.of(order, 1, (context, in) -> context.call("it", issue, in)))
              .handler(Handler.of(offer, 1, this::offer))
              .build());
  private final Actor ann = unpick.as("ann");

  private void issue(Context context, Entry in) {
    long drawn = context.serial("tickets", "it");
    if (drawn > context.row(show, in.show()).get(seats)) {
      throw new Rejection("Sold out");
    }
    context.row(ticket, in.show() + "/" + in.guest()).insert().set(number, drawn);
  }

  private void offer(Context context, Entry in) {
    if (context.row(show, in.show()).get(seats) > 0) {
      issue(context, in);
    }
  }

  @BeforeEach
  void aBotClosesTheShow() {
    ann.insert(show, "a", Map.of("seats", 2));
    unpick.as("bot").set(seats, "a", 0L);
  }

  /** The first number of a partition is 1 or 2, and its second is 3 or 4. */
  @Test
  void aRejectedCallIsReplayedWithTheNumberThatItDrew() {
    ann.call(order, new Entry("a", "early"));
    ann.set(seats, "a", 100L);
    ann.call(order, new Entry("a", "late"));

    unpick.revoke("bot");

    assertThat(unpick.get(number, "a/early")).isBetween(1L, 2L);
    assertThat(unpick.get(number, "a/late")).isBetween(3L, 4L);
  }

  @Test
  void aReplaysNumberIsRememberedForAsLongAsItsAction() {
    ann.set(seats, "a", 100L);
    for (int guest = 0; guest < 40; guest++) {
      unpick.as("early-bot").set(seats, "a", 0L);
      ann.call(offer, new Entry("a", "early" + guest));
    }
    unpick.revoke("early-bot");
    unpick.advance(Duration.ofDays(20));
    unpick.as("late-bot").set(seats, "a", 0L);
    ann.call(offer, new Entry("a", "late"));
    unpick.revoke("late-bot");
    Long late = unpick.get(number, "a/late");
    assertThat(claims()).hasSize(41);

    passDays(20);

    assertThat(claims()).hasSize(1);
    unpick.reinstate("late-bot");
    unpick.revoke("late-bot");
    assertThat(unpick.get(number, "a/late")).isNotNull().isEqualTo(late);
  }

  private void passDays(int days) {
    unpick.advance(Duration.ofDays(days));
    ann.set(seats, "a", 100L);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
  }

  private List<Store.Entry> claims() {
    Store store = unpick.cluster().partitionOf("hall", "a").store();
    return store.scan(Spaces.SERIALS, new byte[] {'r'}, new byte[] {'s'}, 100);
  }

  @Test
  void aDiscardedPlanLeavesNoGap() {
    ann.call(offer, new Entry("a", "early"));
    ann.set(seats, "a", 100L);

    RepairView plan = unpick.plan("bot");
    ann.call(issue, new Entry("a", "meanwhile"));
    unpick.discard(plan);
    ann.call(issue, new Entry("a", "late"));

    assertThat(unpick.get(number, "a/meanwhile")).isBetween(1L, 2L);
    assertThat(unpick.get(number, "a/late")).isBetween(3L, 4L);
    assertThat(claims()).isEmpty();
  }

  /** With a number that only stands in, the plan takes the show for sold out. */
  @Test
  void aPlanTakesItsNumbersWhenItIsApplied() {
    ann.set(seats, "a", 100L);
    unpick.as("late-bot").set(seats, "a", 0L);
    ann.call(offer, new Entry("a", "early"));
    ann.set(seats, "a", 100L);

    RepairView plan = unpick.plan("late-bot");
    ann.call(issue, new Entry("a", "meanwhile"));
    unpick.cluster().groups().forEach(Group::restart);
    unpick.apply(plan);

    assertThat(unpick.get(number, "a/meanwhile")).isBetween(1L, 2L);
    assertThat(unpick.get(number, "a/early")).isBetween(3L, 4L);
    assertThat(unpick.decisions()).isEmpty();
  }

  @Test
  void aRequestThatStaysRefusedTakesNoNumberInARepair() {
    assertThatThrownBy(() -> ann.call(issue, new Entry("a", "early"))).hasMessageContaining("Sold");
    unpick.revoke("bot");
    ann.call(issue, new Entry("a", "late"));

    assertThat(unpick.get(number, "a/late")).isBetween(1L, 2L);
  }

  @Test
  void aRefusedRequestLeavesNoGap() {
    assertThatThrownBy(() -> ann.call(issue, new Entry("a", "early"))).hasMessageContaining("Sold");
    ann.set(seats, "a", 100L);
    ann.call(issue, new Entry("a", "late"));

    assertThat(unpick.get(number, "a/late")).isBetween(1L, 2L);
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Sources;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hall sells seats for a show, and it and an agency each work a quota out from the other's. */
final class WhatRepairsLeaveTest {
  record Party(String show, long size) {}

  private static final Party PAIR = new Party("a", 2);

  private final Table show = Table.of("hall", "show");
  private final Field<Long> seats = show.integer("seats");
  private final Field<Long> quota = show.integer("quota");
  private final Field<Long> bill = show.integer("bill");
  private final Field<Long> guests = show.integer("guests");
  private final Field<Long> ticket = show.integer("ticket");
  private final Table guest = Table.scannable("hall", "guest");
  private final Table listing = Table.of("agency", "listing");
  private final Field<Long> share = listing.integer("share");
  private final Endpoint<Party> book = new Endpoint<>("hall", "book", Party.class, "show");
  private final Endpoint<Party> offer = new Endpoint<>("hall", "offer", Party.class, "show");
  private final Endpoint<Party> count = new Endpoint<>("hall", "count", Party.class, "show");
  private final Endpoint<Party> pull = new Endpoint<>("hall", "pull", Party.class, "show");
  private final Endpoint<Party> allot = new Endpoint<>("hall", "allot", Party.class, "show");
  private final Endpoint<Party> list = new Endpoint<>("agency", "list", Party.class, "show");
  private final TestCluster unpick =
      TestCluster.of(new Catalog().add(hall(1, 1), 1).add(agency(), 1), Settings.defaults("test"));
  private final Actor ann = unpick.as("ann");

  private Service hall(int version, long price) {
    return Service.named("hall")
        .tables(show, guest)
        .handler(Handler.of(book, version, (context, in) -> book(context, in, price)))
        .handler(Handler.of(offer, 1, this::offer))
        .handler(Handler.of(count, 1, this::count))
        .handler(Handler.of(pull, 1, this::pull))
        .handler(Handler.of(allot, 1, this::allot))
        .build();
  }

  private Service agency() {
    return Service.named("agency").tables(listing).handler(Handler.of(list, 1, this::list)).build();
  }

  private void book(Context context, Party in, long price) {
    if (context.row(show, in.show()).get(seats) < in.size()) {
      throw new Rejection("Sold out");
    }
    context.row(show, in.show()).set(bill, price * in.size());
  }

  private void offer(Context context, Party in) {
    if (context.row(show, in.show()).get(seats) >= in.size()
        && context.lookUp(listing, in.show()).get(share) >= in.size()) {
      context.row(show, in.show()).set(ticket, context.serial("tickets", "it"));
    }
  }

  private void count(Context context, Party in) {
    long found = context.scan(guest, in.show() + "/", 10).size();
    context.row(show, in.show()).set(guests, found);
  }

  private void pull(Context context, Party in) {
    context.row(show, in.show()).set(quota, context.lookUp(listing, in.show()).get(share));
  }

  private void allot(Context context, Party in) {
    context.row(show, in.show()).set(seats, context.row(show, in.show()).get(quota));
  }

  private void list(Context context, Party in) {
    context.row(listing, in.show()).set(share, context.lookUp(show, in.show()).get(quota));
  }

  private void passTheQuotaAround(int times) {
    for (int time = 0; time < times; time++) {
      ann.call(list, PAIR);
      ann.call(pull, PAIR);
    }
  }

  @BeforeEach
  void aShowHasSeatsAndNoQuota() {
    ann.insert(show, "a", Map.of("seats", 10, "quota", 0));
    ann.insert(listing, "a", Map.of("share", 0));
  }

  /** Its client was told no, and has booked again. The record is the same if it has given up. */
  @Test
  void aRequestRejectedOnAWrongValueIsReported_andNotCarriedOutASecondTime() {
    unpick.as("bot").set(seats, "a", 0L);
    assertThatThrownBy(() -> ann.call(book, PAIR)).hasMessageContaining("Sold out");
    ann.insert(show, "b", Map.of("seats", 10));
    ann.call(book, new Party("b", 2));

    unpick.revoke("bot");

    assertThat(unpick.get(bill, "a")).isNull();
    assertThat(unpick.revised().values())
        .filteredOn(action -> action.standing().wouldSucceed())
        .extracting(action -> action.action().run().input())
        .containsExactly(Json.write(PAIR));
  }

  @Test
  void aPatchReachesAKeptActionWhoseAuthorCitedAWrongValue() {
    unpick.as("bot").set(quota, "a", 5L);
    ann.read(quota, "a");
    ann.call(book, PAIR);
    unpick.revoke("bot");
    unpick.decide(unpick.decisions().getFirst().keep());
    ann.insert(show, "b", Map.of("seats", 10));
    ann.call(book, new Party("b", 2));
    unpick.deploy(hall(2, 100), agency());

    unpick.patch(book, 1, 2);

    assertThat(unpick.get(bill, "b")).isEqualTo(200);
    assertThat(unpick.get(bill, "a")).isEqualTo(200);
    assertThat(unpick.decisions()).as("its keep was of other results").hasSize(1);
  }

  @Test
  void whyLeadsFromAScanToWhoDeletedARow() {
    unpick.as("bob").insert(guest, "a/bob", Map.of());
    unpick.as("cat").insert(guest, "a/cat", Map.of());
    unpick.as("bot").delete(guest, "a/cat");
    ann.call(count, PAIR);

    List<String> behind =
        unpick
            .cluster()
            .inspector(Viewer.operator("operator"))
            .sources(new CellName("hall", "show", "a", "guests"))
            .principals()
            .stream()
            .map(Sources.Principal::name)
            .toList();

    assertThat(behind).containsExactly("ann", "bob", "bot", "cat");
  }

  /** The offer's replay learns of the right seats before it learns of the right share. */
  private @Nullable Long firstTicketAfter(Runnable repair) {
    unpick.as("bot").set(seats, "a", 0L);
    unpick.as("bot").set(quota, "a", 5L);
    passTheQuotaAround(3);
    ann.call(offer, PAIR);

    repair.run();

    assertThat(unpick.get(ticket, "a")).isNull();
    ann.set(share, "a", 5L);
    ann.call(offer, PAIR);
    return unpick.get(ticket, "a");
  }

  @Test
  void aRepairThatIsPlannedFirstLeavesNoGapInSerialNumbers() {
    assertThat(firstTicketAfter(() -> unpick.apply(unpick.plan("bot")))).isEqualTo(1);
  }

  @Test
  void norDoesOneThatIsAppliedAtOnce() {
    Long first = firstTicketAfter(() -> unpick.revoke("bot"));

    assertThat(first).isNotNull();
    KnownBug.stillBreaks(() -> assertThat(first).isEqualTo(1));
  }

  /** The seats are soon redrafted, and the quota's long history keeps the repair going. */
  @Test
  void aRequestThatItsHandlerRejectsDoesNotWaitForTheRepair() {
    unpick.as("bot").set(seats, "a", 0L);
    unpick.as("bot").set(quota, "a", 1L);
    passTheQuotaAround(300);
    RepairView repair = startASlowRepair();
    assertThat(tryBooking(0)).isInstanceOf(Reply.Done.class);

    Instant start = unpick.now();
    Reply reply = bookAPair();
    Duration waited = Duration.between(start, unpick.now());

    assertThat(reply).isInstanceOf(Reply.Done.class);
    KnownBug.stillBreaks(() -> assertThat(waited).isLessThan(Duration.ofSeconds(1)));
    unpick.await(repair, RepairView.State.DONE);
    assertThat(unpick.get(bill, "a")).isEqualTo(2);
    assertThat(unpick.get(quota, "a")).isZero();
  }

  /** For most of the repair, the draft has nine seats. */
  @Test
  void unlessWhatItReadsHangsOnTheEndOfTheRepair() {
    unpick.as("bot").set(quota, "a", 9L);
    passTheQuotaAround(100);
    ann.call(allot, PAIR);
    unpick.as("bot").set(seats, "a", 0L);
    startASlowRepair();

    assertThat(bookAPair())
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem()).isEqualTo(Problem.REJECTED));
  }

  private RepairView startASlowRepair() {
    Group agency = unpick.cluster().partitionOf("agency", "a");
    agency.holdRepair(true);
    unpick.cluster().timeline().after(10_000_000, () -> agency.holdRepair(false));
    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    assertThat(unpick.show(repair).state()).isNotEqualTo(RepairView.State.DONE);
    return repair;
  }

  private Reply bookAPair() {
    Reply reply = tryBooking(2);
    while (reply instanceof Reply.Refused refusal && refusal.problem() == Problem.UNDER_REPAIR) {
      unpick.cluster().timeline().runFor(Duration.ofMillis(100));
      reply = tryBooking(2);
    }
    return reply;
  }

  private Reply tryBooking(long size) {
    String input = Json.write(new Party("a", size));
    var request = new Command.Invoke(Caller.of("till"), "book-" + size, "book", input, List.of());
    return unpick.cluster().call(unpick.cluster().partitionOf("hall", "a"), request);
  }
}

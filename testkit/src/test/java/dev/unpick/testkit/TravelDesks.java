package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Desks on three partitions that book seats with a provider, as a rule tells them. */
abstract class TravelDesks {
  private static final Table LIMITS = Table.of("rules", "limits");
  static final Field<Long> X = LIMITS.integer("x");
  private static final Table DESKS = Table.of("travel", "desks");
  static final Field<String> TICKET = DESKS.text("ticket");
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

  static final Endpoint<Request> REQUEST =
      new Endpoint<>("travel", "request", Request.class, "desk");
  static final Endpoint<Request> ONCE = new Endpoint<>("travel", "once", Request.class, "desk");
  private static final Endpoint<Booked> BOOKED =
      new Endpoint<>("travel", "booked", Booked.class, "desk");
  static final EffectKind<Seats> BOOKING =
      EffectKind.through("provider", "booking", Seats.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(1))
          .searchable()
          .onResult(BOOKED);

  final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("rules").tables(LIMITS).build(), 1)
              .add(
                  Service.named("travel")
                      .tables(DESKS, SLOTS)
                      .effect(BOOKING)
                      .handler(Handler.of(REQUEST, 1, TravelDesks::request))
                      .handler(Handler.of(ONCE, 1, TravelDesks::once))
                      .handler(Handler.of(BOOKED, 1, TravelDesks::booked).internal())
                      .build(),
                  3),
          Settings.defaults("test"));
  final Actor agent = unpick.as("agent");
  final Actor ann = unpick.as("ann");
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

  Outcome provider(Attempt attempt) {
    return Outcome.done(
        attempt.verb() == Attempt.Verb.SEND ? "{\"ticket\":\"T" + ++tickets + "\"}" : "");
  }

  String desk(Twin twin) {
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
  void mislead(Twin twin, long rightSeats, long wrongSeats) {
    agent.set(X, "x", 5L);
    ann.call(REQUEST, new Request("first", 10, "B", rightSeats));
    ann.call(REQUEST, new Request(desk(twin), 5, "B", wrongSeats));
  }

  List<String> seen() {
    return unpick.receivers().log().stream()
        .map(one -> one.verb() + " " + Json.read(one.payload(), Seats.class).seats())
        .toList();
  }

  long questions() {
    return unpick.cluster().partitions().stream()
        .map(group -> Outbox.reading(group.store(), unpick.cluster().catalog(), group.number()))
        .mapToLong(outbox -> outbox.views().awaitingDecisionCount())
        .sum();
  }
}

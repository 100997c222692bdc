package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replays make two calls to a fact, swap them, withdraw them and make them again. */
final class MovedKeepsTest {
  record In(String key, String stops) {}

  private static final Table LOGS = Table.of("depot", "logs");
  private static final Field<Boolean> HOLIDAY = LOGS.flag("holiday");
  private static final Endpoint<In> TOUR = new Endpoint<>("depot", "tour", In.class, "key");
  private static final Endpoint<In> STOP = new Endpoint<>("depot", "stop", In.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("depot")
              .tables(LOGS)
              .handler(Handler.of(TOUR, 1, MovedKeepsTest::tour))
              .handler(Handler.of(STOP, 1, MovedKeepsTest::stop).fact())
              .build());

  private static void tour(Context context, In in) {
    in.stops.chars().forEach(it -> context.call("at" + it, STOP, new In("log", "")));
  }

  private static void stop(Context context, In in) {
    context.row(LOGS, in.key).upsert().set(HOLIDAY, context.lookUp(LOGS, "holiday").exists());
  }

  private void reroute(ActionId tour, String stops) {
    unpick.amend(Amendment.replace(tour, Json.MAPPER.createObjectNode().put("stops", stops)));
  }

  @Test
  void aKeepOfNoResultsHoldsThroughAllOfThat() {
    ActionId tour = unpick.as("ann").call(TOUR, new In("van", "")).action();
    reroute(tour, "ab");
    List<String> both = unpick.decisions().stream().map(it -> it.action().toString()).toList();
    assertThat(both).hasSize(2);
    unpick
        .cluster()
        .inspector(Viewer.operator("olga"))
        .decide(DecisionOrder.of("keep", "No", both));
    unpick.advance(Duration.ofSeconds(3));

    for (String stops : List.of("ba", "", "ba")) {
      reroute(tour, stops);
      assertThat(unpick.decisions()).isEmpty();
    }
  }
}

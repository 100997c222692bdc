package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A handler follows a list of ten rows, each of which names the next. */
final class LookAheadTest {
  record At(String key) {}

  private static final int LINKS = 10;
  private static final int MAP = 1;
  private static final int WALKER = 2;
  private static final long COMMIT_MICROS = 20_000;

  private final Table stops = Table.of("map", "stops");
  private final Field<String> next = stops.text("next");
  private final Endpoint<At> walk = new Endpoint<>("walker", "walk", At.class, "key");
  private final Endpoint<At> close = new Endpoint<>("map", "close", At.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("map")
                      .tables(stops)
                      .handler(
                          Handler.of(
                              close, 1, (context, in) -> context.row(stops, in.key).clear(next)))
                      .build(),
                  1)
              .add(
                  Service.named("walker").handler(Handler.answering(walk, 1, this::walk)).build(),
                  1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();
  private final List<Reply> replies = new ArrayList<>();

  LookAheadTest() {
    for (int stop = 0; stop < LINKS; stop++) {
      unpick.as("ann").insert(stops, "s" + stop, Map.of("next", "s" + (stop + 1)));
    }
    unpick.as("ann").insert(stops, "s" + LINKS, Map.of());
    unpick.as("ann").call(walk, new At("s0")); // It is now known to chain.
  }

  private At walk(Context context, At from) {
    String stop = from.key;
    while (context.lookUp(stops, stop).find(next).isPresent()) {
      stop = context.lookUp(stops, stop).get(next);
    }
    return new At(stop);
  }

  private void submit(int group, Endpoint<At> endpoint, String key) {
    var command =
        new Command.Invoke(
            Caller.of("bob"), "", endpoint.name(), Json.write(new At(key)), List.of());
    cluster.group(group).submit(command, group == WALKER ? replies::add : _ -> {});
  }

  private void assertWalkedToTheEnd() {
    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(
            Reply.Done.class,
            done -> assertThat(Json.read(done.answer(), At.class).key).isEqualTo("s" + LINKS));
  }

  @Test
  void aChainOfLookUpsWaitsForAFewCommitsAndNotForOneEach() {
    cluster.setConditions(
        new Conditions() {
          @Override
          public long commitDelay(int group) {
            return COMMIT_MICROS;
          }
        });

    submit(WALKER, walk, "s0");
    cluster.timeline().runFor(Duration.ofNanos(5 * COMMIT_MICROS * 1000));

    assertWalkedToTheEnd();
  }

  @Test
  void aPreviewOfAWriteThatIsThenLostChangesNothing() {
    cluster.group(MAP).holdCommits(true);
    submit(MAP, close, "s3");
    submit(WALKER, walk, "s0");
    cluster.timeline().runFor(Duration.ofMillis(100));
    assertThat(replies).isEmpty();

    cluster.group(MAP).stop(0);
    cluster.group(MAP).holdCommits(false);
    cluster.group(MAP).start();
    cluster.timeline().runFor(Duration.ofSeconds(1));

    assertWalkedToTheEnd();
  }
}

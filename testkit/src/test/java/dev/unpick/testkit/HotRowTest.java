package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two services that each work a row out from the other's, for as long as there are requests. */
final class HotRowTest {
  record Step(String key) {}

  private final List<Field<Long>> values =
      Stream.of("a", "b").map(name -> Table.of(name, "cell").integer("value")).toList();
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(service(0), 1).add(service(1), 1), Settings.defaults("test"));
  private int steps;

  private Endpoint<Step> step(int side) {
    return new Endpoint<>(values.get(side).table().service(), "step", Step.class, "key");
  }

  private Service service(int side) {
    Field<Long> own = values.get(side);
    Field<Long> other = values.get(1 - side);
    return Service.named(own.table().service())
        .tables(own.table())
        .handler(
            Handler.of(
                step(side),
                1,
                (context, in) ->
                    context
                        .row(own.table(), in.key())
                        .set(own, context.lookUp(other.table(), in.key()).get(other) + 1)))
        .build();
  }

  /** Returns how long the write had to be tried. */
  private Duration step() {
    Instant start = unpick.now();
    int side = ++steps % 2;
    var request =
        new Command.Invoke(
            Caller.of("till"), "step-" + steps, "step", Json.write(new Step("hot")), List.of());
    while (unpick.cluster().call(unpick.cluster().partitions().get(side), request)
        instanceof Reply.Refused) {
      unpick.cluster().timeline().runFor(Duration.ofMillis(100));
    }
    return Duration.between(start, unpick.now());
  }

  @Test
  void aRepairOfTheirLongHistoryHoldsUpNoWriteForLong() {
    values.forEach(value -> unpick.as("ann").insert(value.table(), "hot", Map.of("value", 0)));
    unpick.as("bot").set(values.getFirst(), "hot", 1_000_000L);
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long commitDelay(int group) {
                return 20_000;
              }
            });
    while (steps < 600) {
      step();
    }

    RepairView repair = unpick.startRevoking("bot");
    var waits = new ArrayList<Duration>();
    while (unpick.show(repair).state() != RepairView.State.DONE) {
      waits.add(step());
    }

    assertThat(unpick.get(values.get(steps % 2), "hot")).isEqualTo(steps);
    assertThat(Collections.max(waits)).isLessThan(Duration.ofSeconds(5));
  }
}

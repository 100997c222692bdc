package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence's name can be another in each run, so that nothing can be set aside under it. */
final class MovingSequencesTest {
  record Order(String till, String namedBy) {}

  private final Endpoint<Order> order = new Endpoint<>("shop", "order", Order.class, "till");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("shop").handler(Handler.of(order, 1, this::order)).build(), 1),
          Settings.defaults("test"));
  private final Group shop = unpick.cluster().group(1);
  private final List<Run.Serial> lines = new ArrayList<>();
  private int runs;

  MovingSequencesTest() {
    unpick
        .cluster()
        .onCommit(
            (_, batch) ->
                batch.records().stream()
                    .flatMap(it -> HistoryCodec.ACTION.decode(it.bytes()).run().serials().stream())
                    .filter(serial -> serial.sequence().startsWith("lines"))
                    .forEach(lines::add));
  }

  private void order(Context on, Order order) {
    runs++;
    String name =
        switch (order.namedBy) {
          case "id" -> "" + on.id("order");
          case "serial" -> "" + on.serial("orders", "order");
          default -> order.namedBy;
        };
    on.serial("lines/" + name, "first");
    on.serial("lines/" + name, "second");
  }

  private Command command(String namedBy) {
    String input = Json.write(new Order("front", namedBy));
    return new Command.Invoke(Caller.of("ann"), "", "order", input, List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "serial"})
  void itsActionsAreServedInAFewRuns(String namedBy) {
    for (int count = 0; count < 100; count++) {
      shop.submit(command(namedBy), _ -> {});
    }
    unpick.advance(Duration.ofSeconds(1));

    assertThat(lines).hasSize(200).allMatch(serial -> serial.number() <= 2);
    assertThat(runs).as("three tries, each run twice to find caches").isLessThanOrEqualTo(600);
  }

  @Test
  void andStillNoNumberIsIssuedTwice() {
    unpick.as("ann").call(order, new Order("front", "id"));

    Group.StrayLog stray = shop.strand(Duration.ofMinutes(1));
    shop.submitToDeposed(command("today"), _ -> {});
    shop.submit(command("today"), _ -> {});
    unpick.advance(Duration.ofSeconds(1));
    shop.resumeFrom(stray.point());
    stray.commitTheRest();

    assertThat(lines).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void aSequenceThatIsNotInUseSkipsNothingAtAFailoverAmidThem() {
    unpick.as("ann").call(order, new Order("front", "quiet"));
    unpick.advance(Duration.ofSeconds(7));
    for (int count = 0; count < 2; count++) {
      shop.restart();
      unpick.as("ann").call(order, new Order("front", "id"));
    }
    unpick.as("ann").call(order, new Order("front", "id"));
    shop.restart();

    unpick.as("ann").call(order, new Order("front", "quiet"));

    assertThat(lines)
        .filteredOn(it -> it.sequence().equals("lines/quiet"))
        .extracting(Run.Serial::number)
        .containsExactly(1L, 2L, 3L, 4L);
  }
}

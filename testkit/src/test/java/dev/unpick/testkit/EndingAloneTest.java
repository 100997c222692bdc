package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.view.DecisionFilter;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A resume cuts a repair off that has published a part, and waits for a counter's value. */
final class EndingAloneTest extends SlowRepair {
  static IntStream batches() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("batches")
  void anEarlierDecisionStaysListed(int batches) {
    unpick.as("second").call(BILL, new In("jam", 1));
    unpick.as("first").call(MOVE, new In("tea", 1));
    unpick.as("second").call(MOVE, new In("tea", 1));
    Actor ann = unpick.as("ann");
    unpick.as("second").call(MOVE, new In("tea", -1));
    ann.read(STOCK, "tea");
    ann.call(BILL, new In("tea", 11));
    unpick.revoke("first");
    Group bank = cluster.group(BANK);
    Group.Point start = bank.point();
    unpick.revoke("second");

    bank.resumeFrom(
        new Group.Point(Math.min(start.batches() + batches, bank.point().batches()), start.term()));
    bank.start();
    unpick.advance(Duration.ofSeconds(6));

    assertThat(cluster.inspector(Viewer.operator("operator")).decisionGroups(DecisionFilter.OPEN))
        .hasSize(1);
  }
}

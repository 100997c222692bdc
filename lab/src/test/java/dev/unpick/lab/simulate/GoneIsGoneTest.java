package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Erasure;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A run with erasures fills the stores' tables. Then every key is erased, and once that is gone, no
 * byte of any store may spell one. So a new table that keeps keys for ever is found unasked.
 */
final class GoneIsGoneTest {
  /** No other bytes look like it. */
  private static final String PREFIX = "secret";

  /** More than any application has. */
  private static final int KEYS = 32;

  private static final int MOST_DAYS = 120;

  static LongStream seeds() {
    long first = Long.getLong("goneFrom", 1);
    return LongStream.range(first, first + Long.getLong("goneSeeds", 12));
  }

  @AfterEach
  void useTheUsualKeys() {
    Blueprint.KEY_PREFIX.remove();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noStoreHasAKeyOnceItsErasureIsGone(long seed) {
    Blueprint.KEY_PREFIX.set(PREFIX);
    MemoryCluster cluster = play(seed);
    TestCluster unpick = TestCluster.of(cluster);
    assertThat(unpick.placesOf(PREFIX)).isNotEmpty();

    List<String> services = cluster.catalog().services().stream().map(Deployment::name).toList();
    String[] keys = IntStream.range(0, KEYS).mapToObj(it -> PREFIX + it).toArray(String[]::new);
    long id = unpick.startErasing(services, keys).id();
    for (int day = 0; day < MOST_DAYS && unpick.erasure(id).state() != Erasure.State.GONE; day++) {
      clearInbox(unpick);
      unpick.advanceTo(cluster.timeline().now() + TimeUnit.DAYS.toMicros(1));
    }
    assertThat(unpick.erasure(id)).returns(Erasure.State.GONE, Erasure::state);
    // What an operator has typed into a revocation is kept, as the manual says.
    assertThat(unpick.placesOf(PREFIX)).isSubsetOf(unpick.placesOf("\"keyPrefix\":\"" + PREFIX));
  }

  private static MemoryCluster play(long seed) {
    var dice = new Dice(seed, "with erasures");
    var run = new Simulation(seed, Feature.withErasures(Simulation.runsOf(seed).getFirst(), dice));
    var _ = run.run();
    return run.cluster();
  }

  /** Open decisions, questions and approvals hold history back. */
  private static void clearInbox(TestCluster unpick) {
    var inspector = unpick.cluster().inspector(Viewer.operator(Desk.OPERATOR));
    unpick.questions().forEach(unpick::close);
    unpick.repairs().stream()
        .filter(it -> it.state() == RepairView.State.NEEDS_APPROVAL)
        .forEach(unpick::apply);
    // Each answer may change the other groups.
    for (int left = inspector.decisionGroups(DecisionFilter.OPEN).size(); left > 0; left--) {
      unpick.settle();
      for (DecisionGroup group :
          inspector.decisionGroups(DecisionFilter.OPEN).stream().limit(1).toList()) {
        String choice = group.outside() ? "leave" : "keep";
        var _ =
            inspector.decide(
                DecisionOrder.ofGroup(choice, "test", group.id()).asSeen(group.seen()));
      }
    }
  }
}

package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.Archive;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions lose any part of a few repairs, and end as they would have without that. */
final class SetbackTest {
  /** Numbers that are drawn again and receivers' answers may rightly differ, so they are out. */
  private static final Set<Feature> ALLOWED =
      EnumSet.of(
          Feature.CALLS,
          Feature.LOOK_UPS,
          Feature.COUNTERS,
          Feature.SCANS,
          Feature.DELETES,
          Feature.REJECTIONS,
          Feature.FAILURES,
          Feature.FACTS,
          Feature.RECEIPTS,
          Feature.DECISIONS,
          Feature.REINSTATEMENT,
          Feature.TIME_RANGES,
          Feature.SLOW_LINKS,
          Feature.REORDERING,
          Feature.AMENDMENTS,
          Feature.UPSERTS_AND_QUERIES,
          Feature.REORDERED_CALLS);

  static LongStream seeds() {
    long first = Long.getLong("first", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(longs = 1159) // An action has kept only the first of one repair's two amendments.
  void rowsAndStatusesEndAsWithoutTheLoss(long seed) {
    boolean manyRepairs = seed % 2 == 1;
    assertLossLeavesNoTrace(seed, manyRepairs, ALLOWED);
  }

  @Test
  void noQuestionRestsOnAValueFromALostRepair() {
    assertLossLeavesNoTrace(565, true, allowedBut(Set.of(Feature.COUNTERS)));
  }

  /**
   * Only who is revoked outlasts the coordinator's record, in a partition that has lost nothing.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  @ValueSource(longs = {32, 47, 73, 80, 181}) // Few seeds take over a lagging partition first.
  void alsoIfTheCoordinatorGoesBackToo(long seed) {
    Set<Feature> features = allowedBut(Set.of(Feature.DECISIONS, Feature.AMENDMENTS));
    var lossless = new Story(seed, true, features);
    var lossy = new Story(seed, true, features);

    lossy.goBackWithTheCoordinator();

    assertSameEnds(lossless, lossy);
  }

  private static Set<Feature> allowedBut(Set<Feature> excluded) {
    Set<Feature> features = EnumSet.copyOf(ALLOWED);
    features.removeAll(excluded);
    return features;
  }

  private static void assertLossLeavesNoTrace(
      long seed, boolean manyRepairs, Set<Feature> allowed) {
    var lossless = new Story(seed, manyRepairs, allowed);
    var lossy = new Story(seed, manyRepairs, allowed);

    lossy.goBack();

    assertSameEnds(lossless, lossy);
  }

  private static void assertSameEnds(Story lossless, Story lossy) {
    Map<String, Object> right = lossless.end();
    Map<String, Object> found = lossy.end();
    var names = new TreeSet<>(right.keySet());
    names.addAll(found.keySet());
    assertThat(names)
        .filteredOn(name -> !Objects.equals(right.get(name), found.get(name)))
        .map(name -> name + " is " + found.get(name) + ", not " + right.get(name))
        .as("%s", lossy.repairs)
        .isEmpty();
  }

  /** Traffic, a pause, and orders. The last repair is left at any stage. */
  private static final class Story {
    private final Dice dice;
    private final MemoryCluster cluster;
    private final Repairs repairs;
    private final Operator operator;
    private final Map<Integer, List<Group.Point>> points = new HashMap<>();

    Story(long seed, boolean manyRepairs, Set<Feature> allowed) {
      dice = new Dice(seed, "setback");
      Set<Feature> features = Feature.draw(new Dice(seed, "features"));
      features.retainAll(allowed);
      var application = new Application(new Dice(seed, "application"), features);
      Settings usual = Settings.defaults("simulation");
      int slice = dice.oneOf(1, 2, 8, usual.sliceSteps());
      cluster =
          MemoryCluster.start(
              application.releases().getFirst(),
              new Settings(
                  usual.cluster(), usual.retention(), usual.cacheEntries(), slice, () -> {}));
      repairs = new Repairs(cluster);
      var weather = new Weather(new Dice(seed, "weather"), features, cluster);
      cluster.setConditions(weather);
      var clients = new Clients(new Dice(seed, "clients"), features, application, cluster, _ -> {});
      var orders =
          new OrdersAreAsGiven(
              cluster.inspector(Viewer.operator(Desk.OPERATOR)),
              new Replicas(application.catalog()),
              repairs,
              _ -> false);
      operator =
          new Operator(
              new Dice(seed, "operator"),
              features,
              cluster,
              repairs,
              new Desk(new Dice(seed, "desk"), features, cluster, orders),
              _ -> {});
      clients.seed();
      clients.start();
      cluster.timeline().runFor(Duration.ofMillis(300));
      clients.stop();
      cluster.timeline().runFor(Duration.ofSeconds(2));
      cluster.settle();
      cluster.groups().forEach(group -> note(group.number()));
      cluster.onCommit(
          (group, batch) -> {
            note(group);
            if (group == Catalog.COORDINATOR) {
              repairs.committed(batch);
            }
          });
      weather.worsen();
      for (int left = dice.between(1, 4); left > 0; left--) {
        comeToRest();
        if (!manyRepairs) {
          points.clear();
          cluster.partitions().forEach(group -> note(group.number()));
        }
        operator.giveAnyOrder();
      }
      while (operator.waiting() > 0) {
        cluster.timeline().runFor(Duration.ofMillis(1));
      }
      cluster.timeline().runFor(Duration.ofMillis(dice.oneOf(10, 30, 100, 2000)));
    }

    private void note(int group) {
      points.computeIfAbsent(group, _ -> new ArrayList<>()).add(cluster.group(group).point());
    }

    void goBack() {
      List<Group> lost = new ArrayList<>(cluster.partitions());
      Group certain = dice.pick(lost);
      lost.removeIf(group -> group != certain && dice.percent(50));
      lost.forEach(group -> group.goBackTo(dice.pick(points.get(group.number()))));
      if (dice.percent(50)) {
        cluster.coordinator().restart();
      }
      for (Group group : lost) {
        cluster.timeline().runFor(Duration.ofMillis(dice.oneOf(0, 5, 300)));
        group.start();
      }
      for (int left = dice.below(3); left > 0; left--) {
        cluster.timeline().runFor(Duration.ofMillis(dice.below(30)));
        dice.pick(cluster.groups()).restart();
      }
    }

    void goBackWithTheCoordinator() {
      comeToRest();
      var groups = new ArrayList<>(cluster.groups());
      Group survivor = dice.pick(cluster.partitions());
      for (Group group : groups) {
        group.stop(0);
        if (group == cluster.coordinator() || (group != survivor && dice.percent(70))) {
          group.goBackTo(dice.pick(points.get(group.number())));
        }
      }
      repairs.wentBack();
      while (!groups.isEmpty()) {
        cluster.timeline().runFor(Duration.ofMillis(dice.oneOf(0, 5, 300)));
        groups.remove(dice.below(groups.size())).start();
      }
      cluster.timeline().runFor(Duration.ofSeconds(5));
    }

    private void comeToRest() {
      int polls = 0;
      do {
        assertThat(polls++).as("polls of %s", repairs).isLessThan(200);
        operator.approveEverything();
        cluster.timeline().runFor(Duration.ofMillis(300));
      } while (operator.waiting() > 0 || repairs.all().stream().anyMatch(Repairs.Life::isOpen));
    }

    Map<String, Object> end() {
      cluster.timeline().runFor(Duration.ofSeconds(2));
      comeToRest();
      cluster.settle();
      var state = new TreeMap<String, Object>();
      for (Group group : cluster.partitions()) {
        var archive = new Archive(group.store());
        archive.forEachRow((row, cells) -> state.put(group + " " + row, cells));
        archive.forEachRevised(
            each -> {
              Revision standing = each.standing();
              if (standing.awaitsDecision()) {
                state.put(group + " asks about " + each.action().position(), true);
              }
            });
      }
      return state;
    }
  }
}

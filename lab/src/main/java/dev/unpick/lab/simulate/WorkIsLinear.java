package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.Blueprint.Job;
import dev.unpick.lab.simulate.WorkMeter.Work;
import dev.unpick.model.Catalog;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A repair's work follows its closure. One seed's application plays a history, the same one eight
 * times as long, and the same one among unrelated rows. Each time its agent is revoked, in calm
 * weather. An ordinary run is too short to tell a square from a line.
 */
final class WorkIsLinear {
  private static final int PERCENT_OF_SEEDS = 5;
  private static final int REQUESTS = 100;
  private static final int GROWTH = 8;

  /** A square would make a unit of the closure {@link #GROWTH} times as dear. */
  private static final int TOLERANCE = 3;

  private static final String AGENT = Clients.SUSPECTS.getFirst();

  /** A repair's work, and what the actions that it revised read, wrote and sent. */
  private record Cost(Work work, long closure) {
    boolean isDearerThan(Cost other, int factor) {
      return work.operations() * other.closure > factor * other.work.operations() * closure
          || work.logBytes() * other.closure > factor * other.work.logBytes() * closure;
    }
  }

  private final long seed;
  private final Set<Feature> features;

  private WorkIsLinear(long seed, Set<Feature> features) {
    this.seed = seed;
    this.features = features;
  }

  static void checkSome(long seed, Set<Feature> features) {
    if (new Dice(seed, "growth").percent(PERCENT_OF_SEEDS)) {
      check(seed, features);
    }
  }

  static void check(long seed, Set<Feature> features) {
    var checker = new WorkIsLinear(seed, features);
    Cost small = checker.repair(REQUESTS, 0);
    require(checker.repair(GROWTH * REQUESTS, 0), small, "a longer history");
    require(checker.repair(REQUESTS, GROWTH), small, "unrelated rows");
  }

  private static void require(Cost cost, Cost small, String difference) {
    if (cost.isDearerThan(small, TOLERANCE)) {
      throw new Violation(WorkIsLinear.class, small + " became " + cost + " with " + difference);
    }
  }

  private Cost repair(int requests, int unrelatedEach) {
    var application = new Application(new Dice(seed, "application"), features);
    var backlog = new Backlog(new Dice(seed, "backlog"), requests);
    Catalog catalog = application.catalog();
    catalog.add(Backlog.service(), 2);
    var meter = new WorkMeter(catalog);
    TestCluster unpick = meter.unpick();

    var dice = new Dice(seed, "growing traffic");
    for (Blueprint service : application.blueprints()) {
      for (int key = 0; key < application.keys(); key++) {
        call(unpick, Clients.STAFF, service.seed, new Job(Blueprint.key(key), 1, 0));
      }
    }
    for (int request = 0; request < requests; request++) {
      Blueprint service = dice.pick(application.blueprints());
      String key = Blueprint.key(dice.skewed(application.keys()));
      var job = new Job(key, dice.below(Blueprint.VALUES), dice.below(3));
      call(unpick, dice.percent(25) ? AGENT : Clients.STAFF, dice.pick(service.jobs), job);
      backlog.play(unpick, request, AGENT);
      for (int other = 0; other < unrelatedEach; other++) {
        call(unpick, Clients.STAFF, service.seed, new Job("other" + request + "-" + other, 1, 0));
      }
    }
    Work work = meter.revoke(AGENT);
    return new Cost(work, unpick.revised().values().stream().mapToLong(WorkIsLinear::size).sum());
  }

  private static void call(TestCluster unpick, String principal, Endpoint<Job> handler, Job job) {
    try {
      unpick.as(principal).call(handler, job);
    } catch (RefusedException _) {
      // Generated handlers refuse some inputs, which is history too.
    }
  }

  private static long size(Revised action) {
    return Stream.of(action.action().run(), action.current()).mapToLong(WorkIsLinear::size).sum();
  }

  private static long size(Run run) {
    return 1L
        + run.reads().rows().size()
        + run.reads().remotes().size()
        + run.writes().size()
        + run.calls().size()
        + run.effects().size();
  }
}

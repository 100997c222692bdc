package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.Blueprint.Job;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * A generated set of services, in three releases. The second adds handlers, and second versions
 * that do unrelated things. The third drops the first versions of those, and edits others in place.
 */
final class Application {
  private final List<Blueprint> blueprints = new ArrayList<>();
  private final List<Catalog> releases =
      Stream.of(0, 1, 2).map(fingerprint -> new Catalog().withFingerprint(fingerprint)).toList();
  private final Catalog everything;
  private final ObservedReads reads = new ObservedReads();
  private final Set<Feature> features;
  private final int keys;
  private final boolean changesKinds;

  Application(Dice dice, Set<Feature> features) {
    this.features = features;
    changesKinds = features.contains(Feature.CHANGING_KINDS);
    boolean sparse = features.contains(Feature.LONG_OUTAGES);
    keys = sparse ? dice.oneOf(2, 3, 8, 20) : dice.oneOf(1, 2, 3, 3, 5, 8);
    for (int i = dice.between(sparse ? 2 : 1, 4); i > 0; i--) {
      int jobs = sparse ? dice.between(4, 7) : dice.between(2, 4);
      blueprints.add(
          new Blueprint("s" + blueprints.size(), jobs, sparse ? dice.between(2, 4) : 1, dice));
    }
    record Generated(List<Service> versions, int partitions) {}
    var generated = new ArrayList<Generated>();
    for (Blueprint blueprint : blueprints) {
      var scripts = new Scripts(dice, features, blueprints, blueprint, keys);
      generated.add(new Generated(generate(blueprint, scripts, dice), dice.oneOf(1, 1, 2, 3)));
    }
    for (Generated service : generated) {
      List<Service> versions = new DeclarationMix(dice, features).applyTo(service.versions);
      for (int release = 0; release < releases.size(); release++) {
        Service version = versions.get(release);
        releases.get(release).add(sparse ? reads.watch(version) : version, service.partitions);
      }
    }
    everything = withCopies(1);
    releases.get(1).services().forEach(each -> everything.add(each.service(), each.partitions()));
  }

  private Catalog withCopies(long fingerprint) {
    return new Catalog()
        .withFingerprint(fingerprint)
        .withKeptCode(
            release ->
                releases.get((int) release).services().stream().map(Deployment::service).toList());
  }

  private List<Service> generate(Blueprint own, Scripts scripts, Dice dice) {
    List<List<Function<Dialect, Handler<?>>>> jobs =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Endpoint<Job> job : own.jobs) {
      IntFunction<Function<Dialect, Handler<?>>> write =
          version -> {
            Function<Dialect, Handler<Job>> script = scripts.next(job, version);
            boolean isFact = features.contains(Feature.FACTS) && dice.percent(25);
            return dialect -> {
              Handler<Job> handler = script.apply(dialect);
              return isFact ? handler.fact() : handler;
            };
          };
      boolean deployed = features.contains(Feature.DEPLOYMENTS);
      var first = write.apply(1);
      if (!deployed || dice.percent(85)) {
        jobs.get(0).add(first);
      }
      jobs.get(1).add(first);
      if (deployed && dice.percent(50)) {
        var second = write.apply(2);
        jobs.get(1).add(second);
        jobs.get(2).add(second);
      } else {
        jobs.get(2).add(deployed && dice.percent(50) ? write.apply(1) : first);
      }
    }
    boolean independent = dice.percent(50);
    var versions = new ArrayList<Service>();
    for (var handlers : jobs) {
      Dialect dialect =
          changesKinds ? Dialect.drawn(own, versions.size(), dice) : Dialect.usual(own);
      versions.add(service(own, handlers, dialect, independent));
    }
    return versions;
  }

  private Service service(
      Blueprint own,
      List<Function<Dialect, Handler<?>>> jobs,
      Dialect dialect,
      boolean independent) {
    Service.Builder service = Service.named(own.name).tables(own.item.table(), own.line.table());
    jobs.forEach(job -> service.handler(job.apply(dialect)));
    if (independent) {
      service.independent(own.item.plain().getFirst(), own.item.plain().getLast());
    }
    Blueprint next = blueprints.get((blueprints.indexOf(own) + 1) % blueprints.size());
    service.handler(
        Handler.of(own.seed, 1, (context, job) -> seed(own, context, job))
            .writes(own.item.table(), own.line.table()));
    // These two form rings through all services, along which an absent one reaches the others.
    boolean sparse = features.contains(Feature.LONG_OUTAGES);
    if (!sparse || features.contains(Feature.RETRY_LOOPS)) {
      service.handler(
          Handler.of(own.retry, 1, (context, job) -> retry(own, next.retry, context, job))
              .calls(next.retry));
    }
    if (!sparse) {
      service.handler(
          Handler.of(own.churn, 1, (context, job) -> churn(own, next.churn, context, job))
              .writes(own.item.table())
              .calls(next.churn));
    }
    service.handler(
        Handler.answering(own.query, 1, (context, job) -> query(own, next, context, job))
            .readOnly());
    dialect.declareIn(service);
    return service.build();
  }

  private static void seed(Blueprint own, Context context, Job job) {
    Row item = context.row(own.item.table(), job.key()).insert();
    own.item.plain().forEach(field -> item.set(field, (long) job.value()));
    context.row(own.line.table(), Blueprint.lineKey(job.key(), job.value() % 2)).insert();
  }

  /** Calls on until a field changes, which in a replay it never does. */
  private static void retry(Blueprint own, Endpoint<Job> next, Context context, Job job) {
    long seen =
        context.row(own.item.table(), job.key()).find(own.item.plain().getFirst()).orElse(0L);
    if (seen < 2 && job.fuel() > 0) {
      context.call("again", next, new Job(job.key(), job.value(), job.fuel() - 1));
    }
  }

  /** Every result depends on every earlier one, here and in the next service. */
  private static void churn(Blueprint own, Endpoint<Job> next, Context context, Job job) {
    Row hot = context.row(own.item.table(), job.key() + "/hot");
    Field<Long> field = own.item.plain().getFirst();
    long value = (hot.find(field).orElse(0L) * 31 + job.value() + 1) % 1_000_003;
    hot.insert().set(field, value);
    if (job.fuel() > 0) {
      context.call("on", next, new Job(job.key(), (int) value, job.fuel() - 1));
    }
  }

  /** A missing value rejects it, and on one value it fails by trying to write. */
  private static long query(Blueprint own, Blueprint next, Context context, Job job) {
    Row item = context.row(own.item.table(), job.key());
    long value = item.get(own.item.plain().getFirst());
    if (value == job.value()) {
      item.add(own.item.counter(), 1);
    }
    return value + context.lookUp(next.item.table(), job.key()).get(next.item.counter());
  }

  List<Blueprint> blueprints() {
    return blueprints;
  }

  /** Empty unless there are long outages. */
  ObservedReads reads() {
    return reads;
  }

  int keys() {
    return keys;
  }

  List<Catalog> releases() {
    return releases;
  }

  /** With every handler, and with copies of all releases that no fault can take away. */
  Catalog catalog() {
    return everything;
  }

  boolean changesKinds() {
    return changesKinds;
  }

  /** Like {@link #catalog}, with kinds that read what any release sends. */
  Catalog asHeard() {
    if (!changesKinds) {
      return everything;
    }
    Catalog heard = withCopies(releases.size());
    for (Blueprint own : blueprints) {
      Service.Builder service = Service.named(own.name);
      Dialect.heard(own).declareIn(service);
      heard.add(service.build(), everything.serviceOrThrow(own.name).partitions());
    }
    return heard;
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.Blueprint.Booked;
import dev.unpick.lab.simulate.Blueprint.Job;
import dev.unpick.lab.simulate.Blueprint.Note;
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
  private final int keys;

  Application(Dice dice, Set<Feature> features) {
    keys = dice.oneOf(1, 2, 3, 3, 5, 8);
    for (int i = dice.between(1, 4); i > 0; i--) {
      blueprints.add(new Blueprint("s" + blueprints.size(), dice.between(2, 4), dice));
    }
    for (Blueprint blueprint : blueprints) {
      var scripts = new Scripts(dice, features, blueprints, blueprint, keys);
      List<Service> versions = generate(blueprint, scripts, dice, features);
      int partitions = dice.oneOf(1, 1, 2, 3);
      for (int release = 0; release < releases.size(); release++) {
        releases.get(release).add(versions.get(release), partitions);
      }
    }
    everything =
        new Catalog()
            .withFingerprint(1)
            .withKeptCode(
                release ->
                    releases.get((int) release).services().stream()
                        .map(Deployment::service)
                        .toList());
    releases.get(1).services().forEach(each -> everything.add(each.service(), each.partitions()));
  }

  private List<Service> generate(Blueprint own, Scripts scripts, Dice dice, Set<Feature> features) {
    List<List<Handler<?>>> jobs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Endpoint<Job> job : own.jobs) {
      IntFunction<Handler<Job>> write =
          version -> {
            Handler<Job> handler = Handler.answering(job, version, scripts.next());
            return features.contains(Feature.FACTS) && dice.percent(25) ? handler.fact() : handler;
          };
      boolean deployed = features.contains(Feature.DEPLOYMENTS);
      Handler<Job> first = write.apply(1);
      if (!deployed || dice.percent(85)) {
        jobs.get(0).add(first);
      }
      jobs.get(1).add(first);
      if (deployed && dice.percent(50)) {
        Handler<Job> second = write.apply(2);
        jobs.get(1).add(second);
        jobs.get(2).add(second);
      } else {
        jobs.get(2).add(deployed && dice.percent(50) ? write.apply(1) : first);
      }
    }
    boolean independent = dice.percent(50);
    return jobs.stream().map(handlers -> service(own, handlers, independent)).toList();
  }

  private Service service(Blueprint own, List<Handler<?>> jobs, boolean independent) {
    Service.Builder service = Service.named(own.name).tables(own.item.table(), own.line.table());
    jobs.forEach(service::handler);
    own.kinds.forEach(service::effect);
    if (independent) {
      service.independent(own.item.plain().getFirst(), own.item.plain().getLast());
    }
    Blueprint next = blueprints.get((blueprints.indexOf(own) + 1) % blueprints.size());
    return service
        .handler(Handler.of(own.seed, 1, (context, job) -> seed(own, context, job)))
        .handler(Handler.of(own.retry, 1, (context, job) -> retry(own, next.retry, context, job)))
        .handler(Handler.of(own.churn, 1, (context, job) -> churn(own, next.churn, context, job)))
        .handler(
            Handler.answering(own.query, 1, (context, job) -> query(own, next, context, job))
                .readOnly())
        .handler(Handler.of(own.booked, 1, (context, in) -> booked(own, context, in)).internal())
        .handler(Handler.of(own.post, 1, (context, in) -> post(own, context, in)).internal())
        .build();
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

  private static void booked(Blueprint own, Context context, Booked result) {
    Row item = context.row(own.item.table(), result.key());
    if (item.exists()) {
      item.set(own.item.plain().getLast(), (long) result.tracking());
    }
  }

  /** A ledger's entry: a row of its own, which no script touches. */
  private static void post(Blueprint own, Context context, Note note) {
    context
        .row(own.item.table(), note.key() + "/" + context.id("entry"))
        .insert()
        .add(own.item.counter(), note.amount());
  }

  List<Blueprint> blueprints() {
    return blueprints;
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
}

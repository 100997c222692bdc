package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Once an outage is the only fault left, the repair that is being applied soon publishes all that
 * the absent cannot {@link Reach reach}, and no fence lasts. Only a write that could spoil what has
 * switched waits.
 */
final class OutagesHoldUpLittle implements Checker {
  /** What "soon" means. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  /** A client tries every 20 ms on average, so this many refusals take most of that time. */
  private static final int MOST_REFUSALS = 110;

  /**
   * What a repair had published at the end of a calm stretch.
   *
   * @param lastClocks of each partition's last action before the stretch
   */
  private record Stretch(
      RepairView repair,
      Set<String> absent,
      Map<Integer, Long> lastClocks,
      Set<ActionId> published) {}

  private final Application application;
  private final Replicas replicas;
  private final Repairs repairs;
  private final boolean jobsReject;
  private final Map<Integer, Long> lastClocks = new HashMap<>();
  private final Map<Command, Integer> refusals = new HashMap<>();
  private final List<Stretch> stretches = new ArrayList<>();
  private Set<String> absent = Set.of();

  OutagesHoldUpLittle(
      Application application, Set<Feature> features, Replicas replicas, Repairs repairs) {
    this.application = application;
    this.replicas = replicas;
    this.repairs = repairs;
    jobsReject =
        Stream.of(Feature.REJECTIONS, Feature.FAILURES, Feature.NARROW_DECLARATIONS)
            .anyMatch(features::contains);
  }

  /** Runs a stretch of {@link #PATIENCE} in which no order is given, and only these are away. */
  void watch(Set<String> services, Runnable stretch) {
    Map<Integer, Long> before = Map.copyOf(lastClocks);
    List<RepairView> applying = repairs.publishing();
    refusals.clear();
    absent = services;
    stretch.run();
    absent = Set.of();
    for (RepairView repair : repairs.publishing()) {
      if (applying.stream().anyMatch(earlier -> earlier.id() == repair.id())) {
        stretches.add(new Stretch(repair, services, before, revisedBy(repair)));
      }
    }
  }

  @Override
  public void committed(int partition, Batch batch) {
    batch.records().forEach(record -> lastClocks.put(partition, record.clock()));
  }

  /** A refusal that the repair may overturn has to wait, so only jobs that always succeed count. */
  @Override
  public void answered(Exchange exchange) {
    if (!absent.isEmpty()
        && !jobsReject
        && !absent.contains(application.catalog().ofPartition(exchange.partition()).name())
        && exchange.command() instanceof Command.Invoke invoke
        && invoke.handler().startsWith("job")
        && exchange.reply() instanceof Reply.Refused refusal
        && refusal.problem() == Problem.UNDER_REPAIR) {
      require(
          refusals.merge(invoke, 1, Integer::sum) != MOST_REFUSALS
              || couldSpoilASwitch(exchange.partition(), invoke),
          () -> "A fence lasts while " + absent + " is away: " + exchange + repairs);
    }
  }

  private boolean couldSpoilASwitch(int partition, Command.Invoke invoke) {
    List<ActionId> published =
        repairs.publishing().stream().flatMap(it -> revisedBy(it).stream()).toList();
    Deployment service = application.catalog().ofPartition(partition);
    String key = Json.read(invoke.input(), Blueprint.Job.class).key();
    var switched = new HashSet<String>();
    published.stream()
        .filter(it -> it.partition() == partition)
        .map(it -> Objects.requireNonNull(archive(partition).revised(it.position())))
        .filter(it -> it.action().key().equals(key))
        .forEach(it -> addWrittenFields(service, it, switched));
    return !published.isEmpty()
        && Reach.follow(absent, application, replicas.stores())
            .mayHoldUp(service, invoke.handler(), key, switched);
  }

  /** A field switches with a published action that writes it, even to the value that it had. */
  private static void addWrittenFields(Deployment service, Revised revised, Set<String> fields) {
    List<Write> writes =
        Stream.concat(
                Stream.of(revised.action().run()), revised.revisions().stream().map(Revision::run))
            .flatMap(run -> run.writes().stream())
            .toList();
    for (Write write : writes) {
      int table = write.row().table();
      for (int cell = 0; cell <= service.table(table).fields().size(); cell++) {
        if (write.touches(cell)) {
          fields.add(service.cellName(table, cell));
        }
      }
    }
  }

  @Override
  public void repairDone(RepairView repair) {
    for (Stretch stretch : stretches) {
      // A later order may have joined the repair, and brought more actions in.
      if (stretch.repair.id() == repair.id() && stretch.repair.rulings().equals(repair.rulings())) {
        Set<ActionId> due = revisedBy(repair);
        due.removeIf(
            id -> id.position().clock() > stretch.lastClocks.getOrDefault(id.partition(), 0L));
        due.removeAll(Reach.follow(stretch.absent, application, replicas.stores()).heldActions());
        due.removeAll(stretch.published);
        require(
            due.isEmpty(),
            () ->
                "Repair %d waited for %s, which cannot reach %d of its actions, first %s%s"
                    .formatted(repair.id(), stretch.absent, due.size(), describe(due), repairs));
      }
    }
  }

  private String describe(Set<ActionId> actions) {
    ActionId first = actions.iterator().next();
    return first + ": " + archive(first.partition()).revised(first.position());
  }

  private Archive archive(int partition) {
    return new Archive(replicas.stores().get(partition - 1));
  }

  private Set<ActionId> revisedBy(RepairView repair) {
    var actions = new LinkedHashSet<ActionId>();
    for (int number = 1; number <= replicas.stores().size(); number++) {
      int partition = number;
      archive(partition)
          .forEachRevised(
              revised -> {
                if (revised.revisions().stream().anyMatch(it -> it.repair() == repair.id())) {
                  actions.add(new ActionId(partition, revised.action().position()));
                }
              });
    }
    return actions;
  }
}

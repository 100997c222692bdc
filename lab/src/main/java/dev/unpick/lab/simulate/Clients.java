package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.lab.simulate.Blueprint.Job;
import dev.unpick.lab.simulate.Blueprint.Shape;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Endpoint;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Agents and staff that read, think and write, and retry under the same key until answered. */
final class Clients {
  /** The principals and the grant that the operator may revoke. Staff are never revoked. */
  static final List<String> SUSPECTS = List.of("agent0", "agent1", "agent2", "grant");

  /** Only agents have them, so that staff go on whatever is revoked. */
  static final List<String> LABELS = List.of("model=v0", "model=v1");

  static final List<String> REVOCABLE = Stream.concat(SUSPECTS.stream(), LABELS.stream()).toList();

  static final String STAFF = "staff";

  static final List<Caller> CALLERS =
      List.of(
          Caller.of("agent0"),
          Caller.of("agent1"),
          new Caller("agent2", List.of("agent0")),
          new Caller("helper", List.of("agent1", "grant")));

  private final Dice dice;
  private final Set<Feature> features;
  private final Application application;
  private final MemoryCluster cluster;
  private final Consumer<Checker.Exchange> observer;
  private final List<Reply.Done> saved = new ArrayList<>();
  private final List<Receipt> gathered = new ArrayList<>();
  private List<Receipt> kept = List.of();
  private final int agentPercent;
  private final long gapMicros;
  private final boolean onlySets;
  private boolean stopped;
  private int slowdown = 1;
  private int requests;
  private int waiting;

  Clients(
      Dice dice,
      Set<Feature> features,
      Application application,
      MemoryCluster cluster,
      Consumer<Checker.Exchange> observer) {
    this.dice = dice;
    this.features = features;
    this.application = application;
    this.cluster = cluster;
    this.observer = observer;
    agentPercent = dice.oneOf(8, 25, 50);
    gapMicros = dice.oneOf(2500, 5000, 12_000);
    onlySets = features.contains(Feature.LONG_OUTAGES) && dice.percent(60);
  }

  /** Creates most rows, so that handlers have something to work on. */
  void seed() {
    for (Blueprint service : application.blueprints()) {
      for (int key = 0; key < application.keys(); key++) {
        if (dice.percent(90)) {
          var job = new Job(Blueprint.key(key), dice.below(Blueprint.VALUES), 0);
          invoke(service.seed, job, List.of());
        }
      }
    }
  }

  void start() {
    stopped = false;
    slowdown = 1;
    actLater();
  }

  /** Until the next start, there is only a trickle. */
  void slowDown() {
    slowdown = 12;
  }

  void stop() {
    stopped = true;
  }

  /** From now on, requests also cite what has been read so far. */
  void keepReceipts() {
    kept = List.copyOf(gathered);
  }

  /** How many commands are unanswered, or are being thought about. */
  int waiting() {
    return waiting;
  }

  List<Reply.Done> saved() {
    return saved;
  }

  private void actLater() {
    later(
        gapMicros * slowdown,
        () -> {
          if (!stopped) {
            gather(
                features.contains(Feature.RECEIPTS) ? dice.oneOf(0, 0, 0, 1, 1, 2) : 0, List.of());
            actLater();
          }
        });
  }

  private void later(long meanMicros, Runnable task) {
    waiting++;
    cluster
        .timeline()
        .after(
            dice.around(meanMicros),
            () -> {
              waiting--;
              task.run();
            });
  }

  /** Collects more receipts, thinks, and writes. */
  private void gather(int more, List<Receipt> held) {
    if (more == 0) {
      later(held.isEmpty() ? 0 : thinkingMicros(), () -> write(held));
      return;
    }
    Consumer<Receipt> next =
        receipt -> {
          gathered.add(receipt);
          gather(more - 1, Stream.concat(held.stream(), Stream.of(receipt)).toList());
        };
    if (!kept.isEmpty() && dice.percent(60)) {
      next.accept(dice.pick(kept));
      return;
    }
    Receipt answer =
        saved.isEmpty() ? null : saved.get(saved.size() - 1 - dice.skewed(saved.size())).receipt();
    if (answer != null && dice.percent(30)) {
      next.accept(answer);
    } else {
      Target target = target();
      List<String> fields =
          dice.percent(30) ? List.of() : List.of(target.shape.anyField(dice).name());
      read(target, fields, read -> next.accept(read.receipt()));
    }
  }

  /** Sometimes long enough for a whole repair to come and go. */
  private long thinkingMicros() {
    return dice.oneOf(1000, 20_000, 20_000, 200_000);
  }

  private record Target(Shape shape, String key) {}

  private String key() {
    return Blueprint.key(dice.skewed(application.keys()));
  }

  private Target target() {
    Blueprint service = dice.pick(application.blueprints());
    return dice.percent(70)
        ? new Target(service.item, key())
        : new Target(service.line, Blueprint.lineKey(key(), dice.below(Blueprint.LINES)));
  }

  private Job job() {
    return new Job(key(), dice.below(Blueprint.VALUES), dice.oneOf(0, 1, 1, 2, 2, 3));
  }

  private void write(List<Receipt> receipts) {
    if (features.contains(Feature.HOT_ROWS) && dice.percent(60)) {
      invoke(dice.pick(application.blueprints()).churn, new Job(Blueprint.key(0), 1, 2), List.of());
      return;
    }
    boolean upserts = features.contains(Feature.UPSERTS_AND_QUERIES);
    if (upserts && dice.percent(20)) {
      invoke(dice.pick(application.blueprints()).query, job(), receipts);
      return;
    }
    if (dice.percent(70)) {
      invoke(dice.pick(dice.pick(application.blueprints()).jobs), job(), receipts);
      return;
    }
    Target target = target();
    ObjectNode fields = Json.MAPPER.createObjectNode();
    fields.put(target.shape.anyField(dice).name(), dice.below(Blueprint.VALUES));
    int kind = dice.below(10);
    if (onlySets) {
      edit(EditInput.Kind.SET, target, fields, receipts);
    } else if (kind == 0 && features.contains(Feature.DELETES)) {
      edit(EditInput.Kind.DELETE, target, null, receipts);
    } else if (kind == 1 && features.contains(Feature.RECEIPTS)) {
      read(target, List.of(), read -> save(target, read, fields));
    } else if (upserts && kind > 5) {
      edit(EditInput.Kind.UPSERT, target, fields, receipts);
    } else {
      edit(kind == 2 ? EditInput.Kind.INSERT : EditInput.Kind.SET, target, fields, receipts);
    }
  }

  private void save(Target target, Reply.Read read, ObjectNode changes) {
    ObjectNode row = read.fields();
    if (row != null) {
      ObjectNode whole = row.deepCopy().setAll(changes);
      later(
          thinkingMicros(),
          () -> edit(EditInput.Kind.SAVE, target, whole, List.of(read.receipt())));
    }
  }

  private Caller caller() {
    return dice.percent(agentPercent)
        ? labelled(CALLERS.get(dice.skewed(CALLERS.size())), features, dice)
        : Caller.of(STAFF);
  }

  /** An agent under any of its labels, if the run has them. */
  static Caller labelled(Caller agent, Set<Feature> features, Dice dice) {
    return features.contains(Feature.LABELS)
        ? new Caller(
            agent.principal(),
            Stream.concat(agent.via().stream(), Stream.of(dice.pick(LABELS))).toList())
        : agent;
  }

  private void invoke(Endpoint<Job> endpoint, Job job, List<Receipt> receipts) {
    var command =
        new Command.Invoke(caller(), "r" + requests++, endpoint.name(), Json.write(job), receipts);
    submit(cluster.partitionOf(endpoint.service(), job.key()), command);
  }

  private void edit(
      EditInput.Kind kind, Target target, @Nullable ObjectNode fields, List<Receipt> receipts) {
    var edit = new EditInput(kind, target.shape.table().name(), target.key, fields, null);
    submit(partitionOf(target), new Command.Edit(caller(), "r" + requests++, edit, receipts));
  }

  private Group partitionOf(Target target) {
    return cluster.partitionOf(target.shape.table().service(), target.key);
  }

  /** Now and then a client misses the answer, and asks again at once or much later. */
  private void submit(Group partition, Command.Write command) {
    send(
        partition,
        command,
        reply -> {
          if (reply instanceof Reply.Done done) {
            saved.add(done);
          }
          if (dice.percent(5)) {
            later(thinkingMicros(), () -> send(partition, command, _ -> {}));
          }
        });
    if (dice.percent(3)) {
      later(500, () -> send(partition, command, _ -> {}));
    }
  }

  private void read(Target target, List<String> fields, Consumer<Reply.Read> then) {
    var command = new Command.Get(target.shape.table().name(), target.key, fields);
    send(partitionOf(target), command, reply -> then.accept((Reply.Read) reply));
  }

  private void send(Group partition, Command command, Consumer<Reply> then) {
    long sentAt = cluster.timeline().now();
    waiting++;
    Consumer<Reply> onReply =
        reply -> {
          waiting--;
          observer.accept(new Checker.Exchange(partition.number(), command, sentAt, reply));
          if (reply instanceof Reply.Refused refusal && refusal.problem().retryable()) {
            later(20_000, () -> send(partition, command, then));
          } else {
            then.accept(reply);
          }
        };
    if (dice.percent(30)) {
      partition.submitToDeposed(command, onReply);
    } else {
      partition.submit(command, onReply);
    }
  }
}

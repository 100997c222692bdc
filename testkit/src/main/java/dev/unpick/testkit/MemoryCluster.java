package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The coordinator and every partition of a catalog, on one thread. Nothing happens until the {@link
 * #timeline} runs, and the same inputs always give the same history.
 *
 * <p>To test a service, start with {@link TestCluster}.
 */
public final class MemoryCluster {
  /** How long {@link #call} and {@link #settle} wait, in fake time. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Longer than a machine waits before it resends. */
  private static final long QUIET_MICROS = 1_000_000;

  private static final int MANY_ATTEMPTS = 16;

  /** Sees each batch just after it has been applied to its group's store. */
  @FunctionalInterface
  public interface CommitListener {
    void committed(int group, Batch batch);
  }

  private final Timeline timeline = new Timeline();
  private final Network network = new Network(this);
  private final List<Group> groups = new ArrayList<>();
  private final Map<EffectId, Long> retriedAt = new HashMap<>();
  private final List<CommitListener> listeners = new ArrayList<>();
  private final Map<Long, List<Service>> keptCode = new HashMap<>();
  private final Settings settings;
  private Catalog catalog;
  private Conditions conditions = Conditions.CALM;
  private final FakeReceivers receivers = new FakeReceivers(this);
  private Receiver receiver = receivers;
  private Consumer<Attempt> dispatchListener = _ -> {};
  private Consumer<Attempt> strandListener = _ -> {};
  private long lastActivity;

  private MemoryCluster(Catalog catalog, Settings settings) {
    this.catalog = catalog;
    this.settings = settings;
  }

  /** A cluster with a leader in every group. */
  public static MemoryCluster start(Catalog catalog, Settings settings) {
    var cluster = new MemoryCluster(catalog, settings);
    cluster.deploy(catalog);
    return cluster;
  }

  /** Gives every leader that starts from now on this catalog, and starts any new partitions. */
  public void deploy(Catalog next) {
    catalog = next;
    keepCode(next);
    while (groups.size() <= next.partitionCount()) {
      groups.add(new Group(this, groups.size()));
      groups.getLast().start();
    }
  }

  /** Gives every node a copy of a release. */
  public void keepCode(Catalog release) {
    keptCode.put(
        release.fingerprint(), release.services().stream().map(Deployment::service).toList());
    release.withKeptCode(keptCode::get);
  }

  /** Takes the copies of a release from every node that was not started with it. */
  public void loseCode(Catalog release) {
    keptCode.remove(release.fingerprint());
  }

  public Catalog catalog() {
    return catalog;
  }

  public Settings settings() {
    return settings;
  }

  public Timeline timeline() {
    return timeline;
  }

  public Network network() {
    return network;
  }

  public Group group(int number) {
    return groups.get(number);
  }

  public Group coordinator() {
    return group(Catalog.COORDINATOR);
  }

  /** The partition that holds a key of a service. */
  public Group partitionOf(String service, String key) {
    return group(catalog.serviceOrThrow(service).partitionOf(key));
  }

  /** The coordinator, then the partitions. */
  public List<Group> groups() {
    return List.copyOf(groups);
  }

  public List<Group> partitions() {
    return groups().subList(1, groups.size());
  }

  public Conditions conditions() {
    return conditions;
  }

  public void setConditions(Conditions next) {
    conditions = next;
  }

  /** What gets the outside effects, unless {@link #setReceiver} has put something in front. */
  public FakeReceivers receivers() {
    return receivers;
  }

  public void setReceiver(Receiver next) {
    receiver = next;
  }

  public void onCommit(CommitListener listener) {
    listeners.add(listener);
  }

  /** Hears each attempt at an effect as it leaves its partition. */
  public void onDispatch(Consumer<Attempt> listener) {
    dispatchListener = listener;
  }

  /** Hears each attempt that commits after its leader has gone, and so never leaves. */
  public void onStranded(Consumer<Attempt> listener) {
    strandListener = listener;
  }

  void dropListeners() {
    listeners.clear();
    dispatchListener = _ -> {};
    strandListener = _ -> {};
    network.setTap((_, _, _) -> {});
  }

  void strand(Attempt attempt) {
    strandListener.accept(attempt);
  }

  /** Its questions run the cluster until they are answered. */
  public Inspection inspector(Viewer viewer) {
    return new Inspection(
        catalog(),
        asks -> asks.stream().map(ask -> call(group(ask.group()), ask.command())).toList(),
        viewer);
  }

  /**
   * Asks the partitions where an order falls, as a node does, and hands it on with their answers.
   */
  public void place(Control.Revoke order, Consumer<Control.Revoke> then) {
    var answers = new TreeMap<Integer, Long>();
    var handedOn = new AtomicBoolean();
    Runnable handOn =
        () -> {
          if (!handedOn.getAndSet(true)) {
            then.accept(order.after(new TreeMap<>(answers)));
          }
        };
    for (Group partition : partitions()) {
      partition.submit(
          new Query.ShowTime(),
          reply -> {
            if (reply instanceof Query.Time time) {
              answers.put(partition.number(), time.micros());
            }
            if (answers.size() == partitions().size()) {
              handOn.run();
            }
          });
    }
    timeline.after(TimeUnit.MICROSECONDS.convert(order.patience()), handOn);
  }

  /** Submits a command and runs the cluster until it is answered. */
  public Reply call(Group group, Command command) {
    var replies = new ArrayList<Reply>();
    group.submit(command, replies::add);
    if (!timeline.runUntil(() -> !replies.isEmpty(), PATIENCE)) {
      throw new AssertionError(group + " did not answer " + command);
    }
    return replies.getFirst();
  }

  /**
   * Runs until no action has been recorded and no effect sent for a second. Looking one up does not
   * count, since that may rightly go on for an hour, unless it is found. Nor does a retry that has
   * backed off for longer than that second.
   */
  public void settle() {
    lastActivity = timeline.now();
    if (!timeline.runUntil(() -> timeline.now() - lastActivity > QUIET_MICROS, PATIENCE)
        && timeline.now() - lastActivity <= QUIET_MICROS) {
      throw new AssertionError("Calls or effects were still flowing after " + PATIENCE);
    }
  }

  void committed(int group, Batch batch) {
    if (!batch.records().isEmpty()) {
      lastActivity = timeline.now();
    }
    listeners.forEach(listener -> listener.committed(group, batch));
  }

  void dispatch(int group, Attempt attempt, Consumer<OutboxCommand.Attempted> answer) {
    dispatchListener.accept(attempt);
    if (attempt.verb() != Attempt.Verb.LOOK_UP && !hasBackedOff(attempt)) {
      lastActivity = timeline.now();
    }
    Consumer<OutboxCommand.Attempted> back =
        report -> {
          if (report.outcome().kind() == Outcome.Kind.DONE) {
            lastActivity = timeline.now();
          }
          timeline.after(conditions.receiverDelay(group), () -> answer.accept(report));
        };
    timeline.after(conditions.receiverDelay(group), () -> carryOut(group, attempt, back));
  }

  /** One such effect leaves quiet spells between its attempts. Many together need not. */
  private boolean hasBackedOff(Attempt attempt) {
    Long last =
        attempt.number() < MANY_ATTEMPTS ? null : retriedAt.put(attempt.effect(), timeline.now());
    return last != null && timeline.now() - last > QUIET_MICROS;
  }

  private void carryOut(int group, Attempt attempt, Consumer<OutboxCommand.Attempted> back) {
    if (group(group).wallClock() > attempt.notAfterMicros()) {
      back.accept(attempt.ended(Outcome.notStarted()));
    } else if (attempt.target() instanceof Attempt.Inside inside) {
      Group target = group(inside.partition());
      target.commitClock.observe(group(group).commitTime());
      target.submit(
          attempt.invocation(inside),
          reply -> {
            group(group).commitClock.observe(target.commitTime());
            back.accept(attempt.answered(inside, reply));
          });
    } else {
      back.accept(attempt.ended(receiver.attempt(attempt)));
    }
  }
}

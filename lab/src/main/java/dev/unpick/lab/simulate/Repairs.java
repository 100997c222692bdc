package dev.unpick.lab.simulate;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Page;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The repairs as the coordinator has committed them, with the true time of each step. */
final class Repairs {
  static final long NEVER = Long.MAX_VALUE;

  /** The last limit of each approval. It outlasts a loss, as do the steps that it has let go. */
  final Map<LimitsHold.Approval, @Nullable Long> approvedLimits = new HashMap<>();

  /** One repair. */
  static final class Life {
    RepairView view;
    final long createdAt;

    /** For each of its orders, the last repair that there was then. */
    final List<Long> lastRepairs = new ArrayList<>();

    long appliedAt = NEVER;
    long blockedAt = NEVER;
    long doneAt = NEVER;

    private Life(RepairView view, long now) {
      this.view = view;
      createdAt = now;
    }

    boolean isOpen() {
      return switch (view.state()) {
        case DONE, DISCARDED, STOPPED -> false;
        default -> true;
      };
    }
  }

  /** A repair as it was when it ended, at a true time. */
  record End(RepairView view, long at) {}

  private final MemoryCluster cluster;
  private final TreeMap<Long, Life> lives = new TreeMap<>();

  private final List<End> ends = new ArrayList<>();

  private boolean hasGoneBack;
  private boolean hasBeenResumed;
  private Consumer<RepairView> publishes = _ -> {};

  Repairs(MemoryCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Shows a repair when it begins to publish, and whenever its state or rulings change until it
   * ends.
   */
  void onPublishing(Consumer<RepairView> listener) {
    publishes = listener;
  }

  List<Life> all() {
    return List.copyOf(lives.values());
  }

  /** In every history, also those that the coordinator has lost. */
  List<End> ends() {
    return ends;
  }

  static boolean isAutomatic(RepairView repair) {
    return repair.orders().getFirst().principal().startsWith("$");
  }

  boolean hasGoneBack() {
    return hasGoneBack;
  }

  /** Whether the coordinator has lost orders that partitions had obeyed. */
  boolean anyIsLost() {
    return hasGoneBack
        && views().stream()
            .flatMap(it -> it.orders().stream())
            .anyMatch(it -> it.command().equals("lost"));
  }

  boolean anyOpen() {
    return lives.values().stream().anyMatch(Life::isOpen);
  }

  /** Those whose turn it is, and that have values left to publish. */
  List<RepairView> publishing() {
    return views().stream()
        .filter(
            view ->
                switch (view.state()) {
                  case APPLYING, NEEDS_APPROVAL, STOPPING -> view.doneMicros() == 0;
                  default -> false;
                })
        .toList();
  }

  List<RepairView> views() {
    return lives.values().stream().map(life -> life.view).toList();
  }

  Life of(long repair) {
    return Objects.requireNonNull(lives.get(repair), () -> "There is no repair " + repair);
  }

  /** Takes in a batch of the coordinator, and returns the repairs that it completed, in order. */
  List<RepairView> committed(Batch batch) {
    List<Long> changed =
        batch.puts().stream()
            .filter(put -> put.space() == Spaces.REPAIRS)
            .map(put -> ByteBuffer.wrap(put.key()).getLong())
            .sorted()
            .toList();
    return read(changed);
  }

  private List<RepairView> read(List<Long> ids) {
    var completed = new ArrayList<RepairView>();
    for (Reply reply : ask(ids.stream().map(id -> new Control.Show(id, true)).toList())) {
      RepairView view = ((Reply.Repairs) reply).repairs().getFirst();
      if (update(view)) {
        completed.add(view);
      }
    }
    completed.sort(Comparator.comparingLong(RepairView::order));
    return completed;
  }

  /** The coordinator has gone back. */
  void wentBack() {
    hasGoneBack = true;
    readAgain();
  }

  /**
   * The coordinator has got its tables back after a resume. Steps that nobody had heard of may be
   * gone, or have come from a replaced leader's log. Returns the repairs that those complete.
   */
  List<RepairView> failedOver() {
    hasBeenResumed = true;
    readAgain();
    var ids = new ArrayList<Long>();
    cluster
        .coordinator()
        .store()
        .forEach(Spaces.REPAIRS, it -> ids.add(ByteBuffer.wrap(it.key()).getLong()));
    return read(ids);
  }

  private void readAgain() {
    List<Long> known = List.copyOf(lives.keySet());
    Iterator<Reply> replies =
        ask(known.stream().map(id -> new Control.Show(id, true)).toList()).iterator();
    for (long id : known) {
      if (replies.next() instanceof Reply.Repairs(List<RepairView> views)) {
        Life life = of(id);
        life.view = views.getFirst();
        life.appliedAt = life.view.order() == 0 ? NEVER : life.appliedAt;
        life.doneAt = life.view.doneMicros() == 0 ? NEVER : life.doneAt;
        int kept = Math.min(life.view.orders().size(), life.lastRepairs.size());
        life.lastRepairs.subList(kept, life.lastRepairs.size()).clear();
      } else {
        lives.remove(id);
      }
    }
  }

  boolean has(long repair) {
    return lives.containsKey(repair);
  }

  /** A repair's verdicts, each with the order that gave it. */
  List<Reply.Verdicts.Given> verdictsOf(long repair) {
    // A listing hides the inputs that name erased keys.
    var whole = (Reply.Repairs) ask(List.of(new Control.Show(repair, true))).getFirst();
    Iterator<Ruling> stored =
        whole.repairs().getFirst().rulings().stream()
            .filter(Ruling.Verdict.class::isInstance)
            .iterator();
    return listedVerdictsOf(repair).stream()
        .map(it -> new Reply.Verdicts.Given((Ruling.Verdict) stored.next(), it.order()))
        .toList();
  }

  private List<Reply.Verdicts.Given> listedVerdictsOf(long repair) {
    return Page.all(
        paging -> {
          var page =
              (Reply.Verdicts)
                  ask(List.of(new Command.ListVerdicts(repair, null, paging))).getFirst();
          return new Page<>(page.items(), page.next());
        });
  }

  /** A machine that never commits can be asked about the store without disturbing the run. */
  private List<Reply> ask(List<? extends Command> questions) {
    if (questions.isEmpty()) {
      return List.of();
    }
    Group group = cluster.coordinator();
    long now = group.wallClock();
    Machine reader = Machines.reader(cluster.catalog(), cluster.settings(), group.store(), now);
    questions.forEach(question -> reader.submit(0, question, now));
    return reader.drain(now).outputs().stream()
        .filter(Output.Respond.class::isInstance)
        .map(output -> ((Output.Respond) output).reply())
        .toList();
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    for (RepairView view : views()) {
      text.append(
          "\n  repair %d, %s, order %d%s, expired before %d: %s"
              .formatted(
                  view.id(),
                  view.state(),
                  view.order(),
                  view.overtakes() ? ", before " + Objects.requireNonNull(view.turn()).ahead() : "",
                  view.expiredBeforeMicros(),
                  view.rulings()));
    }
    return text.toString();
  }

  private boolean update(RepairView view) {
    // Every resume leaves an empty record, to which its question belongs.
    if (!hasGoneBack
        && !(hasBeenResumed && view.rulings().isEmpty())
        && view.orders().stream().anyMatch(it -> it.command().equals("lost"))) {
      throw new Violation(LossesAreTold.class, "No order was lost: " + view);
    }
    long now = cluster.timeline().now();
    Life life = lives.computeIfAbsent(view.id(), _ -> new Life(view, now));
    boolean isNews =
        life.appliedAt == NEVER
            || life.view.state() != view.state()
            || !life.view.rulings().equals(view.rulings());
    life.view = view;
    while (life.lastRepairs.size() < view.orders().size()) {
      life.lastRepairs.add(lives.lastKey());
    }
    life.appliedAt = view.order() > 0 ? Math.min(life.appliedAt, now) : NEVER;
    life.blockedAt = view.blockedMicros() > 0 ? Math.min(life.blockedAt, now) : NEVER;
    // The machine that was asked may have taken a step of its own, and ended the repair in it.
    boolean completed =
        life.doneAt == NEVER
            && view.doneMicros() != 0
            && new CoordinatorArchive(cluster.coordinator().store()).isDone(view.id());
    if (completed || (isNews && view.order() > 0 && view.doneMicros() == 0)) {
      publishes.accept(view);
    }
    if (completed) {
      life.doneAt = now;
      ends.add(new End(view, now));
    }
    return completed;
  }
}

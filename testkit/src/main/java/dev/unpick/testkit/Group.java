package dev.unpick.testkit;

import dev.unpick.core.DiskRoom;
import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.loss.LaterOrders;
import dev.unpick.core.state.Staging;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitClock;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.RestoreStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replicated group: a committed log, at most one leader that can extend it, and its faults. */
public final class Group {
  /** It travels with all that the group sends, as between nodes. */
  final CommitClock commitClock = new CommitClock();

  DiskRoom diskRoom = DiskRoom.ENOUGH;

  private final MemoryCluster cluster;
  private final int number;
  private final List<Batch> log = new ArrayList<>();
  private final List<Long> commitTimes = new ArrayList<>();
  private final List<Leader> deposed = new ArrayList<>();
  private Store store = new MemoryStore();
  private @Nullable Leader leader;
  private @Nullable Catalog oldCatalog;
  private List<Catalog> replicas = List.of();
  private long term;
  private long lineage;
  private long partedMicros;
  private long skewMicros;
  private long storeReads;
  private long jobsStoreReads;
  private @Nullable Long knownDeployment;
  private boolean rebooted;
  private boolean electionsHeld;
  private boolean commitsHeld;
  private boolean repairHeld;

  Group(MemoryCluster cluster, int number) {
    this.cluster = cluster;
    this.number = number;
  }

  public int number() {
    return number;
  }

  /** What is committed. Ask again after {@link #depose}, which moves to another replica. */
  public Store store() {
    return store;
  }

  /** How many calls its leaders have made to the store, plus the entries that those returned. */
  public long storeReads() {
    return storeReads;
  }

  /** The part of {@link #storeReads} that repairs' jobs have made, which a node runs on workers. */
  public long jobsStoreReads() {
    return jobsStoreReads;
  }

  void runJob(Runnable job) {
    long before = storeReads;
    job.run();
    jobsStoreReads += storeReads - before;
  }

  public boolean isUp() {
    return leader != null;
  }

  /** What the group's machines take for the time. */
  public long wallClock() {
    return cluster.timeline().now() + skewMicros;
  }

  /** Sets how far the group's wall clock is ahead. A negative one is behind. */
  public void skew(Duration ahead) {
    skewMicros = TimeUnit.MICROSECONDS.convert(ahead);
  }

  /** Gives its next leaders an older cluster file than the others have, or with null the same. */
  public void lagBehind(@Nullable Catalog older) {
    oldCatalog = older;
  }

  /** Gives each replica its own release, or with none the cluster's. They lead in turn. */
  public void setReplicas(List<Catalog> releases) {
    replicas = List.copyOf(releases);
  }

  private List<Catalog> replicas() {
    return replicas.isEmpty() ? List.of(cluster.catalog()) : replicas;
  }

  boolean isEverywhere(Catalog release) {
    return oldCatalog == null
        && replicas().stream().allMatch(other -> other.identity() == release.identity());
  }

  /** Hands a command to the leader. The answer is {@code UNAVAILABLE} if it stops first. */
  public void submit(Command command, Consumer<Reply> onReply) {
    if (leader == null) {
      Reply refusal = Reply.refuse(Problem.UNAVAILABLE, this + " has no leader");
      cluster.timeline().after(0, () -> onReply.accept(refusal));
    } else {
      leader.submit(command, onReply);
    }
  }

  /** Hands a command to a leader that does not know it has been replaced, if there is one. */
  public void submitToDeposed(Command command, Consumer<Reply> onReply) {
    if (deposed.isEmpty()) {
      submit(command, onReply);
    } else {
      deposed.getLast().submit(command, onReply);
    }
  }

  /** While held, it has no majority, and {@link #start} elects nobody. */
  public void holdElections(boolean held) {
    electionsHeld = held;
  }

  /** Elects a leader, unless there is one. */
  public void start() {
    if (leader == null && !electionsHeld) {
      List<Catalog> all = replicas();
      Catalog catalog = Objects.requireNonNullElse(oldCatalog, all.get((int) (term % all.size())));
      leader =
          new Leader(
              cluster,
              this,
              catalog,
              workers -> {
                Machine machine =
                    Machines.open(
                        number,
                        catalog,
                        cluster.settings(),
                        new CountingStore(store, reads -> storeReads += reads),
                        ++term,
                        wallClock(),
                        workers);
                machine.resumed(lineage, partedMicros, wallClock());
                machine.checkRoomWith(() -> diskRoom);
                machine.checkDeploymentsWith(
                    it -> knownDeployment == null || it == 0 || it == knownDeployment);
                if (rebooted) {
                  machine.rebooted();
                }
                return machine;
              });
    }
  }

  /**
   * Kills the leader. The group stays down until {@link #start}.
   *
   * @param surviving how many of its uncommitted batches commit nonetheless
   */
  public void stop(int surviving) {
    if (leader != null) {
      commitUnannounced(leader, surviving);
      leader.end();
      leader = null;
    }
  }

  /** Their leader never hears of it, so their outputs stay with it. */
  private void commitUnannounced(Leader old, int batches) {
    for (Ready ready :
        old.uncommitted().stream().filter(it -> it.batch() != null).limit(batches).toList()) {
      commit(Objects.requireNonNull(ready.batch()));
      for (Output output : ready.outputs()) {
        if (output instanceof Output.Dispatch dispatch) {
          cluster.strand(dispatch.attempt());
        }
      }
    }
  }

  /** Cuts the power of all its machines. The group stays down until {@link #start}. */
  public void reboot() {
    stop(0);
    rebooted = true;
  }

  /** Its nodes know of the deployment with this serial, and of no other. */
  public void knowDeployment(long serial) {
    knownDeployment = serial;
  }

  /** Kills the leader, with all that it had not committed, and elects another. */
  public void restart() {
    stop(0);
    start();
  }

  /** The batches that are committed, oldest first. */
  public List<Batch> log() {
    return List.copyOf(log);
  }

  /** A point in its log, for {@link #goBackTo}. */
  public record Point(int batches, long term) {}

  public Point point() {
    return new Point(log.size(), term);
  }

  /** The last point up to a commit time. Those of all groups are a consistent cut. */
  public Point pointAt(long commitTime) {
    int batches = (int) commitTimes.stream().takeWhile(time -> time <= commitTime).count();
    return new Point(batches, batches == 0 ? 0 : Staging.termOf(log.get(batches - 1).id()));
  }

  /** No batch so far has a later one. */
  public long commitTime() {
    return commitClock.latest();
  }

  /** Leaves in the store of a group that is down what {@code unpick restore} does. */
  public void markRestored(long cutMicros, RestoreStatus.LaterRevocation... lost) {
    markRestored(cutMicros, new LaterOrders(List.of(lost), List.of(), List.of(), false));
  }

  public void markRestored(long cutMicros, LaterOrders lost) {
    markRestored(cutMicros, true, lost);
  }

  public void markRestored(long cutMicros, boolean isEven, LaterOrders lost) {
    long origin = cluster.coordinator().commitTimes.stream().findFirst().orElse(cutMicros);
    commit(
        LastRestore.mark(number, store, origin, cutMicros, isEven, cluster.timeline().now(), lost));
  }

  /**
   * Kills the leader and forgets all that came after a point, as a restore does. The group stays
   * down until {@link #start}.
   */
  public void goBackTo(Point point) {
    stop(0);
    deposed.forEach(Leader::end);
    deposed.clear();
    log.subList(point.batches, log.size()).clear();
    commitTimes.subList(point.batches, commitTimes.size()).clear();
    term = point.term;
    store = new MemoryStore();
    log.forEach(store::apply);
  }

  /** The same as {@link #goBackTo}, with what a restore saves of later repairs' outside effects. */
  public void restoreTo(long cutMicros) {
    stop(0);
    Store later = store;
    goBackTo(pointAt(cutMicros));
    if (number == Catalog.COORDINATOR) {
      new OrdersAfterCut(store).saveMoves(later, store, this::commit);
      new OrdersAfterCut(store).saveErasures(later, store, this::commit);
    }
  }

  /** The same as {@link #goBackTo}, but its next leader is told, as after a resume. */
  public void resumeFrom(Point point) {
    goBackTo(point);
    lineage = Math.max(lineage + 1, cluster.timeline().now() / 1000);
    partedMicros = 0;
  }

  /** The same, as when an operator chooses a history that another has run beside since a point. */
  public void chooseSideFrom(Point point) {
    resumeFrom(point);
    partedMicros = point.batches == 0 ? 1 : commitTimes.getLast();
  }

  /** Resumes the coordinator as if the partitions had lost the next page of its books. */
  public void resumeWithoutPagesFrom(Point point) {
    resumeFrom(point);
    commit(PageGap.after(store));
  }

  /** Loses the oldest proposal and commits the later ones, which must then be void. */
  public void loseProposal() {
    if (proposals().stream().skip(1).anyMatch(store::apply)) {
      throw new IllegalStateException(this + " applied a batch without the one before it");
    }
    restart();
  }

  /**
   * Elects another leader, while the old one goes on unaware on its own replica. It still gets
   * every message, and whatever it releases without a quorum gets out.
   *
   * @param surviving how many of its uncommitted batches commit nonetheless
   * @param unaware how long it goes on
   */
  public void depose(int surviving, Duration unaware) {
    Leader old = leader;
    if (old == null) {
      return;
    }
    store = new MemoryStore();
    log.forEach(store::apply);
    commitUnannounced(old, surviving);
    old.depose();
    deposed.add(old);
    leader = null;
    start();
    Runnable findOut =
        () -> {
          deposed.remove(old);
          old.end();
        };
    cluster.timeline().after(TimeUnit.MICROSECONDS.convert(unaware), findOut);
  }

  /** The log of a leader that was replaced: what was committed then, and what it has added. */
  public final class StrayLog {
    private final Point point = Group.this.point();
    private final @Nullable Leader author = leader;

    private StrayLog() {}

    public Point point() {
      return point;
    }

    /** Call it after {@link #resumeFrom} its point. A resume commits all that its survivor has. */
    public void commitTheRest() {
      proposalsOf(author).forEach(Group.this::commit);
    }
  }

  /** The same as {@link #depose}, but only clients reach the old leader, whose replica is kept. */
  public StrayLog strand(Duration unaware) {
    var stray = new StrayLog();
    depose(0, unaware);
    if (stray.author != null) {
      stray.author.cutOff();
    }
    return stray;
  }

  /** While held, the leader executes ahead, but nothing commits and so nothing gets out. */
  public void holdCommits(boolean held) {
    commitsHeld = held;
    if (leader != null) {
      leader.commitLater();
    }
  }

  /** While held, the leader takes commands and messages but gets no slices for repair. */
  public void holdRepair(boolean held) {
    repairHeld = held;
  }

  /** The batches that the leader has proposed and that are not committed, oldest first. */
  public List<Batch> proposals() {
    return proposalsOf(leader);
  }

  private static List<Batch> proposalsOf(@Nullable Leader leader) {
    return leader == null
        ? List.of()
        : leader.uncommitted().stream().map(Ready::batch).filter(Objects::nonNull).toList();
  }

  long term() {
    return term;
  }

  boolean areCommitsHeld() {
    return commitsHeld;
  }

  boolean isRepairHeld() {
    return repairHeld;
  }

  void receive(byte[] message) {
    if (leader != null) {
      leader.receive(message);
    }
    deposed.forEach(old -> old.receive(message));
  }

  void commit(Batch proposed) {
    Batch batch = BatchCodec.BATCH.decode(BatchCodec.BATCH.encode(proposed));
    if (batch.id() <= store.lastBatch() || !store.apply(batch)) {
      throw new IllegalStateException(
          "%s proposed batch %d after %d, but the log ends at %d"
              .formatted(this, batch.id(), batch.follows(), store.lastBatch()));
    }
    rebooted = false;
    log.add(batch);
    commitTimes.add(commitClock.next(wallClock()));
    cluster.committed(number, batch);
  }

  @Override
  public String toString() {
    return cluster.catalog().groupName(number);
  }
}

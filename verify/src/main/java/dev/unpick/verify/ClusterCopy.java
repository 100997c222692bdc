package dev.unpick.verify;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Settings;
import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.oracle.GivenOrder;
import dev.unpick.sdk.Service;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every group's store as of one moment, which nothing else is using. */
public final class ClusterCopy {
  private final Instant time;
  private final Catalog catalog;
  private final Store coordinator;
  private final List<Store> partitions;
  private final CoordinatorArchive archive;
  private final List<RepairView> repairs;

  /**
   * @param groups by number, the coordinator first
   */
  public ClusterCopy(Instant time, Catalog catalog, List<? extends Store> groups) {
    if (groups.stream().anyMatch(ValueFormat::isOutdated)) {
      throw new VerifyException(
          "At " + time + " the cluster was still converting its data after an upgrade");
    }
    this.time = time;
    this.catalog = catalog;
    coordinator = groups.getFirst();
    partitions = List.copyOf(groups.subList(1, groups.size()));
    archive = new CoordinatorArchive(coordinator);
    repairs = repairsIn(coordinator, catalog.partitionCount(), time);
  }

  /** A machine whose batches are never applied changes nothing. It needs no code. */
  static List<RepairView> repairsIn(Store coordinator, int partitions, Instant time) {
    Catalog catalog = codeless(partitions);
    long last = new CoordinatorArchive(coordinator).lastRepair();
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, time);
    Machine reader = Machines.reader(catalog, Settings.defaults(""), coordinator, now);
    for (long id = 1; id <= last; id++) {
      reader.submit(id, new Control.ListRepairs(id + 1, 1), now);
    }
    var all = new ArrayList<RepairView>();
    for (Output output : reader.drain(now).outputs()) {
      if (output instanceof Output.Respond answer && answer.reply() instanceof Reply.Repairs page) {
        all.addAll(page.repairs());
      }
    }
    return List.copyOf(all);
  }

  static Catalog codeless(int partitions) {
    return new Catalog().add(Service.named("any").build(), partitions);
  }

  public Instant time() {
    return time;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** From partition 1 on. */
  List<Store> partitions() {
    return partitions;
  }

  /** Their decisions and amendments are in {@link #orders}. */
  public List<RepairView> repairs() {
    return repairs;
  }

  /** The same, with each revocation as far as it still holds after the orders that are lost. */
  List<RepairView> repairsInForce() {
    return mayHaveLostOrders()
        ? new LostPardons(archive, withoutLostDiscards()).applied()
        : repairs;
  }

  /**
   * Up to release 0.6.0, a plan that was discarded in a lost history could be stored as done. Only
   * a revision under its number shows that it was applied.
   */
  private List<RepairView> withoutLostDiscards() {
    Set<Long> revisers = lostRevisers();
    return repairs.stream()
        .filter(
            it ->
                it.order() != 0
                    || it.doneMicros() == 0
                    || archive.hasOrdersOf(it.id())
                    || revisers.contains(it.id())
                    || it.rulings().stream().anyMatch(Ruling.OnPrincipal.class::isInstance))
        .toList();
  }

  RepairView doneRepair(long id) {
    return doneAmong(repairs, id, time);
  }

  /** Throws unless all its values had been published. */
  static RepairView doneAmong(List<RepairView> repairs, long id, Instant time) {
    if (id < 1 || id > repairs.size()) {
      throw new VerifyException("There was no repair %d at %s".formatted(id, time));
    }
    RepairView repair = repairs.get((int) id - 1);
    if (repair.doneMicros() == 0) {
      throw new VerifyException(
          "Repair %d was not done at %s, so it cannot be verified".formatted(id, time));
    }
    return repair;
  }

  /** Whether it has had its turn to publish. */
  static boolean hasBegun(RepairView repair) {
    return repair.order() != 0 && repair.state() != RepairView.State.DISCARDED;
  }

  /** The repairs that may be partly published. */
  Set<Long> publishing() {
    return repairs.stream()
        .filter(repair -> repair.doneMicros() == 0 && hasBegun(repair))
        .map(RepairView::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  Iterable<GivenOrder> orders(RepairView repair) {
    return () ->
        archive
            .verdicts(repair.id())
            .map(
                it ->
                    new GivenOrder(
                        it.verdict(),
                        it.amendment()
                            || it.verdict().equals(Ruling.Verdict.cancel(it.verdict().action())),
                        it.names(),
                        it.atMicros(),
                        it.lastRepair()))
            .iterator();
  }

  /** Those that have run retained history, and of which the cluster has no copy. */
  List<String> missingReleases() {
    return partitions.stream()
        .map(store -> store.get(Spaces.META, new byte[] {Tables.Meta.RELEASES}))
        .filter(Objects::nonNull)
        .flatMap(stored -> Releases.CODEC.decode(stored).from(firstClock()).stream())
        .filter(it -> it.namesItsCode() && catalog.release(it.fingerprint()) == null)
        .map(it -> Catalog.releaseName(it.fingerprint()))
        .distinct()
        .toList();
  }

  long lastRepairOfEarlierRelease() {
    return Upgrade.lastEarlierRepair(coordinator);
  }

  /** When a resume or a restore was last noticed, or 0. */
  long lastLossMicros() {
    Stream<Long> redos =
        repairs.stream()
            .filter(it -> archive.redoes(it.id()))
            .map(it -> Math.max(it.createdMicros(), it.doneMicros()));
    return Stream.concat(losses().map(Question::askedMicros), redos).reduce(0L, Math::max);
  }

  private Stream<Question> losses() {
    return repairs.stream()
        .flatMap(repair -> repair.questions().stream())
        .filter(question -> question.kind() == Question.Kind.HISTORY_LOST);
  }

  /** Whether a loss can have left its marks on the history that is retained. */
  boolean hasLostHistory() {
    return lastLossMicros() > firstClock();
  }

  /** Whether the coordinator may have lost orders that have changed what is retained. */
  boolean mayHaveLostOrders() {
    return archive.wentBackMicros() > firstClock();
  }

  /** Whether any retained action was revised under such an order. */
  public boolean restsOnLostOrders() {
    return !lostRevisers().isEmpty();
  }

  /** The repairs that have done so. */
  Set<Long> lostRevisers() {
    var revisers = new TreeSet<Long>();
    for (Store store : mayHaveLostOrders() ? partitions : List.<Store>of()) {
      new Archive(store)
          .forEachRevised(entry -> entry.revisions().forEach(it -> revisers.add(it.repair())));
    }
    revisers.removeIf(archive::hasOrdersOf);
    return revisers;
  }

  /** By partition. One that is not there has lost nothing, unless the coordinator has too. */
  Map<Integer, Long> lostAfter() {
    return archive.lostAfter();
  }

  synchronized boolean mayRepeatWork(long repair) {
    return archive.mayRepeatWork(repair);
  }

  /** Whether what a resume has lost is still being made good. */
  boolean isRedoing() {
    return publishing().stream().anyMatch(archive::redoes);
  }

  /** Actions before this clock value are past repair, and in no listing. */
  long horizon() {
    return archive.horizon();
  }

  /** Every partition has its actions from this clock value on. It is 0 if none has expired. */
  long firstClock() {
    return Math.max(0, horizon() - TimeUnit.MICROSECONDS.convert(Limits.RECEIPT_LIFETIME));
  }
}

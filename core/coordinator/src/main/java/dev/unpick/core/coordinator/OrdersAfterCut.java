package dev.unpick.core.coordinator;

import dev.unpick.core.loss.LaterOrders;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.RestoreStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds what a restore loses of operators' orders, by comparing the coordinator's store at the cut
 * with the last of each history that ran later. It outlives those stores.
 */
public final class OrdersAfterCut {
  private static final int MOST_LISTED = 1000;
  private static final int MOST_NAMED = 10;
  private static final int MOVES_PER_BATCH = 4096;

  /** Entries of the audit trail about what a restore takes back. */
  private static final Set<String> LOSABLE =
      Set.of("resolve", "release", "webhook-add", "webhook-remove", "deploy");

  private final OrderedRevocations cut;
  private final List<OrderedRevocations> histories = new ArrayList<>();

  /** Incarnations reuse numbers, so repairs and entries are known by their times too. */
  private final long[] repairTimes;

  private final long[] auditTimes;

  /** By the id of each repair that can still take orders. */
  private final Map<Long, List<RepairView.Order>> active = new TreeMap<>();

  private final SortedSet<String> lines = new TreeSet<>();
  private final SortedSet<String> unread = new TreeSet<>();
  private final OptionalLong release;
  private boolean answersEffects;
  private boolean hasPeoplesOrders;

  public OrdersAfterCut(Store atCut) {
    var staging = new Staging(atCut, 0, 1);
    var repairs = new RepairStore(staging);
    release = RunningRelease.in(atCut);
    cut = OrderedRevocations.in(staging, repairs);
    histories.add(cut);
    repairs.active(_ -> true).forEach(it -> active.put(it.id, it.orders));
    repairTimes =
        LongStream.rangeClosed(1, repairs.coordinatorState().lastRepair)
            .map(id -> repairs.findOrThrow(id).createdMicros)
            .toArray();
    var times = LongStream.builder();
    new AuditTrail(staging).forEach(entry -> times.add(entry.micros()));
    auditTimes = times.build().toArray();
  }

  public OrdersAfterCut compare(Store later) {
    var staging = new Staging(later, 0, 1);
    var repairs = new RepairStore(staging);
    histories.add(OrderedRevocations.in(staging, repairs));
    for (long id = 1; id <= repairs.coordinatorState().lastRepair; id++) {
      Repair repair = repairs.findOrThrow(id);
      listOrders(repair, repairs);
      // It may have sent something in the place of an effect that is open at the cut.
      answersEffects |= mayHaveMovedSince(repair) && repairs.moves().hasAny(id);
    }
    new AuditTrail(staging).forEach(this::listEntry);
    answersEffects |= !RunningRelease.in(later).equals(release);
    return this;
  }

  /**
   * Takes the blocks and revocations from scraps of a later store, which are of no use for the
   * rest.
   */
  public void compareScraps(Store scraps) {
    histories.add(new OrderedRevocations(new RevocationLog(new Staging(scraps, 0, 1)), List.of()));
  }

  /** Notes that a part of the later time cannot be read, and so may have had any order. */
  public void miss(String cause) {
    doubtEffects();
    unread.add(
        cause
            + ". So some later erasures and revocations may be lost, and erased rows may be back."
            + " Give each again that `unpick erasures` and `unpick restore status` do not list");
  }

  /** Nothing shows that the effects which were open at the cut have not left in another way. */
  public void doubtEffects() {
    answersEffects = true;
  }

  /** Whether a person has given any order that a restore would list. */
  public boolean hasPeoplesOrders() {
    return hasPeoplesOrders;
  }

  /**
   * Saves in the restored store what repairs that had not ended at the cut may have sent since.
   *
   * @param commit applies a batch to that store
   */
  public void saveMoves(Store later, Store restored, Consumer<Batch> commit) {
    var repairs = new RepairStore(new Staging(later, 0, 1));
    var page = new ArrayList<String>();
    Runnable flush =
        () -> {
          var staging = new Staging(restored, 0, 1);
          page.forEach(new RepairStore(staging).moves()::keepRestored);
          commit.accept(Objects.requireNonNull(staging.seal()));
          page.clear();
        };
    for (long id = 1; id <= repairs.coordinatorState().lastRepair; id++) {
      if (mayHaveMovedSince(repairs.findOrThrow(id))) {
        repairs
            .moves()
            .forEach(
                id,
                text -> {
                  page.add(text);
                  if (page.size() == MOVES_PER_BATCH) {
                    flush.run();
                  }
                });
      }
    }
    if (!page.isEmpty()) {
      flush.run();
    }
  }

  /**
   * Gives the restored store the orders to erase that it lacks, which are then carried out again.
   *
   * @param later it may be scraps
   * @param commit applies a batch to that store
   */
  public void saveErasures(Store later, Store restored, Consumer<Batch> commit) {
    var theirs = new ErasureTables(new Staging(later, 0, 1));
    var staging = new Staging(restored, 0, 1);
    var own = new Erasures(staging);
    var trail = new AuditTrail(staging);
    var results = FirstAnswers.resultsIn(staging);
    Map<Long, List<String>> idempotencyKeys = FirstAnswers.keysByResult(later, ErasureOrders.KIND);
    var known = new HashSet<Long>();
    LongStream.rangeClosed(1, own.lastId()).forEach(id -> known.add(own.order(id).stamp()));
    for (ErasureCommand.Order order : theirs.orders()) {
      if (known.contains(order.stamp())) {
        continue;
      }
      hasPeoplesOrders = true;
      Map<Integer, ErasureCommand.Part> parts = theirs.partsOf(order);
      if (parts == null) {
        String what = "erasure %d, whose keys are no longer known".formatted(order.id());
        list(order.stamp(), order.principal(), what, order.reason());
        continue;
      }
      var author = new Control.Author(order.principal(), order.reason(), "");
      ErasureCommand.Order saved = own.add(order, parts);
      var _ = trail.add(ErasureOrders.noteOf(author, saved), order.stamp());
      // Otherwise a repeat would be a new order, and take the rows that were written since.
      idempotencyKeys
          .getOrDefault(order.id(), List.of())
          .forEach(it -> results.put(it, saved.id()));
      LastSheet.endChain(staging);
      Batch batch = Objects.requireNonNull(staging.seal());
      commit.accept(batch);
      staging.committed(batch.id());
    }
  }

  /** Takes the time of the restore. */
  public LaterOrders result(long now) {
    var revocations = new LinkedHashSet<RestoreStatus.LaterRevocation>();
    var blocked = new TreeSet<String>();
    for (OrderedRevocations history : histories) {
      for (String principal : history.lastToSpeakOf(histories)) {
        history.since(cut, principal, now).forEach(revocations::add);
        if (history.hasBlockedSince(cut, principal)) {
          blocked.add(principal);
        }
      }
    }
    var others = new ArrayList<>(lines.stream().limit(MOST_LISTED).toList());
    if (lines.size() > MOST_LISTED) {
      others.add("There were %d more orders".formatted(lines.size() - MOST_LISTED));
    }
    return new LaterOrders(
        List.copyOf(revocations),
        List.copyOf(blocked),
        others,
        answersEffects,
        List.copyOf(unread));
  }

  /** Whether a repair of a later history had not ended at the cut. */
  private boolean mayHaveMovedSince(Repair later) {
    return active.containsKey(later.id) || !isAmong(repairTimes, later.id, later.createdMicros);
  }

  private void listOrders(Repair repair, RepairStore repairs) {
    List<RepairView.Order> known =
        isAmong(repairTimes, repair.id, repair.createdMicros)
            ? active.getOrDefault(repair.id, repair.orders)
            : List.of();
    boolean revokes = !repair.rulingsOf(Ruling.Revoke.class).isEmpty();
    for (RepairView.Order order : repair.orders) {
      boolean isLost = !order.principal().startsWith("$") && !known.contains(order);
      hasPeoplesOrders |= isLost;
      if (isLost && !(revokes && List.of("revoke", "apply").contains(order.command()))) {
        String what = (order.command() + " " + subjectsOf(repair, repairs)).strip();
        list(
            order.atMicros(),
            order.principal(),
            what + " in what was repair " + repair.id,
            order.reason());
      }
    }
  }

  private static String subjectsOf(Repair repair, RepairStore repairs) {
    Stream<String> actions =
        IntStream.range(0, repair.phase() == Phase.DISCARDED ? 0 : repair.rulings.size())
            .filter(index -> repair.rulings.get(index).verdicts() > 0)
            .boxed()
            .flatMap(index -> repairs.verdicts().at(repair, index, _ -> "").stream())
            .map(VerdictLog.Entry::verdict)
            .map(it -> it.action() + " (" + it.choice().name().toLowerCase(Locale.ROOT) + ")");
    List<String> named =
        Stream.concat(
                repair.rulingsOf(Ruling.OnPrincipal.class).stream()
                    .map(Ruling.OnPrincipal::principal),
                actions)
            .limit(MOST_NAMED + 1)
            .toList();
    return named.size() > MOST_NAMED
        ? String.join(", ", named.subList(0, MOST_NAMED)) + " and more"
        : String.join(", ", named);
  }

  private void listEntry(AuditEntry entry) {
    if (LOSABLE.contains(entry.action()) && !isAmong(auditTimes, entry.number(), entry.micros())) {
      // A deployment may have moved a kind of effect to another receiver.
      answersEffects |= List.of("resolve", "deploy").contains(entry.action());
      hasPeoplesOrders |= !entry.principal().startsWith("$");
      list(
          entry.micros(), entry.principal(), entry.action() + " " + entry.detail(), entry.reason());
    }
  }

  private static boolean isAmong(long[] times, long number, long micros) {
    return number <= times.length && times[(int) number - 1] == micros;
  }

  private void list(long micros, String author, String what, String reason) {
    lines.add(
        "At %s, %s ordered %s: %s"
            .formatted(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), author, what, reason));
  }
}

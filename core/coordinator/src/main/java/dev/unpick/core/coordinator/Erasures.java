package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.coordinator.ErasureTables.PartId;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand.Order;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the orders to erase, and hands each partition the parts that it lacks. So one that has gone
 * back in time gets them again. The keys are kept only for as long as that can happen. If the
 * coordinator has gone back, any partition can tell that an order is missing, but not its keys.
 */
final class Erasures {
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final long LOOK_MICROS = TimeUnit.MINUTES.toMicros(1);

  private static final Control.Author AUTHOR =
      new Control.Author("$unpick", "A resume or a restore has lost orders to erase", "");

  final ErasureEndings endings;

  private final ErasureTables tables;
  private final Register<Books> books;

  /** By partition, the stamps of the orders that are not retired, oldest first. */
  private final Map<Integer, List<Long>> stamps = new HashMap<>();

  private final TreeSet<Long> liveStamps = new TreeSet<>();
  private final Map<Integer, Lineage.Footing> heard = new HashMap<>();
  private List<Order> retiring = List.of();
  private byte @Nullable [] blankingFrom;
  private long lookedAt;
  private long horizon;

  /** The orders up to this id are gone. */
  private long goneThrough;

  private IntPredicate isSilent = _ -> true;

  /**
   * @param retired the orders up to this id have no keys any more
   * @param cleared unused since release 0.7.0, whose restore still reads it
   * @param settled an order up to this stamp is live, retired, or has been asked about as lost
   */
  private record Books(
      long last, long retired, long tidiedMicros, Map<Integer, Long> cleared, long settled) {}

  Erasures(Staging staging) {
    tables = new ErasureTables(staging);
    books =
        staging.register(
            Spaces.CONTROL,
            Tables.Control.ERASURE_BOOKS,
            Codec.json(Books.class),
            new Books(0, 0, 0, Map.of(), 0));
    endings = new ErasureEndings(staging);
    live().forEach(this::index);
  }

  private Stream<Order> live() {
    return LongStream.rangeClosed(books.get().retired + 1, books.get().last).mapToObj(this::order);
  }

  /** Those that are not gone, oldest first. */
  Stream<Order> open() {
    while (goneThrough < lastId() && endings.isGone(order(goneThrough + 1))) {
      goneThrough++;
    }
    return LongStream.rangeClosed(goneThrough + 1, lastId())
        .mapToObj(this::order)
        .filter(it -> !endings.isGone(it));
  }

  /**
   * What the running partitions have heard of, where that is not all. Their requests count as
   * earlier than the other orders. One that has long been silent knows that it may have missed
   * some.
   */
  Map<Integer, Long> lagging() {
    var lagging = new TreeMap<Integer, Long>();
    heard.forEach(
        (partition, footing) -> {
          long last = Math.max(footing.erasure(), footing.lastErasure());
          if (last < lastStamp() && !isSilent.test(partition)) {
            lagging.put(partition, last);
          }
        });
    return lagging;
  }

  private void index(Order order) {
    liveStamps.add(order.stamp());
    order.partitions().forEach(it -> stampsOf(it).add(order.stamp()));
  }

  private List<Long> stampsOf(int partition) {
    return stamps.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  long lastId() {
    return books.get().last;
  }

  /** Of the last order, or of the last question about lost ones. */
  long lastStamp() {
    return Math.max(books.get().settled, liveStamps.isEmpty() ? 0 : liveStamps.last());
  }

  /** Of the first order that is not retired, or 0. */
  long firstLiveStamp() {
    return liveStamps.isEmpty() ? 0 : liveStamps.first();
  }

  Order order(long id) {
    return requireNonNull(tables.orders.get(id));
  }

  /** Gives an order the next id. */
  Order add(Order given, Map<Integer, Part> byPartition) {
    Books old = books.get();
    Order order = given.as(old.last + 1, null);
    books.set(new Books(order.id(), old.retired, old.tidiedMicros, old.cleared, old.settled));
    tables.orders.put(order.id(), order);
    byPartition.forEach(
        (partition, part) -> tables.parts.put(new PartId(part.stamp(), partition), part));
    index(order);
    return order;
  }

  /** Null once it is retired. */
  @Nullable Map<Integer, Part> partsOf(Order order) {
    return tables.partsOf(order);
  }

  /** One question covers all that are missing by now, whichever partitions have heard of them. */
  void askAboutLost(Lineage.Footing footing, RepairStore repairs, long now) {
    Books old = books.get();
    long lost =
        LongStream.of(footing.erasure(), footing.lastErasure())
            .filter(stamp -> stamp > old.settled && !liveStamps.contains(stamp))
            .max()
            .orElse(0);
    if (lost == 0) {
      return;
    }
    books.set(new Books(old.last, old.retired, old.tidiedMicros, old.cleared, Math.max(now, lost)));
    Repair record = repairs.create(Repair.Kind.LOST, List.of(), AUTHOR, now);
    repairs.discard(record);
    String note =
        ("The coordinator has lost an erasure of about %s, and may have lost more. Their rows may"
                + " be back. Give each again that `unpick erasures` does not list")
            .formatted(HistoryLost.time(lost));
    repairs.questions().add(LossQuestions.of(record.id), null, note, now);
  }

  void hear(int partition, Lineage.Footing footing) {
    heard.put(partition, footing);
  }

  /** A partition whose last is not known here is shown them all, and passes over those it has. */
  @Nullable Part nextFor(int partition) {
    Lineage.Footing footing = heard.get(partition);
    List<Long> all = stamps.getOrDefault(partition, List.of());
    int next = footing == null ? all.size() : all.lastIndexOf(footing.erasure()) + 1;
    return next == all.size() ? null : tables.partOf(all.get(next), partition);
  }

  /** No stamp, while it is not known whether the partition lacks an order. */
  long takenBy(int partition) {
    Lineage.Footing footing = heard.get(partition);
    if (footing == null) {
      return stamps.containsKey(partition) ? Long.MAX_VALUE : 0;
    }
    return footing.erasure();
  }

  long purges() {
    return endings.purges();
  }

  /** Once a day it deletes the keys that are due. */
  void tidy(RepairStore repairs, Reports reports, long now) {
    horizon = repairs.coordinatorState().horizon;
    isSilent = partition -> reports.isSilent(partition, now - Lineage.IN_TOUCH_MICROS);
    endings.tick(now);
    Books old = books.get();
    if (blankingFrom == null) {
      if (horizon == 0
          || Math.abs(now - old.tidiedMicros) < DAY_MICROS
          || Math.abs(now - lookedAt) < LOOK_MICROS) {
        return;
      }
      lookedAt = now;
      retiring = live().takeWhile(order -> isDue(order)).toList();
    }
    if (!retiring.isEmpty()) {
      blankingFrom =
          repairs
              .verdicts()
              .blank(blankingFrom, it -> retiring.stream().anyMatch(order -> covers(order, it)));
      if (blankingFrom != null) {
        return;
      }
      reports.saveAnew();
    }
    long retired = old.retired + retiring.size();
    long settled = old.settled;
    for (Order order : retiring) {
      settled = Math.max(settled, order.stamp());
      liveStamps.remove(order.stamp());
      tables.orders.put(order.id(), order.as(order.id(), now));
      for (int partition : order.partitions()) {
        tables.parts.put(new PartId(order.stamp(), partition), null);
        stampsOf(partition).removeFirst();
      }
    }
    if (retired > old.retired) {
      books.set(new Books(old.last, retired, now, old.cleared, settled));
    }
  }

  private static boolean covers(Order order, Ruling.Verdict verdict) {
    return order.partitions().contains(verdict.action().partition())
        && verdict.action().position().clock() < order.stamp();
  }

  /**
   * A verdict for a listing that asks the action's partition whether that is erased. Once the
   * action has expired nobody can tell, and an order that may cover it hides its input.
   */
  Ruling.Verdict shown(Ruling.Verdict verdict) {
    return verdict.action().position().clock() < horizon ? shownUnasked(verdict) : verdict;
  }

  /** The same for an answer that asks no partition. The coordinator knows no action's key. */
  Ruling.Verdict shownUnasked(Ruling.Verdict verdict) {
    List<Long> own = stamps.getOrDefault(verdict.action().partition(), List.of());
    return !own.isEmpty() && verdict.action().position().clock() < own.getLast()
        ? verdict.blanked()
        : verdict;
  }

  private boolean isDue(Order order) {
    // Expired actions are stored for over a day more, and `verify` replays them with their
    // verdicts.
    return order.stamp() + 2 * DAY_MICROS < horizon
        && !endings.mayBeRepeated(order)
        && order.partitions().stream().allMatch(it -> heard.containsKey(it) && nextFor(it) == null);
  }
}

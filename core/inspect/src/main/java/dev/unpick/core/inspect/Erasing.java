package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.ErasureCommand.Ending;
import dev.unpick.model.api.ErasureCommand.Order;
import dev.unpick.model.api.ErasureCommand.Progress;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.DroppedCorrection;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.ErasureCheck;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the coordinator's orders to erase with how far the partitions have got, and dates them. */
record Erasing(Partitions partitions) {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);

  /** A day until replicas are asked to purge their files, and a day for that. */
  private static final long PURGE = 2 * DAY;

  /** A date that has passed is moved this far ahead. */
  private static final long SOON = TimeUnit.HOURS.toMicros(1);

  private static final List<String> UNREACHED =
      List.of(
          "What handlers copied to keys that you did not name. It stays in their rows, and in their"
              + " history until that expires",
          "What has left: mails, outside receivers, exports, reports, clients' receipts, and"
              + " followers of the change feed that ignore deletes",
          "What operators typed, such as reasons and key prefixes",
          "Nodes that are switched off, replicas' folders that were put aside (.moved, .kept-N),"
              + " and your own copies of disks or of the backup");

  private static final String IN_POSTGRESQL =
      "PostgreSQL's dead rows until it vacuums, its WAL, standbys and backups, and what triggers"
          + " copy to other tables";

  /** Gives the order. Its answer names the corrections that were still due. */
  Erasure erase(ErasureCommand.Erase order) {
    List<DroppedCorrection> due = check(order.places(), order.keys()).dropped();
    return ask(order).getFirst().dropping(due.stream().map(DroppedCorrection::withoutKey).toList());
  }

  /** It passes over a place that is no service, and leaves it to the order to refuse that. */
  ErasureCheck check(List<String> places, List<String> keys) {
    List<Integer> concerned =
        partitions.catalog.services().stream()
            .flatMap(it -> owing(it, places, keys).boxed())
            .toList();
    // A plan's change to an effect includes what an earlier repair still owes, and is listed first.
    var byEffect = new LinkedHashMap<String, DroppedCorrection>();
    var gathering = new Gathering(partitions);
    gathering.readAll(
        concerned,
        Integer.MAX_VALUE,
        cursor -> new Query.ListOwed(places, keys, cursor),
        Query.Owed.class,
        (_, step) -> byEffect.putIfAbsent(step.effect(), step));
    return new ErasureCheck(List.copyOf(byEffect.values()), List.copyOf(gathering.silent()));
  }

  /** A service's partitions that may owe the keys something. Any of them may post to those. */
  private static IntStream owing(Deployment service, List<String> places, List<String> keys) {
    boolean posts =
        service.service().effects().stream()
            .anyMatch(
                it ->
                    it.route() instanceof EffectKind.Inside<?> inside
                        && places.contains(inside.endpoint().service()));
    if (posts) {
      return IntStream.range(0, service.partitions()).map(it -> service.firstPartition() + it);
    }
    return places.contains(service.name())
        ? keys.stream().mapToInt(service::partitionOf).distinct()
        : IntStream.empty();
  }

  List<Erasure> ask(ErasureCommand command) {
    Reply.Erasures reply = partitions.ask(Catalog.COORDINATOR, command, Reply.Erasures.class);
    Map<Integer, Query.Erased> answers = progressOf(reply.orders());
    return reply.orders().stream().map(order -> show(order, answers, reply)).toList();
  }

  void witness(Function<List<Long>, ErasureCommand.Witness> word) {
    List<Order> open =
        partitions
            .ask(Catalog.COORDINATOR, new ErasureCommand.ListOpen(), Reply.Erasures.class)
            .orders();
    if (!open.isEmpty()) {
      List<Order> retired = open.stream().filter(it -> it.retiredMicros() != null).toList();
      Map<Integer, Query.Erased> answers = progressOf(retired);
      List<Long> cleared =
          retired.stream().filter(it -> isCleared(it, answers)).map(Order::stamp).toList();
      var _ = partitions.ask(Catalog.COORDINATOR, word.apply(cleared), Reply.Erasures.class);
    }
  }

  private Map<Integer, Query.Erased> progressOf(List<Order> orders) {
    List<Integer> concerned =
        orders.stream().flatMap(it -> it.partitions().stream()).distinct().toList();
    var query = new Query.ShowErased(orders.stream().map(Order::stamp).toList());
    return new Gathering(partitions).askEach(concerned, query, Query.Erased.class);
  }

  /** Null if the partition is silent, or has not taken the order. */
  private static @Nullable Progress partOf(Order order, Query.@Nullable Erased answer) {
    return answer == null
        ? null
        : answer.items().stream()
            .filter(it -> it.stamp() == order.stamp())
            .findFirst()
            .orElse(null);
  }

  private static boolean isCleared(Order order, Map<Integer, Query.Erased> answers) {
    return order.retiredMicros() != null
        && order.partitions().stream()
            .map(it -> partOf(order, answers.get(it)))
            .allMatch(it -> it != null && it.clearedMicros() != 0);
  }

  private Erasure show(Order order, Map<Integer, Query.Erased> answers, Reply.Erasures cluster) {
    var waiting = new TreeSet<Integer>();
    var parts = new ArrayList<Progress>();
    for (int partition : order.partitions()) {
      Progress own = partOf(order, answers.get(partition));
      Stream.ofNullable(own).forEach(parts::add);
      if (own == null || own.left() > 0) {
        waiting.add(partition);
      }
    }
    if (order.retiredMicros() == null) {
      cluster.heard().entrySet().stream()
          .filter(it -> it.getValue() < order.stamp())
          .forEach(it -> waiting.add(it.getKey()));
    }
    List<String> waitingFor = waiting.stream().map(partitions.catalog::groupName).toList();
    boolean isCleared = isCleared(order, answers);
    Ending ending =
        cluster.endings().stream()
            .filter(it -> isCleared && it.stamp() == order.stamp())
            .findFirst()
            .orElse(null);
    boolean isGone = ending != null && ending.goneMicros() != 0;
    long gone =
        ending != null && isGone
            ? ending.goneMicros()
            : forecast(order, parts, waitingFor.isEmpty(), ending, cluster);
    var unreached = new ArrayList<>(UNREACHED);
    if (isAttached(order)) {
      unreached.add(IN_POSTGRESQL);
    }
    return new Erasure(
        order.id(),
        order.stamp(),
        order.principal(),
        order.reason(),
        order.places(),
        order.keys(),
        !waitingFor.isEmpty()
            ? Erasure.State.ERASING
            : isGone ? Erasure.State.GONE : Erasure.State.ERASED,
        parts.stream().mapToLong(Progress::rows).sum(),
        parts.stream().mapToInt(Progress::rowless).sum(),
        waitingFor,
        gone,
        isGone
            ? null
            : isCleared
                ? holderOfFiles(ending, gone, cluster)
                : cluster.overdueMicros() < DAY ? null : cluster.heldBy(),
        parts.stream().flatMap(it -> it.notes().stream()).toList(),
        unreached,
        List.of());
  }

  private static boolean isAttached(Order order) {
    return order.places().stream().anyMatch(it -> it.contains("."));
  }

  /** Null unless the date is as good as reached. */
  private static @Nullable String holderOfFiles(
      @Nullable Ending ending, long date, Reply.Erasures cluster) {
    if (ending == null || date > cluster.nowMicros() + SOON) {
      return null;
    }
    List<String> silent = cluster.word() == null ? List.of() : cluster.word().silent();
    return ending.purgedTime() != 0
        ? "the backup, until it is pruned"
        : silent.isEmpty()
            ? "replicas that have yet to rewrite their files, which takes free disk"
            : "the files of " + String.join(", ", silent);
  }

  /** When it should be gone. No date makes it so. */
  private static long forecast(
      Order order,
      List<Progress> parts,
      boolean isErased,
      @Nullable Ending ending,
      Reply.Erasures cluster) {
    long now = cluster.nowMicros();
    long keep = cluster.word() == null ? order.backupMicros() : cluster.word().backupMicros();
    long inBackup = keep == 0 ? 0 : keep + DAY;
    if (ending != null && ending.purgedTime() != 0) {
      return Math.max(ending.purgedTime() + inBackup, now + SOON);
    }
    long retention = cluster.retentionMicros();
    // Receipts may cite history for a day more. A slice then goes whole, and a sweep may be due.
    long expiry = retention + cluster.overdueMicros() + 2 * DAY + Math.max(DAY, retention / 8);
    expiry += isAttached(order) ? DAY : 0;
    long deleted =
        order.retiredMicros() != null
            ? order.retiredMicros()
            : Math.max(now, order.stamp() + Math.max(expiry, keep + 2 * DAY));
    for (Progress part : parts) {
      deleted =
          Math.max(
              deleted,
              part.clearedMicros() != 0
                  ? part.clearedMicros()
                  : Math.max(now, part.lastCopy() + expiry));
    }
    deleted = isErased ? deleted : Math.max(deleted, now + expiry);
    return Math.max(deleted + PURGE, now + SOON) + inBackup;
  }
}

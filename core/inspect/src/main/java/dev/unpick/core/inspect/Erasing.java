package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.ErasureCommand;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Joins the coordinator's orders to erase with how far the partitions have got, and dates them. */
record Erasing(Partitions partitions) {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);

  /** A day until replicas are asked to purge their files, and a day for that. */
  private static final long PURGE = 2 * DAY;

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
    List<Integer> concerned =
        reply.orders().stream().flatMap(it -> it.partitions().stream()).distinct().toList();
    var query = new Query.ShowErased(reply.orders().stream().map(Order::stamp).toList());
    Map<Integer, Query.Erased> answers =
        new Gathering(partitions).askEach(concerned, query, Query.Erased.class);
    return reply.orders().stream().map(order -> show(order, answers, reply)).toList();
  }

  private Erasure show(Order order, Map<Integer, Query.Erased> answers, Reply.Erasures cluster) {
    var waitingFor = new ArrayList<String>();
    var parts = new ArrayList<Progress>();
    for (int partition : order.partitions()) {
      List<Progress> own =
          answers.getOrDefault(partition, new Query.Erased(List.of())).items().stream()
              .filter(it -> it.stamp() == order.stamp())
              .toList();
      parts.addAll(own);
      if (own.isEmpty() || own.getFirst().left() > 0) {
        waitingFor.add(partitions.catalog.groupName(partition));
      }
    }
    boolean isCleared =
        waitingFor.isEmpty()
            && order.retiredMicros() != null
            && parts.stream().allMatch(it -> it.clearedMicros() != 0);
    long gone = goneMicros(order, parts, waitingFor.isEmpty(), cluster);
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
            : isCleared && gone <= cluster.nowMicros() ? Erasure.State.GONE : Erasure.State.ERASED,
        parts.stream().mapToLong(Progress::rows).sum(),
        parts.stream().mapToInt(Progress::rowless).sum(),
        waitingFor,
        gone,
        isCleared || cluster.overdueMicros() < DAY ? null : cluster.heldBy(),
        parts.stream().flatMap(it -> it.notes().stream()).toList(),
        unreached,
        List.of());
  }

  private static boolean isAttached(Order order) {
    return order.places().stream().anyMatch(it -> it.contains("."));
  }

  /** It is a forecast until the coordinator and every partition have deleted the keys. */
  private static long goneMicros(
      Order order, List<Progress> parts, boolean isErased, Reply.Erasures cluster) {
    long now = cluster.nowMicros();
    long retention = cluster.retentionMicros();
    // Receipts may cite history for a day more. A slice then goes whole, and a sweep may be due.
    long expiry = retention + cluster.overdueMicros() + 2 * DAY + Math.max(DAY, retention / 8);
    expiry += isAttached(order) ? DAY : 0;
    long deleted =
        order.retiredMicros() != null
            ? order.retiredMicros()
            : Math.max(now, order.stamp() + Math.max(expiry, order.backupMicros() + 2 * DAY));
    for (Progress part : parts) {
      deleted =
          Math.max(
              deleted,
              part.clearedMicros() != 0
                  ? part.clearedMicros()
                  : Math.max(now, part.lastCopy() + expiry));
    }
    deleted = isErased ? deleted : Math.max(deleted, now + expiry);
    return deleted + PURGE + (order.backupMicros() == 0 ? 0 : order.backupMicros() + DAY);
  }
}

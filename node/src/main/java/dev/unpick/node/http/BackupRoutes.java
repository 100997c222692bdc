package dev.unpick.node.http;

import static java.util.Objects.requireNonNull;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Backups;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.backup.BackupAgent;
import dev.unpick.node.replica.Groups;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How the backup fares, and what a restore has left for people to do. */
record BackupRoutes(BackupAgent agent, Catalog catalog, Groups groups, AuditRoutes audit) {
  private static final int PAGE = 100;

  /** So many are asked at once, to pass over those that have no open effect. */
  private static final int PARTITIONS_PER_PAGE = 128;

  private static final RestoreCommand SHOW = new RestoreCommand.ShowRestore(null, 1);

  void mount(Routes routes) {
    routes.get("/v1/backup", Permission.INSPECT, _ -> agent.status());
    routes.get(
        "/v1/restore",
        Permission.INSPECT,
        exchange -> ask(exchange, Catalog.COORDINATOR, SHOW).status());
    routes.get("/v1/restore/effects", Permission.INSPECT, routes.large(this::effects));
    routes.post("/v1/restore/release", Permission.OPERATE, this::release);
  }

  /** A cursor is the last effect that was looked at, or the number of the next partition. */
  private Backups.OpenEffects effects(Exchange exchange) {
    var paging =
        new Paging(
            exchange.query("cursor").orElse("1"),
            Math.clamp(exchange.queryNumber("limit", PAGE), 0, Integer.MAX_VALUE));
    String cursor = requireNonNull(paging.cursor());
    EffectId after = cursor.matches("[1-9]\\d{0,8}") ? null : EffectId.parse(cursor);
    int first =
        after == null
            ? Integer.parseInt(cursor)
            : Math.clamp(after.action().partition(), 1, catalog.partitionCount() + 1);
    int end = Math.min(first + PARTITIONS_PER_PAGE, catalog.partitionCount() + 1);
    var asked = new TreeMap<Integer, CompletableFuture<Reply>>();
    for (int partition = first; partition < end; partition++) {
      if (exchange.identity().scope().reads(catalog.ofPartition(partition).name())) {
        var show =
            new RestoreCommand.ShowRestore(
                partition == first ? after : null, partition == first ? paging.limit() : 1);
        asked.put(partition, Vouched.ask(groups, partition, exchange.identity(), show));
      }
    }
    for (var each : asked.entrySet()) {
      Page<RestoreStatus.OpenEffect> page = orThrow(each.getValue().join()).effects();
      if (!page.items().isEmpty() || page.next() != null) {
        return new Backups.OpenEffects(
            page.items(), page.next() != null ? page.next() : cursorAt(each.getKey() + 1));
      }
    }
    return new Backups.OpenEffects(List.of(), cursorAt(end));
  }

  private @Nullable String cursorAt(int partition) {
    return partition > catalog.partitionCount() ? null : Integer.toString(partition);
  }

  /** The coordinator comes last, so it says that effects are held for as long as any may be. */
  private RestoreStatus release(Exchange exchange) {
    Backups.Release order = exchange.body(Backups.Release.class);
    var _ = exchange.author(order.reason());
    RestoreStatus status = ask(exchange, Catalog.COORDINATOR, SHOW).status();
    // A coordinator that was started empty knows of no restore, but the partitions may.
    if (!status.held() && (status.restoredMicros() != 0 || !isHeldInAPartition(exchange))) {
      return status;
    }
    if (!status.revocations().isEmpty() && !Boolean.TRUE.equals(order.withoutRevocations())) {
      throw new RefusedException(
          Problem.CONFLICT,
          "The restore has lost revocations, such as that of %s, whose effects would leave too. Apply them again, or release without them"
              .formatted(status.revocations().getFirst().principal()));
    }
    if (!status.unread().isEmpty() && !Boolean.TRUE.equals(order.withoutRevocations())) {
      throw new RefusedException(
          Problem.CONFLICT,
          status.unread().getFirst() + ". Then release with --without-revocations");
    }
    audit.admit(exchange, order.reason(), "release", "the effects that the restore held");
    var release = new RestoreCommand.ReleaseRestore();
    IntStream.rangeClosed(1, catalog.partitionCount())
        .mapToObj(partition -> groups.execute(partition, List.of(release)))
        .toList()
        .forEach(replies -> orThrow(replies.join().getFirst()));
    return ask(exchange, Catalog.COORDINATOR, release).status();
  }

  private boolean isHeldInAPartition(Exchange exchange) {
    return IntStream.rangeClosed(1, catalog.partitionCount())
        .mapToObj(partition -> Vouched.ask(groups, partition, exchange.identity(), SHOW))
        .toList()
        .stream()
        .anyMatch(reply -> orThrow(reply.join()).status().held());
  }

  private Reply.Restored ask(Exchange exchange, int group, RestoreCommand command) {
    return orThrow(Vouched.ask(groups, group, exchange.identity(), command).join());
  }

  private static Reply.Restored orThrow(Reply reply) {
    if (reply instanceof Reply.Refused refusal) {
      throw new RefusedException(refusal);
    }
    return (Reply.Restored) reply;
  }
}

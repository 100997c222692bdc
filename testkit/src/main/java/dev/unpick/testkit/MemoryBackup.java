package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.core.backup.Cut;
import dev.unpick.core.backup.RestorePoint;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.BackupCommand;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A consistent cut of a {@link MemoryCluster}: each group's log up to it. */
public final class MemoryBackup {
  private final String id;
  private final long cutMicros;
  private final Catalog catalog;
  private final Settings settings;
  private final Map<Integer, List<Batch>> logs = new TreeMap<>();
  private Map<Integer, Long> terms = Map.of();

  private MemoryBackup(String id, MemoryCluster cluster) {
    this.id = id;
    cutMicros = cluster.timeline().now();
    catalog = cluster.catalog();
    settings = cluster.settings();
  }

  /**
   * Starts one attempt, which goes on while the timeline runs. Its result is empty if it failed.
   *
   * @param delayMicros how long each command takes to reach its group
   */
  public static CompletableFuture<Optional<MemoryBackup>> take(
      MemoryCluster cluster, String id, long limitMicros, LongSupplier delayMicros) {
    var backup = new MemoryBackup(id, cluster);
    Cut.Asker leaders =
        (number, command) -> {
          var answer = new CompletableFuture<Reply>();
          Group group = cluster.group(number);
          Consumer<Reply> onReply =
              reply -> {
                if (reply instanceof BackupCommand.Held) {
                  backup.logs.put(number, group.log());
                }
                answer.complete(reply);
              };
          cluster.timeline().after(delayMicros.getAsLong(), () -> group.submit(command, onReply));
          return answer;
        };
    List<Integer> groups = cluster.groups().stream().map(Group::number).toList();
    return Cut.make(id, groups, limitMicros, leaders)
        .thenApply(
            result -> {
              backup.terms = result.terms();
              return result.objections().isEmpty() && cluster.groups().size() == groups.size()
                  ? Optional.of(backup)
                  : Optional.empty();
            });
  }

  /** By group. */
  public Map<Integer, List<Batch>> logs() {
    return Collections.unmodifiableMap(logs);
  }

  /** A new cluster, whose time starts at some later moment. It is paused until it is confirmed. */
  public MemoryCluster restore(long nowMicros) {
    var restored = new TreeMap<Integer, List<Batch>>();
    logs.forEach(
        (group, log) -> {
          var store = new MemoryStore();
          log.forEach(store::apply);
          var point = new RestorePoint(id, cutMicros, Objects.requireNonNull(terms.get(group)));
          restored.put(
              group, Stream.concat(log.stream(), Stream.of(point.batchFor(store))).toList());
        });
    return MemoryCluster.resume(catalog, settings, restored, nowMicros);
  }
}

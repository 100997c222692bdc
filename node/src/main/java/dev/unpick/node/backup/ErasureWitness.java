package dev.unpick.node.backup;

import dev.unpick.backup.Backup;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.ErasureCommand.Witness;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.GroupsConfig;
import dev.unpick.node.replica.Purge;
import dev.unpick.replication.link.Lane;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator how far all replicas have rewritten their files, and how far back the
 * backup reaches. An erasure is {@code gone} only on that word. It asks nobody while all are.
 */
final class ErasureWitness {
  private static final long EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The body of the request for a node's {@link #purgedRound}. */
  static final byte[] QUESTION = {1};

  private static final Logger LOG = LoggerFactory.getLogger(ErasureWitness.class);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Listing takes a request for each group, and an older answer is only more careful. */
  private static final long LIST_EVERY_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Supplier<Cluster> layout;
  private final NodeSpec self;
  private final Groups groups;
  private final @Nullable Backup backup;
  private final Inspection cluster;
  private long dueNanos = System.nanoTime() + EVERY_NANOS;
  private long backupFrom;
  private long listAtNanos = System.nanoTime();

  ErasureWitness(
      Supplier<Cluster> layout,
      NodeSpec self,
      Catalog catalog,
      Groups groups,
      @Nullable Backup backup) {
    this.layout = layout;
    this.self = self;
    this.groups = groups;
    this.backup = backup;
    cluster = new Inspection(catalog, this::ask, Viewer.operator("$unpick"));
  }

  private List<Reply> ask(List<Leaders.Ask> asks) {
    List<CompletableFuture<List<Reply>>> sent =
        asks.stream().map(it -> groups.execute(it.group(), List.of(it.command()))).toList();
    return sent.stream().map(it -> it.join().getFirst()).toList();
  }

  /** Call it where the coordinator leads. It blocks. */
  void testifyIfDue() {
    if (System.nanoTime() - dueNanos < 0) {
      return;
    }
    dueNanos = System.nanoTime() + EVERY_NANOS;
    try {
      cluster.witnessErasures(this::word);
    } catch (Refusal e) {
      LOG.debug("The erasures will be looked at again", e);
    }
  }

  /** The last round of rewriting that every replica on this node has finished. */
  long purgedRound() {
    return groups.localStatus().stream()
        .mapToLong(it -> Purge.finishedIn(GroupsConfig.replicaFolder(self.data(), it.group())))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Witness word(List<Long> cleared) {
    Cluster spec = layout.get();
    var asked = new TreeMap<String, CompletableFuture<Long>>();
    spec.nodes().forEach(node -> asked.put(node.name(), purgedRoundOf(node.name())));
    long round = Long.MAX_VALUE;
    var silent = new ArrayList<String>();
    for (var each : asked.entrySet()) {
      long own = each.getValue().exceptionally(_ -> -1L).join();
      if (own >= 0) {
        round = Math.min(round, own);
      } else if (!spec.groupsOn(spec.nodeOrThrow(each.getKey())).isEmpty()) {
        round = 0;
        silent.add(each.getKey());
      }
    }
    Cluster.BackupSpec kept = spec.backup();
    return new Witness(
        cleared,
        round,
        silent,
        ChronoUnit.MICROS.between(Instant.EPOCH, groups.clock().instant()),
        backupFrom(),
        kept == null ? 0 : TimeUnit.MICROSECONDS.convert(kept.keep()));
  }

  private CompletableFuture<Long> purgedRoundOf(String node) {
    return node.equals(self.name())
        ? CompletableFuture.completedFuture(purgedRound())
        : groups.request(node, Lane.BACKUP, QUESTION, PATIENCE).thenApply(Codec.NUMBER::decode);
  }

  private long backupFrom() {
    if (backup == null) {
      return Long.MAX_VALUE;
    }
    if (System.nanoTime() - listAtNanos >= 0) {
      try {
        backupFrom = backup.oldestTime();
        listAtNanos = System.nanoTime() + LIST_EVERY_NANOS;
      } catch (BackupException e) {
        LOG.debug("The backup will be listed again", e);
      }
    }
    return backupFrom;
  }
}

package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Incarnation;
import dev.unpick.backup.LedGroup;
import dev.unpick.backup.ReadBack;
import dev.unpick.backup.Shipper;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.client.wire.Backups;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.PeriodicTasks;
import dev.unpick.replication.link.Lane;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the groups that this node leads. Where the coordinator leads, it also measures the whole
 * cluster's lag, from the backup itself, and prunes. No write ever waits for it.
 */
public final class BackupAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackupAgent.class);

  private static final Duration ROUND = Duration.ofSeconds(2);
  private static final Duration PRUNE_LOOK = Duration.ofMinutes(10);
  private static final Duration PRUNE_EVERY = Duration.ofHours(6);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long TROUBLING_LAG_SECONDS = 60;

  /** Many groups have small stores, whose uploads mostly wait. */
  private static final int REPLICAS_PER_UPLOAD = 32;

  /**
   * What one node tells another. The lag and the brief are null unless it leads the coordinator.
   */
  record Report(
      List<Backups.Span> windows,
      @Nullable Double lagSeconds,
      @Nullable String trouble,
      Shipper.@Nullable Brief brief) {}

  private final Supplier<Cluster> layout;
  private final NodeSpec self;
  private final Catalog catalog;
  private final Groups groups;
  private final String incarnation;
  private final @Nullable Backup backup;
  private final ScheduledExecutorService rounds =
      Executors.newSingleThreadScheduledExecutor(threads("backup"));
  private final ScheduledExecutorService upkeep =
      Executors.newScheduledThreadPool(5, threads("backup-upkeep"));
  private final ExecutorService bases;
  private final KeptBrief brief;
  private Runnable lastRound = () -> {};
  private volatile @Nullable String failure;
  private volatile @Nullable String pruningFailure;
  private volatile @Nullable LagMeter meter;
  private volatile @Nullable RestoreStatus restore;
  private long pruneAtNanos = System.nanoTime();
  private Instant readBackThrough;

  /** It closes the backup, which is null if the cluster file has none. */
  public BackupAgent(
      Supplier<Cluster> layout,
      NodeSpec self,
      Catalog catalog,
      Groups groups,
      String incarnation,
      @Nullable Backup backup) {
    this.layout = layout;
    this.self = self;
    this.catalog = catalog;
    this.groups = groups;
    this.incarnation = incarnation;
    this.backup = backup;
    readBackThrough = groups.clock().instant();
    brief = new KeptBrief(self.data());
    int uploads = Math.clamp(groups.localStatus().size() / REPLICAS_PER_UPLOAD, 2, 16);
    bases = Executors.newFixedThreadPool(uploads, threads("backup-base"));
  }

  /** It exists once the node has run with a backup. */
  static Path scratchOf(NodeSpec node) {
    return node.data().resolve("uploading");
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().name(name).daemon().factory();
  }

  /** Call it once the node has saved its layout. */
  public void start() {
    var witness = new ErasureWitness(layout, self, catalog, groups, backup);
    groups.serve(
        Lane.BACKUP,
        (_, body, respond) -> {
          if (Arrays.equals(body, ErasureWitness.QUESTION)) {
            Thread.startVirtualThread(
                () -> respond.accept(Codec.NUMBER.encode(witness.purgedRound())));
          } else {
            respond.accept(Json.write(report()).getBytes(UTF_8));
          }
        });
    PeriodicTasks.repeat(
        upkeep,
        ROUND,
        ROUND,
        () -> {
          if (leadsCoordinator()) {
            witness.testifyIfDue();
          }
        });
    if (!incarnation.equals(Incarnation.FIRST)) {
      PeriodicTasks.repeat(upkeep, Duration.ZERO, Duration.ofSeconds(1), this::watchHold);
    }
    if (backup == null) {
      return;
    }
    Incarnation own = backup.incarnation(incarnation);
    Path scratch = scratchOf(self);
    Folders.delete(scratch);
    var shipper =
        new Shipper(
            backup,
            incarnation,
            self.name(),
            Folders.createPrivate(scratch),
            bases,
            IncarnationFile.parent(self));
    var files = new DeployedFiles(self.data(), catalog);
    PeriodicTasks.repeat(rounds, Duration.ZERO, ROUND, () -> ship(shipper, files));
    PeriodicTasks.repeat(upkeep, Duration.ZERO, ROUND, () -> measure(own));
    PeriodicTasks.repeat(
        upkeep, ROUND, ROUND, () -> Optional.ofNullable(meter).ifPresent(LagMeter::auditIfDue));
    PeriodicTasks.repeat(upkeep, PRUNE_LOOK, PRUNE_LOOK, () -> prune(own));
    PeriodicTasks.repeat(upkeep, PRUNE_LOOK, PRUNE_LOOK, () -> readBack(own));
    lastRound =
        () -> {
          ship(shipper, files);
          shipper.stop();
        };
  }

  private void ship(Shipper shipper, DeployedFiles files) {
    String problem;
    try {
      boolean isBehind;
      do {
        isBehind =
            shipper.round(groups.led(), brief.forRound(askForBrief()), files.list(), files::pathOf);
      } while (isBehind && !rounds.isShutdown());
      problem = shipper.problem().orElse(null);
    } catch (IOException | UncheckedIOException | StoreException | BackupException e) {
      problem = String.valueOf(e.getMessage());
    }
    if (problem != null && failure == null) {
      LOG.warn("The backup fails, and will be tried again: {}", problem);
    }
    failure = problem;
  }

  /** Null while the coordinator is away. */
  private Shipper.@Nullable Brief askForBrief() {
    Optional<LedGroup> own = coordinator();
    if (own.isPresent()) {
      LagMeter running = meter;
      return new Shipper.Brief(
          own.get().end().join().last().time().origin(),
          running == null ? 0 : running.audit.basesNeededFrom());
    }
    String leader = groups.leader(Catalog.COORDINATOR);
    return leader != null && groups.hearsLeader(Catalog.COORDINATOR)
        ? ask(leader).join().brief()
        : null;
  }

  private Optional<LedGroup> coordinator() {
    return groups.led().stream().filter(it -> it.number() == Catalog.COORDINATOR).findFirst();
  }

  private boolean leadsCoordinator() {
    return self.name().equals(groups.leader(Catalog.COORDINATOR));
  }

  private void measure(Incarnation own) {
    if (leadsCoordinator()) {
      LagMeter running = requireNonNullElseGet(meter, () -> new LagMeter(groups.clock(), own));
      meter = running;
      running.read(coordinator().map(it -> it.clocks().leadMicros()).orElse(0L));
    } else {
      meter = null;
    }
  }

  /** Not while uploads fail, as they do if the backup is another cluster's. */
  private void prune(Incarnation own) {
    if (leadsCoordinator() && failure == null && System.nanoTime() - pruneAtNanos >= 0) {
      try {
        requireNonNull(backup).prune(own, requireNonNull(layout.get().backup()).keep());
        pruningFailure = null;
        pruneAtNanos = System.nanoTime() + PRUNE_EVERY.toNanos();
      } catch (BackupException e) {
        pruningFailure = e.getMessage();
      }
    }
  }

  private void readBack(Incarnation own) {
    List<String> nodes = layout.get().nodes().stream().map(NodeSpec::name).sorted().toList();
    Instant now = groups.clock().instant();
    try {
      new ReadBack(own, nodes.indexOf(self.name()), nodes.size())
          .run(MICROS.between(Instant.EPOCH, readBackThrough), MICROS.between(Instant.EPOCH, now));
      readBackThrough = now;
    } catch (BackupException e) {
      LOG.debug("The backup cannot be read back now. Its uploads say why", e);
    }
  }

  private void watchHold() {
    RestoreStatus known = restore;
    if ((known == null || known.held())
        && groups
                .execute(Catalog.COORDINATOR, List.of(new RestoreCommand.ShowRestore(null, 1)))
                .join()
                .getFirst()
            instanceof Reply.Restored answer) {
      restore = answer.status();
    }
  }

  /** Zero unless this node measures it. */
  public double lagSeconds() {
    LagMeter running = meter;
    return running == null ? 0 : running.seconds();
  }

  /** Only the coordinator's node says so. */
  public boolean holdsEffects() {
    RestoreStatus known = restore;
    return known != null && known.held() && leadsCoordinator();
  }

  public Optional<String> trouble() {
    return holdsEffects()
        ? Optional.of("Outside effects are held since the restore. See `unpick restore status`")
        : Optional.ofNullable(report().trouble());
  }

  private Report report() {
    LagMeter running = Optional.ofNullable(meter).filter(LagMeter::canReport).orElse(null);
    var troubles = new ArrayList<String>();
    if (running != null && running.seconds() >= TROUBLING_LAG_SECONDS) {
      troubles.add(
          "The backup is %d s behind%s"
              .formatted(
                  (long) running.seconds(),
                  running
                      .slowestGroup()
                      .filter(group -> group <= catalog.partitionCount())
                      .map(group -> ", furthest in " + catalog.groupName(group))
                      .orElse("")));
    }
    Optional.ofNullable(running)
        .flatMap(it -> it.audit.problem())
        .ifPresent(why -> troubles.add(why + ". The leaders have been asked for new snapshots"));
    Optional.ofNullable(failure)
        .ifPresent(why -> troubles.add("Its uploads to the backup fail: " + why));
    Optional.ofNullable(running == null ? null : pruningFailure)
        .ifPresent(why -> troubles.add("The backup cannot be pruned: " + why));
    return new Report(
        running == null ? List.of() : running.windows(),
        running == null ? null : running.seconds(),
        troubles.isEmpty() ? null : String.join(". ", troubles),
        leadsCoordinator() ? brief.known() : null);
  }

  /** Asks every node. It blocks. */
  public Backups.Status status() {
    Cluster cluster = layout.get();
    var reports = new TreeMap<String, CompletableFuture<Report>>();
    cluster.nodes().forEach(node -> reports.put(node.name(), ask(node.name())));
    var troubles = new ArrayList<String>();
    reports.forEach(
        (node, report) ->
            Optional.ofNullable(report.join().trouble())
                .ifPresent(it -> troubles.add(node + ": " + it)));
    Optional<Report> measured =
        reports.values().stream()
            .map(CompletableFuture::join)
            .filter(it -> it.lagSeconds() != null)
            .findFirst();
    return new Backups.Status(
        cluster.backup() == null ? null : cluster.backup().url(),
        incarnation,
        measured.map(Report::windows).orElse(List.of()),
        measured.map(Report::lagSeconds).orElse(null),
        troubles);
  }

  private CompletableFuture<Report> ask(String node) {
    return node.equals(self.name())
        ? CompletableFuture.completedFuture(report())
        : groups
            .request(node, Lane.BACKUP, new byte[0], PATIENCE)
            .thenApply(bytes -> Json.read(new String(bytes, UTF_8), Report.class))
            .exceptionally(_ -> new Report(List.of(), null, null, null));
  }

  /** Gives one last round a moment. Call it while the node still leads. */
  @Override
  public void close() {
    if (rounds.isShutdown()) {
      return;
    }
    upkeep.shutdown();
    CompletableFuture<?> ended =
        CompletableFuture.runAsync(lastRound, rounds)
            .whenComplete(
                (_, _) -> {
                  bases.shutdown();
                  if (backup != null) {
                    backup.close();
                  }
                });
    rounds.shutdown();
    ended
        .handle((_, _) -> true)
        .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}

package dev.unpick.verify;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.services.Fuel;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Scratch;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One verification, in a private folder that it deletes afterwards. */
public final class VerifyRun implements AutoCloseable {
  private static final int HEAP_PER_REPLAY_BYTE = 2;
  private static final int MOST_SCRATCH_STORES = 8;

  /**
   * What is signed.
   *
   * @param source where the stores came from
   */
  public record Outcome(String cluster, String source, Verification verification) {}

  private final long repair;
  private final Path folder;
  private final Consumer<String> progress;
  private final Thread cleaner;

  public VerifyRun(long repair, Path parent, Consumer<String> progress) throws IOException {
    this.repair = repair;
    this.progress = progress;
    Path own = Files.createTempDirectory(parent, "unpick-verify-");
    folder = own;
    cleaner = new Thread(() -> Folders.delete(own));
    Runtime.getRuntime().addShutdownHook(cleaner);
  }

  /**
   * Takes a cut of a running cluster. Its backup, if it has one, is read only once history has
   * expired.
   *
   * @param token an operator's
   */
  public Outcome ofCluster(Cluster cluster, UnpickClient client, String token, String reason)
      throws IOException {
    Operator operator = client.operator(token);
    if (UnpickClient.await(operator.show(repair)).doneMicros() == 0) {
      throw new VerifyException("Repair " + repair + " is not done, so it cannot be verified");
    }
    progress.accept("Copying the cluster's stores");
    try (LocalCut cut =
        new LiveCut(cluster, client, token, reason, folder.resolve("after")).take()) {
      if (cluster.backup() == null || cut.copy().firstClock() == 0) {
        return judge(cut, null, "a cut of the running cluster");
      }
      try (Backup backup = Backup.open(cluster.backup().url())) {
        String incarnation = UnpickClient.await(operator.backup()).incarnation();
        return judgeFromBefore(
            cut, new BackupCuts(backup, incarnation, repair), "a cut of the running cluster");
      }
    }
  }

  /** Needs no running node. A null incarnation or time is chosen to suit the repair. */
  public Outcome ofBackup(Backup backup, @Nullable String incarnation, @Nullable Instant time)
      throws IOException {
    Cut chosen =
        time != null
            ? backup.cutByWall(incarnation, time)
            : new BackupCuts(backup, incarnation, repair).after(folder.resolve("coordinator"));
    if (!chosen.stragglers().isEmpty()) {
      throw new VerifyException(
          "The backup holds all groups only up to " + chosen.earliestWallTime());
    }
    progress.accept("Restoring " + chosen.time());
    try (LocalCut cut = LocalCut.restore(chosen, folder.resolve("after"))) {
      return judgeFromBefore(
          cut,
          new BackupCuts(backup, chosen.incarnation(), repair),
          "the backup's incarnation " + chosen.incarnation());
    }
  }

  private Outcome judgeFromBefore(LocalCut cut, BackupCuts cuts, String source) throws IOException {
    Optional<Cut> before =
        cut.copy().firstClock() == 0 ? Optional.empty() : cuts.before(cut.copy());
    if (before.isEmpty()) {
      return judge(cut, null, source);
    }
    progress.accept(
        "Restoring " + before.get().time() + ", for the rows that expired history left");
    try (LocalCut earlier = LocalCut.restore(before.get(), folder.resolve("before"))) {
      return judge(cut, earlier.copy(), source);
    }
  }

  private Outcome judge(LocalCut cut, @Nullable ClusterCopy earlier, String source) {
    progress.accept("Replaying history");
    Runtime runtime = Runtime.getRuntime();
    int count = Math.min(runtime.availableProcessors(), MOST_SCRATCH_STORES);
    var opened = new ConcurrentHashMap<Integer, DiskStore>();
    var scratch =
        new Scratch(
            runtime.maxMemory() / HEAP_PER_REPLAY_BYTE,
            count,
            number ->
                opened.computeIfAbsent(
                    number,
                    _ ->
                        DiskStore.open(
                            folder.resolve("scratch-" + number), LocalCut.storeOptions(count))));
    ThreadFactory metered = task -> Fuel.thread("verify", task);
    var verifier = new RepairVerifier(cut.copy(), repair, earlier);
    Oracle oracle =
        verifier
            .oracle()
            .within(scratch)
            .metered(metered, Fuel::refill)
            .onFirstErrors(
                _ -> progress.accept("Something looks wrong. Replaying again, in serial order"));
    try {
      return new Outcome(
          cut.cluster(),
          source,
          CompletableFuture.supplyAsync(
                  () -> verifier.verify(oracle), task -> metered.newThread(task).start())
              .join());
    } catch (CompletionException e) {
      if (e.getCause() instanceof IllegalStateException || e.getCause() instanceof StoreException) {
        throw new VerifyException("History cannot be replayed: " + e.getCause().getMessage(), e);
      }
      throw e;
    } finally {
      opened.values().forEach(DiskStore::close);
    }
  }

  @Override
  public void close() {
    Folders.delete(folder);
    Runtime.getRuntime().removeShutdownHook(cleaner);
  }
}

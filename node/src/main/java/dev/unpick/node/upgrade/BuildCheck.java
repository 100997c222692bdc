package dev.unpick.node.upgrade;

import dev.unpick.core.Settings;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Batch;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.deploy.LocalRollout;
import dev.unpick.node.deploy.Preflight;
import dev.unpick.node.local.NodeCommandLine;
import dev.unpick.node.local.StartCache;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.RocksLibrary;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this build could run a node, while another build runs it. It changes nothing
 * that the node uses.
 */
public final class BuildCheck {
  private BuildCheck() {}

  /**
   * The earlier build reads this, so members are only ever added.
   *
   * @param command what starts the node on this build
   */
  public record Passed(String digest, List<String> command) {}

  /**
   * Makes the checks of a start, and rehearses one.
   *
   * @param stores a folder of the node's checkpoints, in which copies may be made
   * @throws IllegalArgumentException naming why it could not
   */
  public static Passed run(
      Cluster own, String name, @Nullable Path stores, Consumer<String> progress)
      throws IOException {
    NodeSpec node = own.nodeOrThrow(name);
    var rollout = new LocalRollout(own, node);
    Cluster cluster = rollout.started();
    KeptCode kept =
        stores == null
            ? new KeptCode(node.data())
            : new KeptCode(node.data(), stores.resolve("unpacked"));
    Catalog catalog =
        Preflight.of(cluster, node, ServiceJar.loadAll(cluster.jars()), rollout.isDeployed(), kept)
            .catalog();
    if (stores != null) {
      RocksLibrary.load(stores.resolve("native"));
      catalog.withKeptCode(kept::load);
      File disk = stores.toFile();
      var room =
          new ConversionRoom(
              () -> new NodeReport.Disk(disk.getTotalSpace(), disk.getUsableSpace(), false, false));
      for (int group = 0; group <= catalog.partitionCount(); group++) {
        Path checkpoint = LayoutRecord.replicaFolder(stores, group);
        if (Files.exists(checkpoint)) {
          progress.accept("opening " + catalog.groupName(group));
          lead(group, catalog, cluster.name(), checkpoint, stores.resolve("trial"), room);
        }
      }
    }
    if (stores == null) {
      StartCache.prepare(progress);
    } else {
      StartCache.prepareForSwitch(progress);
    }
    return new Passed(RunningBuild.DIGEST, NodeCommandLine.of(own, node));
  }

  /** Converts a copy of a store, and opens a leader's machine on it. */
  private static void lead(
      int group,
      Catalog catalog,
      String cluster,
      Path checkpoint,
      Path trial,
      ConversionRoom room) {
    try {
      DiskStore.install(Checkpoint.read(checkpoint), trial);
      try (DiskStore store = DiskStore.open(trial, StoreOptions.DEFAULT)) {
        Settings settings = Settings.defaults(cluster);
        long term = Staging.termOf(store.lastBatch()) + 1;
        while (ValueFormat.isOutdated(store)) {
          var conversion = new Staging(store, term, settings.cacheEntries());
          Upgrade.stage(group, catalog, conversion);
          Batch step = Objects.requireNonNull(conversion.seal());
          room.askFor(step);
          store.apply(step);
        }
        long now = System.currentTimeMillis() * 1000;
        var _ = Machines.open(group, catalog, settings, store, term, now);
      }
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "It cannot open the store of %s: %s".formatted(catalog.groupName(group), e.getMessage()),
          e);
    } finally {
      Folders.delete(trial);
    }
  }
}

package dev.unpick.node.backup;

import static java.util.Objects.requireNonNull;

import dev.unpick.backup.Deployed;
import dev.unpick.model.Catalog;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.services.KeptCode;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The files that a backup needs beside the stores: a node's layout, and every release it keeps. */
final class DeployedFiles {
  private final Path data;
  private final Catalog catalog;
  private final KeptCode kept;
  private final Map<String, Path> sound = new TreeMap<>();

  DeployedFiles(Path data, Catalog catalog) {
    this.catalog = catalog;
    kept = new KeptCode(data);
    this.data = data;
  }

  Deployed list() throws IOException {
    if (sound.isEmpty()) {
      List<String> rolledBack =
          LayoutRecord.readFrom(data).services().stream()
              .filter(it -> it.rolledBack() != null)
              .map(Cluster.ServiceSpec::name)
              .toList();
      sound.put(
          Deployed.layoutName(catalog.partitionCount() + 1, rolledBack), LayoutRecord.fileIn(data));
    }
    for (long release : kept.list()) {
      Path zip = kept.fileOf(release);
      if (!sound.containsKey(Folders.name(zip)) && kept.isSound(release)) {
        sound.put(Folders.name(zip), zip);
      }
    }
    return new Deployed(
        catalog.partitionCount() + 1, catalog.fingerprint(), List.copyOf(sound.keySet()));
  }

  Path pathOf(String name) {
    return requireNonNull(sound.get(name));
  }
}

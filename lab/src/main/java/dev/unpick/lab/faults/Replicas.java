package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Testbed;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.storage.DiskStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/** Compares the stores of a cluster that was stopped at rest. */
final class Replicas {
  private static final int PAGE = 4096;

  /** Leaves out the clock and the links, which move even at rest. */
  private record Digest(long actions, long history, long rows, long revisions, long repairs) {}

  private Replicas() {}

  static void compare(Testbed bed, List<GroupSpec> groups, Logbook logbook) {
    groups.parallelStream()
        .forEach(
            group -> {
              List<Digest> digests =
                  bed.storeFolders(group).stream().map(Replicas::digest).toList();
              if (Set.copyOf(digests).size() > 1) {
                logbook.violation(
                    Violation.DIVERGED_REPLICAS,
                    group.name() + " on " + group.nodeNames() + ": " + digests);
              }
            });
  }

  private static Digest digest(Path folder) {
    try (DiskStore store = DiskStore.openReadOnly(folder)) {
      var history = new CRC32C();
      List<byte[]> page = store.records(0, PAGE);
      while (!page.isEmpty()) {
        page.forEach(history::update);
        page = store.records(HistoryCodec.ACTION.decode(page.getLast()).position().clock(), PAGE);
      }
      return new Digest(
          store.recordCount(),
          history.getValue(),
          digest(store, Spaces.ROWS),
          revisions(store) ^ digest(store, Spaces.REVISION_INDEX),
          digest(store, Spaces.REPAIRS));
    }
  }

  /** The index only points into each repair's blocks, so this reads what is in them. */
  private static long revisions(Store store) {
    var sum = new CRC32C();
    new Archive(store).forEachRevised(revised -> sum.update(HistoryCodec.REVISED.encode(revised)));
    return sum.getValue();
  }

  private static long digest(Store store, int space) {
    var sum = new CRC32C();
    store.forEach(
        space,
        entry -> {
          sum.update(entry.key());
          sum.update(entry.value());
        });
    return sum.getValue();
  }
}

package dev.unpick.verify;

import dev.unpick.backup.Cut;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.List;

/**
 * A cut on the local disk.
 *
 * @param stores their folders, by group
 * @param files like a node's data folder, with the layout and the kept releases
 */
record CutFiles(long micros, List<Path> stores, Path files, long release) {
  static CutFiles restore(Cut cut, Path folder) {
    Cut.Restored restored = cut.restoreInto(Folders.create(folder), Upgrade::convertCopy);
    return new CutFiles(
        cut.micros(),
        List.copyOf(restored.stores().values()),
        restored.files(),
        cut.deployed().release());
  }
}

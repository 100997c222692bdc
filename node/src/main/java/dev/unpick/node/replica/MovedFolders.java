package dev.unpick.node.replica;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the folders of replicas that have moved away: after an hour, or a minute if the disk is
 * filling.
 */
final class MovedFolders {
  static final int USUAL_ROUNDS = 3600;
  static final int PRESSED_ROUNDS = 60;

  private static final Logger LOG = LoggerFactory.getLogger(MovedFolders.class);
  private static final Pattern MOVED = Pattern.compile("group-\\d+\\.moved");

  private final Path data;
  private final Executor workers;

  /** By name, for how many rounds each has been seen. */
  private final Map<String, Integer> ages = new ConcurrentHashMap<>();

  MovedFolders(Path data, Executor workers) {
    this.data = data;
    this.workers = workers;
  }

  boolean areWaiting() {
    return !ages.isEmpty();
  }

  /** Once a second, from one thread. */
  void keepUp(NodeReport.Disk disk) {
    List<String> names =
        List.of(
            requireNonNullElse(
                data.toFile().list((_, name) -> MOVED.matcher(name).matches()), new String[0]));
    ages.keySet().retainAll(names);
    int limit = disk.freeBytes() < disk.totalBytes() / 4 ? PRESSED_ROUNDS : USUAL_ROUNDS;
    for (String name : names) {
      if (ages.merge(name, 1, Integer::sum) > limit) {
        ages.put(name, 0);
        workers.execute(() -> delete(data.resolve(name)));
      }
    }
  }

  private static void delete(Path folder) {
    try {
      Folders.delete(folder);
    } catch (RuntimeException e) {
      LOG.warn("{} cannot be deleted", folder, e);
    }
  }
}

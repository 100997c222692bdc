package dev.unpick.node.replica;

import dev.unpick.model.Catalog;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that this node has seen at work, wherever that was: an empty file for each, in {@code
 * founded/}. Such a group is never founded again without an operator's word. Thread-safe.
 */
public final class Foundings {
  private static final Logger LOG = LoggerFactory.getLogger(Foundings.class);

  private final Path folder;
  private final BooleanSupplier lacksFounders;
  private final Set<Integer> seen = ConcurrentHashMap.newKeySet();
  private final Set<Integer> saved = ConcurrentHashMap.newKeySet();

  Foundings(Path data, int groups, BooleanSupplier lacksFounders) {
    folder = data.resolve("founded");
    this.lacksFounders = lacksFounders;
    for (int group = 0; group < groups; group++) {
      if (Files.exists(fileOf(group))) {
        seen.add(group);
        saved.add(group);
      }
    }
  }

  /** For a restored folder, so that a group whose nodes were left out does not start empty. */
  public static void noteAll(Path data, int groups) {
    var foundings = new Foundings(data, groups, () -> false);
    IntStream.range(0, groups).forEach(foundings::note);
    foundings.save();
  }

  /** It does not block. */
  boolean hasRun(int group) {
    return seen.contains(group) || isAdrift();
  }

  /**
   * Whether the cluster began on other nodes, and this one has yet to find it. Any of its groups
   * may then have run.
   */
  boolean isAdrift() {
    return lacksFounders.getAsBoolean() && !seen.contains(Catalog.COORDINATOR);
  }

  /** The group has committed an entry. It does not block. */
  void note(int group) {
    seen.add(group);
  }

  /** What a full disk refuses is saved the next time. */
  synchronized void save() {
    try {
      Set<Integer> all = Set.copyOf(seen);
      if (!saved.containsAll(all)) {
        Durable.createDirectories(folder);
        for (int group : all) {
          Files.write(fileOf(group), new byte[0]);
        }
        Durable.sync(folder);
        saved.addAll(all);
      }
    } catch (IOException e) {
      LOG.debug("{} cannot be written", folder, e);
    }
  }

  private Path fileOf(int group) {
    return folder.resolve(Integer.toString(group));
  }
}

package dev.unpick.model.topology;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Services and jars that every node is to run, in place of those in its cluster file.
 *
 * @param serial tells it from every other, also of the same contents
 * @param release the fingerprint under which nodes keep its jars
 * @param file the cluster file that it came with
 * @param replacements unused. Release 0.6.0 stored these, and a saved topology's checksum has them
 */
public record Rollout(long serial, long release, String file, @Nullable List<Long> replacements) {
  public Rollout(long serial, long release, String file) {
    this(serial, release, file, null);
  }
}

package dev.unpick.model.topology;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Services and jars that every node is to run, in place of those in its cluster file.
 *
 * @param serial tells it from every other, also of the same contents
 * @param release the fingerprint under which nodes keep its jars
 * @param file the cluster file that it came with
 * @param replacements a hash of each set of files that a machine has since been given instead; null
 *     for none
 */
public record Rollout(long serial, long release, String file, @Nullable List<Long> replacements) {
  public Rollout(long serial, long release, String file) {
    this(serial, release, file, null);
  }

  public boolean isReplacedBy(long files) {
    return replacements != null && replacements.contains(files);
  }

  public Rollout replacedBy(long files) {
    var all = new TreeSet<>(requireNonNullElse(replacements, List.of()));
    all.add(files);
    return new Rollout(serial, release, file, List.copyOf(all));
  }
}

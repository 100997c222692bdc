package dev.unpick.node.replica;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Warns while a partition's leader still keeps up. It has one thread, and a service's partitions
 * cannot be split, so an operator needs time, and must know whether more of them would help.
 */
final class Saturation {
  static final Duration WINDOW = Duration.ofMinutes(5);
  private static final int WARNING_PERCENT = 70;
  private static final int HOT_KEY_PERCENT = 50;

  private final Supplier<List<String>> latestKeys;
  private long sinceNanos;
  private long busyNanos;
  private volatile @Nullable String warning;

  /**
   * @param latestKeys those of some of the partition's last actions
   */
  Saturation(Supplier<List<String>> latestKeys, long nowNanos) {
    this.latestKeys = latestKeys;
    sinceNanos = nowNanos;
  }

  /** A repair takes whatever time is left, so those turns say nothing. */
  void turn(long fromNanos, long toNanos, boolean repairs) {
    if (repairs) {
      sinceNanos = toNanos;
      busyNanos = 0;
      return;
    }
    busyNanos += toNanos - fromNanos;
    if (toNanos - sinceNanos >= WINDOW.toNanos()) {
      long percent = 100 * busyNanos / (toNanos - sinceNanos);
      warning = percent < WARNING_PERCENT ? null : describe(percent, latestKeys.get());
      sinceNanos = toNanos;
      busyNanos = 0;
    }
  }

  /** Any thread may ask. */
  @Nullable String warning() {
    return warning;
  }

  private static String describe(long percent, List<String> keys) {
    String cause =
        keys.stream().collect(groupingBy(key -> key, counting())).entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .filter(top -> 100 * top.getValue() >= (long) HOT_KEY_PERCENT * keys.size())
            .map(
                top ->
                    "The key %s has %d%% of its actions, so more partitions would not help"
                        .formatted(top.getKey(), 100 * top.getValue() / keys.size()))
            .orElse("No one key causes that, so its service is outgrowing its partitions");
    return "Its leader's thread has been %d%% busy for %d minutes. %s"
        .formatted(percent, WINDOW.toMinutes(), cause);
  }
}

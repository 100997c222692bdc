package dev.unpick.client.wire;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A cluster's health, as gathered from all its nodes by one of them. */
public record ClusterStatus(String cluster, List<Node> nodes, List<Group> groups) {
  /** In the answer from {@code /health/live}. Making a token takes the cluster's name. */
  public static final String NAME_HEADER = "Unpick-Cluster";

  /** In the same answer: the number of the upgrade that the node has switched for, if any. */
  public static final String UPGRADE_HEADER = "Unpick-Upgrade";

  /** With that one: the digest of the build that the node runs. */
  public static final String BUILD_HEADER = "Unpick-Build";

  /** Begins the trouble of a node that stays on a build which the cluster has left. */
  public static final String CANNOT_SWITCH = "It cannot switch to the build ";

  /** One of a group's troubles. */
  public static final String AWAITS_ACTIVATION =
      "its new code is not active until every replica runs it";

  /** In a group's trouble, this follows the replicas that wait for a history to be chosen. */
  public static final String FORKED = ": forked. ";

  /**
   * One node.
   *
   * @param up whether it is known to run
   * @param slow true if it gave its status late, or kept silent without refusing the connection;
   *     otherwise null
   * @param traffic null if it gave no status
   * @param trouble what is wrong with its keys, its certificate or its disk, if anything
   * @param disk null if it gave no status
   */
  public record Node(
      String name,
      URI url,
      boolean up,
      @Nullable Boolean slow,
      @Nullable Traffic traffic,
      @Nullable String trouble,
      @Nullable Disk disk) {}

  /**
   * A node's data disk.
   *
   * @param fullInSeconds when history, rows and logs will have filled it, if that is within a year
   */
  public record Disk(
      long totalBytes, long freeBytes, long historyBytes, @Nullable Long fullInSeconds) {
    /** The alert {@code UnpickDiskFilling} has the same limit. */
    private static final Duration NOTICE = Duration.ofDays(7);

    public Optional<String> trouble() {
      return fullInSeconds == null || fullInSeconds >= NOTICE.toSeconds()
          ? Optional.empty()
          : Optional.of(
              "History, rows and logs will have filled its disk in about %d h. Add space, or lower retentionDays"
                  .formatted(Duration.ofSeconds(fullInSeconds).toHours()));
    }
  }

  /**
   * The clients' writes that a node answered in the last whole second.
   *
   * @param throttled the principals that it held back then, since they delayed the others
   */
  public record Traffic(
      long writesPerSecond, double p50Millis, double p99Millis, List<String> throttled) {}

  /**
   * The coordinator or a partition.
   *
   * @param leader null if no node that is up claims to lead
   * @param troubles one line for each replica that is not well, and one if they are misplaced
   */
  public record Group(
      int number,
      String name,
      @Nullable String leader,
      List<String> replicas,
      List<String> troubles) {
    public boolean hasFailedReplica() {
      return troubles.stream().anyMatch(it -> it.matches("(?s)\\S+: failed\\b.*"));
    }
  }

  public boolean allLed() {
    return groups.stream().allMatch(group -> group.leader() != null);
  }

  /** The problem of a replica whose group waits for a resume although no node is gone. */
  public static final String NEEDS_RESUME =
      "Too many of its group's disks are empty or copied to show that this is the latest log. Start"
          + " any node that may have a later one. If there is none, run `unpick replica resume`";
}

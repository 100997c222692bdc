package dev.unpick.core.topology;

import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Safeguards;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself in a round.
 *
 * @param hears the nodes that it has just heard from
 * @param fileHash of its cluster file; null if it has joined, and so has only an old copy
 * @param file that file's contents, if the topology lacks any of them
 * @param healthy the groups whose replicas here count towards a majority
 * @param filling the groups whose replicas here can be sent a copy
 */
public record NodeReport(
    List<String> hears,
    @Nullable Long fileHash,
    @Nullable Declaration file,
    Set<Integer> healthy,
    Set<Integer> filling,
    List<Lead> leads,
    Disk disk,
    boolean repairing,
    Code code,
    Safeguards safeguards) {

  /** How far a node has got with the rollout of that serial number. */
  public record Code(long serial, Stage stage, @Nullable String refusal) {
    public static final Code NONE = new Code(0, Stage.RUNNING, null);
  }

  /** A node that is ready has checked the rollout, and takes it up when it next starts. */
  public enum Stage {
    FETCHING,
    REFUSED,
    READY,
    RUNNING
  }

  /**
   * The disk of its data folder.
   *
   * @param full whether it refuses writes
   * @param reclaiming whether it has files of replicas that have left, which it will delete
   */
  public record Disk(long totalBytes, long freeBytes, boolean full, boolean reclaiming) {
    private static final long MAX_RESERVE_BYTES = 256 << 20;

    /** With less free than this, writes are refused. */
    public long reserveBytes() {
      return Math.min(MAX_RESERVE_BYTES, totalBytes / 20);
    }
  }

  /**
   * A group that the node leads.
   *
   * @param changing whether an order to change its members is under way, whoever gave it
   * @param storeBytes as of its last snapshot
   * @param logBytes what its log takes of the disk
   * @param appliedBytes a count of its log, which grows for as long as the term lasts
   */
  public record Lead(
      int group,
      long term,
      List<String> members,
      boolean changing,
      long storeBytes,
      long logBytes,
      long appliedBytes) {
    /** What a new replica can take of a disk. It stores its log, and then what that log says. */
    long copyBytes() {
      return storeBytes + 2 * logBytes;
    }
  }
}

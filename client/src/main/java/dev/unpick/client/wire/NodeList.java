package dev.unpick.client.wire;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's nodes, and the replicas that are moving between them.
 *
 * @param version of the topology
 * @param troubles why replicas that should move do not, and why nodes refuse a deployment
 * @param deployed the release that nodes run in place of their own jars, if there is one
 * @param upgrade the last upgrade of Unpick itself, if there has been one
 */
public record NodeList(
    long version,
    List<Node> nodes,
    List<Move> moves,
    List<String> troubles,
    @Nullable String deployed,
    @Nullable Upgrade upgrade) {

  /**
   * An upgrade.
   *
   * @param stage {@code checking}, {@code resting}, {@code switching} or {@code finishing} while it
   *     is open, and then {@code done}, {@code failed} or {@code cancelled}
   * @param text the same for a person, with what it waits for or why it has failed
   */
  public record Upgrade(String build, String stage, boolean open, String text) {
    /** The cluster runs the new build, and some node has yet to follow. */
    public static final String FINISHING = "finishing";
  }

  /**
   * One node.
   *
   * @param health {@code up}, {@code silent}, {@code dead}, or {@code unknown} if nobody polls it
   * @param state {@code active}, {@code draining}, {@code drained}, {@code removing} or {@code
   *     removed}
   * @param replicas including those that are arriving or leaving
   * @param deadInSeconds while it is silent, what is left of the grace time
   * @param deployment {@code fetching}, {@code refused}, {@code ready} or {@code restarting}, until
   *     it runs what was last deployed
   */
  public record Node(
      String name,
      String address,
      @Nullable String zone,
      String health,
      String state,
      int replicas,
      @Nullable Long deadInSeconds,
      @Nullable String deployment) {}

  /** The reason is {@code heal}, {@code drain}, {@code placement} or {@code balance}. */
  public record Move(String group, List<String> from, List<String> to, String reason) {}

  public Optional<Node> node(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }
}

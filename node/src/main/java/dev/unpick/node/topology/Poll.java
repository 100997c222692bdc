package dev.unpick.node.topology;

import dev.unpick.core.topology.MemberChange;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.topology.Outlook;
import dev.unpick.core.topology.UpgradeReport;
import dev.unpick.model.topology.ClusterTopology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for a node's version of the topology and, if the controller sends it, for its report.
 *
 * @param topology the sender's, unless the node is known to have it
 * @param outlook null unless the controller sends it
 */
record Poll(
    ClusterTopology.Stamp stamp,
    @Nullable ClusterTopology topology,
    @Nullable Outlook outlook,
    List<MemberChange> changes) {

  /** It has the node's topology if that is later than the sender's. */
  record Answer(
      ClusterTopology.Stamp stamp,
      @Nullable ClusterTopology topology,
      @Nullable NodeReport report,
      UpgradeReport upgrade) {}
}

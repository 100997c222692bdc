package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/**
 * JRaft identifies a peer by host and port. It is given the node's name as the host, so that the
 * log holds no addresses and a node can move.
 */
final class Peers {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,199}");
  private static final int UNUSED_PORT = 1;

  private Peers() {}

  static PeerId of(String node) {
    if (!NAME.matcher(node).matches()) {
      throw new IllegalArgumentException(
          "A node's name is 1 to 200 letters, digits, dots, dashes and underscores, not: " + node);
    }
    return new PeerId(node, UNUSED_PORT);
  }

  static Configuration of(Collection<String> nodes) {
    return new Configuration(nodes.stream().map(Peers::of).toList());
  }

  static List<String> names(Configuration configuration) {
    return configuration.getPeers().stream().map(PeerId::getIp).toList();
  }
}

package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Who belongs to a group, according to one replica's log, and the two ways to change that. */
final class Membership {
  private final NodeImpl node;
  private final String self;
  private final Executor workers;

  Membership(NodeImpl node, String self, Executor workers) {
    this.node = node;
    this.self = self;
    this.workers = workers;
  }

  List<String> members() {
    return Peers.names(node.getCurrentConf());
  }

  boolean includesSelf() {
    return node.getCurrentConf().contains(node.getServerId());
  }

  /**
   * Changes one member at a time, because JRaft confirms reads with only one side of a joint
   * configuration. A leader that is leaving goes last.
   */
  CompletableFuture<List<String>> change(List<String> wanted) {
    List<String> members = members();
    List<String> next = new ArrayList<>(members);
    List<String> joining = wanted.stream().filter(member -> !members.contains(member)).toList();
    List<String> leaving = members.stream().filter(member -> !wanted.contains(member)).toList();
    if (!joining.isEmpty()) {
      next.add(joining.getFirst());
    } else if (!leaving.isEmpty()) {
      next.remove(leaving.getFirst().equals(self) ? leaving.getLast() : leaving.getFirst());
    }
    var changed = new CompletableFuture<Status>();
    node.changePeers(Peers.of(next), changed::complete);
    return changed.thenComposeAsync(
        status -> {
          if (!status.isOk()) {
            return CompletableFuture.failedFuture(new IOException(status.getErrorMsg()));
          }
          return joining.size() + leaving.size() <= 1
              ? CompletableFuture.completedFuture(List.copyOf(next))
              : change(wanted);
        },
        workers);
  }

  /** Makes the survivors the whole group, without a vote, if they are too few to elect anyone. */
  void shrinkIfNoMajority(Set<String> gone) {
    List<String> members = members();
    List<String> rest = members.stream().filter(member -> !gone.contains(member)).toList();
    if (!rest.contains(self)) {
      throw new IllegalArgumentException(self + " would not be a member of " + node.getGroupId());
    }
    if (rest.size() <= members.size() / 2) {
      Status status = node.resetPeers(Peers.of(rest));
      if (!status.isOk()) {
        throw new IllegalStateException(status.getErrorMsg());
      }
    }
  }
}

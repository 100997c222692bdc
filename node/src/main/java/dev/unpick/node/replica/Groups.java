package dev.unpick.node.replica;

import dev.unpick.backup.LedGroup;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.core.topology.MemberChange;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.upgrade.Machines;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.ReplySink;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import dev.unpick.replication.link.PeerClocks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Every group of the cluster, as seen from one node. Any thread may call it, and only opening,
 * closing and what says so block. Futures complete on a replica's or the network's thread, so move
 * to your own before doing any work.
 */
public interface Groups extends AutoCloseable {
  /**
   * Listens for peers and starts this node's replicas, without waiting for them to be ready.
   *
   * @throws IOException if the port or the data folder is taken
   */
  static Groups open(GroupsConfig config, Witnesses witnesses) throws IOException {
    return new HostedGroups(witnesses, config, Machines::open, InstantSource.system());
  }

  /**
   * Runs commands, in order, on the group's leader, wherever that is. It waits out an election.
   *
   * @return one reply for each command, never an exception. After {@link Problem#OVERLOADED}
   *     nothing was done; after {@link Problem#UNAVAILABLE} a command may still take effect.
   */
  default CompletableFuture<List<Reply>> execute(int group, List<? extends Command> commands) {
    return execute(group, commands, ReplySink.NONE);
  }

  /**
   * The same, and also gives out each reply by itself. If this node leads the group, a command that
   * has to wait then holds up no other. Replies from another node arrive together.
   */
  CompletableFuture<List<Reply>> execute(
      int group, List<? extends Command> commands, ReplySink each);

  /** The best guess at the group's leader, or null while it is known to have none. */
  @Nullable String leader(int group);

  /** Whether that leader is this node, or one that it has just heard from. */
  boolean hearsLeader(int group);

  /** The replicas on this node. */
  List<ReplicaStatus> localStatus();

  /** The size of all the log entries that leaders on this node have proposed since it started. */
  long proposedBytes();

  CoreShares shares();

  Vitals vitals();

  /** The nodes that this one has just heard from, and that therefore run. */
  List<String> heardLately();

  /** Asks each replica of a group, and waits for slow ones. Silent ones are unreachable. */
  CompletableFuture<List<ReplicaStatus>> status(int group);

  /**
   * Makes these nodes the group's replicas. New ones must be running, and the result waits until
   * they have caught up. It is safe to repeat.
   */
  CompletableFuture<?> changeReplicas(int group, List<String> nodes);

  /**
   * Has the group go on from its best log, without nodes that are gone for good. Whatever only
   * those held is lost. It fails if one of them still answers, or the group has a leader.
   *
   * @param startEmpty whether a group that has run may go on with no log at all
   */
  CompletableFuture<?> resumeWithout(int group, Set<String> gone, boolean startEmpty);

  /**
   * Has every forked group go on in one side's history. The replicas of any other that answer write
   * out their own actions, keep their folders under new names, and start again empty.
   *
   * @param names of all groups, by number
   * @param winners in each group, the first of these that has a log wins
   * @param dryRun only has the actions written out
   */
  CompletableFuture<Choice> chooseHistory(List<String> names, List<String> winners, boolean dryRun);

  /** By the latest word of any replica that can be reached, whether or not it has a leader. */
  CompletableFuture<Boolean> isKnownAsRevoked(Caller caller);

  /** The groups that this node leads. */
  List<NodeReport.Lead> leads();

  /** The same groups, for the backup to read. */
  List<LedGroup> led();

  /**
   * Begins the change if this node leads the group, and its members are as expected and at rest.
   */
  void changeMembers(MemberChange change);

  NodeReport.Disk disk();

  /** The same disk, with what history takes of it and will. */
  ClusterStatus.Disk diskOutlook();

  /** Links a checkpoint of each running replica into a folder, as in a data folder. It blocks. */
  void checkpointInto(Path folder);

  /** Saves a snapshot of each replica, so that its next start replays little. It blocks. */
  void snapshotAll();

  /** Whether an outside effect has left this node whose outcome is not committed yet. */
  boolean hasOpenAttempts();

  /** Has every node asked, within a second, for the releases that this one lacks. */
  void fetchCode();

  /** Answers other nodes on a lane that replicas do not use. */
  void serve(Lane lane, Links.Service service);

  /** Asks another node, through a third if need be. */
  CompletableFuture<byte[]> request(String node, Lane lane, byte[] body, Duration timeout);

  /** Takes up a changed layout, and starts the replicas that it newly puts on this node. */
  void reconfigure(Map<String, Address> peers, Placement placement);

  /** The time that machines are given. It does not follow jumps of the system clock. */
  InstantSource clock();

  PeerClocks peerClocks();

  /** A planned stop: hands over each leadership, saves a snapshot of each replica, and closes. */
  @Override
  void close();

  /** Starts a cluster that has no permit and, on an operator's word, has never run. */
  CompletableFuture<?> found();

  /** Lets the groups that have rebooted go on without the backup's word, on an operator's. */
  CompletableFuture<?> skipBackup();

  /** Whether this node may have missed a deployment, so that its services are not the cluster's. */
  boolean isBehind();

  /** Whether this node knows that the group has been founded, or cannot rule that out. */
  boolean hasRun(int group);
}

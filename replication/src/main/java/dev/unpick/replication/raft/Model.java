package dev.unpick.replication.raft;

import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates entries and members to and from MicroRaft's types. */
final class Model {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /** The operation of a leader's first entry. */
  static final Object TERM_START = "term start";

  /**
   * Stands where MicroRaft names who is removed, which would stop that node if it replays the log.
   */
  private static final Node NOBODY = new Node("");

  /** MicroRaft knows a peer by its name alone, so a node can move. */
  record Node(String name) implements RaftEndpoint {
    @Override
    public Object getId() {
      return name;
    }

    // A record's own go through method handles, which the quick compiler does not see through.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Node node && name.equals(node.name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  private Model() {}

  static String name(RaftEndpoint endpoint) {
    return ((Node) endpoint).name();
  }

  static Position position(BaseLogEntry entry) {
    return new Position(entry.getTerm(), entry.getIndex());
  }

  /** The bytes, if there are any, are the record's encoding. */
  static LogEntry entry(long index, LogRecord record, byte @Nullable [] bytes, int size) {
    Object operation =
        switch (record) {
          case LogRecord.TermStart _ -> TERM_START;
          case LogRecord.Data _ -> new Payload(bytes, size, null);
          case LogRecord.Change change -> change(change.members());
        };
    return FACTORY
        .createLogEntryBuilder()
        .setIndex(index)
        .setTerm(Math.toIntExact(record.term()))
        .setOperation(operation)
        .build();
  }

  /** Null if the entry's data is no longer in memory. */
  static byte @Nullable [] record(LogEntry entry) {
    return switch (entry.getOperation()) {
      case Payload payload -> payload.record;
      case UpdateRaftGroupMembersOp change ->
          new LogRecord.Change(entry.getTerm(), members(change)).encode();
      default -> new LogRecord.TermStart(entry.getTerm()).encode();
    };
  }

  static UpdateRaftGroupMembersOp change(Members members) {
    RaftGroupMembersView view = view(0, members);
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(view.getMembers())
        .setVotingMembers(view.getVotingMembers())
        .setEndpoint(NOBODY)
        .setMode(MembershipChangeMode.ADD_LEARNER)
        .build();
  }

  static RaftGroupMembersView view(long index, Members members) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(nodes(Stream.concat(members.voters().stream(), members.learners().stream())))
        .setVotingMembers(nodes(members.voters().stream()))
        .build();
  }

  /** Only marks where MicroRaft's log begins. The state is in the listener's snapshots. */
  static SnapshotEntry snapshot(Position last, Members members) {
    return FACTORY
        .createSnapshotEntryBuilder()
        .setTerm(Math.toIntExact(last.term()))
        .setIndex(last.index())
        .setGroupMembersView(view(last.index(), members))
        .setSnapshotChunks(List.of())
        .build();
  }

  static Members members(UpdateRaftGroupMembersOp change) {
    return members(change.getMembers(), change.getVotingMembers());
  }

  static Members members(Collection<RaftEndpoint> all, Collection<RaftEndpoint> voters) {
    return new Members(
        voters.stream().map(Model::name).toList(),
        all.stream().filter(node -> !voters.contains(node)).map(Model::name).toList());
  }

  private static List<RaftEndpoint> nodes(Stream<String> names) {
    return names.<RaftEndpoint>map(Node::new).toList();
  }
}

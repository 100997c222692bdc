package dev.unpick.replication.raft;

import dev.unpick.replication.CommittedTerm;
import dev.unpick.replication.Doubts;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
import java.util.List;
import java.util.Map;

/** What replicas say to each other. Each request has one response, or a {@link Refusal}. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Message {
  /** Without the {@link InLineage} around it. */
  default Message unsealed() {
    return this instanceof InLineage sealed ? sealed.request() : this;
  }

  /**
   * Entries from the leader, or none.
   *
   * @param offersSnapshot the leader's snapshot ends at {@code previous}. A follower that does not
   *     have that entry fetches it.
   */
  record Append(
      long term, Position previous, long commitIndex, boolean offersSnapshot, List<byte[]> records)
      implements Message {
    /** Every follower matches this one, so it only asks whether the term still holds. */
    static Append probe(long term) {
      return new Append(term, Position.START, 0, false, List.of());
    }
  }

  /** The index is where the logs match or, if they do not, where the follower's ends. */
  record Appended(long term, boolean matched, long index) implements Message {}

  /**
   * From a leader that has nothing to send, or whose follower has long been silent. The answer is
   * an {@link Appended}, which matches if the follower's log ends at the index too, synced and
   * committed.
   */
  record Heartbeat(long term, long index) implements Message {}

  /** One node's {@link Heartbeats} to another, or their answers in the same order. */
  record Bundle(List<Wire.Addressed> messages) implements Message {}

  /** Any request from a replica whose group has been resumed. Without it, the lineage is zero. */
  record InLineage(long lineage, Message request) implements Message {}

  /** Answers a request from a replica that the group was resumed without. */
  record Superseded(long lineage) implements Message {}

  /** Answers any request. The node has no replica of the group, running or not. */
  record Absent(boolean hasRun) implements Message {}

  /** A trial is a pre-vote, which changes nothing. The serial is that of the candidate's mark. */
  record AskVote(long term, boolean trial, Position last, long serial) implements Message {}

  record Vote(long term, boolean granted, Doubts doubts) implements Message {}

  /** Tells a follower that has the whole log to stand at once. */
  record TakeOver(long term, Position last) implements Message {}

  /**
   * From the first survivor of a resume: elect nobody in an earlier lineage. The fields are the
   * order's. The answer is {@link Done} or {@link MovedOn}.
   */
  record Abstain(long from, long lineage, Position last) implements Message {}

  record MovedOn() implements Message {}

  /** From a former leader, which could not remove itself. */
  record ChangeMembers(List<String> wanted) implements Message {}

  /**
   * Asks about a replica, and maybe that it have its leadership confirmed first. The serial is that
   * of the asker's mark, and the answer has all the {@link MarkSerials}.
   */
  record AskStatus(boolean confirm, long serial) implements Message {}

  record Status(
      LogStatus status,
      boolean confirmedLeader,
      Map<String, Long> serials,
      List<CommittedTerm> reigns,
      Doubts doubts,
      boolean hasLost)
      implements Message {}

  /** From a leader that has met these rivals, and halts. Its members must elect no other. */
  record Contested(List<String> rivals) implements Message {}

  /**
   * Asks a fellow follower of this leader for a snapshot that reaches an index. The answer is a
   * {@link HasSnapshot}.
   */
  record AskSnapshot(long term, String leader, long index) implements Message {}

  record HasSnapshot(long index) implements Message {}

  record ReadFile(long snapshot, String name, long offset) implements Message {}

  record Chunk(byte[] bytes) implements Message {}

  /** Tells a replica that its snapshot arrived damaged. */
  record CheckSnapshot() implements Message {}

  record Done() implements Message {}

  record Refusal(String reason) implements Message {}
}

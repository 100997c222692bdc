package dev.unpick.replication.raft;

import dev.unpick.replication.CommittedTerm;
import dev.unpick.replication.LogHistory;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.ReplicaDisk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * A group's identity: its founding and all its {@link CommittedTerm}s, as far as this replica
 * knows.
 *
 * <p>Raft takes two logs for the same if their terms are. That fails for a folder of an earlier
 * founding, or of the history that a restore has forgotten, since those used the same terms. Their
 * reigns give them away. A replica has only reigns that have committed in its own log, so it may
 * lack any of them, but two replicas of one history never contradict each other.
 */
final class GroupIdentity {
  private final Host host;
  private final WriteQueue writes;
  private final TreeMap<Long, CommittedTerm> byIndex = new TreeMap<>();
  private volatile List<CommittedTerm> all = List.of();

  /** The last argument is the end of the log, which may have been rolled back without the rest. */
  GroupIdentity(Host host, ReplicaDisk disk, WriteQueue writes, Position last) throws IOException {
    this.host = host;
    this.writes = writes;
    List<CommittedTerm> stored = disk.storedReigns();
    add(stored, last);
    if (stored.isEmpty() && last.index() > 0 && disk.mayPredateReigns()) {
      add(List.of(CommittedTerm.unrecordedThrough(last.term())), last);
    }
    if (byIndex.size() != stored.size()) {
      writes.saveReigns(all());
    }
  }

  /** Oldest first. Any thread may ask. */
  List<CommittedTerm> all() {
    return all;
  }

  boolean contradicts(List<CommittedTerm> theirs) {
    return LogHistory.contradict(all, theirs);
  }

  boolean reaches(long term) {
    return !byIndex.isEmpty() && byIndex.lastEntry().getValue().start().term() >= term;
  }

  /** This replica leads, and the first entry of its term has committed. */
  void begin(Position start, long priorTerm) {
    long token = (long) host.random(Integer.MAX_VALUE) << 31 | host.random(Integer.MAX_VALUE);
    learn(List.of(new CommittedTerm(start, token, priorTerm)), start);
  }

  /** Takes its leader's, as far as it has applied that leader's log. */
  void learn(List<CommittedTerm> leaders, Position applied) {
    List<CommittedTerm> before = all();
    add(leaders, applied);
    if (!all().equals(before)) {
      writes.saveReigns(all());
    }
  }

  private void add(Collection<CommittedTerm> reigns, Position through) {
    reigns.stream()
        .filter(it -> it.start().index() <= through.index() && it.start().term() <= through.term())
        .forEach(it -> byIndex.put(it.start().index(), it));
    all = List.copyOf(byIndex.values());
  }
}

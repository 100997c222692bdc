package dev.unpick.replication.raft;

import dev.unpick.replication.CommittedTerm;
import dev.unpick.replication.LogHistory;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.ReplicaDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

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
  /** An old replica that lags by more entries than this has no proof, and an operator is asked. */
  private static final int SAMPLES = 128;

  private final Host host;
  private final WriteQueue writes;
  private final TreeMap<Long, CommittedTerm> byIndex = new TreeMap<>();
  private volatile List<CommittedTerm> all = List.of();

  /** The end of the log may have been rolled back without the rest. */
  GroupIdentity(
      Host host,
      ReplicaDisk disk,
      WriteQueue writes,
      Position snapshot,
      Position last,
      LongSupplier stateDigest)
      throws IOException {
    this.host = host;
    this.writes = writes;
    List<CommittedTerm> stored = disk.storedReigns();
    add(stored, last);
    if (stored.isEmpty() && last.index() > 0 && disk.mayPredateReigns()) {
      add(List.of(CommittedTerm.unrecordedThrough(last.term())), last);
      add(samplesOf(disk, snapshot, last, stateDigest), last);
    }
    if (byIndex.size() != stored.size()) {
      writes.saveReigns(all());
    }
  }

  private static List<CommittedTerm> samplesOf(
      ReplicaDisk disk, Position snapshot, Position last, LongSupplier stateDigest)
      throws IOException {
    var samples = new ArrayList<CommittedTerm>();
    long first = Math.max(1, last.index() - SAMPLES + 1);
    // Until an entry has data, the state is the snapshot's.
    boolean isIdle = snapshot.index() >= first;
    long state = isIdle ? stateDigest.getAsLong() : 0;
    if (isIdle) {
      samples.add(CommittedTerm.idleSample(snapshot, state));
    }
    for (long index = Math.max(first, disk.firstIndex()); index <= last.index(); index++) {
      LogRecord entry = disk.read(index);
      if (entry instanceof LogRecord.Data data) {
        var digest = new CRC32C();
        digest.update(data.bytes().duplicate());
        samples.add(CommittedTerm.sample(new Position(entry.term(), index), digest.getValue()));
        isIdle &= index <= snapshot.index();
      } else if (entry != null) {
        var position = new Position(entry.term(), index);
        samples.add(
            isIdle && index >= snapshot.index()
                ? CommittedTerm.idleSample(position, state)
                : CommittedTerm.sample(position, 0));
      }
    }
    return samples;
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
    // Alone, what stands for the leader's old entries would make this log pass for an old one.
    if (leaders.stream().anyMatch(it -> it.isRecorded() && isWithin(it, applied))) {
      add(leaders, applied);
    }
    if (!all().equals(before)) {
      writes.saveReigns(all());
    }
  }

  private void add(Collection<CommittedTerm> reigns, Position through) {
    reigns.stream()
        .filter(it -> isWithin(it, through))
        .forEach(it -> byIndex.put(it.start().index(), it));
    all = List.copyOf(byIndex.values());
  }

  private static boolean isWithin(CommittedTerm reign, Position end) {
    return reign.start().index() <= end.index() && reign.start().term() <= end.term();
  }
}

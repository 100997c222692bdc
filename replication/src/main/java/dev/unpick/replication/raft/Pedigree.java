package dev.unpick.replication.raft;

import dev.unpick.replication.Position;
import dev.unpick.replication.Reign;
import dev.unpick.replication.disk.ReplicaDisk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/**
 * A group's identity: its founding and its latest {@link Reign}s, as far as this replica knows.
 *
 * <p>Raft takes two logs for the same if their terms are. That fails for a folder of an earlier
 * founding, or of the history that a restore has forgotten, since those used the same terms. Their
 * reigns give them away. A replica has only reigns that have committed in its own log, so it may
 * lack any of them, but two replicas of one history never contradict each other.
 */
final class Pedigree {
  private static final int MOST_REIGNS = 128;

  /** Histories that part at a restore do so long after their founding, so both ends are kept. */
  private static final int FIRST_KEPT = 4;

  private final Host host;
  private final WriteQueue writes;
  private final TreeMap<Long, Reign> byIndex = new TreeMap<>();

  /** The last argument is the end of the log, which may have been rolled back without the rest. */
  Pedigree(Host host, ReplicaDisk disk, WriteQueue writes, Position last) throws IOException {
    this.host = host;
    this.writes = writes;
    List<Reign> stored = disk.storedReigns();
    add(stored, last);
    if (byIndex.size() < stored.size()) {
      writes.saveReigns(all());
    }
  }

  List<Reign> all() {
    return List.copyOf(byIndex.values());
  }

  boolean contradicts(List<Reign> theirs) {
    return byIndex.values().stream().anyMatch(own -> theirs.stream().anyMatch(own::contradicts));
  }

  boolean reaches(long term) {
    return !byIndex.isEmpty() && byIndex.lastEntry().getValue().start().term() >= term;
  }

  /** This replica leads, and the first entry of its term has committed. */
  void begin(Position start) {
    long token = (long) host.random(Integer.MAX_VALUE) << 31 | host.random(Integer.MAX_VALUE);
    learn(List.of(new Reign(start, token)), start);
  }

  /** Takes its leader's, as far as it has applied that leader's log. */
  void learn(List<Reign> leaders, Position applied) {
    List<Reign> before = all();
    add(leaders, applied);
    if (!all().equals(before)) {
      writes.saveReigns(all());
    }
  }

  private void add(Collection<Reign> reigns, Position through) {
    reigns.stream()
        .filter(it -> it.start().index() <= through.index() && it.start().term() <= through.term())
        .forEach(it -> byIndex.put(it.start().index(), it));
    while (byIndex.size() > MOST_REIGNS) {
      byIndex.remove(List.copyOf(byIndex.keySet()).get(FIRST_KEPT));
    }
  }
}

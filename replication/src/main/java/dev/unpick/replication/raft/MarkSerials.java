package dev.unpick.replication.raft;

import dev.unpick.replication.disk.ReplicaDisk;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The serial number of each replica's latest mark, as far as this one has heard.
 *
 * <p>A mark stays behind on a machine that its node leaves, and would vouch for the old folder if
 * the node came back. So a replica that starts without a mark takes a higher number than any
 * before, and tells a majority of the others before it takes part. One that starts with a mark asks
 * enough of them to meet one that was told. The numbers are kept in the mark, and soon afterwards
 * in the folder, so that they still rise after every machine has rebooted.
 *
 * <p>A number is learnt only from an answer. So of two machines with one name, only the one at the
 * cluster file's address ever has a new number accepted.
 */
final class MarkSerials {
  private final Host host;
  private final ReplicaDisk disk;
  private final WriteQueue writes;
  private final Map<String, Long> latest;

  MarkSerials(Host host, ReplicaDisk disk, WriteQueue writes) throws IOException {
    this.writes = writes;
    this.host = host;
    this.disk = disk;
    latest = new HashMap<>(disk.provenSerials());
    learn(disk.storedSerials());
    if (!disk.provenCurrent()) {
      renewAbove(disk.storedSerials());
    }
  }

  Map<String, Long> all() {
    return Map.copyOf(latest);
  }

  long of(String node) {
    return latest.getOrDefault(node, 0L);
  }

  long own() {
    return of(host.self());
  }

  /** Takes the word of a replica that this one has dialled, about all but this one. */
  void learn(Map<String, Long> theirs) throws IOException {
    Map<String, Long> before = all();
    theirs.forEach(
        (node, serial) -> {
          if (!node.equals(host.self())) {
            latest.merge(node, serial, Math::max);
          }
        });
    if (!latest.equals(before)) {
      save();
    }
  }

  /** Positive if they know of a later mark of this replica, and zero if they know of this one. */
  int compareWithOwn(Map<String, Long> theirs) {
    return Long.compare(theirs.getOrDefault(host.self(), 0L), own());
  }

  void renewAbove(Map<String, Long> theirs) throws IOException {
    renewAbove(theirs.getOrDefault(host.self(), 0L));
  }

  /** The step is random, so that no earlier mark's number is taken for this one's. */
  private void renewAbove(long serial) throws IOException {
    latest.put(host.self(), serial + 1 + host.random(Integer.MAX_VALUE));
    save();
  }

  private void save() throws IOException {
    disk.noteSerials(all());
    writes.saveSerials(all());
  }
}

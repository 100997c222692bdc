package dev.unpick.replication.jraft;

import dev.unpick.replication.LogStatus;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the questions that a {@link DiskGate} needs answered, and opens it when it may open. */
final class DiskProver {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProver.class);

  private static final int REMINDER_TICKS = 10_000 / ElectionPace.TICK_MILLIS;

  private final RaftGroup group;
  private final DiskGate gate;
  private final RaftClient client;
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private final long startedNanos = System.nanoTime();
  private int ticks;

  DiskProver(RaftGroup group, DiskGate gate, RaftClient client) {
    this.group = group;
    this.gate = gate;
    this.client = client;
  }

  synchronized void tick() throws IOException {
    if (!gate.mayFollow()) {
      search();
    }
    if (!gate.mayStand() && gate.isReachedBy(group.durableLast())) {
      group.trustDisk();
      LOG.info("{}: this replica's disk is now known to be current", group.name());
    }
  }

  synchronized void excuse(Set<String> gone) {
    gate.excuse(gone);
  }

  private void search() {
    LogStatus own = group.status();
    DiskGate.Floor floor = gate.findFloor(own);
    if (floor != null) {
      if (group.closeTerm(floor.term())) {
        gate.adopt(floor);
      }
      return;
    }
    if (++ticks % REMINDER_TICKS == 0) {
      LOG.warn(
          "{}: this replica cannot prove its disk current. It waits for a leader, or for {}",
          group.name(),
          gate.waitingFor());
    }
    // With five members, a candidate could still win on a vote that this replica has forgotten,
    // after a majority has confirmed the old leader. So wait until any such election is over.
    boolean confirm =
        own.members().size() <= 3
            || System.nanoTime() - startedNanos > RaftClient.VOTE_LIFETIME.toNanos();
    for (String node : gate.whomToAsk(own)) {
      if (asking.add(node)) {
        var _ =
            client
                .status(node, group.name(), confirm)
                .thenAccept(answer -> gate.heard(answer.status(), answer.confirmedLeader()))
                .whenComplete((_, _) -> asking.remove(node));
      }
    }
  }
}

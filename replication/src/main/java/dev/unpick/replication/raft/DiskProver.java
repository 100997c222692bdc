package dev.unpick.replication.raft;

import dev.unpick.replication.LogStatus;
import io.microraft.impl.state.RaftState;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the questions that a {@link DiskGate} needs answered, and opens it when it may open. */
final class DiskProver {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProver.class);

  private static final int REMINDER_TICKS = 10_000 / RaftGroup.TICK_MILLIS;
  private static final int VOTE_LIFETIME_TICKS =
      1 + RaftGroup.VOTE_LIFETIME_MILLIS / RaftGroup.TICK_MILLIS;

  private final String group;
  private final GroupLock lock;
  private final DiskGate gate;
  private final Consensus consensus;
  private final WriteQueue writes;
  private final Supplier<LogStatus> own;
  private final GroupLock.Step trust;
  private final Set<String> asking = new HashSet<>();
  private DiskGate.@Nullable Floor adopting;
  private int ticks;

  /** The last argument starts the mark and lifts the gate. */
  DiskProver(
      String group,
      GroupLock lock,
      DiskGate gate,
      Consensus consensus,
      WriteQueue writes,
      Supplier<LogStatus> own,
      GroupLock.Step trust) {
    this.group = group;
    this.lock = lock;
    this.gate = gate;
    this.consensus = consensus;
    this.writes = writes;
    this.own = own;
    this.trust = trust;
  }

  void tick() {
    if (!gate.mayFollow() && adopting == null) {
      ticks++;
      search();
    }
  }

  /** After each step. */
  void check() throws IOException {
    if (!gate.mayStand() && gate.isReachedBy(writes.durableLast())) {
      trust.run();
      LOG.info("{}: this replica's disk is now known to be current", group);
    }
  }

  void excuse(Set<String> gone) {
    gate.excuse(gone);
    adopting = null;
  }

  private void search() {
    LogStatus status = own.get();
    DiskGate.Floor floor = gate.findFloor(status);
    if (floor != null) {
      adopt(floor);
      return;
    }
    if (ticks % REMINDER_TICKS == 0) {
      LOG.warn(
          "{}: this replica cannot prove its disk current. It waits for a leader, or for {}",
          group,
          gate.waitingFor());
    }
    // With five members, a candidate could still win on a vote that this replica has forgotten,
    // after a majority has confirmed the old leader. So wait until any such election is over.
    var question =
        new Message.AskStatus(status.members().size() <= 3 || ticks > VOTE_LIFETIME_TICKS);
    for (String node : gate.whomToAsk(status)) {
      if (asking.add(node)) {
        lock.request(
            node,
            question,
            answer -> {
              asking.remove(node);
              if (answer instanceof Message.Status(LogStatus theirs, boolean confirmed)) {
                gate.heard(theirs, confirmed);
              }
            });
      }
    }
  }

  /** Moves on to the floor's term and spends its vote, in case it once cast it and forgot. */
  private void adopt(DiskGate.Floor floor) {
    consensus.learnTerm(floor.term());
    RaftState state = consensus.state();
    if (state.term() > 0 && state.votedEndpoint() == null) {
      state.grantVote(state.term(), state.localEndpoint());
    }
    adopting = floor;
    writes.whenDurable(
        () -> {
          if (floor.equals(adopting)) {
            gate.adopt(floor);
          }
        });
  }
}

package dev.unpick.replication.raft;

/**
 * A replica with nothing under way is asleep: its timers run, and it gives and takes {@link
 * Heartbeats}, without a call into MicroRaft or any follow-up. Nobody agrees on that, and nothing
 * is remembered, so there is no wake-up to miss. Only under the group's lock.
 */
record Sleep(
    GroupLock lock,
    Consensus consensus,
    WriteQueue writes,
    DiskGate gate,
    Elections elections,
    Handover handover,
    Membership membership) {
  boolean isAsleep() {
    return consensus.leader() != null
        && writes.isIdle()
        && consensus.state().commitIndex() == consensus.last().index()
        && !consensus.hasSaidAnything()
        && gate.mayStand()
        && !handover.isUnderWay()
        && membership.isIdle();
  }

  Message hear(String peer, Message.Heartbeat beat) {
    long last = consensus.last().index();
    boolean inStep =
        isAsleep()
            && peer.equals(consensus.leader())
            && beat.term() == consensus.term()
            && beat.index() == last;
    if (inStep) {
      elections.reassure();
      lock.sleepOn();
    }
    return new Message.Appended(consensus.term(), inStep, last);
  }
}

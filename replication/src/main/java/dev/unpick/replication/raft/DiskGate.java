package dev.unpick.replication.raft;

import dev.unpick.replication.LogStatus;
import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a disk that may be empty or rolled back. Such a replica may have forgotten a term, a
 * vote, or entries that it acknowledged, so it takes no part until it has learnt a floor: a term
 * and a log position at least as high as anything that it can have promised.
 *
 * <p>The floor comes from a leader that a majority without this replica has confirmed afresh, or
 * else from hearing every member. The replica then acts as if its log reached the floor, and is
 * current once it does. First boot and a restart of all machines are just the second case.
 */
final class DiskGate {
  static final Message UNPROVEN =
      new Message.Refusal("This replica cannot prove its disk current yet");

  record Floor(long term, Position last) {}

  private final Map<String, LogStatus> heard = new HashMap<>();
  private final Set<String> gone = new HashSet<>();
  private List<String> waitingFor = List.of();
  private @Nullable Floor floor;
  private boolean current;
  private @Nullable Floor confirmed;

  Disk disk() {
    if (current) {
      return Disk.CURRENT;
    }
    return floor == null ? Disk.UNPROVEN : Disk.CATCHING_UP;
  }

  List<String> waitingFor() {
    return disk() == Disk.UNPROVEN ? waitingFor : List.of();
  }

  boolean mayFollow() {
    return disk() != Disk.UNPROVEN;
  }

  boolean mayStand() {
    return current;
  }

  boolean mayVoteFor(Position candidateLast) {
    Floor known = floor;
    return current || (known != null && candidateLast.reaches(known.last()));
  }

  /** Notes an answer to a question that was asked after this replica started. */
  void heard(LogStatus status, boolean confirmedLeader) {
    heard.put(status.node(), status);
    if (confirmedLeader) {
      confirmed = new Floor(status.term(), status.last());
    }
  }

  /** This replica's own list of members may be stale too, so the best log's list counts. */
  Set<String> whomToAsk(LogStatus own) {
    Set<String> nodes = new TreeSet<>(own.members());
    nodes.addAll(best(own).members());
    nodes.remove(own.node());
    return nodes;
  }

  /** The floor that the answers so far give, if they are enough. */
  @Nullable Floor findFloor(LogStatus own) {
    if (confirmed != null) {
      return confirmed;
    }
    heard.put(own.node(), own);
    LogStatus best = best(own);
    waitingFor =
        best.members().stream()
            .filter(member -> !gone.contains(member) && !agrees(heard.get(member), best))
            .toList();
    if (!waitingFor.isEmpty()) {
      return null;
    }
    return new Floor(
        heard.values().stream().mapToLong(LogStatus::term).max().orElse(0), best.last());
  }

  /** To be called once the floor's term is on disk, with no vote left to cast in it. */
  void adopt(Floor found) {
    floor = found;
  }

  boolean isReachedBy(Position durableLast) {
    Floor known = floor;
    return known != null && durableLast.reaches(known.last());
  }

  void lift() {
    current = true;
  }

  /** Starts the search again, since the floor may have come from a log that no longer exists. */
  void excuse(Set<String> nodes) {
    gone.addAll(nodes);
    heard.clear();
    confirmed = null;
    floor = null;
  }

  /**
   * Until there is a log, each replica has its members from its own cluster file. Two lists could
   * each elect a leader.
   */
  private static boolean agrees(@Nullable LogStatus member, LogStatus best) {
    return member != null
        && (best.last().index() > 0
            || Set.copyOf(member.members()).equals(Set.copyOf(best.members())));
  }

  private LogStatus best(LogStatus own) {
    return heard.values().stream()
        .filter(status -> status.last().compareTo(own.last()) > 0)
        .max(Comparator.comparing(LogStatus::last))
        .orElse(own);
  }
}

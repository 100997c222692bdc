package dev.unpick.core.repair;

import dev.unpick.core.control.Overtaking;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How an attempt stands to the partition's others: it overtakes one, or pauses for one. */
final class Neighbours {
  private static final int SHARES_OF_OVERTAKERS = 32;

  /** The partition's open attempts, by epoch. */
  private final Map<Long, RepairAttempt> open;

  private final Overtaker overtaker;
  private final Register<Position> frontier;

  /** What an overtaker needs of the attempt ahead. */
  record Passed(Jobs jobs, OpenKeys keys, Collisions collisions, Rebaser rebaser) {}

  Neighbours(Map<Long, RepairAttempt> open, Overtaker overtaker, Register<Position> frontier) {
    this.open = open;
    this.overtaker = overtaker;
    this.frontier = frontier;
  }

  boolean overtakes() {
    return overtaker.ahead() != 0;
  }

  /** Those that overtake are small, and must not make the one ahead spill its drafts. */
  int memoryShares() {
    if (overtakes()) {
      return SHARES_OF_OVERTAKERS;
    }
    int shares = 0;
    for (RepairAttempt each : open.values()) {
      shares += each.overtakes() ? 0 : 1;
    }
    return shares;
  }

  private @Nullable Passed ahead() {
    RepairAttempt ahead = open.get(overtaker.ahead());
    return ahead == null ? null : ahead.passed();
  }

  /** Whether it overtakes, and the coordinator has let it publish. */
  private boolean hasOvertaken() {
    return frontier.get().equals(Overtaking.DRAFTED);
  }

  /** Whether an epoch has to stand still for one that overtakes it. */
  boolean pause(long epoch) {
    for (RepairAttempt each : open.values()) {
      Overtaker other = each.neighbours().overtaker;
      if (other.hasVisited() && each.isApplying() && other.ahead() == epoch) {
        return true;
      }
    }
    return false;
  }

  Overtaking.@Nullable Obstacle obstacle() {
    return hasOvertaken() ? null : overtaker.obstacle();
  }

  /** Looks for what it shares with the one ahead, and returns whether there is news. */
  boolean compare(UsedCells used, boolean applying) {
    Passed ahead = ahead();
    return ahead != null
        && overtaker.hasVisited()
        && !hasOvertaken()
        && overtaker.compare(used, ahead.collisions, applying && ahead.jobs.isIdle());
  }

  /** The low mark of an overtaker that is being applied. */
  Position mark(boolean active, boolean drafted) {
    if (!active && (hasOvertaken() || !overtaker.hasVisited())) {
      return Position.END;
    }
    return drafted && (hasOvertaken() || overtaker.isClear()) ? Overtaking.DRAFTED : Position.START;
  }

  /** Tells the one ahead what has changed beneath it. */
  void closed(long epoch, UsedCells used, boolean hasPublished) {
    Passed ahead = ahead();
    if (ahead != null && hasOvertaken() && !used.isWhole()) {
      Objects.requireNonNull(open.get(overtaker.ahead())).touch();
      overtaker.handOver(epoch, ahead.rebaser);
    } else if (ahead != null && hasPublished) {
      overtaker.forEachKey(ahead.keys::dropCache);
    }
  }
}

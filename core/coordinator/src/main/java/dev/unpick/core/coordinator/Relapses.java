package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Has an operator accept the relapses that a repair holds, and then has a follow-up publish them.
 * Only an approval after the repair's end counts, since only then are they all listed.
 */
record Relapses(RepairStore repairStore) {
  private static final Control.Author ASKER =
      new Control.Author(
          "$unpick",
          "It would return actions in doubt to values that had been put right. Answer their"
              + " decisions, and apply it again. Those that you leave unanswered then go back.",
          "");

  static boolean areHeld(Repair repair, List<RepairView.Share> shares) {
    return repair.acceptedBy == null && RepairProgress.sum(shares, Tally::relapses) > 0;
  }

  static Ruling rulingOn(Repair holder, boolean accepted) {
    List<Integer> partitions =
        holder.shares.stream()
            .filter(share -> share.tally().relapses() > 0)
            .map(RepairView.Share::partition)
            .toList();
    return new Ruling.Relapses(holder.id, partitions, accepted);
  }

  /** Refuses an approval whose author read the repair before it had ended. */
  static void requireSeen(Repair repair, @Nullable Integer ordersSeen) {
    Orders.require(
        ordersSeen == null
            || !areHeld(repair, repair.shares)
            || repair.orders.stream()
                .skip(Math.max(ordersSeen, 0))
                .noneMatch(it -> it.reason().equals(ASKER.reason())),
        Problem.CONFLICT,
        "Repair " + repair.id + " has ended with relapses since you read it. Read it again");
  }

  /** The repairs whose revisions have put nothing right, once one is taken back. */
  static Set<Long> voidWith(Repair stopped) {
    var all = new TreeSet<>(stopped.takenBackMeanwhile);
    all.add(stopped.id);
    if (stopped.acceptedBy != null) {
      all.add(stopped.acceptedBy);
    }
    return all;
  }

  /** Call it when a take-back has ended. It ran under the orders of those that still wait. */
  void noteTakenBack(Repair stopped, Repair takeBack) {
    for (Repair waiting : repairStore.active(it -> mayYetBeTakenBack(it) && it.id != stopped.id)) {
      waiting.takenBackMeanwhile.addAll(voidWith(stopped));
      waiting.takenBackMeanwhile.add(takeBack.id);
      repairStore.save(waiting);
    }
  }

  private static boolean mayYetBeTakenBack(Repair repair) {
    return repair.phase().isPublished() && (repair.isWithheld() || !repair.unfinishedIn.isEmpty());
  }

  /** Call it when a repair has ended. */
  void announce(Repair repair, long now) {
    if (repair.phase() == Phase.WITHHELD && areHeld(repair, repair.shares)) {
      repair.approvers.clear();
      repair.record("lapse", ASKER, now);
      repairStore.save(repair);
    }
  }

  void accept(Repair holder, long now) {
    var author = new Control.Author("$unpick", "The relapses of repair " + holder.id, "");
    Repair followUp =
        repairStore.create(Repair.Kind.FOLLOW_UP, List.of(rulingOn(holder, true)), author, now);
    holder.acceptedBy = followUp.id;
    holder.awaitsRelapses = true;
    repairStore.save(holder);
    repairStore.charge(followUp, repairStore.payerOf(holder));
    repairStore.approve(followUp);
  }

  /** A stop takes the acceptance back, unless its follow-up has begun to publish. */
  void withdraw(Repair holder) {
    holder.awaitsRelapses = false;
    Long followUp = holder.acceptedBy;
    if (followUp != null && repairStore.is(followUp, phase -> !phase.mayHavePublished())) {
      repairStore.discard(repairStore.findOrThrow(followUp));
      holder.followUps.remove(followUp);
      holder.acceptedBy = null;
    }
  }

  /** Call it in each step. */
  void releasePublished(SecondApproval second, long now) {
    for (Repair holder : repairStore.active(it -> it.awaitsRelapses)) {
      if (holder.acceptedBy == null || !repairStore.is(holder.acceptedBy, Phase::isOpen)) {
        holder.awaitsRelapses = false;
        repairStore.save(holder);
        if (holder.phase() == Phase.WITHHELD && !repairStore.questions().hold(holder)) {
          second.release(holder, now);
        }
      }
    }
  }
}

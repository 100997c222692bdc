package dev.unpick.core.coordinator;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Objects;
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

  /**
   * The repairs that have published results which no receiver may get yet. A stopped one is among
   * them for as long as its take-back is.
   */
  List<Long> withheld() {
    var ids = new TreeSet<Long>();
    for (Repair each : repairStore.inHand(this::isWithheld)) {
      ids.add(each.id);
      if (each.acceptedBy != null && !repairStore.is(each.acceptedBy, Phase::isOpen)) {
        ids.add(each.acceptedBy);
      }
      if (each.kind == Repair.Kind.TAKE_BACK) {
        ids.add(Objects.requireNonNull(each.follows));
      }
      ids.addAll(each.takenBackMeanwhile);
    }
    return List.copyOf(ids);
  }

  /** A take-back or a follow-up waits too, if the approval that it is charged to is used up. */
  private boolean isWithheld(Repair repair) {
    return repair.phase().isPublished()
        && (repair.isWithheld()
            || (repair.needed != null
                && repair.payer != null
                && !Accounts.hasGranted(repairStore.payerOf(repair), repair.id)));
  }

  /** Drops the unpublished drafts that were begun while other repairs were withheld. */
  void dropOutdatedDrafts() {
    List<Long> now = withheld();
    repairStore
        .attempts()
        .keepDrafts(it -> it.phase().mayHavePublished() || isDraftedUnder(it, now));
  }

  /** An overtaker shares no action with the repair that it has passed. */
  private boolean isDraftedUnder(Repair repair, List<Long> withheld) {
    List<Long> then = repair.withheldBefore;
    if (then == null) {
      return repair.phase().isApplying(); // Release 0.6.0 has given it its turn.
    }
    return withheld.containsAll(then)
        && withheld.stream()
            .allMatch(
                it ->
                    then.contains(it)
                        || Objects.equals(repairStore.findOrThrow(it).overtook, repair.id));
  }

  /** Call it when a repair has ended. */
  void announce(Repair repair, long now) {
    if (repair.phase() == Phase.WITHHELD && areHeld(repair, repair.shares)) {
      repair.approved.lapse();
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
      repairStore.discardFollowUp(followUp, holder);
      holder.acceptedBy = null;
    }
  }

  /** Call it in each step. */
  void releasePublished(SecondApproval second, long now) {
    for (Repair holder : repairStore.inHand(it -> it.awaitsRelapses)) {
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

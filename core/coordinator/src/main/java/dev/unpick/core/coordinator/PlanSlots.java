package dev.unpick.core.coordinator;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Says which plans are drafted. Each costs memory and a look at every live write, so they take
 * turns. A plan wants one until it has been ready once, and again when somebody looks at it. It
 * then gets the place of the ready plan that has gone unread for longest. Nothing is stored, so
 * under a new leader all have a turn again.
 */
final class PlanSlots {
  private static final int SLOTS = 8;

  /** How long a ready plan keeps its place after it was last looked at, while another waits. */
  private static final long UNREAD_MICROS = 2_000_000;

  /** How long it does however often it is looked at. */
  private static final long TURN_MICROS = 60_000_000;

  private final RepairStore repairStore;

  /** By repair, those that have had a turn. */
  private final Map<Long, Use> uses = new HashMap<>();

  private long now;

  private static final class Use {
    long readyAt;

    long readAt;
    boolean wanted;
  }

  PlanSlots(RepairStore repairStore) {
    this.repairStore = repairStore;
  }

  /** Call it in each step. */
  void observe(Predicate<Repair> isReady, long now) {
    this.now = now;
    uses.keySet().removeIf(id -> !repairStore.is(id, phase -> phase == Phase.PLAN));
    for (Repair plan : repairStore.inHand(it -> it.phase() == Phase.PLAN && isReady.test(it))) {
      Use use = uses.computeIfAbsent(plan.id, _ -> new Use());
      if (use.readyAt == 0 || use.wanted) {
        use.readyAt = now;
        use.readAt = now;
        use.wanted = false;
      }
    }
  }

  /** Somebody has asked for a repair, or has added to it. */
  void lookedAt(Repair repair, long now) {
    Use use = uses.get(repair.id);
    if (use != null && !use.wanted) {
      use.readAt = now;
      use.wanted = repair.attempt == null;
    }
  }

  /** The plans that are to have drafts now, among those that may. */
  List<Repair> choose(Predicate<Repair> allowed) {
    return repairStore.inHand(it -> it.phase() == Phase.PLAN && allowed.test(it)).stream()
        .sorted(Comparator.comparing(this::claimOf).thenComparingLong(this::placeOf))
        .limit(SLOTS)
        .toList();
  }

  /** Strongest first. */
  private enum Claim {
    HAS_ITS_TURN,
    WANTS_A_TURN,
    HAS_A_DRAFT,
    NONE
  }

  private Claim claimOf(Repair plan) {
    if (plan.incomplete) {
      return Claim.NONE; // It cannot get ready, and so would never give its place up.
    }
    Use use = uses.get(plan.id);
    boolean wanted = use == null || use.wanted;
    if (plan.attempt == null) {
      return wanted ? Claim.WANTS_A_TURN : Claim.NONE;
    }
    return use == null
            || use.wanted
            || (Math.abs(now - use.readAt) < UNREAD_MICROS
                && Math.abs(now - use.readyAt) < TURN_MICROS)
        ? Claim.HAS_ITS_TURN
        : Claim.HAS_A_DRAFT;
  }

  /** Those that want a turn go in the order of asking. Of the others, the last read stay. */
  private long placeOf(Repair plan) {
    Use use = uses.get(plan.id);
    return use == null ? plan.createdMicros : use.wanted ? use.readAt : -use.readAt;
  }
}

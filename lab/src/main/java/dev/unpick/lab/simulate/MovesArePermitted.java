package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.api.ApprovalPolicy;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Each change at the provider is a step towards what a sale, a repair or an answer asked for. All
 * that a repair causes stays within its approvals' limits, and takes two operators past the policy.
 */
final class MovesArePermitted implements Checker {
  /**
   * What a sale is to pay.
   *
   * @param repair 0 if it needs no approval
   * @param isPlanned whether a plan shows it, which it does not of a result or a take-back
   */
  record Move(Optional<Payment> to, long repair, boolean isPlanned) {}

  private record Spending(Map<Long, Map<String, BigDecimal>> byRepair) {
    Map<String, BigDecimal> of(long repair) {
      return byRepair.getOrDefault(repair, Map.of());
    }

    Spending plus(long repair, List<Payment> moved) {
      var sums = new TreeMap<>(of(repair));
      moved.forEach(it -> sums.merge(it.currency(), it.gross(), BigDecimal::add));
      var all = new TreeMap<>(byRepair);
      all.put(repair, sums);
      return new Spending(all);
    }
  }

  private final ApprovalsCoverWhatWasRead approvals;
  private final @Nullable Map<String, BigDecimal> mostAlone;

  /** By sale, oldest first. */
  private final Map<Integer, List<Move>> open = new HashMap<>();

  private final Map<Integer, @Nullable Payment> reached = new HashMap<>();
  private final Map<Integer, Long> emptiedBy = new HashMap<>();

  /**
   * Where two repairs ask for the same payment, the provider cannot tell whose it is. These are all
   * the ways to charge the payments so far, each within the approvals of its time.
   */
  private Set<Spending> spendings = Set.of(new Spending(Map.of()));

  MovesArePermitted(ApprovalsCoverWhatWasRead approvals, ApprovalPolicy policy) {
    this.approvals = approvals;
    mostAlone = policy.money();
  }

  void expect(int sale, Move move) {
    open.computeIfAbsent(sale, _ -> new ArrayList<>()).add(move);
  }

  void withdraw(long repair) {
    open.values().forEach(moves -> moves.removeIf(it -> it.repair == repair));
  }

  void delivered(int sale, List<Payment> held, boolean isLabel) {
    List<Move> moves = open.getOrDefault(sale, List.of());
    Optional<Payment> now = held.stream().findFirst();
    // To hold nothing is on the way to anything.
    int index =
        now.isEmpty() ? moves.size() - 1 : moves.stream().map(Move::to).toList().lastIndexOf(now);
    require(
        held.size() < 2 && index >= 0,
        () -> "Nobody asked for " + held + " in sale " + sale + ", but for " + moves);
    Move move = moves.get(index);
    List<Move> askers = now.isEmpty() ? List.of(move) : withSameGoal(moves, move);
    if (now.isEmpty()) {
      emptiedBy.put(sale, move.repair);
    } else {
      long emptier = Objects.requireNonNullElse(emptiedBy.remove(sale), move.repair);
      // A later move has not begun, so the reversal that seemed its own was this one's.
      if (moves.stream().skip(index).noneMatch(it -> it.repair == emptier)) {
        reached.remove(sale); // An earlier repair has paid for taking that back.
      }
    }
    List<Payment> moved = List.of();
    if (move.to.equals(now)) {
      moves.subList(0, index + 1).clear();
      moved = Payment.between(reached.put(sale, now.orElse(null)), now.orElse(null));
    }
    Set<Move> payers = charge(sale, askers, moved);
    if (isLabel) {
      payers.add(move); // The latest to ask for a label has caused its fee, whoever paid for it.
      payers.forEach(it -> expect(-sale, new Move(it.to.map(Payment::fee), it.repair, false)));
    }
  }

  private static List<Move> withSameGoal(List<Move> moves, Move last) {
    return last.repair == 0
        ? List.of(last)
        : moves.stream().filter(it -> it.repair != 0 && it.to.equals(last.to)).toList();
  }

  /** Returns those whose approvals can cover what has moved. There must be one. */
  private Set<Move> charge(int sale, List<Move> askers, List<Payment> moved) {
    var allowed = new LinkedHashSet<Spending>();
    var payers = new LinkedHashSet<Move>();
    boolean isWithinLimits = false;
    for (Move asker : askers) {
      for (Spending before : spendings) {
        Spending after = before.plus(asker.repair, moved);
        Map<String, BigDecimal> sums = after.of(asker.repair);
        int needed = asker.repair == 0 ? 0 : approversNeeded(sums);
        if (approversAllowing(asker.repair, sums) >= needed) {
          isWithinLimits = true;
          if (!asker.isPlanned || approvals.readers(asker.repair, sale, asker.to) >= needed) {
            allowed.add(after);
            payers.add(asker);
          }
        }
      }
    }
    require(
        isWithinLimits,
        () -> "Too few have allowed %s for %s, after %s".formatted(moved, askers, spendings));
    approvals.require(
        !allowed.isEmpty(),
        () -> "Too few have read what sale %d is to pay: %s".formatted(sale, askers));
    spendings = allowed;
    return payers;
  }

  private int approversNeeded(Map<String, BigDecimal> sums) {
    return mostAlone == null || isWithin(sums, mostAlone) ? 1 : 2;
  }

  private long approversAllowing(long repair, Map<String, BigDecimal> sums) {
    return approvals.of(repair).stream()
        .filter(it -> isWithin(sums, it.limit()))
        .map(it -> it.operator())
        .distinct()
        .count();
  }

  private static boolean isWithin(Map<String, BigDecimal> sums, Map<String, BigDecimal> limit) {
    return sums.entrySet().stream()
        .allMatch(
            it -> it.getValue().compareTo(limit.getOrDefault(it.getKey(), BigDecimal.ZERO)) <= 0);
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.lab.simulate.PayingShop.Payment;
import dev.unpick.model.api.ApprovalPolicy;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  private final ApprovalsCoverWhatWasRead approvals;
  private final @Nullable Map<String, BigDecimal> mostAlone;

  /** By sale, oldest first. */
  private final Map<Integer, List<Move>> open = new HashMap<>();

  private final Map<Integer, @Nullable Payment> reached = new HashMap<>();
  private final Map<Integer, Long> emptiedBy = new HashMap<>();
  private final Map<Long, Map<String, BigDecimal>> spent = new HashMap<>();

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
    Move move = now.isEmpty() ? moves.get(index) : anyThatIsAllowed(sale, moves, moves.get(index));
    if (isLabel) {
      expect(-sale, new Move(move.to.map(Payment::fee), move.repair, false));
    }
    if (now.isEmpty()) {
      emptiedBy.put(sale, move.repair);
    } else {
      long emptier = Objects.requireNonNullElse(emptiedBy.remove(sale), move.repair);
      // A later move has not begun, so the reversal that seemed its own was this one's.
      if (moves.stream().skip(index).noneMatch(it -> it.repair == emptier)) {
        reached.remove(sale); // An earlier repair has paid for taking that back.
      }
    }
    if (move.to.equals(now)) {
      moves.subList(0, index + 1).clear();
      spent.put(move.repair, spentWith(sale, move));
      reached.put(sale, now.orElse(null));
    }
    if (move.repair != 0) {
      checkApprovals(sale, move);
    }
  }

  /** Where several ask for the same payment, the provider cannot tell whose it is. */
  private Move anyThatIsAllowed(int sale, List<Move> moves, Move last) {
    return moves.reversed().stream()
        .filter(it -> it.to.equals(last.to))
        .filter(it -> it.repair == 0 || isAllowed(it.repair, spentWith(sale, it)))
        .findFirst()
        .orElse(last);
  }

  private Map<String, BigDecimal> spentWith(int sale, Move move) {
    var sums = new TreeMap<>(spentBy(move.repair));
    Payment.between(reached.get(sale), move.to.orElse(null))
        .forEach(it -> sums.merge(it.currency(), it.gross(), BigDecimal::add));
    return sums;
  }

  private Map<String, BigDecimal> spentBy(long repair) {
    return spent.computeIfAbsent(repair, _ -> new TreeMap<>());
  }

  private void checkApprovals(int sale, Move move) {
    Map<String, BigDecimal> sums = spentBy(move.repair);
    int needed = approversNeeded(sums);
    long allowing = approversAllowing(move.repair, sums);
    require(
        allowing >= needed,
        () ->
            "%d of %d have allowed repair %d to move %s"
                .formatted(allowing, needed, move.repair, sums));
    if (move.isPlanned) {
      approvals.check(move.repair, sale, move.to, needed);
    }
  }

  private boolean isAllowed(long repair, Map<String, BigDecimal> sums) {
    return approversAllowing(repair, sums) >= approversNeeded(sums);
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

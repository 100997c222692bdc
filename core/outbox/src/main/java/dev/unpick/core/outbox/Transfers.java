package dev.unpick.core.outbox;

import dev.unpick.core.outbox.Entry.Move;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One effect's side of its {@link Handovers}. */
final class Transfers {
  /**
   * It is one of the {@link ReplacedEffects}, and awaits its taker's word.
   *
   * @param given what it has handed over. Earlier formats lack it
   */
  private record Wait(EffectId taker, Run.@Nullable Effect given) {}

  /**
   * Another key's effect that it was handed, to take that back.
   *
   * @param key the lender's. Earlier formats lack it, and have an empty one
   * @param heard no order to erase up to this stamp has erased the lender
   */
  record Loan(ActionId lender, String key, long heard) {}

  private long repair;
  private @Nullable Loan loan;
  private @Nullable Wait wait;
  private List<Move> givers = List.of();
  private Map<String, Move> moves = Map.of();

  /**
   * The action of another key whose effect it was last handed, to take that back. The effect's data
   * and its refund are that key's.
   */
  @Nullable ActionId lender() {
    return loan == null ? null : loan.lender;
  }

  @Nullable Loan loan() {
    return loan;
  }

  void lend(@Nullable Loan handed) {
    loan = handed;
  }

  /** The one that made its last handover, or 0. */
  long repair() {
    return repair;
  }

  void madeIn(long number) {
    repair = number;
  }

  @Nullable EffectId taker() {
    return wait == null ? null : wait.taker;
  }

  Run.@Nullable Effect given() {
    return wait == null ? null : wait.given;
  }

  void awaitTaker(EffectId taker, Run.@Nullable Effect given) {
    wait = new Wait(taker, given);
  }

  void endWait() {
    wait = null;
  }

  /** The {@link ReplacedEffects} that await its word, and those that withheld what it holds. */
  List<Move> givers() {
    return givers;
  }

  void addGiver(Move giver) {
    givers = givers.contains(giver) ? givers : Entry.plus(givers, giver);
  }

  void takeGiversOf(Transfers other) {
    givers = other.givers;
  }

  void dropGivers() {
    givers = List.of();
  }

  /** By key, what its whole {@link Family} has handed over, if it is the origin. */
  Map<String, Move> moves() {
    return moves;
  }

  @Nullable Move moveOf(String key) {
    return moves.get(key);
  }

  boolean hasGivenAny() {
    return !moves.isEmpty();
  }

  void gone(String key, Move move) {
    moves = new TreeMap<>(moves);
    moves.put(key, move);
  }

  void back(String key) {
    moves = new TreeMap<>(moves);
    moves.remove(key);
  }
}

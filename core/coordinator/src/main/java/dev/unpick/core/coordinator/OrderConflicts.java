package dev.unpick.core.coordinator;

import dev.unpick.model.Position;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which repairs must publish in the order of their approvals, whatever keys they touch. */
record OrderConflicts(Verdicts verdicts) {
  /** With more, they are not searched for an action. */
  private static final int MAX_VERDICTS = 50_000;

  /** A patch finds its actions in one pass over history, and a redo may change any. */
  static boolean goesAlone(Repair repair) {
    return repair.redo != null
        || repair.endedBefore
        || repair.mayHaveRunBefore
        || hasRuling(repair, Ruling.OnHandler.class::isInstance);
  }

  /** One repair may be compared with thousands, so this makes no stream. */
  private static boolean hasRuling(Repair repair, Predicate<Ruling> wanted) {
    for (int index = 0; index < repair.rulings.size(); index++) {
      if (wanted.test(repair.rulings.get(index))) {
        return true;
      }
    }
    return false;
  }

  static boolean onlyAnswers(Repair repair) {
    return repair.rulings.stream().allMatch(Ruling.Decide.class::isInstance);
  }

  /** That includes reviewing its principals' answers. */
  static boolean onlyRevokes(Repair repair) {
    return !goesAlone(repair)
        && !repair.rulingsOf(Ruling.Revoke.class).isEmpty()
        && repair.rulings.stream()
            .allMatch(
                it ->
                    it instanceof Ruling.Revoke
                        || (it instanceof Ruling.Recall recall
                            && recall.choice() == Ruling.Choice.REVIEW));
  }

  boolean shareAnAction(List<Repair> some, List<Repair> others) {
    if (some.isEmpty()) {
      return false;
    }
    if (Stream.concat(some.stream(), others.stream()).mapToLong(Repair::verdicts).sum()
        > MAX_VERDICTS) {
      return true;
    }
    Set<Position> named = some.stream().flatMap(this::actionsOf).collect(Collectors.toSet());
    return others.stream().flatMap(this::actionsOf).anyMatch(named::contains);
  }

  /** Tells the earlier repairs that one must follow. */
  Predicate<Repair> mustPrecede(Repair later) {
    if (goesAlone(later) || !later.rulings.stream().allMatch(OrderConflicts::isPlain)) {
      return _ -> true;
    }
    Set<String> principals = later.principalsOf(Ruling.OnPrincipal.class);
    Set<Position> named = actionsOf(later).collect(Collectors.toSet());
    // What a recall says depends on earlier verdicts, and on who is revoked.
    Predicate<Ruling> isRelated =
        it ->
            it instanceof Ruling.Recall
                || (it instanceof Ruling.OnPrincipal on && principals.contains(on.principal()));
    boolean hasVerdicts = later.verdicts() > 0;
    return earlier ->
        goesAlone(earlier)
            || hasRuling(earlier, isRelated)
            || (hasVerdicts && namesAny(earlier, named));
  }

  private static boolean isPlain(Ruling ruling) {
    return ruling instanceof Ruling.Revoke
        || ruling instanceof Ruling.Reinstate
        || ruling instanceof Ruling.Amend // A file's first and last pages are empty.
        || ruling.verdicts() > 0;
  }

  private boolean namesAny(Repair earlier, Set<Position> named) {
    return earlier.verdicts() > MAX_VERDICTS || actionsOf(earlier).anyMatch(named::contains);
  }

  private Stream<Position> actionsOf(Repair repair) {
    return IntStream.range(0, repair.rulings.size())
        .boxed()
        .flatMap(index -> verdicts.at(repair, index).stream())
        .map(verdict -> verdict.action().position().name());
  }
}

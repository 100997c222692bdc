package dev.unpick.lab.standin;

import dev.unpick.model.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** The counts behind an {@link EffectCheck.Result}. */
final class Findings {
  private static final int MAX_EXAMPLES = 10;

  long compensations;
  long overtaken;

  private final Map<Long, Position> claims = new HashMap<>();
  private final List<String> examples = new ArrayList<>();
  private long duplicates;
  private long missing;
  private long wrong;

  void duplicate(String what, Object subject) {
    duplicates++;
    note(what, subject);
  }

  void missing(String what, Object subject) {
    missing++;
    note(what, subject);
  }

  void wrong(String what, Object subject) {
    wrong++;
    note(what, subject);
  }

  /** Notes that a step rests on a revision that a later repair has replaced. */
  void claim(long repair, Position position) {
    claims.merge(repair, position, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  private void note(String what, Object subject) {
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(what + ": " + subject);
    }
  }

  EffectCheck.Result result(long received) {
    return new EffectCheck.Result(
        received,
        compensations,
        duplicates,
        missing,
        wrong,
        overtaken,
        Map.copyOf(claims),
        List.copyOf(examples));
  }
}

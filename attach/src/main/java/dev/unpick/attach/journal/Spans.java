package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Some rows in the journal. A key can pass from one row to another, so each has it for a span. */
public final class Spans {
  /** Where an edit is. What a witness showed comes after all edits of its commit. */
  public record Spot(long number, int index) {
    public static final Spot FIRST = new Spot(0, 0);
    public static final Spot LAST = new Spot(Long.MAX_VALUE, 0);

    boolean isBefore(Spot other) {
      return number < other.number || (number == other.number && index < other.index);
    }
  }

  private record Span(Spot first, Spot last) {}

  private final Map<RowName, List<Span>> byKey = new HashMap<>();

  public void add(RowName key, Spot first, Spot last) {
    byKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(new Span(first, last));
  }

  public Set<RowName> keys() {
    return byKey.keySet();
  }

  boolean has(RowName key, Spot spot) {
    return byKey.getOrDefault(key, List.of()).stream()
        .anyMatch(span -> !spot.isBefore(span.first) && !span.last.isBefore(spot));
  }
}

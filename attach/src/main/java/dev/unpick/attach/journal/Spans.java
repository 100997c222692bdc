package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Some rows in the journal. A key can pass from one row to another, so each has it for a span. */
public final class Spans {
  /**
   * Where an image is. An undo's update can have one row's before it and another's after. What a
   * witness showed comes after all edits of its commit.
   */
  public record Spot(long number, int place) {
    public static final Spot FIRST = new Spot(0, 0);
    public static final Spot LAST = new Spot(Long.MAX_VALUE, 0);

    public static Spot before(Commit commit, int edit) {
      return new Spot(commit.number(), 2 * edit);
    }

    public static Spot after(Commit commit, int edit) {
      return new Spot(commit.number(), 2 * edit + 1);
    }

    public boolean isBefore(Spot other) {
      return number < other.number || (number == other.number && place < other.place);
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

  public boolean has(RowName key, Spot spot) {
    return byKey.getOrDefault(key, List.of()).stream()
        .anyMatch(span -> !spot.isBefore(span.first) && !span.last.isBefore(spot));
  }

  /** What is left of a commit's edits. An update that loses one image is an insert or a delete. */
  List<Edit> restOf(Commit commit) {
    var rest = new ArrayList<Edit>();
    for (int index = 0; index < commit.edits().size(); index++) {
      Edit edit = commit.edits().get(index);
      RowName key = edit.row();
      Image before = has(key, Spot.before(commit, index)) ? null : edit.before();
      Image after = has(key, Spot.after(commit, index)) ? null : edit.after();
      if (Objects.equals(before, edit.before()) && Objects.equals(after, edit.after())) {
        rest.add(edit);
      } else if (before != null || after != null) {
        rest.add(new Edit(edit.layout(), before, after, Intent.NONE));
      }
    }
    return rest;
  }
}

package dev.unpick.attach.undo;

import dev.unpick.model.Json;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Synced;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What Unpick has said about one commit.
 *
 * @param derived what its rules give in place of what it wrote
 */
record Standing(
    boolean cancelled, @Nullable Recast recast, Map<RowName, List<Attached.Derived>> derived) {
  static final Standing AS_RECORDED = new Standing(false, null, Map.of());

  /** The columns of {@code unpick.rulings}. */
  record Stored(boolean cancelled, @Nullable String recast, @Nullable String derived) {
    Standing read() {
      return new Standing(
          cancelled,
          recast == null ? null : Recast.valueOf(recast),
          derived == null
              ? Map.of()
              : byRow(List.of(Json.read(derived, Attached.Derived[].class))));
    }
  }

  static Map<RowName, List<Attached.Derived>> byRow(List<Attached.Derived> values) {
    return values.stream().collect(Collectors.groupingBy(Attached.Derived::row));
  }

  @Nullable String derivedText() {
    return derived.isEmpty()
        ? null
        : Json.write(derived.values().stream().flatMap(Collection::stream).toList());
  }

  List<Attached.Derived> derivedIn(RowName row) {
    return derived.getOrDefault(row, List.of());
  }

  /** Steps that only bring derived values concern no other rows, such as a busy counter's. */
  Predicate<RowName> changedBy(List<Synced.Step> steps) {
    var rows = new HashSet<>(derived.keySet());
    for (Synced.Step step : steps) {
      if (step.what().values() == null) {
        return _ -> true;
      }
      step.what().values().forEach(cell -> rows.add(cell.row()));
    }
    return rows::contains;
  }

  Standing after(Synced.Step step) {
    Attached.Stands what = step.what();
    if (what.values() != null) {
      return new Standing(cancelled, recast, step.ends() ? Map.of() : byRow(what.values()));
    }
    return what.ofCommit()
        ? new Standing(step.ends(), recast, derived)
        : new Standing(cancelled, step.ends() ? null : what.as(), derived);
  }
}

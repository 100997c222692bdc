package dev.unpick.attach.undo;

import dev.unpick.model.Json;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Synced;
import java.util.Collection;
import java.util.List;
import java.util.Map;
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

  /** Takes the columns of {@code unpick.rulings}. */
  static Standing stored(boolean cancelled, @Nullable String recast, @Nullable String derived) {
    return new Standing(
        cancelled,
        recast == null ? null : Recast.valueOf(recast),
        derived == null ? Map.of() : byRow(List.of(Json.read(derived, Attached.Derived[].class))));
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

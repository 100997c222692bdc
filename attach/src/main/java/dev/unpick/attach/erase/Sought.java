package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What marks a row as an erased key's, at some place in the journal: it has one of the keys, or
 * refers by a cascade to a row that is erased.
 */
final class Sought {
  /** A value of a parent's, and the children who have it. */
  record Referred(Match children, List<String> value) {
    /** Returns whether that is new. */
    boolean seek() {
      return children.values.add(value);
    }

    boolean isSought() {
      return children.values.contains(value);
    }

    void drop() {
      children.remove(value);
    }
  }

  private final Sql sql;
  private final List<Cascade> cascades;
  private final List<Match> matches;

  Sought(Sql sql, List<Match> named, List<Cascade> cascades) {
    this.sql = sql;
    this.cascades = cascades;
    matches = new ArrayList<>(named);
    cascades.forEach(it -> matches.add(it.children()));
  }

  /** Call it before asking about these commits' rows, and again once the values have changed. */
  void learn(List<Commit> commits) throws SQLException {
    for (Match match : matches) {
      match.learn(sql, commits);
    }
  }

  boolean covers(Layout layout) {
    return matches.stream().anyMatch(it -> !it.columns.in(layout).isEmpty());
  }

  boolean has(Layout layout, @Nullable Image row) {
    return has(layout, row, _ -> false);
  }

  boolean has(Layout layout, @Nullable Image row, Predicate<Referred> isAnothers) {
    return matches.stream()
        .anyMatch(
            it ->
                it.has(layout, row)
                    && !isAnothers.test(new Referred(it, it.columns.values(layout, row))));
  }

  /** The same, in a generation that has ended. No delete follows such a row. */
  boolean hasLeftBehind(Layout layout, @Nullable Image row) {
    return matches.stream().anyMatch(it -> it.columns.hasEnded(layout) && it.has(layout, row));
  }

  /** The values by which a row has children. */
  List<Referred> referredIn(Layout layout, @Nullable Image row) {
    return cascades.stream()
        .map(it -> new Referred(it.children(), it.parent().values(layout, row)))
        .filter(it -> !it.value.isEmpty())
        .toList();
  }
}

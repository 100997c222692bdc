package dev.unpick.attach.erase;

import static java.util.Collections.disjoint;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
      children.everSought.add(value);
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
  private final List<ForeignKey> foreignKeys;
  private final List<Match> named;

  /** Those of the rows that are erased. */
  private final List<Match> matches;

  private final List<Match> referring;

  Sought(Sql sql, List<Match> named, List<ForeignKey> foreignKeys) {
    this.sql = sql;
    this.foreignKeys = foreignKeys;
    matches = new ArrayList<>(named);
    foreignKeys.stream().filter(ForeignKey::cascades).forEach(it -> matches.add(it.children()));
    this.named = named;
    referring = foreignKeys.stream().map(ForeignKey::children).toList();
  }

  /** Call it before asking about these commits' rows, and again once the values have changed. */
  void learn(List<Commit> commits) throws SQLException {
    for (Match match : Stream.concat(named.stream(), referring.stream()).toList()) {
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

  /**
   * The columns in which an update has taken a row away from an erased one, or from a named key. A
   * foreign key tells whose a value was at the time, so it goes before a name.
   */
  List<Layout.Column> leftIn(Edit update, Predicate<Referred> isAnothers) {
    Layout layout = update.layout();
    List<Match> own = referring.stream().filter(it -> !it.columns.in(layout).isEmpty()).toList();
    Stream<Match> others =
        named.stream()
            .filter(
                it ->
                    own.stream()
                        .allMatch(key -> disjoint(key.columns.in(layout), it.columns.in(layout))));
    return Stream.concat(own.stream(), others)
        .filter(it -> it.has(layout, update.before()) && !it.has(layout, update.after()))
        .filter(
            it -> !isAnothers.test(new Referred(it, it.columns.values(layout, update.before()))))
        .flatMap(it -> it.columns.in(layout).stream())
        .distinct()
        .toList();
  }

  /** Whether it has a row, in a generation that has ended. No delete follows such a row. */
  boolean hasLeftBehind(Layout layout, @Nullable Image row) {
    return matches.stream().anyMatch(it -> it.columns.hasEnded(layout) && it.has(layout, row));
  }

  /** The values by which a row has children. */
  List<Referred> referredIn(Layout layout, @Nullable Image row) {
    return foreignKeys.stream()
        .map(it -> new Referred(it.children(), it.parent().values(layout, row)))
        .filter(it -> !it.value.isEmpty())
        .toList();
  }
}

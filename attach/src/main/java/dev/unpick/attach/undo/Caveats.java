package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Layout;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Steps that could be carried out, but may do something else than is meant. Each is refused with
 * its reason, and carried out if a person then sends it again.
 */
record Caveats(Sql sql, Logs logs, Successors successors) {
  /** Commits, and throws a {@link Conflict}, if there is something that nobody has been told. */
  void raise(List<Synced.Step> steps) throws SQLException {
    var untold = new LinkedHashSet<String>();
    var notes = new ArrayList<String>();
    long transaction = 0;
    Set<Long> inherited = inheritedAmong(steps);
    for (Synced.Step step : steps) {
      if (Undoer.unitOf(step) != transaction && !untold.isEmpty()) {
        break; // The next one gets a try of its own.
      }
      transaction = Undoer.unitOf(step);
      Set<String> reasons = reasonsAgainst(step);
      if (inherited.contains(step.what().number()) && replacesValues(step)) {
        reasons.add(
            "A lost repair gave this transaction other values, and not all of that history's orders have been given again. So these (%x) may rest on work that was undone, or lack work that was reinstated. Give those orders, and this question goes. `send` writes them all the same"
                .formatted(Hashes.of(0, Json.write(step.what()))));
      }
      for (String reason : reasons) {
        String about = "told/%s/%x/".formatted(step.effect(), Hashes.of(0, reason));
        // Attempts that Unpick repeats by itself belong to one operation. A person starts the next.
        String note = about + (step.attempt() >> Attempt.COUNT_BITS);
        if (sql.texts(
                "select key from unpick.steps where key > ? and key < ? and key <> ?",
                about,
                about + "~",
                note)
            .isEmpty()) {
          untold.add(reason);
          notes.add(note);
        }
      }
    }
    if (!untold.isEmpty()) {
      sql.run("insert into unpick.steps select unnest(?::text[]) on conflict do nothing", notes);
      sql.connection().commit();
      throw new Conflict("%.2000s".formatted(String.join(". ", untold)));
    }
  }

  /**
   * The commits whose derived values a lost history has worked out, after a ruling of that history
   * which neither this one has repeated nor these steps do. A ruling of any kind counts: one that
   * is not cancelled may be a reinstatement. Only a step about the commit itself repeats an undo.
   */
  private Set<Long> inheritedAmong(List<Synced.Step> steps) throws SQLException {
    var numbers = new HashSet<Long>();
    sql.forEach(
        """
        with lost as not materialized (
          select r.* from unpick.rulings r, unpick.reading where made_after >= undone_after and made_after < undone_through)
        select number from lost where number = any (?::bigint[]) and derived is not null
          and number > (
            select min(number) from lost where number <> all (case when cancelled then ?::bigint[] else ?::bigint[] end))
        """,
        row -> numbers.add(row.getLong(1)),
        numbersOf(steps, what -> what.values() != null),
        numbersOf(steps, Attached.Stands::ofCommit),
        numbersOf(steps, _ -> true));
    return numbers;
  }

  private static List<Long> numbersOf(List<Synced.Step> steps, Predicate<Attached.Stands> wanted) {
    return steps.stream()
        .map(Synced.Step::what)
        .filter(wanted)
        .map(Attached.Stands::number)
        .toList();
  }

  private boolean replacesValues(Synced.Step step) {
    List<Attached.Derived> values = step.what().values();
    return values != null
        && !step.ends()
        && !logs.standing(step.what().number()).derived().equals(Standing.byRow(values));
  }

  private Set<String> reasonsAgainst(Synced.Step step) throws SQLException {
    Commit commit = logs.commit(step.what().number());
    boolean undoes = step.ends() && step.what().ofCommit();
    var reasons = new LinkedHashSet<String>();
    if (undoes && commit.labels().size() > 1) {
      reasons.add(
          "It wrote under several names (%.200s). `send` undoes the work of them all"
              .formatted(String.join(", ", commit.labels())));
    }
    for (Edit edit : commit.edits()) {
      Layout table = edit.layout();
      for (String name : successors.takenFrom(table)) {
        reasons.add(
            "%s now means another table, which may have a copy of the wrong rows. Put those right by hand. `send` changes only %s"
                .formatted(name, logs.current(table).name()));
      }
      if (step.what().ofCommit() && (undoes ? edit.after() : edit.before()) == null) {
        reasons.addAll(missedBackfills(table));
      }
      if (undoes && logs.layouts().isSoughtOnlyAfter(table, commit.micros())) {
        reasons.add(
            "A foreign key to %s is newer than this transaction, so work that referred to its rows may not be asked about. `send` undoes it all the same"
                .formatted(table.name()));
      }
    }
    return reasons;
  }

  /** Nothing tells a backfill from other updates of a column that a row has never had. */
  private List<String> missedBackfills(Layout then) throws SQLException {
    var reasons = new ArrayList<String>();
    Layout now = requireNonNull(logs.layouts().current(then.rel()));
    for (Layout.Column column : now.columns()) {
      if (then.column(column.slot()) == null
          && !column.generated()
          && logs.updatedIn(then.generation()).contains(column.slot())) {
        reasons.add(
            "A row would come back without what updates, such as a backfill, have since put into %s.%s. `send` gives it the column's first value. Then fill that in by hand"
                .formatted(now.name(), column.name()));
      }
    }
    return reasons;
  }
}

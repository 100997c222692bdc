package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Layout;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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
    for (Synced.Step step : steps) {
      if (Undoer.unitOf(step) != transaction && !untold.isEmpty()) {
        break; // The next one gets a try of its own.
      }
      transaction = Undoer.unitOf(step);
      for (String reason : reasonsAgainst(step)) {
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

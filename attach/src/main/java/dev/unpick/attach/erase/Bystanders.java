package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.undo.KnownCells;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rows whose owner an undo has left in doubt: {@link Strays} and {@link Twins}. An erasure
 * cannot be taken back, so it is refused where it would have to guess.
 */
final class Bystanders {
  private final Journal journal;
  private final KnownCells strays;
  private final KnownCells twinRows = new KnownCells();
  private final List<Twins.Pair> twins;

  /** Reads the journal from the first commit that is undone, up to a number. */
  Bystanders(Journal journal, long last, List<Match> named, List<ForeignKey> foreignKeys)
      throws SQLException {
    this.journal = journal;
    strays = Strays.find(journal, last, named, foreignKeys);
    twins = Twins.find(journal, last, new Sought(journal.sql(), named, foreignKeys), twinRows);
  }

  /** Takes a step that deletes, and throws a {@link Place.Refused} if it must be rolled back. */
  void guard(Sql.Step delete) throws SQLException {
    Set<RowName> straysBefore = standing(strays);
    Set<RowName> twinsBefore = standing(twinRows);
    delete.run();
    var lost = new HashSet<>(straysBefore);
    lost.removeAll(standing(strays));
    if (!lost.isEmpty()) {
      long table = lost.iterator().next().table();
      throw new Place.Refused(
          "An undo has put rows of %s back under a key that was then another's. Move or delete them, or answer its decision with `undo`, and give the order again"
              .formatted(journal.layouts().ofGeneration(table).getLast().name()));
    }
    Set<RowName> left = standing(twinRows);
    for (Twins.Pair pair : twins) {
      RowName first = pair.first().row();
      RowName second = pair.second().row();
      if (twinsBefore.containsAll(List.of(first, second))
          && left.contains(first) != left.contains(second)) {
        throw new Place.Refused(
            "An undo has left a row of %s under two keys. Name both, or delete one, or answer its decision with `undo`, and give the order again"
                .formatted(pair.first().layout().name()));
      }
    }
  }

  private Set<RowName> standing(KnownCells cells) throws SQLException {
    return cells.standing(journal.sql(), journal.layouts());
  }
}

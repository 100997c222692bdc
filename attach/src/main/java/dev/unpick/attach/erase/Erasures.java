package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Packer;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.RowSearch;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries out each order to erase once, and remembers its rows' names for an Unpick that is
 * restored. The connection commits each statement.
 */
public record Erasures(Sql sql, Packer packer, Function<RowSearch, RowSearch.Found> unpick) {
  private static final int NAMES_PER_REPORT = 1000;

  /**
   * The last number from before an order's end. Null if it has yet to get its locks.
   *
   * @param recorded the number of the last commit that Unpick has
   */
  public @Nullable Long carryOut(Synced.Erasing due, long recorded) throws SQLException {
    Part order = due.part();
    if (through(order) == null && !order.tables().isEmpty()) {
      packer.rewriting().lock();
      try {
        sql.connection().setAutoCommit(false);
        new Erasure(sql, packer, due, recorded, unpick).carryOut();
        sql.connection().setAutoCommit(true);
      } finally {
        packer.rewriting().unlock();
      }
    }
    return through(order);
  }

  private @Nullable Long through(Part order) throws SQLException {
    List<String> found =
        sql.texts(
            "select through from unpick.erasures where stamp = ? and through is not null",
            order.stamp());
    return found.isEmpty() ? null : Long.valueOf(found.getFirst());
  }

  /** For an order that has been carried out, once Unpick has every commit from before its end. */
  public Sync.Erased report(Synced.Erasing due) throws SQLException {
    long stamp = due.part().stamp();
    forgetReported(requireNonNull(through(due.part())));
    var names = new ArrayList<RowName>();
    var heirs = new ArrayList<Sync.Heir>();
    sql.forEach(
        "select generation, key, heirs::text[] from unpick.erased where stamp = ? and place > ?"
            + " order by place limit ?",
        row -> {
          names.add(new RowName(row.getLong(1), row.getString(2)));
          if (row.getObject(3) != null) {
            heirs.add(
                new Sync.Heir(
                    names.getLast(), Sql.texts(row, 3).stream().map(Long::valueOf).toList()));
          }
        },
        stamp,
        due.named(),
        NAMES_PER_REPORT);
    var found = new ArrayList<Sync.Erased>();
    sql.forEach(
        "select rows, rowless, refusal from unpick.erasures where stamp = ?",
        row -> {
          String why = row.getString(3);
          List<String> refusals =
              why.isEmpty() ? List.of() : List.of("The database has kept its rows: " + why);
          found.add(
              new Sync.Erased(
                  stamp,
                  due.named(),
                  names,
                  row.getLong(1),
                  row.getInt(2),
                  refusals,
                  heirs.isEmpty() ? null : heirs));
        },
        stamp);
    return found.getFirst();
  }

  private void forgetReported(long recorded) throws SQLException {
    sql.run("delete from unpick.unreported where last <= ?", recorded);
  }

  /**
   * Not while Unpick waits for any. Rows' names go on its word that their order will not be
   * repeated. Another cluster may have given that order, so its date has to have passed too.
   */
  public void expire(Synced state) throws SQLException {
    forgetReported(state.number());
    if (state.erasuresFrom() != null) {
      sql.run(
          """
          delete from unpick.erased where stamp in (
            select stamp from unpick.erasures where stamp < ? and until < extract(epoch from now()) * 1e6)
          """,
          state.erasuresFrom());
    }
  }
}

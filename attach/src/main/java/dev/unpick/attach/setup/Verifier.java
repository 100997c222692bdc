package dev.unpick.attach.setup;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Inbox;
import dev.unpick.attach.journal.InboxReader;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.Hashes;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.TerminalCommand;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows with the journal, in one snapshot. Each change must start from what the last
 * one left, and the row must be what the last one left. A row that the journal lacks is not seen.
 */
public final class Verifier {
  private static final int MOST_LISTED = 100;

  /** Few, since a row may be large. */
  private static final int ROWS_PER_FETCH = 100;

  /** A larger journal is read several times, each for a share of its rows. */
  private static final long BYTES_PER_PASS = 16 << 20;

  /**
   * The faults are the first of them.
   *
   * @param repairedSince the rows that differed from Unpick's cells, and that an undo changed later
   */
  public record Result(
      long transactions, long rows, long faultCount, List<String> faults, long repairedSince)
      implements TerminalCommand.Judged {
    @Override
    public int exitCode() {
      return faultCount == 0 ? 0 : 1;
    }
  }

  /** A further check, in the same snapshot. */
  public interface Audit {
    /** It is told whether the rows were just as Unpick's cells have them. */
    void run(boolean agrees, Consumer<String> faults) throws SQLException;
  }

  /** What a row's last change left. */
  private record Left(Layout layout, @Nullable Image after) {}

  private final Sql sql;
  private final Map<RowName, Left> latest = new HashMap<>();

  /** In tables with no primary key, the fewest copies of each row that there can be. */
  private final Map<RowName, Integer> copies = new HashMap<>();

  private final @Nullable CellComparison cells;

  /** How rows differed from the cells. */
  private final Map<RowName, String> differences = new HashMap<>();

  private long repairedSince;
  private final List<String> faults = new ArrayList<>();
  private long faultCount;
  private long transactions;
  private long rows;
  private long passes;
  private long pass;

  private Verifier(Sql sql, @Nullable CellComparison cells) {
    this.sql = sql;
    this.cells = cells;
  }

  public static Result verify(Sql sql) throws SQLException {
    return verify(sql, null, (_, _) -> {});
  }

  /** It also compares the journal with Unpick's cells, as of their moment. */
  public static Result verify(Sql sql, @Nullable CellComparison cells, Audit more)
      throws SQLException {
    sql.connection().setAutoCommit(false);
    sql.run("set transaction isolation level repeatable read, read only");
    Sessions.pinText(sql);
    var verifier = new Verifier(sql, cells);
    verifier.run();
    more.run(verifier.faultCount == 0 && verifier.repairedSince == 0, verifier::fault);
    sql.connection().rollback();
    sql.connection().setAutoCommit(true);
    return new Result(
        verifier.transactions,
        verifier.rows,
        verifier.faultCount,
        verifier.faults,
        verifier.repairedSince);
  }

  private void run() throws SQLException {
    sql.texts(
            """
            select oid::regclass || ' lacks its trigger, so its changes are not recorded. Install again' from pg_class c
            where relkind = 'r' and unpick.is_watched(oid)
              and (select count(*) from pg_trigger where tgrelid = c.oid and tgname ~ '^!unpick' and tgenabled = 'A') < 2
            union all select 'The event triggers are off, so changes to tables are not followed. Install again'
            where not %s
            union all select unpick.out_of_reach() || ' belongs to another role, so its changes are not recorded. Run `unpick attach check`'
            """
                .formatted(EventTriggers.ARE_ON))
        .forEach(this::fault);
    passes = 1 + sql.number("select pg_table_size('unpick.journal')") / BYTES_PER_PASS;
    for (pass = 0; pass < passes; pass++) {
      var journal = new Journal(sql, new Layouts(sql));
      long moment = cells == null ? 0 : cells.number();
      journal.scan(0, moment, null, this::take);
      compareWithCells(journal.layouts());
      journal.scan(moment + 1, Long.MAX_VALUE, null, this::take);
      InboxReader.peek(sql, journal.layouts(), journal.last(), this::take);
      rows += latest.size();
      for (long rel :
          latest.values().stream().map(edit -> edit.layout().rel()).distinct().toList()) {
        compare(requireNonNull(journal.layouts().current(rel)));
      }
      differences.clear();
      latest.clear();
      copies.clear();
    }
  }

  private void compareWithCells(Layouts layouts) {
    latest.forEach(
        (row, left) -> {
          Layout now = requireNonNull(layouts.current(left.layout.rel()));
          if (cells != null && now.hasKey() && now.generation() == row.table()) {
            differences.compute(row, (_, _) -> cells.difference(row, left.after, left.layout, now));
          }
        });
  }

  private void take(Commit commit) {
    if (pass == 0) {
      transactions += commit.last() && !commit.isUndo() ? 1 : 0;
      if (!commit.unreadable().isEmpty()) {
        fault(
            "xid %d changed a row of %s that could not be read"
                .formatted(commit.xid(), commit.unreadable()));
      }
    }
    for (Edit edit : commit.edits()) {
      RowName row = edit.row();
      if (Math.floorMod(Hashes.of(row.table(), row.key()), passes) != pass) {
        continue;
      }
      repairedSince += commit.isUndo() && differences.remove(row) != null ? 1 : 0;
      Left earlier =
          latest.put(
              row,
              new Left(
                  edit.layout(),
                  edit.after() == null ? null : edit.layout().first(edit.after()).abridged()));
      if (!edit.layout().hasKey()) {
        copies.put(row, Math.max(0, copies.getOrDefault(row, 0) + (edit.after() == null ? -1 : 1)));
      } else if (earlier != null && !edit.layout().agree(earlier.after(), edit.before())) {
        fault(
            "%s %s had an unrecorded change before xid %d"
                .formatted(edit.layout().name(), row.key(), commit.xid()));
      }
    }
  }

  /** Shows a table's rows. Returns false if it is gone, or no longer recorded. */
  public static boolean forEachRow(Sql sql, Layout table, Consumer<Image> taker)
      throws SQLException {
    List<String> names =
        sql.texts(
            "select oid::regclass from pg_class where oid = ?::oid and unpick.is_watched(oid)",
            table.rel());
    for (String name : names) {
      String query =
          "select %s from only %s t"
              .formatted(Inbox.legible(sql).formatted("unpick.image(t.*)"), name);
      Sessions.onPath(
          sql,
          sql.texts("select unpick.path_of(?::oid)", table.rel()).getFirst(),
          () ->
              sql.forEach(
                  ROWS_PER_FETCH,
                  query,
                  row -> Optional.ofNullable(table.parse(row.getString(1))).ifPresent(taker)));
    }
    return !names.isEmpty();
  }

  private void compare(Layout table) throws SQLException {
    if (forEachRow(sql, table, row -> meet(table, row))) {
      differences.forEach(
          (row, difference) -> {
            if (row.table() == table.generation()) {
              fault(difference);
            }
          });
      latest.forEach(
          (row, edit) -> {
            boolean expected =
                table.hasKey() ? edit.after() != null : copies.getOrDefault(row, 0) > 0;
            if (row.table() == table.generation() && expected) {
              fault(
                  "%s %s is in the journal, and not in the table"
                      .formatted(table.name(), row.key()));
            }
          });
    }
  }

  private void meet(Layout table, Image actual) {
    RowName row = table.nameOf(actual);
    copies.computeIfPresent(row, (_, count) -> count - 1);
    Left edit = table.hasKey() ? latest.remove(row) : null;
    if (edit != null && !table.agree(edit.after(), actual)) {
      fault("%s %s is not as the journal left it".formatted(table.name(), row.key()));
    }
  }

  private void fault(String fault) {
    if (faultCount++ < MOST_LISTED) {
      faults.add(fault);
    }
  }
}

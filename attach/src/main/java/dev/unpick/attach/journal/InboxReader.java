package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.postgres.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the inbox's rows into numbered commits. A transaction that changes a row after another has
 * waited for that one's commit, so its last turn is later, and that order is right for every row.
 */
public final class InboxReader {
  /** A part is one action in Unpick, and has to keep within the limits of one. */
  private static final int CELLS_PER_PART = 4000;

  private static final int CHARS_PER_PART = 8 << 20;

  private static final String ORDERED =
      """
      select xid::text::bigint, (date_part('epoch', max(at) over whole) * 1e6)::bigint, rel::oid, depth,
        role, label, receipts, statement, old, new
      from %s window whole as (partition by xid) order by max(turn) over whole, turn
      """;

  /** Takes commits in their order. */
  public interface Sink {
    void accept(Commit commit) throws SQLException;
  }

  private final Sql sql;
  private final Layouts layouts;
  private final Sink sink;
  private final List<Long> layoutsReached = new ArrayList<>();
  private final Set<String> labels = new LinkedHashSet<>();
  private final Set<String> receipts = new LinkedHashSet<>();
  private @Nullable List<String> pools;
  private List<Edit> edits = new ArrayList<>();
  private long number;
  private long xid;
  private long micros;
  private long reaches;
  private int part;
  private int cells;
  private long chars;
  private String role = "";
  private String unreadable = "";
  private String lastStatement = "";
  private long lastLayout;
  private Intent lastIntent = Intent.NONE;

  private InboxReader(Sql sql, Layouts layouts, long after, Sink sink) {
    this.sql = sql;
    this.layouts = layouts;
    this.sink = sink;
    number = after;
  }

  /** Shows what waits, as it would be numbered. */
  public static void peek(Sql sql, Layouts layouts, long after, Sink sink) throws SQLException {
    var reader = new InboxReader(sql, layouts, after, sink);
    sql.forEach(ORDERED.formatted("unpick.inbox"), reader::take);
    reader.end(true);
  }

  /** Takes out what waits. No transaction in it has an xid below the floor. */
  static void drain(Sql sql, Layouts layouts, long after, String floor, Sink sink)
      throws SQLException {
    var reader = new InboxReader(sql, layouts, after, sink);
    sql.forEach(
        "with taken as (delete from unpick.inbox where xid >= ?::xid8 returning *) "
            + ORDERED.formatted("taken"),
        reader::take,
        floor);
    reader.end(true);
    for (long id : reader.layoutsReached) {
      sql.run("update unpick.layouts set packed = true where id = ?", id);
    }
  }

  private void take(ResultSet row) throws SQLException {
    if (row.getLong(1) != xid) {
      end(true);
      xid = row.getLong(1);
      micros = row.getLong(2);
    }
    if (row.getString(5) == null) {
      long marked = Long.parseLong(row.getString(10));
      if (row.getString(8).equals("undo")) {
        reaches = marked;
      } else {
        layouts.reach(sql, marked);
        layoutsReached.add(marked);
      }
      return;
    }
    if (cells >= CELLS_PER_PART || chars >= CHARS_PER_PART) {
      end(false);
    }
    role = row.getString(5);
    String label = requireNonNullElse(row.getString(6), "");
    if (!label.isEmpty() && pools().contains(role)) {
      labels.add(label);
    }
    String cited = requireNonNullElse(row.getString(7), "").strip();
    if (!cited.isEmpty()) {
      receipts.addAll(List.of(cited.split("\\s+")));
    }
    Layout layout = layouts.current(row.getLong(3));
    String statement = row.getInt(4) == 1 ? requireNonNullElse(row.getString(8), "") : "";
    if (layout == null || !add(layout, row.getString(9), row.getString(10), statement)) {
      unreadable = layout == null ? "the table with the oid " + row.getLong(3) : layout.name();
    }
  }

  private List<String> pools() throws SQLException {
    if (pools == null) {
      pools = sql.texts("select unnest(pools) from unpick.installation");
    }
    return pools;
  }

  /** An image is empty if there is none. Returns whether they fit the layout. */
  private boolean add(Layout layout, String old, String now, String statement) {
    Image before = old.isEmpty() ? null : layout.parse(old);
    Image after = now.isEmpty() ? null : layout.parse(now);
    if ((before == null) != old.isEmpty() || (after == null) != now.isEmpty()) {
      return false;
    }
    cells += layout.columns().size() + 1;
    chars += old.length() + now.length();
    if (before == null || after == null) {
      edits.add(new Edit(layout, before, after, Intent.NONE));
    } else if (layout.hasKey() && layout.nameOf(before).equals(layout.nameOf(after))) {
      edits.add(new Edit(layout, before, after, intentOf(statement, layout)));
    } else {
      edits.add(new Edit(layout, before, null, Intent.NONE));
      edits.add(new Edit(layout, null, after, Intent.NONE));
    }
    return true;
  }

  private Intent intentOf(String statement, Layout layout) {
    if (layout.id() != lastLayout || !statement.equals(lastStatement)) {
      lastLayout = layout.id();
      lastStatement = statement;
      lastIntent = Intent.of(statement, layout);
    }
    return lastIntent;
  }

  private void end(boolean last) throws SQLException {
    if (!edits.isEmpty() || reaches != 0 || !unreadable.isEmpty()) {
      sink.accept(
          new Commit(
              ++number,
              xid,
              part++,
              last,
              micros,
              role,
              List.copyOf(labels),
              List.copyOf(receipts),
              reaches,
              unreadable,
              Chains.ordered(edits)));
    }
    edits = new ArrayList<>();
    cells = 0;
    chars = 0;
    if (last) {
      part = 0;
      reaches = 0;
      unreadable = "";
      labels.clear();
      receipts.clear();
    }
  }
}

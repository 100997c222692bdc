package dev.unpick.attach.journal;

import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the inbox's entries into numbered commits. */
public final class InboxReader {
  /** A part is one action in Unpick, and has to keep within the limits of one. */
  private static final int CELLS_PER_PART = 4000;

  private static final int CHARS_PER_PART = 8 << 20;

  private static final int PARENT_CELLS_PER_PART = 15_000;

  /** {@code unpick.statement} gives a longer one only once in a row, and then {@link #AGAIN}. */
  private static final int LONG_STATEMENT = 4096;

  private static final String AGAIN = "=";

  /** A sent row's values are reported whole, and a report has less room than a part. */
  private static final int SENT_WEIGHT = 32;

  /** Takes commits in their order. */
  public interface Sink {
    void accept(Commit commit) throws SQLException;
  }

  private final Sql sql;
  private final Layouts layouts;
  private final Sink sink;
  private final List<Long> layoutsReached = new ArrayList<>();
  private final Set<String> names = new LinkedHashSet<>();

  /** By generation, whether only triggers have changed a table in this transaction. */
  private final Map<Long, Boolean> byTriggers = new TreeMap<>();

  private final Set<String> receipts = new LinkedHashSet<>();
  private @Nullable List<String> pools;
  private List<Edit> edits = new ArrayList<>();
  private List<Edit> seen = new ArrayList<>();
  private int seenCells;

  /** A table with a sum in which the transaction has written, and whether its witnesses ran. */
  private @Nullable Layout summing;

  private boolean isWitnessed;
  private long number;
  private long xid;
  private long micros;
  private long reaches;
  private long visibleMicros;
  private int part;
  private int cells;
  private long chars;
  private String role = "";
  private String unreadable = "";
  private final List<String> unread = new ArrayList<>();
  private SendWatch sent = new SendWatch();
  private final Set<RowName> parents = new HashSet<>();
  private int parentCells;
  private long boot;
  private long beganMicros;
  private String longStatement = "";
  private @Nullable Statement statement;
  private final Map<Long, List<String>> views = new HashMap<>();
  private final Arrivals arrivals = new Arrivals(this::keep);
  private final EarlyChanges early;

  private InboxReader(Sql sql, Layouts layouts, long after, Map<String, String> late, Sink sink) {
    early = new EarlyChanges(late, arrivals);
    this.sql = sql;
    this.layouts = layouts;
    this.sink = sink;
    number = after;
  }

  /** Shows what waits, as it would be numbered. */
  public static void peek(Sql sql, Layouts layouts, long after, Sink sink) throws SQLException {
    var _ = read(sql, new Inbox(sql), layouts, after, "0", sink);
  }

  private static InboxReader read(
      Sql sql, Inbox inbox, Layouts layouts, long after, String floor, Sink sink)
      throws SQLException {
    var reader = new InboxReader(sql, layouts, after, inbox.latePredecessors(floor), sink);
    inbox.read(floor, layouts, reader::take);
    reader.end(true);
    return reader;
  }

  /** Takes out what waits. No transaction in it has an xid below the floor. */
  static void drain(Sql sql, Inbox inbox, Layouts layouts, long after, String floor, Sink sink)
      throws SQLException {
    InboxReader reader = read(sql, inbox, layouts, after, floor, sink);
    if (reader.xid != 0) {
      inbox.clear(floor, reader.unread);
    }
    for (long id : reader.layoutsReached) {
      sql.run("update unpick.layouts set packed = true where id = ?", id);
    }
  }

  private void take(Inbox.Entry entry) throws SQLException {
    if (entry.xid() != xid || entry.boot() != boot) {
      end(true);
      xid = entry.xid();
      boot = entry.boot();
      sent = new SendWatch();
      micros = entry.micros();
      beganMicros = entry.beganMicros();
    }
    Inbox.Texts texts = entry.texts();
    String said = texts.statement();
    if (entry.role().isEmpty() && said.equals(Witness.MARK)) {
      isWitnessed = true;
      witness(layouts.current(entry.rel()), texts);
      return;
    }
    if (entry.role().isEmpty()) {
      long marked = Long.parseLong(texts.now());
      if (said.equals("undo")) {
        reaches = marked;
        visibleMicros = sql.number("select (extract(epoch from clock_timestamp()) * 1e6)::bigint");
        sent.undoing();
      } else if (said.equals("turn")) {
        isWitnessed |= marked == 0;
      } else if (said.equals("move")) {
        // What follows is no part of the undo: it stands, or is undone, like anybody's work.
        end(true);
        beganMicros = micros;
      } else if (said.equals("layout")) {
        early.releaseAll();
        layouts.reach(sql, marked);
        arrivals.releaseOf(layouts.byId(marked).rel());
        layoutsReached.add(marked);
      }
      return;
    }
    role = entry.role();
    names.add(!entry.label().isEmpty() && pools().contains(role) ? entry.label() : role);
    if (!texts.receipts().isBlank()) {
      receipts.addAll(List.of(texts.receipts().strip().split("\\s+")));
    }
    if (said.codePointCount(0, said.length()) > LONG_STATEMENT) {
      longStatement = said;
    }
    Layout layout = layouts.current(entry.rel());
    boolean sends = layout != null && sent.sends(layout, entry, layouts);
    if (layout == null
        || !texts.readable()
        || !add(layout, entry, said.equals(AGAIN) ? longStatement : said, sends)) {
      unreadable = layout == null ? "the table with the oid " + entry.rel() : layout.name();
      unread.add(entry.place());
      if (layout != null && sends) {
        sent.note(layout, Sending.Obstacle.UNREADABLE);
      }
    }
  }

  private void witness(@Nullable Layout table, Inbox.Texts texts) throws SQLException {
    if (reaches != 0 && seenCells >= Witness.MOST_CELLS) {
      end(false);
    }
    if (table != null && table.body().rules() != null && seenCells < Witness.MOST_CELLS) {
      List<Edit> rows = Witness.rows(table, texts.readable() ? texts.now() : Witness.FAILED);
      seenCells += rows.stream().mapToInt(Witness::cellsOf).sum();
      seen.addAll(rows);
    }
  }

  private List<String> pools() throws SQLException {
    if (pools == null) {
      pools = sql.texts("select unnest(pools) from unpick.installation");
    }
    return pools;
  }

  /** Returns whether its images fit the layout. */
  private boolean add(Layout layout, Inbox.Entry entry, String said, boolean sends)
      throws SQLException {
    String old = entry.texts().old();
    String now = entry.texts().now();
    Image before = old.isEmpty() ? null : layout.parse(old);
    Image after = now.isEmpty() ? null : layout.parse(now);
    if ((before == null) != old.isEmpty() || (after == null) != now.isEmpty()) {
      return false;
    }
    byTriggers.merge(layout.generation(), entry.byTrigger(), Boolean::logicalAnd);
    if (before == null || after == null) {
      early.take(new Edit(layout, before, after, Intent.NONE, sends), entry);
    } else if (layout.hasKey() && layout.nameOf(before).equals(layout.nameOf(after))) {
      if (statement == null || !statement.is(said, entry.path(), layout)) {
        statement =
            new Statement(
                said,
                entry.path(),
                layout,
                name -> viewsOf(layout).contains(name),
                layouts.circularKeysOf(layout));
      }
      early.take(
          new Edit(layout, before, after, statement.intentFor(before, after), sends)
              .markDigests(entry.abridged()),
          entry);
    } else {
      early.take(new Edit(layout, before, null, Intent.NONE), entry);
      early.take(new Edit(layout, null, after, Intent.moving(layout, before), sends), entry);
    }
    return true;
  }

  private List<String> viewsOf(Layout table) throws SQLException {
    List<String> found = views.get(table.rel());
    if (found == null) {
      found =
          sql.texts(
              """
              select unnest(array['', unpick.legible(nspname) || '.',
                case when relpersistence = 't' then 'pg_temp.' when nspname in (select rolname from pg_roles) then '$user.' else '' end])
                || unpick.legible(relname)
              from pg_class c join pg_namespace n on n.oid = relnamespace, cast(? as oid) rel
              where c.oid = any (array(select unpick.ways_to(rel) except select rel except select relid from pg_partition_ancestors(rel)))
              """,
              table.rel());
      views.put(table.rel(), found);
    }
    return found;
  }

  private void keep(Edit edit) throws SQLException {
    if (cells >= CELLS_PER_PART
        || chars >= CHARS_PER_PART
        || parentCells >= PARENT_CELLS_PER_PART) {
      if (part == 0) {
        // A name that it takes later must revoke this part too.
        names.addAll(new Inbox(sql).namesOf(xid, boot));
      }
      end(false);
    }
    cells += edit.layout().columns().size() + 1;
    chars += edit.chars();
    TableRules rules = edit.layout().body().rules();
    if (rules != null && rules.send() != null) {
      chars += SENT_WEIGHT * Math.min(edit.chars(), Sending.MOST_CHARS);
    }
    if (summing == null && rules != null && edit.after() != null && !rules.summed().isEmpty()) {
      summing = edit.layout();
    }
    edits.add(edit);
    for (Reference parent : layouts.parentsOf(edit, beganMicros, micros)) {
      parentCells += parents.add(parent.spelled()) ? parent.table().columns().size() + 1 : 0;
    }
  }

  private void end(boolean last) throws SQLException {
    if (last) {
      early.releaseAll();
      arrivals.releaseAll();
    }
    if (last && summing != null && !isWitnessed && reaches == 0) {
      // A replica fires none, and they cannot write once a transaction is read-only.
      seen.addAll(Witness.rows(summing, Witness.FAILED));
    }
    boolean shows = last || reaches != 0;
    if (!edits.isEmpty() || reaches != 0 || !unreadable.isEmpty()) {
      sink.accept(
          new Commit(
              ++number,
              xid,
              part++,
              last,
              micros,
              beganMicros,
              role,
              names.equals(Set.of(role)) ? List.of() : List.copyOf(names),
              List.copyOf(receipts),
              reaches,
              unreadable,
              last ? sent.unsent() : List.of(),
              visibleMicros,
              Chains.ordered(edits),
              byTriggers.keySet().stream().filter(byTriggers::get).toList(),
              shows ? seen : List.of()));
    }
    edits = new ArrayList<>();
    cells = 0;
    chars = 0;
    parentCells = 0;
    parents.clear();
    if (shows) {
      seen = new ArrayList<>();
      seenCells = 0;
    }
    if (last) {
      summing = null;
      isWitnessed = false;
      part = 0;
      reaches = 0;
      visibleMicros = 0;
      unreadable = "";
      names.clear();
      byTriggers.clear();
      receipts.clear();
    }
  }
}

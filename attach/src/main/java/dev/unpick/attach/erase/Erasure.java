package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Packer;
import dev.unpick.attach.journal.Spans;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.undo.KnownCells;
import dev.unpick.model.api.ErasureCommand.Part;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.RowSearch;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One try at an order. It deletes the rows as the application would, with triggers and cascades.
 * Then it strips the journal of all that is deleted, so that no undo can bring it back.
 */
final class Erasure {
  /** The application may insert a row again meanwhile. */
  private static final int ROUNDS = 3;

  private static final Set<String> BUSY = Set.of("55P03", "40P01");

  /** The adapter's role may be a pool that must name its caller. */
  private static final String WRITING =
      "set local lock_timeout = '500ms'; select set_config('unpick.principal', session_user, true)";

  private static final String DOUBT =
      "An earlier installation may have carried this order out, and rows with these keys may be"
          + " new. Give it again if they are not";

  private final Sql sql;
  private final Packer packer;
  private final Journal journal;
  private final Part order;
  private final boolean isDoubtful;

  private final EarlierInstallations earlier;
  private final long recorded;
  private final List<Place> places = new ArrayList<>();
  private final Set<Long> xids = new HashSet<>();

  /** As of the last commit that was read: the rows to strip, and those that still have a key. */
  private final Set<RowName> gone = new HashSet<>();

  private final Set<RowName> alive = new HashSet<>();

  /** The oids of the tables in which it has deleted. */
  private final Set<Long> tables = new HashSet<>();

  private final KnownCells pins = new KnownCells();
  private List<ForeignKey> foreignKeys = List.of();
  private long since;
  private long through;

  /** The last number when this try began. No undo comes after it. */
  private long packed;

  private long deleted;
  private String refusal = "";

  /** The connection does not commit by itself. Unpick has the commits up to {@code recorded}. */
  Erasure(
      Sql sql,
      Packer packer,
      Synced.Erasing due,
      long recorded,
      Function<RowSearch, RowSearch.Found> unpick) {
    this.recorded = recorded;
    this.sql = sql;
    this.packer = packer;
    order = due.part();
    isDoubtful = due.doubtful() != null;
    earlier =
        new EarlierInstallations(
            packer.layouts(), requireNonNullElse(due.recorded(), Map.of()), unpick);
    journal = new Journal(sql, packer.layouts());
  }

  /** It stays unfinished, with nothing deleted, if it lacks a lock. */
  void carryOut() throws SQLException {
    packed = packer.pack();
    sql.run(
        "insert into unpick.erasures (stamp, until, since) values (?, ?, ?) on conflict do nothing",
        order.stamp(),
        order.untilMicros(),
        packed);
    since = sql.number("select since from unpick.erasures where stamp = ?", order.stamp());
    through = since;
    sql.forEach(
        "select unnest(xids) from unpick.erasures where stamp = ?",
        row -> xids.add(row.getLong(1)),
        order.stamp());
    sql.connection().commit();
    for (int round = 0;
        round < ROUNDS && (round == 0 || (refusal.isEmpty() && !alive.isEmpty()));
        round++) {
      if (!tryDeleting() && xids.isEmpty()) {
        return;
      }
      long from = through + 1;
      through = packer.pack();
      journal.scan(from, through, null, this::take);
    }
    Spans found = null;
    if (refusal.isEmpty()) {
      places.forEach(place -> gone.addAll(place.names()));
      found = search();
      gone.addAll(found == null ? Set.of() : found.keys());
      gone.removeAll(alive);
      refusal = alive.isEmpty() ? "" : "Some rows are inserted again and again";
    }
    if (!tryPinning()) {
      return;
    }
    finish(found != null ? found : wholly(gone));
  }

  private static Spans wholly(Set<RowName> keys) {
    var spans = new Spans();
    keys.forEach(key -> spans.add(key, Spans.Spot.FIRST, Spans.Spot.LAST));
    return spans;
  }

  /** Returns false if it lacks a lock. */
  private boolean tryDeleting() throws SQLException {
    try {
      sql.script(WRITING);
      places.clear();
      for (String table : order.tables()) {
        places.add(new Place(sql, packer.layouts(), table, order.keys()));
      }
      if (isDoubtful && xids.isEmpty()) {
        throw new Place.Refused(DOUBT);
      }
      findForeignKeys();
      String path = places.stream().map(it -> it.path).distinct().collect(joining(", "));
      new Bystanders(journal, packed, named(), foreignKeys)
          .guard(() -> Sessions.onPath(sql, path, this::delete));
      long xid = sql.number("select pg_current_xact_id()");
      sql.run("update unpick.erasures set xids = xids || ? where stamp = ?", xid, order.stamp());
      sql.connection().commit();
      xids.add(xid);
      refusal = "";
      return true;
    } catch (Place.Refused e) {
      sql.connection().rollback();
      refusal = requireNonNull(e.getMessage());
      return true;
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      rollBack(e);
      // The later lines have values, and so may a trigger's own message.
      String said = String.valueOf(e.getMessage());
      refusal =
          state.matches("(23|42).*") && !said.contains("RAISE")
              ? said.lines().findFirst().orElse("").replaceFirst("^ERROR: ", "")
              : "The delete failed with SQLSTATE " + state + ". PostgreSQL's log has the reason";
      return !BUSY.contains(state);
    }
  }

  /** Returns false if it lacks a lock. If the database refuses, it would refuse the undos too. */
  private boolean tryPinning() throws SQLException {
    try {
      sql.script(WRITING);
      pins.pin(sql, packer.layouts());
      sql.connection().commit();
      return true;
    } catch (SQLException e) {
      rollBack(e);
      return !BUSY.contains(e.getSQLState());
    }
  }

  /** Throws a failure of the server or the connection on. */
  private void rollBack(SQLException failure) throws SQLException {
    if (String.valueOf(failure.getSQLState()).matches("null|(08|53|57|58).*")) {
      throw failure;
    }
    sql.connection().rollback();
  }

  /** In one statement, so that foreign keys between the tables are checked after all of it. */
  private void delete() throws SQLException {
    Object[] keys = Collections.nCopies(places.size(), order.keys()).toArray();
    int rowless = 0;
    for (Place place : places) {
      String found =
          "select pg_catalog.count(distinct t.%s) from %s".formatted(place.column, place.rows);
      rowless += place.keys - (int) sql.number(found, order.keys());
    }
    sql.texts(
        IntStream.range(0, places.size())
            .mapToObj(at -> "d%d as (delete from %s)".formatted(at, places.get(at).rows))
            .collect(joining(", ", "with ", " select 1")),
        keys);
    sql.run("set constraints all immediate");
    for (Place place : places) {
      if (!sql.texts("select 1 from " + place.rows + " limit 1", order.keys()).isEmpty()) {
        throw new Place.Refused(
            "A trigger keeps rows of " + place.name + ", or they were inserted again");
      }
    }
    if (xids.isEmpty()) {
      sql.run(
          "update unpick.erasures set rowless = ? where stamp operator(pg_catalog.=) ?",
          rowless,
          order.stamp());
    }
  }

  private boolean isOwn(Commit commit) {
    return commit.number() > since && xids.contains(commit.xid());
  }

  private void take(Commit commit) throws SQLException {
    for (Place place : places) {
      place.match.learn(sql, List.of(commit));
    }
    for (Edit edit : commit.edits()) {
      RowName row = edit.row();
      alive.remove(row);
      if (edit.after() != null) {
        gone.remove(row);
        if (places.stream().anyMatch(it -> isAlive(edit, it.match))) {
          alive.add(row);
        }
      } else if (isOwn(commit)) {
        gone.add(row);
        tables.add(edit.layout().rel());
        deleted++;
      }
    }
  }

  private static boolean isAlive(Edit edit, Match match) {
    return match.has(edit.layout(), edit.after()) && !match.columns.hasEnded(edit.layout());
  }

  /**
   * The rows in the journal. Null if they are just those of the keys, which saves reading it all.
   */
  private @Nullable Spans search() throws SQLException {
    findForeignKeys();
    if (foreignKeys.isEmpty()
        && places.stream().allMatch(Place::isNamedByKeys)
        && !mayHaveMoved()) {
      return null;
    }
    return new Search(journal, new Sought(sql, named(), foreignKeys), this::isOwn, pins)
        .through(through);
  }

  private void findForeignKeys() throws SQLException {
    places.forEach(place -> tables.add(place.rel));
    foreignKeys = ForeignKey.from(sql, packer.layouts(), List.copyOf(tables));
  }

  private List<Match> named() {
    return places.stream().map(it -> it.match).toList();
  }

  /** Whether a row may have come to one of the keys from another, or left it for another. */
  private boolean mayHaveMoved() throws SQLException {
    var doubts = new HashSet<RowName>();
    journal.scan(
        0,
        through,
        gone,
        commit ->
            commit.edits().stream()
                .filter(it -> FormerKeys.isMove(it) || (it.after() == null && !isOwn(commit)))
                .map(Edit::row)
                .filter(gone::contains)
                .forEach(doubts::add));
    return !doubts.isEmpty();
  }

  /** An order in doubt deletes nothing here, but what earlier installations recorded is hers. */
  private Set<RowName> earlierNames() throws SQLException {
    var rows = new HashSet<>(gone);
    if (refusal.equals(DOUBT)) {
      places.forEach(place -> rows.addAll(place.names()));
      findForeignKeys();
    } else if (!refusal.isEmpty()) {
      return Set.of();
    }
    // The search may take long, and no transaction may stay open meanwhile.
    sql.connection().commit();
    return earlier.namesOf(rows, named(), foreignKeys);
  }

  private static @Nullable String arrayText(@Nullable List<Long> numbers) {
    return numbers == null
        ? null
        : numbers.stream().map(String::valueOf).collect(joining(",", "{", "}"));
  }

  /** Unpick erases by key, but the journal keeps what other rows did under those keys. */
  private void finish(Spans rows) throws SQLException {
    var names = new ArrayList<>(gone);
    names.addAll(earlierNames());
    boolean haveRules =
        gone.stream()
            .map(RowName::table)
            .distinct()
            .flatMap(it -> packer.layouts().ofGeneration(it).stream())
            .anyMatch(it -> it.body().rules() != null);
    Map<RowName, List<Long>> heirs = Heirs.of(rows, journal, through);
    // A key that the order names must go itself, whoever has had it.
    places.forEach(place -> heirs.keySet().removeAll(place.names()));
    // A row that waits to be sent must still reach Unpick, with all that its rules read.
    journal.strip(
        rows, haveRules, through, it -> haveRules && it.number() > recorded && !isOwn(it));
    DerivedValues.strip(journal, rows.keys());
    sql.run(
        """
        insert into unpick.erased select ?, place, generation, key, heirs::bigint[]
        from unnest(?::bigint[], ?::text[], ?::text[]) with ordinality names (generation, key, heirs, place)
        """,
        order.stamp(),
        names.stream().map(RowName::table).toList(),
        names.stream().map(RowName::key).toList(),
        names.stream().map(heirs::get).map(Erasure::arrayText).toList());
    sql.run(
        "update unpick.erasures set through = ?, rows = ?, refusal = ? where stamp = ?",
        through,
        deleted,
        refusal,
        order.stamp());
    sql.connection().commit();
  }
}

package dev.unpick.attach.journal;

import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.postgres.Sql;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the packed transactions, on one connection. */
public record Journal(Sql sql, Layouts layouts) {
  /** Of the schema {@code unpick}. Each chunk keeps the format in which it was packed. */
  public static final int FORMAT = 5;

  private static final int CHUNKS_PER_QUERY = 32;
  private static final int BYTES_PER_FETCH = 8 << 20;

  static int hashOf(RowName row) {
    return (int) FormerKeys.hashOf(row);
  }

  public long last() throws SQLException {
    return last(sql);
  }

  public static long last(Sql sql) throws SQLException {
    return sql.number("select coalesce(max(last), 0) from unpick.journal");
  }

  /** The earliest number that has not expired. */
  public long first() throws SQLException {
    return sql.number(
        "select coalesce((select first from unpick.journal order by last limit 1), 1)");
  }

  /** Null if it has no commit with that number. */
  public Sync.@Nullable Mark markOf(long number) throws SQLException {
    List<Commit> found = from(number);
    return found.isEmpty() ? null : new Sync.Mark(number, found.getFirst().micros());
  }

  public boolean hasLost(Sync.@Nullable Mark mark) throws SQLException {
    return mark != null && mark.number() >= first() && !mark.equals(markOf(mark.number()));
  }

  /** The numbers of the commits that are undone. */
  public Set<Long> cancelled() throws SQLException {
    var numbers = new HashSet<Long>();
    sql.forEach(
        "select number from unpick.rulings where cancelled", row -> numbers.add(row.getLong(1)));
    return numbers;
  }

  /** The keys of those steps that have been carried out. */
  public static Set<String> done(Sql sql, List<Synced.Step> steps) throws SQLException {
    return Set.copyOf(
        sql.texts(
            "select key from unpick.steps where key = any (?::text[])",
            steps.stream().map(Synced.Step::key).toList()));
  }

  /**
   * Some commits from a number on, as they are to be reported. That is with the rows that were
   * {@linkplain #strip stripped} before they had been. None if there are no more.
   */
  public List<Commit> from(long number) throws SQLException {
    var commits = new ArrayList<Commit>();
    sql.forEach(
        """
        select body, format from (
          select body, format, sum(octet_length(body)) over (order by last) - octet_length(body) as before
          from (select last, coalesce((select body from unpick.unreported where last = j.last), body) as body, format
            from unpick.journal j where last >= ? order by last limit ?) page) sized
        where before < 65536
        """,
        row -> unpack(row, number, Long.MAX_VALUE, commits::add),
        number,
        CHUNKS_PER_QUERY);
    return commits;
  }

  /** Some commits up to a number, the latest first. None if there are no more. */
  public List<Commit> upTo(long number) throws SQLException {
    var commits = new ArrayList<Commit>();
    sql.forEach(
        """
        select body, format from (
          select last, body, format, sum(octet_length(body)) over (order by last desc) - octet_length(body) as after
          from (select * from unpick.journal where last <= (select min(last) from unpick.journal where last >= ?)
            order by last desc limit ?) page) sized
        where after < 65536 order by last
        """,
        row -> unpack(row, 0, number, commits::add),
        number,
        CHUNKS_PER_QUERY);
    return commits.reversed();
  }

  /**
   * Shows the commits in a range, but for chunks that change none of some rows, if any are given.
   */
  public void scan(long from, long through, @Nullable Set<RowName> rows, InboxReader.Sink sink)
      throws SQLException {
    Set<Integer> hashes =
        rows == null ? null : rows.stream().map(Journal::hashOf).collect(Collectors.toSet());
    var chunks = new ArrayList<Long>();
    var sizes = new IntSummaryStatistics();
    sql.forEach(
        "select last, rows, octet_length(body) from unpick.journal where last >= ? and first <= ?"
            + " order by last",
        row -> {
          boolean wanted = hashes == null;
          var own = ByteBuffer.wrap(row.getBytes(2));
          while (hashes != null && !wanted && own.hasRemaining()) {
            wanted = hashes.contains(own.getInt());
          }
          if (wanted) {
            chunks.add(row.getLong(1));
            sizes.accept(row.getInt(3));
          }
        },
        from,
        through);
    for (int at = 0; at < chunks.size(); at += CHUNKS_PER_QUERY) {
      sql.forEach(
          Math.ceilDiv(BYTES_PER_FETCH, sizes.getMax()),
          "select body, format from unpick.journal where last = any (?::bigint[]) order by last",
          row -> unpack(row, from, through, sink),
          chunks.subList(at, Math.min(at + CHUNKS_PER_QUERY, chunks.size())));
    }
  }

  /**
   * Takes all that it has of some rows out of it, up to the end of a chunk.
   *
   * @param maybeSeen whether witnesses may have shown them, which no hash tells
   * @param owed the commits that are still to be reported whole
   */
  public void strip(Spans rows, boolean maybeSeen, long through, Predicate<Commit> owed)
      throws SQLException {
    var numbers = new TreeSet<Long>();
    var owedNumbers = new TreeSet<Long>();
    scan(
        0,
        through,
        maybeSeen ? null : rows.keys(),
        commit -> {
          if (Stream.concat(commit.edits().stream(), commit.seen().stream())
              .anyMatch(edit -> rows.keys().contains(edit.row()))) {
            numbers.add(commit.number());
            if (owed.test(commit)) {
              owedNumbers.add(commit.number());
            }
          }
        });
    while (!numbers.isEmpty()) {
      long chunk =
          sql.number("select min(last) from unpick.journal where last >= ?", numbers.first());
      var body = new Encoder();
      var unreported = new Encoder();
      boolean owes = !owedNumbers.subSet(numbers.first(), true, chunk, true).isEmpty();
      var hashes = new HashSet<Integer>();
      InboxReader.Sink writer =
          commit -> {
            Commit rest = commit.without(rows);
            rest.write(body);
            if (owes) {
              (owed.test(commit) ? commit : rest).write(unreported);
            }
            rest.edits().forEach(edit -> hashes.add(hashOf(edit.row())));
          };
      sql.forEach(
          "select body, format from unpick.journal where last = ?",
          row -> unpack(row, 0, chunk, writer),
          chunk);
      sql.run(
          "update unpick.journal set rows = ?, body = ?, format = ? where last = ?",
          Packer.pack(hashes),
          Packer.deflate(body.toBytes()),
          FORMAT,
          chunk);
      if (owes) {
        sql.run(
            "insert into unpick.unreported values (?, ?) on conflict do nothing",
            chunk,
            Packer.deflate(unreported.toBytes()));
      }
      numbers.headSet(chunk, true).clear();
    }
  }

  private void unpack(ResultSet chunk, long from, long through, InboxReader.Sink sink)
      throws SQLException {
    try (var plain = new InflaterInputStream(new ByteArrayInputStream(chunk.getBytes(1)))) {
      for (var in = new Decoder(plain.readAllBytes()); in.hasMore(); ) {
        Commit commit = Commit.read(in, layouts, chunk.getInt(2));
        if (commit.number() >= from && commit.number() <= through) {
          sink.accept(commit);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("A row of unpick.journal is damaged", e);
    }
  }

  /**
   * The latest number, up to one, at which the rows held just what stands of all before it. Between
   * a transaction and its undo they did not.
   */
  public long soundFrom(long number) throws SQLException {
    long start = number;
    for (long earlier; (earlier = reachedFrom(start)) < start; ) {
      start = earlier;
    }
    return start;
  }

  private long reachedFrom(long number) throws SQLException {
    return sql.number(
        "select coalesce(min(reaches), ?) from unpick.journal where reaches is not null and last >="
            + " ?",
        number,
        number);
  }

  /** Deletes some of what no undo of a number, or of a later one, needs. */
  public void expireBefore(long number) throws SQLException {
    long kept = soundFrom(number);
    sql.run(
        "delete from unpick.journal where last in"
            + " (select last from unpick.journal where last < ? order by last limit 20000)",
        kept);
    sql.run("delete from unpick.rulings where number < ?", first());
    for (String table : List.of("steps", "unread")) {
      sql.run(
          "delete from unpick." + table + " where at < now() - ? * interval '1 day'",
          Attached.KEY_LIFETIME.toDays() + 1);
    }
  }
}

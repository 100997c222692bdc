package dev.unpick.attach.journal;

import dev.unpick.model.codec.Encoder;
import dev.unpick.postgres.Sql;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/** Moves committed transactions from the inbox to the journal. One process has it at a time. */
public final class Packer {
  private static final int CHUNK_BYTES = 256 << 10;

  private final Sql sql;
  private final Inbox inbox;
  private final Layouts layouts;
  private final Encoder body = new Encoder();
  private final Set<Integer> rows = new HashSet<>();
  private final Lock rewriting = new ReentrantLock(true);
  private long first;
  private long open;
  private long reaches;
  private long last;
  private long edits;

  /** The oldest transaction that may have been running at the last pack. */
  private String floor = "0";

  /** The connection is its own, and does not commit by itself. A failure leaves it useless. */
  public Packer(Sql sql) throws SQLException {
    this.sql = sql;
    // The inbox is mostly dead rows, so its statistics mislead.
    sql.run("set enable_seqscan = off");
    // What a pack deletes must be just what it has read.
    sql.run("set default_transaction_isolation = 'repeatable read'");
    inbox = new Inbox(sql);
    layouts = new Layouts(sql);
    last = new Journal(sql, layouts).last();
    open = last;
    sql.connection().commit();
  }

  public Layouts layouts() {
    return layouts;
  }

  /** An erasure holds it, and so does whoever acts on what it has read of the journal. */
  public Lock rewriting() {
    return rewriting;
  }

  /** How many row changes it has packed. */
  public synchronized long edits() {
    return edits;
  }

  /** Returns the last number. The journal then has all that was committed before the call. */
  public synchronized long pack() throws SQLException {
    try {
      String next = sql.texts("select pg_snapshot_xmin(pg_current_snapshot())").getFirst();
      InboxReader.drain(sql, inbox, layouts, last, floor, this::add);
      flush();
      sql.connection().commit();
      floor = next;
      last = open;
      return last;
    } catch (SQLException | RuntimeException e) {
      sql.connection().close();
      throw e;
    }
  }

  private void add(Commit commit) throws SQLException {
    first = body.size() == 0 ? commit.number() : first;
    open = commit.number();
    commit.write(body);
    commit.edits().forEach(edit -> rows.add(Journal.hashOf(edit.row())));
    edits += commit.edits().size();
    if (commit.isUndo()) {
      reaches = reaches == 0 ? commit.reaches() : Math.min(reaches, commit.reaches());
    }
    if (body.size() >= CHUNK_BYTES) {
      flush();
    }
  }

  private void flush() throws SQLException {
    if (body.size() == 0) {
      return;
    }
    sql.run(
        "insert into unpick.journal values (?, ?, nullif(?, 0), ?, ?, ?)",
        open,
        first,
        reaches,
        pack(rows),
        deflate(body.toBytes()),
        Journal.FORMAT);
    body.clear();
    rows.clear();
    reaches = 0;
  }

  static byte[] pack(Set<Integer> hashes) {
    var packed = ByteBuffer.allocate(Integer.BYTES * hashes.size());
    hashes.forEach(packed::putInt);
    return packed.array();
  }

  static byte[] deflate(byte[] plain) {
    var packed = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(packed, deflater)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }
}

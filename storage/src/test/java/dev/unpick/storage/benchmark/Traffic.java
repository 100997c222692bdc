package dev.unpick.storage.benchmark;

import dev.unpick.model.store.Batch;
import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Synthetic actions. Each is a function of its number, so a reader needs no memory of them. */
final class Traffic {
  static final int BATCH_ACTIONS = 250;
  static final int ROWS = 1;
  static final long READ = 1;
  static final long WRITE = 2;

  private static final int PACKETS = 5;
  private static final long FIRST_CLOCK = 1_800_000_000_000_000L;
  private static final int MICROS_PER_ACTION = 400;
  private static final String[] HANDLERS = {"placeOrder", "repriceLine", "postInvoice", "reserve"};
  private static final String[] FIELDS = {"unitPrice", "quantity", "status", "customer", "total"};

  private Traffic() {}

  static long clock(long action) {
    return FIRST_CLOCK + MICROS_PER_ACTION * action + (Hashing.mix(action) & 255);
  }

  /** A row is written by about three actions, which lie within 200,000 of each other. */
  static long row(long action) {
    return Math.max(0, action - (Hashing.mix(~action) >>> 1) % 200_000) / 3;
  }

  static long rowTerm(long row) {
    return Hashing.mix(4 * row);
  }

  /** One of 4,000 products, skewed so that the first is read by one action in twelve. */
  static long productTerm(long action) {
    double uniform = (Hashing.mix(action * 7) >>> 11) * 0x1p-53;
    return Hashing.mix(4 * (long) Math.pow(4000, uniform) + 1);
  }

  static long idempotencyTerm(long action) {
    return Hashing.mix(4 * action + 2);
  }

  static byte[] rowKey(long row) {
    return ByteBuffer.allocate(12).putInt(7).putLong(Hashing.mix(row)).array();
  }

  static Batch batch(long id, boolean withValues) {
    var puts = new ArrayList<Batch.Put>();
    var records = new ArrayList<Batch.Append>();
    for (long action = (id - 1) * BATCH_ACTIONS; action < id * BATCH_ACTIONS; action++) {
      byte[] record = record(action);
      long principal = Hashing.mix(4 * ((Hashing.mix(action * 3) >>> 1) % 46_000) + 3);
      long[] postings = {
        rowTerm(row(action)),
        WRITE,
        productTerm(action),
        READ,
        principal,
        WRITE,
        idempotencyTerm(action),
        WRITE,
        ~rowTerm(row(action) / 4),
        READ
      };
      records.add(new Batch.Append(clock(action), record, postings));
      if (withValues) {
        byte[] value = Arrays.copyOfRange(record, record.length - 80, record.length);
        puts.add(new Batch.Put(ROWS, rowKey(row(action)), value));
      }
    }
    if (withValues) {
      puts.add(new Batch.Put(PACKETS, rowKey(id), new byte[4000]));
      puts.add(new Batch.Put(PACKETS, rowKey(id - 3), null));
    }
    return new Batch(id, id - 1, puts, List.of(), records, 0);
  }

  /** About 200 bytes, of which about 40 are random. */
  static byte[] record(long action) {
    var random = new SplittableRandom(action);
    var out = new Encoder();
    out.number(clock(action));
    out.text("agent-" + random.nextInt(46_000));
    out.text(HANDLERS[random.nextInt(HANDLERS.length)]);
    out.fixed(random.nextLong(), Long.BYTES);
    out.text("{\"order\":\"O-" + row(action) + "\",\"sku\":\"P" + random.nextInt(4000) + "\"}");
    for (int cell = random.nextInt(2, 5); cell > 0; cell--) {
      out.text("order_lines");
      out.text("O-" + row(action));
      out.text(FIELDS[random.nextInt(FIELDS.length)]);
      out.number(clock(action) - random.nextInt(1 << 20));
      out.number(random.nextInt(10_000));
    }
    return Arrays.copyOf(out.array(), out.size());
  }
}

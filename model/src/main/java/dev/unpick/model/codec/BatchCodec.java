package dev.unpick.model.codec;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Slicing;

/** A {@link Batch} as the payload of a log entry. */
public final class BatchCodec {
  private static final int FORMAT = 2;

  /** It has no slicing, and its masks are not rotated. */
  private static final int UNSLICED = 1;

  private static final int PUT_BYTES = 10;

  public static final Codec<Batch> BATCH = new Codec<>(BatchCodec::write, BatchCodec::read);

  private BatchCodec() {}

  private static void write(Encoder out, Batch batch) {
    long bytes = 0;
    for (Batch.Put put : batch.puts()) {
      bytes += PUT_BYTES + put.key().length + (put.value() == null ? 0 : put.value().length);
    }
    for (Batch.Append record : batch.records()) {
      bytes += PUT_BYTES + record.bytes().length + (long) record.postings().length * Long.BYTES;
    }
    out.reserve((int) Math.min(bytes, Integer.MAX_VALUE / 2));
    out.number(FORMAT)
        .number(batch.id())
        .number(batch.follows())
        .list(
            batch.puts(),
            (o, put) ->
                o.number(put.space()).bytes(put.key()).optional(put.value(), Encoder::bytes))
        .list(
            batch.clears(),
            (o, clear) -> o.number(clear.space()).optional(clear.below(), Encoder::bytes))
        .list(batch.records(), BatchCodec::writeAppend)
        .number(batch.expireBefore())
        .number(batch.slicing().sliceMicros())
        .number(batch.slicing().closeBefore());
  }

  private static void writeAppend(Encoder out, Batch.Append append) {
    long[] postings = append.postings();
    out.fixed(append.clock()).bytes(append.bytes()).number(postings.length / 2);
    for (int i = 0; i < postings.length; i += 2) {
      // The highest bit is common, and would make its mask ten bytes long.
      out.fixed(postings[i]).number(Long.rotateLeft(postings[i + 1], 1));
    }
  }

  private static Batch read(Decoder in) {
    boolean sliced = in.format("batch", UNSLICED, FORMAT) == FORMAT;
    return new Batch(
        in.number(),
        in.number(),
        in.list(i -> new Batch.Put(i.count(), i.bytes(), i.optional(Decoder::bytes))),
        in.list(i -> new Batch.Clear(i.count(), i.optional(Decoder::bytes))),
        in.list(i -> readAppend(i, sliced ? 1 : 0)),
        in.number(),
        sliced ? new Slicing(in.number(), in.number()) : Slicing.UNCHANGED);
  }

  private static Batch.Append readAppend(Decoder in, int rotation) {
    long clock = in.fixed();
    byte[] bytes = in.bytes();
    var postings = new long[2 * in.length()];
    for (int i = 0; i < postings.length; i += 2) {
      postings[i] = in.fixed();
      postings[i + 1] = Long.rotateRight(in.number(), rotation);
    }
    return new Batch.Append(clock, bytes, postings);
  }
}

package dev.unpick.core.coordinator;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one batch has changed in the coordinator's books. */
record Page(long batch, List<Change> changes, List<Batch.Clear> clears) {
  private static final int LARGE_BYTES = 4096;

  static final Codec<Page> CODEC =
      new Codec<>(
          (out, page) ->
              out.number(page.batch)
                  .list(page.changes, Change::write)
                  .list(
                      page.clears,
                      (o, it) -> o.count(it.space()).optional(it.below(), Encoder::bytes)),
          in ->
              new Page(
                  in.number(),
                  in.list(Change::read),
                  in.list(i -> new Batch.Clear(i.count(), i.optional(Decoder::bytes)))));

  /** A key of the store. */
  @SuppressWarnings("ArrayRecordComponent")
  record Target(int space, byte[] key) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Target it && space == it.space && Arrays.equals(key, it.key);
    }

    @Override
    public int hashCode() {
      return 31 * space + Arrays.hashCode(key);
    }
  }

  /**
   * @param bytes the new value, a {@link Delta} from the last, or null to delete the key
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Change(Target target, boolean isDelta, byte @Nullable [] bytes) {
    /** The value before may be null if it is not known. */
    static Change between(Target target, byte @Nullable [] before, byte @Nullable [] after) {
      return before != null && after != null && after.length >= LARGE_BYTES
          ? new Change(target, true, Delta.between(before, after))
          : new Change(target, false, after);
    }

    private static void write(Encoder out, Change it) {
      out.count(it.target.space).bytes(it.target.key);
      out.flag(it.isDelta).optional(it.bytes, Encoder::bytes);
    }

    private static Change read(Decoder in) {
      return new Change(new Target(in.count(), in.bytes()), in.flag(), in.optional(Decoder::bytes));
    }
  }

  boolean isEmpty() {
    return changes.isEmpty() && clears.isEmpty();
  }

  /** Makes the pages of one leader, which must show it every batch. */
  static final class Writer {
    private static final long REMEMBERED_BYTES = 8 << 20;

    /** The large values that were put last, oldest first. */
    private final LinkedHashMap<Target, byte[]> large = new LinkedHashMap<>();

    private long bytes;

    Page pageOf(Batch batch) {
      var changes = new ArrayList<Change>();
      for (Batch.Put put : batch.puts()) {
        if (Books.include(put.space(), put.key())) {
          changes.add(changeOf(new Target(put.space(), put.key()), put.value()));
        }
      }
      List<Batch.Clear> clears =
          batch.clears().stream().filter(it -> Books.include(it.space(), new byte[0])).toList();
      while (!large.isEmpty() && (bytes > REMEMBERED_BYTES || !clears.isEmpty())) {
        bytes -= large.pollFirstEntry().getValue().length;
      }
      return new Page(batch.id(), changes, clears);
    }

    private Change changeOf(Target target, byte @Nullable [] value) {
      byte[] before = large.remove(target);
      bytes -= before == null ? 0 : before.length;
      if (value != null && value.length >= LARGE_BYTES) {
        large.put(target, value);
        bytes += value.length;
      }
      return Change.between(target, before, value);
    }
  }
}

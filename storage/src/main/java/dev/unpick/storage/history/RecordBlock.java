package dev.unpick.storage.history;

import dev.unpick.model.Quota;
import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few neighbouring records, which are compressed together.
 *
 * <pre>
 * block = (clock minus the previous one or the block's first, length, bytes)*
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent")
record RecordBlock(long firstClock, byte[] bytes, int length) {
  byte @Nullable [] record(long wanted) {
    var in = new Decoder(bytes, 0, length);
    for (long clock = firstClock; in.hasMore() && clock <= wanted; in.skipSized()) {
      clock += in.number();
      if (clock == wanted) {
        return in.sized();
      }
    }
    return null;
  }

  RecordBlock followedBy(RecordBlock next) {
    long last = firstClock;
    for (var in = new Decoder(bytes, 0, length); in.hasMore(); in.skipSized()) {
      last += in.number();
    }
    var both = new Encoder();
    both.raw(bytes, 0, length);
    both.number(next.firstClock - last);
    both.raw(next.bytes, 1, next.length - 1); // It begins with a difference of 0.
    return new RecordBlock(firstClock, both.array(), both.size());
  }

  /** The records above a clock value, or null if there are none. */
  @Nullable RecordBlock after(long afterClock) {
    var in = new Decoder(bytes, 0, length);
    for (long clock = firstClock; in.hasMore(); in.skipSized()) {
      clock += in.number();
      if (clock > afterClock) {
        var rest = new Encoder();
        rest.number(0);
        rest.raw(bytes, in.position(), in.remaining());
        return new RecordBlock(clock, rest.array(), rest.size());
      }
    }
    return null;
  }

  /** Adds the records after a clock value, until there are {@code limit}. */
  void collect(long afterClock, Quota quota, List<byte[]> found) {
    var in = new Decoder(bytes, 0, length);
    for (long clock = firstClock; in.hasMore() && !quota.isSpent(); ) {
      clock += in.number();
      if (clock > afterClock) {
        found.add(in.sized());
        quota.spend(found.getLast().length);
      } else {
        in.skipSized();
      }
    }
  }
}

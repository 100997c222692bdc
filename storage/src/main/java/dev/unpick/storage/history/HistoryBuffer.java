package dev.unpick.storage.history;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.storage.file.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest history, in memory. Once frozen, it is shared with the thread that seals it. */
final class HistoryBuffer {
  /** Small, because a repair wants about one record of each block that it decompresses. */
  static final int BLOCK_BYTES = 1024;

  /** Most blocks fit in this, with the record that fills them. */
  private static final int ROOM_BYTES = BLOCK_BYTES * 5 / 4;

  /** A longer record goes straight into its block. */
  private static final int LONG_BYTES = 64 << 10;

  final PostingBuffer postings = new PostingBuffer();
  private final List<RecordBlock> blocks = new ArrayList<>();
  private final List<byte[]> freeRooms = new ArrayList<>();
  private final Encoder openBlock = new Encoder();
  private long[] blockClocks = new long[16];
  private long lastClock = -1;
  private long blockBytes;

  void append(Batch.Append record) {
    if (openBlock.size() == 0) {
      if (blocks.size() == blockClocks.length) {
        blockClocks = Arrays.copyOf(blockClocks, 2 * blocks.size());
      }
      blockClocks[blocks.size()] = record.clock();
      lastClock = record.clock();
    }
    openBlock.number(record.clock() - lastClock);
    if (record.bytes().length > LONG_BYTES) {
      openBlock.number(record.bytes().length);
      endBlock(record.bytes());
    } else {
      openBlock.sized(record.bytes());
    }
    lastClock = record.clock();
    if (openBlock.size() >= BLOCK_BYTES) {
      endBlock();
    }
    long[] pairs = record.postings();
    for (int pair = 0; pair < pairs.length; pair += 2) {
      postings.add(TermCursor.keyOf(pairs[pair]), pairs[pair + 1], lastClock);
    }
  }

  /** Ends the open block, and returns them all. */
  List<RecordBlock> freeze() {
    if (openBlock.size() > 0) {
      endBlock();
    }
    return blocks;
  }

  /** Forgets everything and keeps the arrays. It must have been sealed. */
  HistoryBuffer emptied() {
    blocks.stream()
        .map(RecordBlock::bytes)
        .filter(room -> room.length == ROOM_BYTES)
        .forEach(freeRooms::add);
    blocks.clear();
    postings.clear();
    lastClock = -1;
    blockBytes = 0;
    return this;
  }

  byte @Nullable [] record(long clock) {
    int index = Clocks.floor(blockClocks, blockCount(), clock);
    return index < 0 ? null : block(index).record(clock);
  }

  void collect(long afterClock, Quota quota, List<byte[]> found) {
    int index = Math.max(0, Clocks.floor(blockClocks, blockCount(), afterClock));
    for (; index < blockCount() && !quota.isSpent(); index++) {
      block(index).collect(afterClock, quota, found);
    }
  }

  boolean isEmpty() {
    return lastClock < 0;
  }

  long firstClock() {
    return isEmpty() ? Long.MAX_VALUE : blockClocks[0];
  }

  long lastClock() {
    return lastClock;
  }

  long bytes() {
    return blockBytes + postings.bytes();
  }

  private int blockCount() {
    return blocks.size() + Integer.signum(openBlock.size());
  }

  private RecordBlock block(int index) {
    return index < blocks.size()
        ? blocks.get(index)
        : new RecordBlock(blockClocks[index], openBlock.array(), openBlock.size());
  }

  private void endBlock(byte... tail) {
    int length = openBlock.size() + tail.length;
    byte[] bytes =
        length > ROOM_BYTES || freeRooms.isEmpty()
            ? new byte[Math.max(length, ROOM_BYTES)]
            : freeRooms.removeLast();
    System.arraycopy(openBlock.array(), 0, bytes, 0, openBlock.size());
    System.arraycopy(tail, 0, bytes, openBlock.size(), tail.length);
    blocks.add(new RecordBlock(blockClocks[blocks.size()], bytes, length));
    blockBytes += bytes.length;
    openBlock.clear();
  }
}

package dev.unpick.storage.history;

import dev.unpick.model.Quota;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Packs the segments of a slice that has ended: in larger blocks, at a higher level, and with a
 * dictionary that is trained on all of them.
 */
final class SegmentCloser {
  private static final int LEVEL = 3;

  /** Two blocks of an open segment fit. A larger one would save little, and slow each read. */
  private static final int MOST_BLOCK_BYTES = HistoryBuffer.BLOCK_BYTES * 5 / 2;

  private static final int SAMPLE_BYTES = 2 << 20;

  /** By about this much an open segment is smaller than its records. */
  private static final int USUAL_RATIO = 3;

  private final BlockCompressor compressor;
  private final SegmentWriter writer;
  private @Nullable RecordBlock open;

  private SegmentCloser(BlockCompressor compressor, SegmentWriter writer) {
    this.compressor = compressor;
    this.writer = writer;
  }

  static Part close(Path folder, List<Segment> inputs) {
    byte[] dictionary = Dictionaries.train(sample(inputs), LEVEL);
    try (var compressor = new BlockCompressor(dictionary, LEVEL);
        var writer = new SegmentWriter(folder)) {
      var closer = new SegmentCloser(compressor, writer);
      inputs.forEach(input -> input.visitBlocks(() -> true, closer::add));
      closer.flush();
      Part last = inputs.getLast().part;
      return writer.finish(last.lastClock(), dictionary, last.family(), last.slice().asClosed());
    }
  }

  private static List<byte[]> sample(List<Segment> inputs) {
    long stored = inputs.stream().mapToLong(input -> input.part.bytes()).sum();
    long stride = Math.ceilDiv(stored * USUAL_RATIO, SAMPLE_BYTES);
    var passed = new AtomicLong();
    var sample = new ArrayList<byte[]>();
    var room = Quota.ofBytes(2L * SAMPLE_BYTES);
    for (Segment input : inputs) {
      input.visitBlocks(
          () -> passed.getAndIncrement() % stride == 0 && !room.isSpent(),
          block -> {
            sample.add(Dictionaries.sampleOf(block));
            room.spend(sample.getLast().length);
          });
    }
    return sample;
  }

  private void add(RecordBlock block) {
    if (open != null && open.length() + block.length() > MOST_BLOCK_BYTES) {
      flush();
    }
    open = open == null ? block : open.followedBy(block);
  }

  private void flush() {
    if (open != null) {
      compressor.add(open, writer);
      open = null;
    }
  }
}

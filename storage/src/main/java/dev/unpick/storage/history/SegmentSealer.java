package dev.unpick.storage.history;

import dev.unpick.storage.file.Background;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compresses buffered records into segments. A dictionary has pieces of records in it, so each
 * slice trains its own. That is done again each time the history has grown fourfold, and then at
 * fixed steps, since a service's first records are seldom typical.
 */
final class SegmentSealer {

  private static final int MAX_SAMPLE_BYTES = 16 * Dictionaries.BYTES;
  private static final long MIN_FAMILY_BYTES = 1 << 20;
  private static final long MAX_FAMILY_BYTES = 1 << 30;

  private final Path folder;
  private final Background.Lane trainer;
  private byte[] dictionary = {};
  private long family;
  private Slice slice = Slice.NONE;
  private @Nullable CompletableFuture<byte[]> training;

  SegmentSealer(Path folder, Background.Lane trainer) {
    this.folder = folder;
    this.trainer = trainer;
  }

  /** Takes up the dictionary of the newest segment. */
  void resume(Segment newest) {
    try (var reader = new SegmentReader(newest.readThrough())) {
      dictionary = reader.dictionary;
      family = newest.part.family();
      slice = newest.part.slice();
    }
  }

  Part seal(List<RecordBlock> blocks, long lastClock, Slice ofBlocks, List<Segment> earlier) {
    if (!ofBlocks.equals(slice)) {
      slice = ofBlocks;
      dictionary = new byte[0];
      training = null;
      family++;
    }
    renewDictionary(blocks, earlier);
    try (var compressor = new BlockCompressor(dictionary, BlockCompressor.OPEN_LEVEL);
        var writer = new SegmentWriter(folder)) {
      blocks.forEach(block -> compressor.add(block, writer));
      return writer.finish(lastClock, dictionary, family, slice);
    }
  }

  private boolean isFamilyComplete(List<Segment> segments) {
    long inFamily = 0;
    long before = 0;
    for (Segment segment : segments) {
      if (segment.part.family() == family) {
        inFamily += segment.part.bytes();
      } else {
        before += segment.part.bytes();
      }
    }
    return inFamily >= Math.clamp(3 * before, MIN_FAMILY_BYTES, MAX_FAMILY_BYTES);
  }

  /** Training takes as long as sealing several buffers, so sealing goes on without its result. */
  private void renewDictionary(List<RecordBlock> blocks, List<Segment> earlier) {
    if (training == null) {
      if (dictionary.length == 0 || isFamilyComplete(earlier)) {
        List<byte[]> sample = sample(blocks);
        training =
            sample.isEmpty()
                ? null
                : trainer.supply(() -> Dictionaries.train(sample, BlockCompressor.OPEN_LEVEL));
      }
    } else if (training.isDone()) {
      byte[] trained = Background.await(training);
      training = null;
      if (trained.length > 0) {
        dictionary = trained;
        family++;
      }
    }
  }

  private static List<byte[]> sample(List<RecordBlock> blocks) {
    long bytes = blocks.stream().mapToLong(RecordBlock::length).sum();
    long stride = Math.ceilDiv(bytes, MAX_SAMPLE_BYTES);
    return IntStream.range(0, bytes < Dictionaries.MIN_SAMPLE_BYTES ? 0 : blocks.size())
        .filter(index -> index % stride == 0)
        .mapToObj(index -> Dictionaries.sampleOf(blocks.get(index)))
        .toList();
  }
}

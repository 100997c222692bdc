package dev.unpick.storage.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import dev.unpick.storage.file.Encoder;
import java.nio.file.Path;
import java.util.List;

/**
 * Compresses buffered records into segments. Blocks are small, so a dictionary holds what records
 * have in common. It is trained again each time the history has grown fourfold, and then at fixed
 * steps, since a service's first records are seldom typical.
 */
final class SegmentSealer {
  private static final int LEVEL = Integer.getInteger("level", 1);
  private static final int DICTIONARY_BYTES = Integer.getInteger("dict", 16 << 10);
  private static final int MIN_SAMPLE_BYTES = 4 * DICTIONARY_BYTES;
  private static final int MAX_SAMPLE_BYTES = 32 * DICTIONARY_BYTES;
  private static final long MIN_FAMILY_BYTES = 1 << 20;
  private static final long MAX_FAMILY_BYTES = 1 << 30;

  private final Path folder;
  private byte[] dictionary = {};
  private long family;

  SegmentSealer(Path folder) {
    this.folder = folder;
  }

  /** Takes up the dictionary of the newest segment. */
  void resume(Segment newest) {
    try (var reader = new SegmentReader(newest.readThrough())) {
      dictionary = reader.dictionary;
      family = newest.part.family();
    }
  }

  Part seal(List<RecordBlock> blocks, long lastClock, List<Segment> earlier) {
    if (dictionary.length == 0 || isFamilyComplete(earlier)) {
      train(blocks);
    }
    try (var compressor = new ZstdCompressCtx();
        var writer = new SegmentWriter(folder, blocks.getFirst().firstClock())) {
      compressor.setLevel(LEVEL).setMagicless(true).setDictID(false).setContentSize(false);
      compressor.loadDict(dictionary);
      var stored = new Encoder();
      byte[] compressed = {};
      for (RecordBlock block : blocks) {
        if (compressed.length < 2L * block.length() + 64) {
          compressed = new byte[2 * (int) Zstd.compressBound(block.length())];
        }
        int length =
            compressor.compressByteArray(
                compressed, 0, compressed.length, block.bytes(), 0, block.length());
        stored.clear();
        stored.number(block.length());
        stored.raw(compressed, 0, length);
        writer.addBlock(block.firstClock(), stored.array(), 0, stored.size());
      }
      return writer.finish(lastClock, dictionary, family);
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

  private void train(List<RecordBlock> blocks) {
    long bytes = blocks.stream().mapToLong(RecordBlock::length).sum();
    if (bytes < MIN_SAMPLE_BYTES) {
      return;
    }
    var trainer = new ZstdDictTrainer(MAX_SAMPLE_BYTES, DICTIONARY_BYTES, LEVEL);
    int stride = (int) Math.ceilDiv(bytes, MAX_SAMPLE_BYTES);
    for (int index = 0; index < blocks.size(); index += stride) {
      trainer.addSample(blocks.get(index).bytes());
    }
    try {
      dictionary = trainer.trainSamples();
      family++;
    } catch (ZstdException _) {
      // Too few or too odd samples. The dictionary in hand is still valid, if less apt.
    }
  }
}

package dev.unpick.storage.history;

import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.List;

/** Blocks are small, so a dictionary holds what their records have in common. */
final class Dictionaries {
  static final int BYTES = 16 << 10;

  /** With fewer records than this, a dictionary would cost more than it saves. */
  static final int MIN_SAMPLE_BYTES = 4 * BYTES;

  private Dictionaries() {}

  /** One long record must not crowd the others out. */
  static byte[] sampleOf(RecordBlock block) {
    return Arrays.copyOf(block.bytes(), Math.min(block.length(), BYTES));
  }

  /** Empty if the samples are too few or too odd. */
  static byte[] train(List<byte[]> sample, int level) {
    int bytes = sample.stream().mapToInt(each -> each.length).sum();
    if (bytes < MIN_SAMPLE_BYTES) {
      return new byte[0];
    }
    var trainer = new ZstdDictTrainer(bytes, BYTES, level);
    sample.forEach(trainer::addSample);
    try {
      return trainer.trainSamples();
    } catch (ZstdException _) {
      return new byte[0];
    }
  }
}

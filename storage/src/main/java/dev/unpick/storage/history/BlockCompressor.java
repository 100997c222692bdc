package dev.unpick.storage.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.unpick.storage.file.Encoder;

/** Compresses blocks of records with one dictionary, for one thread. */
final class BlockCompressor implements AutoCloseable {
  /** Every replica pays for this as it applies a write, and the result lasts for two days. */
  static final int OPEN_LEVEL = -1;

  private final ZstdCompressCtx zstd = new ZstdCompressCtx();
  private final Encoder stored = new Encoder();
  private byte[] compressed = {};

  BlockCompressor(byte[] dictionary, int level) {
    zstd.setLevel(level).setMagicless(true).setDictID(false).setContentSize(false);
    zstd.loadDict(dictionary);
  }

  void add(RecordBlock block, SegmentWriter writer) {
    if (compressed.length < 2L * block.length() + 64) {
      compressed = new byte[2 * (int) Zstd.compressBound(block.length())];
    }
    int length =
        zstd.compressByteArray(compressed, 0, compressed.length, block.bytes(), 0, block.length());
    stored.clear();
    stored.number(block.length());
    stored.raw(compressed, 0, length);
    writer.addBlock(block.firstClock(), stored.array(), 0, stored.size());
  }

  @Override
  public void close() {
    zstd.close();
  }
}

package dev.unpick.core.replay;

import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.RevisionRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Packs one job's entries and large values into blocks. */
public final class BlockWriter {
  /** Reading one entry back loads its whole block. */
  private static final int BLOCK_BYTES = 16 << 10;

  private static final int INDEX_BITS = 12;

  private final long firstBlock;
  private final List<byte[]> sealed = new ArrayList<>();
  private final Encoder open = new Encoder(1024);
  private long sealedBytes;

  /** Each job of an epoch has a number of its own. */
  public BlockWriter(long job) {
    firstBlock = job << INDEX_BITS;
  }

  /** Returns the address. */
  public long add(Consumer<Encoder> writer) {
    long address = RevisionRef.address(firstBlock + sealed.size(), open.size());
    writer.accept(open);
    if (open.size() >= BLOCK_BYTES) {
      seal();
    }
    return address;
  }

  long bytes() {
    return sealedBytes + open.size();
  }

  /** Null unless it is one of this job's. */
  byte @Nullable [] find(long block) {
    long index = block - firstBlock;
    if (index < 0 || index > sealed.size()) {
      return null;
    }
    return index == sealed.size() ? open.toBytes() : sealed.get((int) index);
  }

  /** Hands over each block with its number. */
  public void finish(ObjLongConsumer<byte[]> store) {
    seal();
    for (int index = 0; index < sealed.size(); index++) {
      store.accept(sealed.get(index), firstBlock + index);
    }
  }

  private void seal() {
    if (open.size() > 0) {
      if (sealed.size() + 1 == 1 << INDEX_BITS) {
        throw new IllegalStateException("One job has written " + sealedBytes + " bytes");
      }
      sealedBytes += open.size();
      sealed.add(open.toBytes());
      open.clear();
    }
  }
}

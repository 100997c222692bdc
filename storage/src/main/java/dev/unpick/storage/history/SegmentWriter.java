package dev.unpick.storage.history;

import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.FrameWriter;
import dev.unpick.storage.file.Frames;
import java.nio.file.Path;

/**
 * Writes a segment.
 *
 * <pre>
 * segment = (block frame | node frame)*, footer
 * block   = length of the {@link RecordBlock}, then it as a zstd frame without a magic number
 * footer  = pointer to the root {@link Node}, the {@link NodeCodec}, the zstd dictionary
 * </pre>
 *
 * The blocks take the place of level 0 in the tree.
 */
final class SegmentWriter implements AutoCloseable {
  private static final long ANY_MASK = 1;

  private final String name = Folders.uniqueName(".records");
  private final long firstClock;
  private final FrameWriter file;
  private final FrameWriter.Region frames;
  private final NodeCodec codec;
  private final TreeWriter tree;

  SegmentWriter(Path folder, long firstClock) {
    this.firstClock = firstClock;
    file = new FrameWriter(folder.resolve(name));
    frames = file.regionAt(0);
    codec = new NodeCodec(firstClock);
    tree = new TreeWriter(codec, frames::append);
  }

  void addBlock(long blockClock, byte[] stored, int start, int length) {
    tree.add(1, blockClock, ANY_MASK, frames.append(stored, start, length));
  }

  Part finish(long lastClock, byte[] dictionary, long family) {
    var footer = new Encoder();
    footer.number(tree.finish().pointers[0]);
    codec.write(footer);
    footer.sized(dictionary);
    long bytes = file.finish(frames, footer, Frames.Kind.SEGMENT);
    return new Part(name, bytes, firstClock, lastClock, family);
  }

  @Override
  public void close() {
    file.close();
  }
}

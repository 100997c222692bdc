package dev.unpick.storage.history;

import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.FrameWriter;
import dev.unpick.storage.file.Frames;
import dev.unpick.storage.file.SummedNames;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  private final Path draft;
  private final FrameWriter file;
  private final FrameWriter.Region frames;
  private @Nullable Blocks blocks;

  private record Blocks(long firstClock, NodeCodec codec, TreeWriter tree) {}

  SegmentWriter(Path folder) {
    draft = folder.resolve(Folders.uniqueName(".records"));
    file = new FrameWriter(draft);
    frames = file.regionAt(0);
  }

  void addBlock(long blockClock, byte[] stored, int start, int length) {
    if (blocks == null) {
      var codec = new NodeCodec(blockClock);
      blocks = new Blocks(blockClock, codec, new TreeWriter(codec, frames::append));
    }
    blocks.tree().add(1, blockClock, ANY_MASK, frames.append(stored, start, length));
  }

  Part finish(long lastClock, byte[] dictionary, long family, Slice slice) {
    Blocks all = Objects.requireNonNull(blocks, "A segment cannot be empty");
    var footer = new Encoder();
    footer.number(all.tree().finish().pointers[0]);
    all.codec().write(footer);
    footer.sized(dictionary);
    long bytes = file.finish(frames, footer, Frames.Kind.SEGMENT);
    return new Part(SummedNames.seal(draft), bytes, all.firstClock(), lastClock, family, slice);
  }

  @Override
  public void close() {
    file.close();
  }
}

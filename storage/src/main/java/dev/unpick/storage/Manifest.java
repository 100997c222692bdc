package dev.unpick.storage;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.FrameReader;
import dev.unpick.storage.file.FrameWriter;
import dev.unpick.storage.file.Frames;
import dev.unpick.storage.history.HistoryState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The file that describes a checkpoint.
 *
 * @param files all of the checkpoint's other files
 */
record Manifest(long logIndex, long lastBatch, HistoryState history, List<Checkpoint.File> files) {
  static final Manifest EMPTY = new Manifest(0, 0, HistoryState.EMPTY, List.of());

  static final String SUFFIX = ".manifest";

  static Path locate(Path directory) {
    return locate(directory, Folders.list(directory));
  }

  static Path locate(Path directory, List<Path> files) {
    List<Path> found = files.stream().filter(path -> path.toString().endsWith(SUFFIX)).toList();
    if (found.size() != 1) {
      throw new CorruptStoreException(directory, "it has " + found.size() + " manifests, not one");
    }
    return found.getFirst();
  }

  static Manifest read(Path path) {
    try (var file = FrameReader.sequential(path)) {
      Decoder in = file.footer(Frames.Kind.MANIFEST);
      boolean sliced = file.version() > 1;
      var manifest =
          new Manifest(in.number(), in.number(), HistoryState.read(in, sliced), new ArrayList<>());
      while (in.hasMore()) {
        String name = in.text();
        // A manifest can come from another machine, and its names are resolved against folders.
        if (!name.matches("[0-9a-f][\\w.-]*")) {
          throw new CorruptStoreException(path, "it lists a file outside its folder");
        }
        manifest.files.add(new Checkpoint.File(name, in.number(), in.count()));
      }
      return manifest;
    }
  }

  /** Writes this durably into a checkpoint's folder. */
  void write(Path directory) {
    var out = new Encoder();
    out.number(logIndex);
    out.number(lastBatch);
    history.write(out);
    for (Checkpoint.File file : files) {
      out.text(file.name());
      out.number(file.bytes());
      out.number(Integer.toUnsignedLong(file.crc32c()));
    }
    Path path = directory.resolve(Folders.uniqueName(SUFFIX));
    try (var file = new FrameWriter(path)) {
      file.finish(file.regionAt(0), out, Frames.Kind.MANIFEST);
    }
    Folders.sync(path);
  }
}

package dev.unpick.lab.faults;

import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;

/** Bends a node's clock and disk, through a library that is preloaded into its process. */
final class Shim {
  /** In the order of the library's settings. Zero is normal for each. */
  enum Setting {
    CLOCK_OFFSET_SECONDS,
    SYNC_DELAY_MICROS,
    REFUSES_WRITES,
    REPORTS_NO_SPACE
  }

  private final Path folder;
  private final Path library;

  private Shim(Path folder, Path library) {
    this.folder = folder;
    this.library = library;
  }

  /** Empty unless this is Linux with a C compiler. */
  static Optional<Shim> compile(Path folder) throws IOException, InterruptedException {
    Path source = Files.createDirectories(folder).resolve("shim.c");
    try (InputStream text = Shim.class.getResourceAsStream("shim.c")) {
      Files.copy(Objects.requireNonNull(text), source);
    }
    Path library = folder.resolve("shim.so");
    Process compiler =
        new ProcessBuilder("sh", "-c", "cc -O2 -shared -fPIC -o shim.so shim.c -ldl")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("cc.log").toFile())
            .start();
    return compiler.waitFor() == 0 ? Optional.of(new Shim(folder, library)) : Optional.empty();
  }

  void preload(NodeSpec node, ProcessBuilder process) {
    process.environment().put("LD_PRELOAD", library.toString());
    process.environment().put("SHIM_SETTINGS", settings(node).toString());
    process.environment().put("SHIM_DATA", node.data() + "/");
  }

  /** Takes effect at once, and lasts across the node's restarts. */
  @SuppressWarnings("EnumOrdinal") // The order is the layout.
  void set(NodeSpec node, Setting setting, long value) throws IOException {
    try (FileChannel file = FileChannel.open(settings(node), StandardOpenOption.WRITE)) {
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
      file.write(bytes.putLong(0, value), (long) setting.ordinal() * Long.BYTES);
    }
  }

  private synchronized Path settings(NodeSpec node) {
    Path file = folder.resolve(node.name());
    try {
      return Files.exists(file)
          ? file
          : Files.write(file, new byte[Setting.values().length * Long.BYTES]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.unpick.node.drill;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux supply the heap's memory before it is needed. Otherwise the collector is the first to
 * touch most of it, inside its pauses, and on a virtual machine that doubles them. The JVM's own
 * option would do this before the node can start.
 */
final class HeapPages {
  private static final Path MAPPINGS = Path.of("/proc/self/maps");
  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0\\s*");
  private static final int MADV_POPULATE_WRITE = 23;
  private static final long STEP_BYTES = 2 << 20;

  private HeapPages() {}

  /**
   * Changes no byte. It takes the first mapping that is large enough to hold the old generation.
   */
  static void populate(Runnable afterStep) {
    if (!Files.isReadable(MAPPINGS)) {
      return;
    }
    try {
      for (String line : Files.readAllLines(MAPPINGS, StandardCharsets.ISO_8859_1)) {
        Matcher mapping = ANONYMOUS.matcher(line);
        if (mapping.matches()) {
          long from = Long.parseUnsignedLong(mapping.group(1), 16);
          long to = Long.parseUnsignedLong(mapping.group(2), 16);
          if (to - from >= Runtime.getRuntime().maxMemory() / 2) {
            populate(from, to, afterStep);
            return;
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static void populate(long from, long to, Runnable afterStep) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    for (long at = from; at < to && advise(madvise, at, Math.min(STEP_BYTES, to - at)); ) {
      at += STEP_BYTES;
      afterStep.run();
    }
  }

  /** False if the kernel is too old. */
  private static boolean advise(MethodHandle madvise, long address, long bytes) {
    try {
      return (int) madvise.invokeExact(address, bytes, MADV_POPULATE_WRITE) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

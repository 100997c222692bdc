package dev.unpick.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Has the kernel end this process. Every way out of the JVM runs RocksDB's exit handler, which
 * waits for threads that a hung disk may hold for ever, and by then no Java thread runs.
 */
final class Alarm {
  @SuppressWarnings("restricted")
  private static final MethodHandle ALARM =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("alarm"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private Alarm() {}

  /** Zero sets none. Only the first call needs any heap. */
  static void endProcessIn(int seconds) {
    try {
      var _ = (int) ALARM.invokeExact(seconds);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

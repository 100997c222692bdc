package dev.unpick.node.replica;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Has Linux give a thread about a sixth of what others get, while they compete for a core. */
final class LowPriority {
  private static final int NICENESS = 8;

  private LowPriority() {}

  /** For the calling thread and those that it starts. It cannot be undone. */
  @SuppressWarnings("restricted")
  static void enter() {
    // Other systems would apply it to the whole process.
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"),
            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
    try {
      var _ = (int) nice.invokeExact(NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

package dev.unpick.node.replica;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Has Linux run a thread only on cores that nothing else wants, whichever process that is in.
 * Java's own priorities do nothing there. A thread cannot take this back.
 */
public final class IdlePriority {
  private static final int SCHED_IDLE = 5;
  private static final int THIS_THREAD = 0;

  private IdlePriority() {}

  /** Returns whether the system has agreed. Threads that this one starts inherit it. */
  @SuppressWarnings("restricted")
  public static boolean take() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return false;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle setScheduler =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("sched_setscheduler"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
    try (var arena = Arena.ofConfined()) {
      return (int) setScheduler.invokeExact(THIS_THREAD, SCHED_IDLE, arena.allocate(JAVA_INT)) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

package dev.unpick.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Objects;

/**
 * Replaces the program that this process runs. Its id, output, environment and limits stay, so a
 * service manager sees no exit, and none is needed.
 */
final class ProcessImage {
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int FIRST_PRIVATE_DESCRIPTOR = 3;

  /** Other threads go on opening files, and each gets the lowest number that is free. */
  private static final int SPARE_DESCRIPTORS = 4096;

  private ProcessImage() {}

  /** To its files this is a crash. It returns only by throwing. */
  static void replaceWith(List<String> command) {
    MethodHandle execv = function("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    MethodHandle fcntl =
        function(
            "fcntl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L);
      for (int index = 0; index < command.size(); index++) {
        words.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
      }
      // The JDK leaves its sockets and files open in the next program, with their ports and locks.
      int last = lastDescriptor() + SPARE_DESCRIPTORS;
      for (int descriptor = FIRST_PRIVATE_DESCRIPTOR; descriptor <= last; descriptor++) {
        var _ = (int) fcntl.invokeExact(descriptor, F_SETFD, FD_CLOEXEC);
      }
      var _ = (int) execv.invokeExact(words.getAtIndex(ADDRESS, 0), words);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    throw new IllegalStateException(command.getFirst() + " cannot be run");
  }

  private static int lastDescriptor() {
    int last = 0;
    for (String name : Objects.requireNonNull(new File("/dev/fd").list())) {
      last = Math.max(last, Integer.parseInt(name));
    }
    return last;
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}

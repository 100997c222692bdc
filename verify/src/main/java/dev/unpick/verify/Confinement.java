package dev.unpick.verify;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Starts a command under Linux's Landlock, in place of this process. It and its children can then
 * open only the paths that are named, and cannot look into other processes.
 */
final class Confinement {
  private static final long CREATE_RULESET = 444;
  private static final long ADD_RULE = 445;
  private static final long RESTRICT_SELF = 446;
  private static final long ASK_VERSION = 1;
  private static final long PATH_BENEATH = 1;
  private static final long NO_NEW_PRIVILEGES = 38;
  private static final long PATH_ONLY_UNTIL_EXEC = 0x280000;

  /** To run a file, read one, and list a folder. */
  private static final long READING = 0b1101;

  /** Those that a rule about a single file may have. */
  private static final long FILE_RIGHTS = 0b111;

  private Confinement() {}

  static boolean isAvailable() {
    return System.getProperty("os.name").equals("Linux") && version() > 0;
  }

  private static long version() {
    return call("syscall", CREATE_RULESET, 0, 0, ASK_VERSION);
  }

  /** Takes the folder to write in, the paths to read as in a class path, and the command. */
  public static void main(String[] arguments) {
    long version = version();
    long all = (1L << (version >= 3 ? 15 : 12 + version)) - 1;
    long tcp = version >= 4 ? 0b11 : 0;
    long signalsAndSockets = version >= 6 ? 0b11 : 0;
    MemorySegment denied = Arena.global().allocateFrom(JAVA_LONG, all, tcp, signalsAndSockets);
    long rules = require("syscall", CREATE_RULESET, denied.address(), denied.byteSize(), 0);
    allow(rules, Path.of(arguments[0]), all);
    for (String path : arguments[1].split(File.pathSeparator, -1)) {
      allow(rules, Path.of(path), READING);
    }
    require("prctl", NO_NEW_PRIVILEGES, 1, 0, 0, 0);
    require("syscall", RESTRICT_SELF, rules, 0);
    long[] command =
        LongStream.concat(
                Stream.of(arguments).skip(2).mapToLong(Confinement::text), LongStream.of(0))
            .toArray();
    require("execv", command[0], Arena.global().allocateFrom(JAVA_LONG, command).address());
  }

  private static void allow(long rules, Path path, long rights) {
    if (Files.exists(path)) {
      MemorySegment rule = Arena.global().allocate(JAVA_LONG, 2);
      rule.set(JAVA_LONG, 0, Files.isDirectory(path) ? rights : rights & FILE_RIGHTS);
      rule.set(JAVA_INT, Long.BYTES, require("open", text(path.toString()), PATH_ONLY_UNTIL_EXEC));
      require("syscall", ADD_RULE, rules, PATH_BENEATH, rule.address(), 0);
    }
  }

  private static long text(String text) {
    return Arena.global().allocateFrom(text).address();
  }

  private static int require(String function, long... arguments) {
    int result = call(function, arguments);
    if (result < 0) {
      throw new IllegalStateException("It cannot be confined: " + function + " has failed");
    }
    return result;
  }

  /** On Linux, numbers and pointers are passed alike, to variadic functions too. */
  @SuppressWarnings("restricted")
  private static int call(String function, long... arguments) {
    Linker linker = Linker.nativeLinker();
    var types = Collections.nCopies(arguments.length, JAVA_LONG).toArray(MemoryLayout[]::new);
    try {
      return (int)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(function),
                  FunctionDescriptor.of(JAVA_INT, types))
              .invokeWithArguments(LongStream.of(arguments).boxed().toList());
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

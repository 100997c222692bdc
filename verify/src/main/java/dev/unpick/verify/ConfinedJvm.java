package dev.unpick.verify;

import dev.unpick.storage.RocksLibrary;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts JVMs that have Unpick's classes and one folder, and none of this process's secrets.
 *
 * @param isTrusted whether they may open any file after all
 * @param files those that they may read besides
 */
record ConfinedJvm(boolean isTrusted, List<String> files) {
  private static final List<String> SYSTEM =
      List.of(
          "/lib",
          "/lib64",
          "/usr/lib",
          "/usr/lib64",
          "/usr/share/zoneinfo",
          "/nix/store",
          "/etc/ld.so.cache",
          "/etc/passwd",
          "/dev/random",
          "/dev/urandom",
          "/proc/self",
          "/proc/cpuinfo",
          "/proc/meminfo",
          "/sys/devices/system");

  /** Its errors go to its output. Only with {@link Confinement} is it kept from other files. */
  Process start(Path folder, Class<?> main, String argument) throws IOException {
    Path home = Path.of(System.getProperty("java.home"));
    List<String> java =
        List.of(
            home.resolve("bin/java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+UseParallelGC",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors(),
            "-Xmx" + Runtime.getRuntime().maxMemory(),
            "-Djava.io.tmpdir=" + folder,
            "-Duser.home=" + System.getProperty("user.home"),
            "-cp",
            System.getProperty("java.class.path"));
    var command = new ArrayList<>(java);
    if (!isTrusted && Confinement.isAvailable()) {
      command.addAll(List.of(Confinement.class.getName(), folder.toString(), readable(home)));
      command.addAll(java);
    }
    command.addAll(List.of(main.getName(), argument));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder
        .environment()
        .keySet()
        .removeIf(name -> !name.matches("LANG|LC_.*|LD_LIBRARY_PATH|XDG_CACHE_HOME"));
    return builder.start();
  }

  /** A distribution's JDK links to its settings elsewhere. */
  private String readable(Path home) throws IOException {
    try (Stream<Path> jdk = Files.walk(home.toRealPath())) {
      return Stream.of(
              SYSTEM.stream(),
              files.stream(),
              Stream.of(home, RocksLibrary.cache()),
              jdk.filter(Files::isSymbolicLink),
              Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1)))
          .flatMap(paths -> paths.map(String::valueOf))
          .filter(path -> !path.isEmpty())
          .collect(Collectors.joining(File.pathSeparator));
    }
  }
}

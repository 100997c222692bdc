package dev.unpick.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs an {@code unpick} command on a testbed's cluster, in a process of its own. */
final class CommandProcess {
  private CommandProcess() {}

  static Process start(Testbed bed, Path log, String... arguments) throws IOException {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseParallelGC",
            "-cp",
            System.getProperty("java.class.path"),
            "dev.unpick.cli.Unpick");
    command.command().addAll(List.of(arguments));
    command.command().add("--cluster=" + bed.folder().resolve("cluster.yaml"));
    command.environment().put("XDG_STATE_HOME", bed.folder().resolve("state").toString());
    return command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }
}

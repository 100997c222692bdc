package dev.unpick.lab.bench;

import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A program that is told when a repair starts and ends, and which processes the nodes are.
 *
 * @param program null if the run has none
 */
record Profiler(@Nullable Path program, Testbed bed) {
  void tell(String event) throws IOException, InterruptedException {
    if (program == null) {
      return;
    }
    var command = new ArrayList<>(List.of(program.toAbsolutePath().toString(), event));
    bed.nodes().nodes().stream()
        .flatMap(node -> node.process().map(process -> node.name() + "=" + process.pid()).stream())
        .forEach(command::add);
    Process running = new ProcessBuilder(command).redirectErrorStream(true).start();
    // Standard output may be this run's JSON.
    running.getInputStream().transferTo(System.err);
    if (running.waitFor() != 0) {
      throw new CommandFailure(program + " " + event + " failed.");
    }
  }
}

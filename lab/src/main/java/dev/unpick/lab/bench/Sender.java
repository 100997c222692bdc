package dev.unpick.lab.bench;

import dev.unpick.lab.bench.Timetable.Step;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Json;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code unpick lab send}. It leaves what it saw in two files, which {@link Ramp} checks. */
@Command(name = "send", description = "Send this machine's share of a ramp benchmark's writes.")
public final class Sender extends TerminalCommand {
  @Parameters(index = "0", paramLabel = "FOLDER", description = "A copy of the run's folder.")
  Path folder = Path.of("");

  @Parameters(index = "1", paramLabel = "N", description = "This sender's number, from 1.")
  int number;

  @Override
  protected Object run(Terminal terminal) throws IOException {
    var timetable = Json.read(Files.readString(folder.resolve(Timetable.FILE)), Timetable.class);
    if (number < 1 || number >= timetable.senders()) {
      throw new CommandFailure("N must be from 1 to " + (timetable.senders() - 1) + ".");
    }
    var access = new Access(ClusterFile.read(folder.resolve("cluster.yaml")));
    try (var traffic =
        new Traffic(access, timetable.firm(number), References.BURST_RATE, "sender-" + number)) {
      if (Span.nowMicros() > timetable.startMicros()) {
        terminal.warn("The timetable has begun. The delay counts as latency.");
      }
      List<Step> steps = timetable.play(traffic, terminal);
      traffic.acknowledgements().write(saved(folder, number));
      Files.writeString(stepsFile(folder, number), Json.write(steps));
      terminal.say("Copy the files named sent-* in " + folder + " into the run's folder.");
      return steps;
    }
  }

  static List<Step> steps(Path folder, int sender) throws IOException {
    return List.of(Json.read(Files.readString(stepsFile(folder, sender)), Step[].class));
  }

  static Path saved(Path folder, int sender) {
    return folder.resolve("sent-" + sender + ".acknowledgements");
  }

  private static Path stepsFile(Path folder, int sender) {
    return folder.resolve("sent-" + sender + ".json");
  }
}

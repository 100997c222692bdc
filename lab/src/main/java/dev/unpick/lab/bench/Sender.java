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

/** {@code unpick lab send}. It leaves what it saw in two files, which the run then checks. */
@Command(
    name = "send",
    description = "Send this machine's share of the writes of a ramp or a peak season.")
public final class Sender extends TerminalCommand {
  @Parameters(index = "0", paramLabel = "FOLDER", description = "A copy of the run's folder.")
  Path folder = Path.of("");

  @Parameters(index = "1", paramLabel = "N", description = "This sender's number, from 1.")
  int number;

  @Override
  protected Object run(Terminal terminal) throws IOException {
    var access = new Access(ClusterFile.read(folder.resolve("cluster.yaml")));
    if (Files.exists(folder.resolve(Timetable.FILE))) {
      play(read(Timetable.FILE, Timetable.class), access, terminal);
    } else {
      Senders senders = read(Senders.FILE, Senders.class);
      requireAmong(senders.count());
      senders.send(number, folder, access, terminal);
    }
    terminal.say("Copy the files named sent-* in " + folder + " into the run's folder.");
    return List.of(saved(folder, number).toString(), seen(folder, number).toString());
  }

  private void play(Timetable timetable, Access access, Terminal terminal) throws IOException {
    requireAmong(timetable.senders());
    try (var traffic =
        Traffic.ofSender(number, access, timetable.firm(number), References.BURST_RATE)) {
      if (Span.nowMicros() > timetable.startMicros()) {
        terminal.warn("The timetable has begun. The delay counts as latency.");
      }
      List<Step> steps = timetable.play(traffic, terminal);
      traffic.acknowledgements().write(saved(folder, number));
      Files.writeString(seen(folder, number), Json.write(steps));
    }
  }

  private <T> T read(String name, Class<T> type) throws IOException {
    return Json.read(Files.readString(folder.resolve(name)), type);
  }

  private void requireAmong(int senders) {
    if (number < 1 || number >= senders) {
      throw new CommandFailure("N must be from 1 to " + (senders - 1) + ".");
    }
  }

  static void awaitFiles(Path folder, Terminal terminal) {
    terminal.say("Copy each sender's files, named sent-*, into " + folder);
    Hosts.awaitSignal(folder.resolve("collected"), terminal);
  }

  static List<Step> steps(Path folder, int sender) throws IOException {
    return List.of(Json.read(Files.readString(seen(folder, sender)), Step[].class));
  }

  static Path saved(Path folder, int sender) {
    return folder.resolve("sent-" + sender + ".acknowledgements");
  }

  static Path seen(Path folder, int sender) {
    return folder.resolve("sent-" + sender + ".json");
  }
}

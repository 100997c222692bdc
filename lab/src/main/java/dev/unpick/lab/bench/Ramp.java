package dev.unpick.lab.bench;

import dev.unpick.lab.bench.Timetable.Step;
import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Json;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The live path of a cluster that one machine cannot keep busy. */
@Command(
    name = "ramp",
    description = "The writes of live, at rates that you list, sent from one machine or several.")
final class Ramp extends Scenario {
  private static final double P99_LIMIT_MILLIS = 50;

  @Option(
      names = "--rates",
      paramLabel = "N",
      split = ",",
      required = true,
      description = "Writes a second, held for five seconds each. Begin low, to warm the nodes.")
  List<Integer> rates = List.of();

  @Option(
      names = "--senders",
      paramLabel = "N",
      description = "How many machines send, this one included. Default: ${DEFAULT-VALUE}.")
  int senders = 1;

  @Option(
      names = "--notice",
      paramLabel = "S",
      description = "The time that you get to start the other senders. Default: ${DEFAULT-VALUE}.")
  int noticeSeconds = 60;

  @Override
  Figures measure(Terminal terminal) throws IOException {
    if (senders < 1 || noticeSeconds < 0 || rates.stream().anyMatch(rate -> rate < 1)) {
      throw new CommandFailure("--senders and --rates must be 1 or more, and --notice 0 or more.");
    }
    Firm firm = options.firm();
    var workload = new QuietWorkload(firm, Objects.requireNonNullElse(options.history, 0L));
    try (var trial = new Trial(options.layout(), options.site, workload, terminal)) {
      trial.loadHistory(false);
      Traffic traffic = trial.startCluster(References.BURST_RATE);
      Path folder = trial.bed().folder();
      List<Step> steps = announce(firm, folder, terminal).play(traffic, terminal);
      if (senders > 1) {
        Sender.awaitFiles(folder, terminal);
      }
      for (int sender = 1; sender < senders; sender++) {
        steps = together(steps, Sender.steps(folder, sender));
        traffic.acknowledgements().include(Acknowledgements.read(Sender.saved(folder, sender)));
      }
      steps.forEach(step -> terminal.say(step.describe()));
      report(steps, trial.figures());
      return trial.check(options.plant);
    }
  }

  private Timetable announce(Firm firm, Path folder, Terminal terminal) throws IOException {
    Duration notice = Duration.ofSeconds(senders == 1 ? 0 : noticeSeconds);
    Instant start = Instant.now().plus(notice).plusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
    long micros = ChronoUnit.MICROS.between(Instant.EPOCH, start);
    var timetable =
        new Timetable(firm.regions().size(), firm.size(), options.seed, senders, micros, rates);
    Files.writeString(folder.resolve(Timetable.FILE), Json.write(timetable));
    if (senders > 1) {
      terminal.say(
"""
Copy cluster.yaml, %s and secrets from %s to each other sender.
Before %s, run there, with N from 1 to %d: unpick lab send FOLDER N\
"""
              .formatted(Timetable.FILE, folder, start, senders - 1));
    }
    return timetable;
  }

  /** Only the steps that both reached. */
  private static List<Step> together(List<Step> ours, List<Step> theirs) {
    return IntStream.range(0, Math.min(ours.size(), theirs.size()))
        .mapToObj(index -> ours.get(index).beside(theirs.get(index)))
        .toList();
  }

  private void report(List<Step> steps, Figures figures) {
    int peak =
        steps.stream()
            .filter(step -> step.refused() == 0 && step.p99Ms() <= P99_LIMIT_MILLIS)
            .mapToInt(Step::rate)
            .max()
            .orElse(0);
    figures
        .put("peak_rate", peak)
        .put("most_writes", steps.stream().mapToLong(Step::writes).max().orElse(0))
        .put("senders", senders)
        .put("steps", steps);
  }
}

package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.postgres.Programs;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/** One run of the unmodified program, as one role. */
record Pgbench(Process process, Path output) {
  /** Skewed, so that some accounts are far busier than the rest. */
  private static final String DRAWS =
      """
      \\set a random_exponential(1, 20000, 6)
      \\set x random(-300, -1)
      \\set f random(0, 3)
      \\set v random(-5000, 5000)
      """;

  private static final Pattern TROUBLE = Pattern.compile("error:|failed transactions: [1-9]");
  private static final Pattern RATE = Pattern.compile("tps = ([\\d.]+)");

  /** The options that add a script for each statement, of weight 1. */
  static String scripts(Site site, String role, List<String> statements) throws IOException {
    var options = new StringBuilder();
    for (int index = 0; index < statements.size(); index++) {
      Path file = site.folder.resolve(role + index + ".sql");
      Programs.handOver(
          Files.writeString(file, DRAWS + "BEGIN;\n" + statements.get(index) + ";\nEND;\n"));
      options.append(" -f ").append(file.getFileName());
    }
    return options.toString();
  }

  static Pgbench start(Site site, String database, String role, String options) throws IOException {
    String name = role + "-" + UUID.randomUUID();
    Object[] arguments =
        "-n %s -l --log-prefix=%s.times %s".formatted(options, name, database).split(" ");
    ProcessBuilder command =
        site.primary().client("pgbench", role, arguments).directory(site.folder.toFile());
    return new Pgbench(site.launch(command, name), site.folder.resolve(name));
  }

  /** It takes this signal for the end of its time. */
  void stop() throws IOException, InterruptedException {
    if (process.isAlive()) {
      Programs.run(new ProcessBuilder("sh", "-c", "kill -ALRM " + process.pid()));
    }
    process.waitFor();
  }

  /** How many of its lines so far tell of a transaction that failed. */
  long failures() throws IOException {
    return TROUBLE.matcher(Files.readString(output)).results().count();
  }

  /** Waits for its end, and returns its transactions a second. */
  double finish() throws IOException, InterruptedException {
    boolean ended = process.waitFor() == 0;
    Matcher rate = RATE.matcher(Files.readString(output));
    if (!ended || !rate.find()) {
      throw new CommandFailure("pgbench failed:\n" + Files.readString(output));
    }
    return Double.parseDouble(rate.group(1));
  }

  /**
   * Adds the microseconds, from their scheduled times, of the transactions that ended in a span.
   */
  void addLatencies(Span span, Histogram into) throws IOException {
    try (var logs =
        Files.newDirectoryStream(
            requireNonNull(output.getParent()), output.getFileName() + ".times*")) {
      for (Path log : logs) {
        for (String line : Files.readAllLines(log)) {
          String[] parts = line.split(" ", -1);
          if (parts.length > 6
              && Character.isDigit(parts[2].charAt(0))
              && span.contains(Long.parseLong(parts[4]) * 1_000_000 + Long.parseLong(parts[5]))) {
            into.recordValue(Long.parseLong(parts[2]));
          }
        }
      }
    }
  }
}

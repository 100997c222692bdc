package dev.unpick.lab.postgres;

import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code unpick lab postgres}. */
@Command(
    name = "postgres",
    description = "Measure the PostgreSQL side of the live benchmark alone.",
    showDefaultValues = true)
public final class PostgresCommand extends TerminalCommand {
  private static final int MAX_CONNECTIONS = 256;
  private static final int MAX_PRIMARIES = 64;

  @Option(names = "--commits", description = "How requests commit: ${COMPLETION-CANDIDATES}.")
  Commits commits = Commits.GROUPED;

  @Option(names = "--primaries", description = "How many share the rows, each with two standbys.")
  int primaries = 1;

  @Option(names = "--connections", description = "Sessions on each primary, if not as tuned.")
  @Nullable Integer connections;

  @Option(names = "--seconds", description = "How long each rate is measured.")
  long seconds = 5;

  @Option(names = "--port", description = "The first of three consecutive ports for each primary.")
  int port = 15432;

  @Option(names = "--folder", description = "Where the servers keep their data for the while.")
  Path folder = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  protected Object run(Terminal terminal) throws IOException, InterruptedException {
    if (primaries < 1 || primaries > MAX_PRIMARIES) {
      throw new CommandFailure("--primaries must be 1 to " + MAX_PRIMARIES + ".");
    }
    Duration length = Duration.ofSeconds(seconds);
    int sessions =
        Objects.requireNonNullElse(
            connections, PostgresReference.tuned(primaries, length).connections());
    if (sessions < 1 || sessions > MAX_CONNECTIONS || seconds < 1) {
      throw new CommandFailure("--connections must be 1 to 256, and --seconds at least 1.");
    }
    long rate =
        new PostgresReference(commits, primaries, sessions, length)
            .peakRate(folder, port, terminal::say);
    terminal.say("PostgreSQL's peak is %,d writes/s.".formatted(rate));
    return Map.of("postgres_rate", rate);
  }
}

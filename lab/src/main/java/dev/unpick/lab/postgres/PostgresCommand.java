package dev.unpick.lab.postgres;

import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code unpick lab postgres}. */
@Command(
    name = "postgres",
    description = "Measure the PostgreSQL side of the live benchmark alone.",
    showDefaultValues = true)
public final class PostgresCommand extends TerminalCommand {
  private static final int MAX_CONNECTIONS = 256;
  private static final PostgresReference TUNED = PostgresReference.tuned(Duration.ofSeconds(5));

  @Option(names = "--commits", description = "How requests commit: ${COMPLETION-CANDIDATES}.")
  Commits commits = TUNED.commits();

  @Option(names = "--connections", description = "Sessions on the primary.")
  int connections = TUNED.connections();

  @Option(names = "--seconds", description = "How long each rate is measured.")
  long seconds = TUNED.trialLength().toSeconds();

  @Option(names = "--port", description = "The first of three consecutive ports.")
  int port = 15432;

  @Option(names = "--folder", description = "Where the servers keep their data for the while.")
  Path folder = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  protected Object run(Terminal terminal) throws IOException, InterruptedException {
    if (connections < 1 || connections > MAX_CONNECTIONS || seconds < 1) {
      throw new CommandFailure("--connections must be 1 to 256, and --seconds at least 1.");
    }
    long rate =
        new PostgresReference(commits, connections, Duration.ofSeconds(seconds))
            .peakRate(folder, port, terminal::say);
    terminal.say("PostgreSQL's peak is %,d writes/s.".formatted(rate));
    return Map.of("postgres_rate", rate);
  }
}

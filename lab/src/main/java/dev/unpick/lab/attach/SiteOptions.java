package dev.unpick.lab.attach;

import dev.unpick.lab.postgres.Programs;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a {@link Site} runs. */
final class SiteOptions {
  private static final int PORTS = 8;

  @Option(
      names = "--postgres",
      paramLabel = "DIR",
      description = "PostgreSQL's programs. Default: those installed.")
  private @Nullable Path postgres;

  @Option(
      names = "--folder",
      paramLabel = "DIR",
      description = "Where to make the run's own folder.")
  private Path folder = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--ports",
      split = ",",
      paramLabel = "PORT",
      description = "The first of eight free ports, or all eight.")
  private List<Integer> ports = new ArrayList<>(List.of(7100));

  Site open() throws IOException {
    Programs programs =
        postgres != null
            ? new Programs(postgres.toAbsolutePath())
            : Programs.find()
                .orElseThrow(
                    () -> new CommandFailure("PostgreSQL is not installed. Give --postgres"));
    return new Site(
        programs,
        folder,
        ports.size() == PORTS
            ? ports
            : IntStream.range(0, PORTS).mapToObj(at -> ports.getFirst() + at).toList());
  }
}

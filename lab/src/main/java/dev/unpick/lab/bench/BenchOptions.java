package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every scenario can be told. */
final class BenchOptions {
  private static final double MAX_SCALE = 1000;
  private static final int MAX_RATE = 2_000_000;
  private static final int MAX_PARTITIONS = 64;
  private static final int MAX_REGIONS = 99;

  @Option(
      names = "--shape",
      description =
          "One of ${COMPLETION-CANDIDATES}. Default: shared, or with --kill-every, tidewell.")
  @Nullable Shape chosenShape;

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies the damage. Default: 1.")
  double scale = 1;

  @Option(
      names = "--history",
      paramLabel = "N",
      description =
          "About how many actions of history to load; the damage is never cut to fit."
              + " Default: 100000000 for night and old, and otherwise only the damage.")
  @Nullable Long history;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Live writes a second. Default: ${DEFAULT-VALUE}.")
  int rate = 25_000;

  @Option(
      names = "--kill-every",
      paramLabel = "S",
      description = "During the repair, kill a leader this often, and keep one service restarting.")
  @Nullable Double killEverySeconds;

  @Option(
      names = "--give-up-after",
      paramLabel = "S",
      description = "Fail if the repair has not settled by then. Default: ${DEFAULT-VALUE}.")
  int giveUpSeconds = 3600;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description =
          "The longest to wait at the full rate for latency to settle. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 90;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "How many times the five services repeat. Default: 10 for fleet, otherwise 1.")
  @Nullable Integer regions;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "For each service. Default: what suits the shape and this machine.")
  @Nullable Integer partitions;

  @Option(
      names = "--split",
      paramLabel = "SERVICE=N",
      split = ",",
      description = "Another number of partitions for one service.")
  Map<String, Integer> splits = new LinkedHashMap<>();

  @Option(names = "--no-references", description = "Skip the runs that a scenario is compared to.")
  boolean noReferences;

  @Option(
      names = "--plant",
      paramLabel = "FAULT",
      description = "Make the check fail, to test it: ${COMPLETION-CANDIDATES}.")
  @Nullable PlantedFault plant;

  @Option(
      names = "--saved-history",
      paramLabel = "DIR",
      description =
          "Start from the history in this folder, and its seed. If it is empty, load it first.")
  @Nullable Path savedHistory;

  @Option(names = "--load-only", description = "Stop once --saved-history has been loaded.")
  boolean loadOnly;

  @Option(
      names = "--profiler",
      paramLabel = "PROGRAM",
      description = "Run \"PROGRAM start NODE=PID...\" before the repair, and with stop after it.")
  @Nullable Path profiler;

  @Option(
      names = "--mirror",
      paramLabel = "URL",
      description = "Run `unpick mirror` into this PostgreSQL database, time it and check it.")
  @Nullable String mirror;

  /** When the history ends. */
  long endMicros = Span.nowMicros();

  @Mixin SiteOptions site = new SiteOptions();

  void validate() {
    require(killEverySeconds == null || !site.isElsewhere(), "--kill-every cannot reach --hosts");
    require(profiler == null || !site.isElsewhere(), "--profiler cannot reach --hosts");
    require(profiler == null || Files.isExecutable(profiler), "--profiler must be a program");
    require(!loadOnly || savedHistory != null, "--load-only needs --saved-history");
    require(scale > 0 && scale <= MAX_SCALE, "--scale must be above 0 and at most " + MAX_SCALE);
    require(
        regions() >= 1 && regions() <= MAX_REGIONS, "--regions must be from 1 to " + MAX_REGIONS);
    require(history == null || history >= 0, "--history must not be negative");
    require(rate >= 1 && rate <= MAX_RATE, "--rate must be from 1 to " + MAX_RATE);
    require(
        killEverySeconds == null || killEverySeconds >= 0.1, "--kill-every must be 0.1 or more");
    require(
        partitions == null || (partitions >= 1 && partitions <= MAX_PARTITIONS),
        "--partitions must be from 1 to " + MAX_PARTITIONS);
  }

  /** Opens the saved history, if one was named, and takes over its seed and its end. */
  @Nullable SavedHistory openSavedHistory(String scenario) throws IOException {
    if (savedHistory == null) {
      return null;
    }
    String recipe =
        "%s --scale %s%s on %s"
            .formatted(
                scenario,
                scale,
                history == null ? "" : " --history " + history,
                layout().partitions());
    var saved = new SavedHistory(savedHistory, recipe, seed, endMicros);
    seed = saved.label().seed();
    endMicros = saved.label().endMicros();
    return saved;
  }

  /** Runs with a fraction of the damage get a firm to match, so that they load quickly. */
  Firm firm() {
    return new Firm(regions(), scale < 0.5 ? Firm.Size.SMALL : Firm.Size.FULL, seed);
  }

  /** Kills are meant to hit one replica, and not a third of the cluster. */
  Shape shape() {
    return Objects.requireNonNullElse(
        chosenShape, killEverySeconds == null ? Shape.SHARED : Shape.TIDEWELL);
  }

  Layout layout() {
    Layout layout = Layout.tidewell(shape(), regions(), partitions);
    var counts = new LinkedHashMap<>(layout.partitions());
    splits.forEach(
        (service, count) -> {
          require(counts.containsKey(service), "--split: there is no service " + service);
          require(count >= 1 && count <= MAX_PARTITIONS, "--split takes 1 to " + MAX_PARTITIONS);
          counts.put(service, count);
        });
    return new Layout(shape(), layout.jars(), counts);
  }

  int partitionsEach() {
    return Objects.requireNonNullElse(partitions, shape().partitions());
  }

  long scaled(long count) {
    return Math.max(1, (long) (count * scale));
  }

  private int regions() {
    return Objects.requireNonNullElse(regions, shape().regions());
  }

  static void require(boolean holds, String rule) {
    if (!holds) {
      throw new CommandFailure(rule + ".");
    }
  }
}

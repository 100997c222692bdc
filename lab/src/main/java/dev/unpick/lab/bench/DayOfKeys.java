package dev.unpick.lab.bench;

import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What it costs a new write that its partition must rule out a day of idempotency keys. */
@Command(
    name = "keys",
    description = "One partition with a day of idempotency keys, 43 million, and cold caches.")
final class DayOfKeys extends Scenario {
  private static final Duration DAY = Duration.ofDays(1);
  private static final int WRITES_PER_SECOND = 500;
  private static final int ROWS = 1000;

  @Option(
      names = "--for",
      paramLabel = "S",
      description = "How long latency is measured. Default: ${DEFAULT-VALUE}.")
  private int seconds = 20;

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    BenchOptions.require(!options.site.isElsewhere(), "keys runs on this machine");
    BenchOptions.require(seconds >= 1, "--for must be 1 or more");
    Figures figures = writeAfter(options.scaled(WRITES_PER_SECOND * DAY.toSeconds()), terminal);
    if (wantsReferences()) {
      terminal.say("The same again, without the keys");
      saved = null;
      Figures empty = writeAfter(0, terminal);
      figures.withErrorsOf(empty).put("empty_p99_ms", empty.number("cached_p99_ms"));
    }
    return figures;
  }

  private Figures writeAfter(long keys, Terminal terminal)
      throws IOException, InterruptedException {
    var workload =
        new Edits(options.firm(), keys, Span.ending(options.endMicros, DAY), options.seed);
    Layout layout = options.layout().with(NamedProvider.jarOf(new Tills()), 1);
    Figures loadedOnly = saveHistory(layout, workload, terminal);
    if (loadedOnly != null) {
      return loadedOnly;
    }
    try (var trial = new Trial(layout, options.site, workload, terminal)) {
      giveHistory(trial);
      Traffic traffic = trial.startCluster(options.rate);
      traffic.warmUp(options.rate, Duration.ofSeconds(options.warmUpSeconds), terminal::progress);
      LoadGenerator live = traffic.start(workload, options.rate);
      Span cached;
      Span uncached;
      try (live) {
        var _ = pause();
        cached = pause();
        Testbed bed = trial.bed();
        int partition = bed.catalog().serviceOrThrow(Tills.TILLS.service()).firstPartition();
        for (Path replica : bed.storeFolders(bed.cluster().groups().get(partition))) {
          FileCache.evict(replica);
        }
        uncached = pause();
      }
      trial
          .figures()
          .put("keys", keys)
          .put("cached_p99_ms", live.latencies().nearDamagePercentileMillis(cached, 99))
          .put("uncached_p99_ms", live.latencies().nearDamagePercentileMillis(uncached, 99));
      terminal.say("Not yet checked: " + trial.figures().timings());
      return trial.check(options.plant);
    }
  }

  private Span pause() {
    return LoadGenerator.pause(Duration.ofSeconds(seconds));
  }

  /** A day of edits to one table. They go on as traffic "on the damage", which is timed apart. */
  private record Edits(Firm firm, long count, Span day, long seed) implements Workload {
    @Override
    public List<Phase> history() {
      Phase setUp = new QuietWorkload(firm, 0, day.fromMicros()).history().getFirst();
      Schedule rows =
          Series.of(seed, ROWS, setUp.span())
              .each((n, random) -> Task.insert(Firm.agent(random), Tills.TILLS, "t" + n, Map.of()));
      Schedule edits = Series.of(seed, count, day).each((_, random) -> edit(random));
      return List.of(setUp.with(rows), new Phase("The last day", edits, day, Duration.ofHours(1)));
    }

    @Override
    public long sinceMicros() {
      return day.fromMicros();
    }

    @Override
    public Schedule onDamage(double rate, long startMicros) {
      return Series.atRate(~seed, WRITES_PER_SECOND, startMicros).each((_, random) -> edit(random));
    }

    private static Task edit(SplittableRandom random) {
      return Task.set(
          Firm.agent(random), Tills.PRICE, "t" + Skew.pick(random, ROWS), random.nextLong(10_000));
    }
  }
}

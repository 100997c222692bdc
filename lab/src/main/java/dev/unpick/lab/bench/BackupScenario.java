package dev.unpick.lab.bench;

import dev.unpick.backup.Window;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.storage.file.Folders;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;

/** Nodes upload nothing while the backup's folder is away, which gives the latency without one. */
@Command(
    name = "backup",
    description =
        "A backup under load. All disks are lost, and the night is repaired on the restored"
            + " cluster.")
final class BackupScenario extends Scenario {
  private static final Duration STRETCH = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int BLOCK_BYTES = 1 << 20;

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    BenchOptions.require(!options.site.isElsewhere(), "backup runs on this machine");
    options.site.backup = Disaster.FOLDER;
    Duration warmUp = Duration.ofSeconds(options.warmUpSeconds);
    try (var trial =
            new Trial(options.layout(), options.site, Night.workload(options, 0), terminal);
        var disaster = Disaster.of(trial.bed())) {
      trial.loadHistory(false);
      Traffic traffic = trial.startCluster(options.rate);
      traffic.warmUp(options.rate, warmUp, terminal::progress);
      terminal.progress("Backing up under load");
      backUp(traffic, disaster, trial.figures());
      restore(disaster, trial.figures(), terminal);
      terminal.say("Not yet checked: " + trial.figures().timings());

      trial.startTraffic(options.rate, warmUp);
      RepairClock clock = revoke(trial);
      trial.awaitDone(clock);
      trial.finishRepair(clock);
      VerifyTimer.time(trial.bed(), clock.view().id(), trial.figures());
      return trial.check(options.plant);
    }
  }

  private void backUp(Traffic traffic, Disaster disaster, Figures figures) throws IOException {
    Path folder = disaster.bed().folder().resolve(Disaster.FOLDER);
    LoadGenerator load = traffic.startWatched(options.rate, UnaryOperator.identity());
    Span before;
    Span first;
    Span steady;
    Span after;
    double lag = 0;
    try (load) {
      before = pass(STRETCH);
      Files.createDirectory(folder);
      first = awaitBackup(disaster);
      steady = Span.starting(Span.nowMicros(), STRETCH.multipliedBy(2));
      while (steady.contains(pass(POLL).toMicros())) {
        lag = Math.max(lag, Span.since(disaster.latest().orElseThrow().latestMicros()).seconds());
      }
      Path away = Files.move(folder, folder.resolveSibling("away"));
      after = pass(STRETCH);
      Files.move(away, folder);
    }
    ToDoubleFunction<Span> p99 = span -> load.latencies().percentileMillis(span, 99);
    figures
        .put("backup_lag_s", lag)
        .put("backup_p99_ms", p99.applyAsDouble(steady))
        .put(
            "no_backup_p99_ms",
            Math.round(5 * (p99.applyAsDouble(before) + p99.applyAsDouble(after))) / 10.0)
        .put("first_backup_s", first.seconds())
        .put("first_backup_p99_ms", p99.applyAsDouble(first));
  }

  /** At rest, so that nothing is lost and the whole run can be checked as any other. */
  private void restore(Disaster disaster, Figures figures, Terminal terminal) throws IOException {
    Testbed bed = disaster.bed();
    for (int quiet = 0; quiet < 10; quiet = bed.isAtRest() ? quiet + 1 : 0) {
      pass(POLL);
    }
    long cut = awaitBackup(disaster).fromMicros();
    bed.nodes().kill();
    disaster.loseDisks();

    long start = Span.nowMicros();
    disaster.restore(bed.cluster(), cut);
    Span filling = Span.since(start);
    long bytes = Stores.bytesIn(bed.cluster().nodes().stream().map(NodeSpec::data).toList());
    bed.start(terminal);
    figures
        .put("restore_s", Span.since(start).seconds())
        .put("restore_command_s", filling.seconds())
        .put("restored_mb", bytes >> 20)
        .put("disk_write_s", writeAndSync(bed.folder().resolve("probe"), bytes).seconds());

    disaster.release();
    await(
        () ->
            !bed.inspector().questions().isEmpty()
                && bed.repairs().stream().allMatch(RepairView::settled));
    bed.inspector()
        .questions()
        .forEach(it -> bed.inspector().closeQuestion(it.id(), null, "Nothing was lost"));
  }

  /** What the disk needs for as many bytes. */
  private static Span writeAndSync(Path file, long bytes) throws IOException {
    var block = new byte[BLOCK_BYTES];
    ThreadLocalRandom.current().nextBytes(block);
    long start = Span.nowMicros();
    try (OutputStream out = Files.newOutputStream(file)) {
      for (long written = 0; written < bytes; written += block.length) {
        out.write(block);
      }
    }
    Folders.sync(file);
    Span span = Span.since(start);
    Files.delete(file);
    return span;
  }

  /** Returns the time from now until the present can be restored. */
  private Span awaitBackup(Disaster disaster) {
    long start = Span.nowMicros();
    await(() -> disaster.latest().map(Window::latestMicros).orElse(0L) >= start);
    return Span.since(start);
  }

  private void await(BooleanSupplier condition) {
    Span patience = Span.starting(Span.nowMicros(), Duration.ofSeconds(options.giveUpSeconds));
    while (!condition.getAsBoolean()) {
      BenchOptions.require(
          patience.contains(pass(POLL).toMicros()), "The backup or the restore never ended");
    }
  }

  private static Span pass(Duration length) {
    Span span = Span.starting(Span.nowMicros(), length);
    LoadGenerator.parkUntil(span.toMicros());
    return span;
  }
}

package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Json;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The night in every region of a large firm. At its default size it needs many machines. */
@Command(
    name = "peak-season",
    description =
        "Ten million actions to repair in 200 services with 2,000 partitions, under 100,000 writes"
            + " a second.")
final class PeakSeason extends Scenario {
  private static final int REGIONS = 40;
  private static final int PARTITIONS = 10;
  private static final double SCALE = 29;
  private static final int RATE = 100_000;
  private static final Duration GRACE = Duration.ofSeconds(20);

  /** Each answer has a tally for every partition. */
  private static final Duration POLL = Duration.ofMillis(250);

  @Option(
      names = "--faults",
      description =
          "You cut off, stop or destroy machines once the repair has begun. Traffic goes on until"
              + " you say that you have finished, and the cluster has healed.")
  boolean faults;

  @Option(
      names = "--senders",
      paramLabel = "N",
      description = "How many machines send, this one included. Default: ${DEFAULT-VALUE}.")
  int senders = 1;

  private @Nullable HealthWatch health;

  PeakSeason() {
    options.regions = REGIONS;
    options.partitions = PARTITIONS;
    options.scale = SCALE;
    options.rate = RATE;
    options.noReferences = true;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    if (senders < 1) {
      throw new CommandFailure("--senders must be 1 or more.");
    }
    options.splits.putIfAbsent("orders", options.partitionsEach());
    if (faults) {
      options.site.replaceAfterSeconds = (int) GRACE.toSeconds();
    }
    Layout layout = options.layout();
    try {
      return repair(layout, Night.workload(options, 0), terminal)
          .put("partitions", layout.catalog().partitionCount());
    } finally {
      if (health != null) {
        health.close();
      }
    }
  }

  @Override
  @Nullable Senders senders(Firm firm) {
    return senders == 1
        ? null
        : new Senders(senders, firm.regions().size(), firm.size(), options.seed, options.rate);
  }

  @Override
  boolean kills() {
    return faults || super.kills();
  }

  @Override
  RepairClock revokeAndRepair(Trial trial, Meters meters, Terminal terminal) {
    Testbed bed = trial.bed();
    var watch = new HealthWatch(Span.nowMicros()).polling(bed.operator());
    health = watch;
    RepairClock clock = revoke(trial).pollingEvery(POLL);
    Path finished = bed.folder().resolve("faults-over");
    if (faults) {
      bed.noteLostLeaders();
      terminal.say("The repair has begun. After your last fault, create the file " + finished);
    }
    trial.awaitDone(clock);
    if (faults) {
      clock.await(_ -> Files.exists(finished) && watch.isWhole());
    }
    return clock;
  }

  /** The check takes minutes, and needs the hosts' data back. */
  @Override
  void afterTraffic(Trial trial, Terminal terminal) {
    if (health != null) {
      health.close();
      trial
          .figures()
          .put("stretches", health.stretches(trial.latencies(), trial.trafficEndMicros()));
    }
    try {
      Files.writeString(
          trial.bed().folder().resolve("unchecked.json"), Json.write(trial.figures()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.unpick.lab.bench;

import dev.unpick.examples.tidewell.Carrier;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;

/** What a repair's time is compared to. Each is given every fair advantage. */
final class References {
  /** More than a cluster can take, so that the writes queue and it runs flat out. */
  static final int BURST_RATE = 1_000_000;

  private static final int WARM_UP_WRITES = 100_000;

  private References() {}

  /** How long the cluster takes for this many of its cheapest writes, with nothing else to do. */
  static double freshWriteSeconds(Traffic traffic, long writes, Terminal terminal) {
    terminal.progress("Timing " + Words.count(writes, "fresh write"));
    burst(traffic, Math.min(writes, WARM_UP_WRITES));
    return burst(traffic, writes);
  }

  /**
   * How long the same engine takes to run the whole history again without the agent's bad work. All
   * partitions run in parallel, on one replica, with no Raft, network or waiting for providers, and
   * from an empty store, so that restoring a backup costs nothing.
   */
  static double fullReplaySeconds(Layout layout, Workload workload, Path parent, Terminal terminal)
      throws IOException {
    Path folder = Files.createTempDirectory(Files.createDirectories(parent), "replay-");
    var clock = new AtomicLong(workload.history().getFirst().span().fromMicros());
    long start = Span.nowMicros();
    try (var loader =
        new BulkLoader(layout.catalog(), "replay", folder, clock, References::answerAtOnce)) {
      var rounds = new Rounds(loader, text -> terminal.progress("Full replay. " + text));
      workload.history().forEach(phase -> rounds.play(withoutAgent(phase, workload.sinceMicros())));
      return Span.since(start).seconds();
    } finally {
      PathUtils.deleteDirectory(folder);
    }
  }

  private static double burst(Traffic traffic, long writes) {
    long start = Span.nowMicros();
    traffic.plainWrites(BURST_RATE, new Span(start, start + writes * 1_000_000 / BURST_RATE));
    return Span.since(start).seconds();
  }

  private static Phase withoutAgent(Phase phase, long sinceMicros) {
    Schedule kept =
        (from, to, sink) ->
            phase
                .schedule()
                .between(
                    from,
                    to,
                    (due, task) -> {
                      if (due < sinceMicros || !task.principal().equals(Firm.PRICING_AGENT)) {
                        sink.accept(due, task);
                      }
                    });
    return new Phase(phase.name(), kept, phase.span(), phase.gap());
  }

  private static void answerAtOnce(Attempt attempt, Consumer<OutboxCommand.Attempted> report) {
    boolean booking = attempt.target().equals(new Attempt.Outside(Carrier.CONNECTOR));
    String answer = booking ? Json.write(Map.of("tracking", attempt.key())) : "";
    report.accept(attempt.ended(Outcome.done(answer)));
  }
}

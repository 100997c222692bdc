package dev.unpick.lab.bench;

import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A benchmark: one subcommand of {@code lab bench}. */
abstract class Scenario extends TerminalCommand {
  @Mixin BenchOptions options = new BenchOptions();

  @Spec private @Nullable CommandSpec command;

  /** Where {@link #repair} gets its history, if it does not load its own. */
  @Nullable SavedHistory saved;

  /** Runs it, and checks the result. */
  abstract Figures measure(Terminal terminal) throws IOException, InterruptedException;

  @Override
  protected final Object run(Terminal terminal) throws IOException, InterruptedException {
    options.validate();
    if (options.savedHistory != null && !takesSavedHistory()) {
      throw new CommandFailure("This scenario takes no --saved-history.");
    }
    saved = options.openSavedHistory(recipeName());
    terminal.say("Shape " + options.shape() + ", seed " + options.seed);
    Figures figures =
        measure(terminal)
            .put("shape", options.shape().toString())
            .put("scale", options.scale)
            .put("seed", options.seed)
            .put("cores", Runtime.getRuntime().availableProcessors());
    terminal.say(figures.lines());
    if (figures.isChecked()) {
      terminal.say(figures.verdict("The run"));
    }
    return figures;
  }

  /** What a saved history must have been loaded for. */
  String recipeName() {
    return Objects.requireNonNull(command).name();
  }

  /** False for those that do not take the usual course of {@link #repair}. */
  boolean takesSavedHistory() {
    return true;
  }

  final boolean wantsReferences() {
    return !options.noReferences && !options.loadOnly;
  }

  /** What to do between the load and the cluster's start. */
  void afterLoading(Testbed bed) throws IOException, InterruptedException {}

  /** The machines that share the traffic, if this one does not send it all. */
  @Nullable Senders senders(Firm firm) {
    return null;
  }

  /** Whether processes are killed during the repair. */
  boolean kills() {
    return options.killEverySeconds != null;
  }

  /** Gives the order, and returns once its repair is done. */
  RepairClock revokeAndRepair(Trial trial, Meters meters, Terminal terminal) {
    RepairClock clock = revoke(trial);
    awaitDone(clock, trial, meters, terminal);
    return clock;
  }

  final RepairClock revoke(Trial trial) {
    return trial.revoke(true).givingUpAfter(Duration.ofSeconds(options.giveUpSeconds));
  }

  /** What else to time once the repair has settled, with no traffic. */
  void afterRepair(Trial trial, RepairClock clock, Terminal terminal)
      throws IOException, InterruptedException {}

  /** What to do between the end of the traffic and the check. */
  void afterTraffic(Trial trial, Terminal terminal) {}

  final Figures repair(BenchApp app, Terminal terminal) throws IOException, InterruptedException {
    var workload = new AppWorkload(app, options);
    return repair(workload.layout(), workload, terminal);
  }

  /** The usual course: one revocation, applied at once, under live traffic. */
  final Figures repair(Layout layout, Workload workload, Terminal terminal)
      throws IOException, InterruptedException {
    Figures loadedOnly = saveHistory(layout, workload, terminal);
    if (loadedOnly != null) {
      return loadedOnly;
    }
    try (var trial = new Trial(layout, options.site, workload, terminal)) {
      Figures figures = trial.figures();
      giveHistory(trial);
      Meters meters = trial.meter(kills());
      afterLoading(trial.bed());
      Senders senders = senders(workload.firm());
      if (senders != null) {
        trial.sendWith(senders);
      }
      Traffic traffic =
          trial.startCluster(options.noReferences ? options.rate : References.BURST_RATE);
      if (options.mirror != null) {
        trial.mirrorTo(options.mirror);
      }

      trial.startTraffic(options.rate, Duration.ofSeconds(options.warmUpSeconds));
      var profiler = new Profiler(options.profiler, trial.bed());
      profiler.tell("start");
      Duration cpuBefore = trial.bed().nodesCpuTime();
      RepairClock clock = revokeAndRepair(trial, meters, terminal);
      if (!kills() && !options.site.isElsewhere()) {
        figures.put("repair_cpu_s", trial.bed().nodesCpuTime().minus(cpuBefore).toMillis() / 1e3);
      }
      profiler.tell("stop");
      terminal.say("Repaired in " + clock.untilDone().seconds() + " s");
      trial.finishRepair(clock);
      long repaired = (long) figures.number("actions_repaired");
      figures
          .put("actions_per_s", Math.round(repaired / figures.number("repair_s")))
          .put(
              "executions_per_action",
              Math.round(100 * figures.number("executions") / Math.max(1, repaired)) / 100.0);
      if (!options.noReferences) {
        figures.put("fresh_write_s", References.freshWriteSeconds(traffic, repaired, terminal));
      }
      afterRepair(trial, clock, terminal);
      afterTraffic(trial, terminal);
      terminal.say("Not yet checked: " + figures.timings());
      return trial.check(options.plant);
    }
  }

  /** Fills the saved history, if there is one. Returns null unless that is all the run is to do. */
  final @Nullable Figures saveHistory(Layout layout, Workload workload, Terminal terminal)
      throws IOException {
    if (saved != null) {
      saved.loadIfMissing(layout, workload, terminal::progress);
      if (options.loadOnly) {
        return new Figures().put("load_s", saved.label().loadSeconds());
      }
    }
    return null;
  }

  final void giveHistory(Trial trial) throws IOException {
    if (saved == null) {
      trial.loadHistory(false);
    } else {
      trial.restore(saved);
    }
  }

  /** Adds the time of replaying everything, unless references are off. */
  final Figures withFullReplay(Figures figures, Layout layout, Workload workload, Terminal terminal)
      throws IOException {
    return !wantsReferences()
        ? figures
        : figures.put(
            "full_replay_s",
            References.fullReplaySeconds(layout, workload, options.site.folder, terminal));
  }

  private void awaitDone(RepairClock clock, Trial trial, Meters meters, Terminal terminal) {
    if (options.killEverySeconds == null) {
      trial.awaitDone(clock);
      return;
    }
    Duration pace = Duration.ofMillis(Math.round(1000 * options.killEverySeconds));
    var killer = new Killer(trial.bed(), pace, clock::view, meters.majorities(), options.seed);
    try {
      trial.awaitDone(clock);
    } finally {
      killer.stop(trial.figures());
    }
    trial.bed().nodes().awaitReady(terminal::progress);
    killer.awaitReturns();
  }
}

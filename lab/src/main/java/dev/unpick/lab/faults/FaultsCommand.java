package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Disaster;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Layout;
import dev.unpick.lab.bench.NightWorkload;
import dev.unpick.lab.bench.Phase;
import dev.unpick.lab.bench.Stores;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.standin.Quirks;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Store;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code unpick lab faults}. */
@Command(
    name = "faults",
    description = "Breaks a cluster under load while it repairs, and checks every promise.")
public final class FaultsCommand extends TerminalCommand {
  private static final Quirks QUIRKS =
      Testbed.QUIRKS.losingReplies(1).lagging(Duration.ofMillis(200));

  @Mixin private FaultOptions options = new FaultOptions();

  @Override
  protected Object run(Terminal terminal) throws IOException, InterruptedException {
    options.validate();
    options.site.backup =
        options.restores == null && options.backup ? Disaster.FOLDER : options.restores;
    if (options.healing) {
      options.site.spareNodes = NodeLosses.SPARE_NODES;
      options.site.replaceAfterSeconds = NodeLosses.GRACE_SECONDS;
    }
    terminal.say("Shape " + options.shape + ", seed " + options.seed);
    Firm.Size size = options.scale < 0.5 ? Firm.Size.SMALL : Firm.Size.FULL;
    var firm = new Firm(options.shape.regions(), size, options.seed);
    BadNight night = BadNight.scaled(firm, options.scale);
    var workload =
        new NightWorkload(firm, night, night.ordinaryActionsIn(options.history), Span.nowMicros());
    Layout layout = Layout.tidewell(options.shape, options.partitions);
    List<Phase> phases = workload.history();
    // Nodes on other machines have only Tidewell's jar.
    if (!options.site.isElsewhere()) {
      layout = layout.with(new Layout.Jar(new Couriers(), Map.of()), Couriers.PARTITIONS);
      phases = Couriers.addedTo(phases, options.seed);
    }
    // A coordinator whose history knew the late service would hold up every repair for it.
    Catalog founded = layout.catalog();
    if (options.faults().contains(Fault.ADD_SERVICE)) {
      layout = layout.with(new Layout.Jar(new Latecomer(), Map.of()), 1);
      founded.withFingerprint(layout.catalog().fingerprint());
    }
    try (var bed = new Testbed(layout, options.site, QUIRKS)) {
      boolean right = false;
      try {
        Figures figures = run(bed, founded, phases, workload, terminal);
        right = figures.exitCode() == 0;
        terminal.say(figures.lines());
        terminal.say(right ? "The run is right." : "The run is WRONG.");
        return figures;
      } finally {
        if (!right) {
          bed.keepForInspection();
          terminal.warn("The logbook, the logs and the stores are in " + bed.folder());
        }
      }
    }
  }

  private Figures run(
      Testbed bed, Catalog founded, List<Phase> phases, NightWorkload workload, Terminal terminal)
      throws IOException, InterruptedException {
    bed.load(founded, phases, false, terminal::progress);
    long history;
    try (var stores = new Stores(bed, founded.partitionCount())) {
      history = stores.all().stream().mapToLong(Store::recordCount).sum();
    }
    return play(bed, workload, terminal)
        .put("history_actions", history)
        .put("processes", bed.cluster().nodes().size())
        .put("shape", options.shape.toString())
        .put("seed", options.seed);
  }

  private Figures play(Testbed bed, NightWorkload workload, Terminal terminal)
      throws IOException, InterruptedException {
    if (options.restores != null) {
      try (var run = new RestoreRun(options, bed, workload, terminal)) {
        return run.run();
      }
    }
    try (var run = new FaultRun(options, bed, workload, terminal)) {
      return run.run();
    }
  }
}

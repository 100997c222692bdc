package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Disaster;
import dev.unpick.lab.bench.Shape;
import dev.unpick.lab.bench.SiteOptions;
import dev.unpick.terminal.CommandFailure;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a fault run can be told. */
final class FaultOptions {
  private static final double MAX_MINUTES = 600;
  private static final int MAX_RATE = 1_000_000;
  private static final double MAX_SCALE = 100;

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "For how long faults come. Default: ${DEFAULT-VALUE}.")
  double minutes = 2;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Option(
      names = "--shape",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  Shape shape = Shape.COMPACT;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "For each service. Default: what suits the shape and this machine.")
  @Nullable Integer partitions;

  @Option(
      names = "--sync-ms",
      paramLabel = "N",
      description =
          "Once the cluster has started, every sync of every node takes this much longer.")
  int syncMillis;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Live writes a second. Default: ${DEFAULT-VALUE}.")
  int rate = 2000;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "The damage, as a share of the bad night's. Default: ${DEFAULT-VALUE}.")
  double scale = 0.05;

  @Option(
      names = "--only",
      paramLabel = "FAULT",
      split = ",",
      description = "Draw only from these: ${COMPLETION-CANDIDATES}.")
  List<Fault> only = List.copyOf(EnumSet.complementOf(EnumSet.of(Fault.UPGRADE)));

  @Option(names = "--except", paramLabel = "FAULT", split = ",", description = "Leave these out.")
  List<Fault> except = List.of();

  @Option(
      names = "--history",
      paramLabel = "N",
      description = "Load about this many actions first. Default: the damage alone.")
  long history;

  @Option(
      names = "--healing",
      description =
          "Add three nodes, and lose nodes for long enough that the cluster moves their replicas."
              + " The other faults then hit those moves.")
  boolean healing;

  @Option(
      names = "--restores",
      arity = "0..1",
      fallbackValue = Disaster.FOLDER,
      paramLabel = "URL",
      description =
          "In place of the other faults: kill nodes, lose every disk, and restore to a random time."
              + " The backup is in the run's folder, or in this empty place.")
  @Nullable String restores;

  @Option(
      names = "--backup",
      description = "Back the cluster up throughout, and check some cuts at the end.")
  boolean backup;

  @Option(
      names = "--upgrade",
      description =
          "With --hosts, begin with only writes and reads, while you upgrade nodes of an earlier"
              + " release.")
  boolean upgrade;

  @Mixin SiteOptions site = new SiteOptions();

  void validate() {
    if (!(minutes > 0 && minutes <= MAX_MINUTES)) {
      throw new CommandFailure("--minutes must be above 0 and at most " + MAX_MINUTES + ".");
    } else if (rate < 1 || rate > MAX_RATE) {
      throw new CommandFailure("--rate must be from 1 to " + MAX_RATE + ".");
    } else if (!(scale > 0 && scale <= MAX_SCALE)) {
      throw new CommandFailure("--scale must be above 0 and at most " + MAX_SCALE + ".");
    } else if (only.contains(Fault.DEPLOY) && !only.contains(Fault.ADD_SERVICE)) {
      throw new CommandFailure("deploy needs add-service, whose service it deploys.");
    } else if (backup && site.isElsewhere()) {
      throw new CommandFailure("--backup runs on this machine.");
    } else if (upgrade && !site.isElsewhere()) {
      throw new CommandFailure("--upgrade needs --hosts.");
    } else if (healing && restores != null) {
      throw new CommandFailure("--healing cannot go with --restores.");
    } else if ((healing || restores != null) && (site.isElsewhere() || shape.processPerReplica())) {
      throw new CommandFailure(
          "--healing and --restores run on this machine, in the shape shared or compact.");
    } else if (only.equals(List.of(Fault.LONG_OUTAGE)) && !shape.processPerReplica()) {
      throw new CommandFailure("long-outage needs --shape tidewell or fleet.");
    } else if (partitions != null && partitions < 1) {
      throw new CommandFailure("--partitions must be at least 1.");
    } else if (syncMillis < 0) {
      throw new CommandFailure("--sync-ms cannot be negative.");
    } else if (syncMillis > 0 && (site.isElsewhere() || restores != null)) {
      throw new CommandFailure("--sync-ms runs on this machine, and not with --restores.");
    } else if (history < 0) {
      throw new CommandFailure("--history cannot be negative.");
    }
  }

  /**
   * None on separate machines, where the faults come from outside. {@link NodeLosses} has its own.
   */
  List<Fault> faults() {
    return only.stream()
        .filter(fault -> !except.contains(fault) && !site.isElsewhere())
        .filter(fault -> !healing || fault.reach == Fault.Reach.WEATHER)
        .toList();
  }

  Duration length() {
    return Duration.ofMillis(Math.round(minutes * 60_000));
  }
}

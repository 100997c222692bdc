package dev.unpick.lab.bench;

import dev.unpick.lab.attach.AttachBench;
import dev.unpick.lab.attach.BoundaryBench;
import picocli.CommandLine.Command;

/** {@code unpick lab bench}. */
@Command(
    name = "bench",
    description = "Time a scenario on a cluster of this machine, and check its result.",
    subcommands = {
      Night.class,
      Old.class,
      Wide.class,
      PeakSeason.class,
      Heal.class,
      Zone.class,
      UpgradeScenario.class,
      BackupScenario.class,
      Noisy.class,
      DayOfKeys.class,
      Outage.class,
      Together.class,
      FanOut.class,
      HotRow.class,
      Chain.class,
      AppearingChain.class,
      VanishingChain.class,
      Half.class,
      LookUps.class,
      DrainedQueue.class,
      FanIn.class,
      TpccScenario.class,
      AppScenario.class,
      AttachBench.class,
      BoundaryBench.class,
      Live.class,
      Failover.class,
      Ramp.class,
      OperatorWaits.class
    })
public final class BenchCommand {}

package dev.unpick.lab.simulate;

import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code unpick lab simulate}. */
@Command(
    name = "simulate",
    description = "Run the engine over generated applications and faults, and check each promise.")
public final class SimulateCommand extends TerminalCommand {
  private static final int FAILURES_IN_FULL = 3;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds. Default: 1000.")
  private long seeds = 1000;

  @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed. Default: random.")
  private long firstSeed = ThreadLocalRandom.current().nextLong(1_000_000_000_000L);

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop once this many seeds have failed. Default: 100.")
  private long maxFailures = 100;

  @Option(names = "--outages", description = "Play only runs in which services are away for long.")
  private boolean outages;

  @Option(names = "--overtaking", description = "Play only runs in which repairs overtake others.")
  private boolean overtaking;

  @Option(names = "--losses", description = "Play only runs with a resume or a restore.")
  private boolean losses;

  @Option(names = "--payments", description = "Play only runs about money and its approvals.")
  private boolean payments;

  @Option(names = "--mistakes", description = "Play only runs that take orders back at once.")
  private boolean mistakes;

  @Option(names = "--restarts", description = "Play only runs in which a service always restarts.")
  private boolean restarts;

  @Option(names = "--erasures", description = "Play only runs in which keys are erased.")
  private boolean erasures;

  @Option(names = "--upgrades", description = "Add upgrades to whichever runs are played.")
  private boolean upgrades;

  @Option(names = "--trace", description = "Tell what happens in the runs of one seed.")
  private boolean trace;

  private Campaign campaign() {
    var all = new Campaign(firstSeed, seeds, maxFailures);
    all = upgrades ? all.withUpgrades() : all;
    if (outages) {
      return all.onlyOutages();
    } else if (overtaking) {
      return all.onlyOvertaking();
    } else if (losses) {
      return all.onlyLosses();
    } else if (restarts) {
      return all.onlyRestarts();
    } else if (erasures) {
      return all.onlyErasures();
    } else if (payments) {
      return all.onlyPayments();
    }
    return mistakes ? all.onlyMistakes() : all;
  }

  @Override
  protected Object run(Terminal terminal) {
    if (seeds < 1 || threads < 1 || maxFailures < 1) {
      throw new CommandFailure("--seeds, --threads and --max-failures must be 1 or more");
    }
    if (trace && seeds > 1) {
      throw new CommandFailure("--trace needs --seeds 1");
    }
    Campaign campaign = trace ? campaign().traced(terminal::say) : campaign();
    Campaign.Result result = campaign.run(threads, terminal::progress);
    int shown = 0;
    for (Campaign.Failure failure : result.failed()) {
      String detail = failure.detail();
      terminal.say(
          "Seed %d failed %s: %s\n  Repeat it with: %s"
              .formatted(
                  failure.seed(),
                  failure.checker(),
                  shown++ < FAILURES_IN_FULL
                      ? detail
                      : "%.160s".formatted(detail.lines().findFirst().orElse("")),
                  failure.repeat()));
    }
    Coverage covered = result.covered();
    terminal.say(
        "%,d seeds from %d, %,d failures.".formatted(result.seeds(), firstSeed, result.failures()));
    terminal.say(
        "Those that passed ran %,d actions, %,d faults and %,d repairs, which changed %,d actions and left %,d decisions. %,d revisions were published in outages, and %,d repairs overtook another."
            .formatted(
                covered.actions(),
                covered.faults(),
                covered.repairs(),
                covered.changedActions(),
                covered.decisions(),
                covered.publishedInOutages(),
                covered.overtakings()));
    return result;
  }
}

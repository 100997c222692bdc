package dev.unpick.lab.attach;

import dev.unpick.lab.bench.Figures;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick lab bench attach}. */
@Command(
    name = "attach",
    description = "Revoke a role in a PostgreSQL database that pgbench keeps busy.",
    showDefaultValues = true)
public final class AttachBench extends TerminalCommand {
  @Mixin private SiteOptions options = new SiteOptions();

  @Option(names = "--transactions", paramLabel = "N", description = "The bad role's, at least.")
  private int transactions = 90_000;

  @Option(names = "--rate", paramLabel = "N", description = "Live transactions a second.")
  private int rate = 1500;

  @Option(names = "--scale", paramLabel = "N", description = "pgbench's.")
  private int scale = 16;

  @Option(
      names = "--calm",
      paramLabel = "SECONDS",
      description = "Of live load between the damage and the order.")
  private int calm = 5;

  @Option(
      names = "--faults",
      description = "Kill leaders and the adapter, and fail PostgreSQL over, during the repair.")
  private boolean faults;

  @Option(names = "--revoke-only", description = "Leave out the decisions and the reinstatement.")
  private boolean revokeOnly;

  @Option(
      names = "--undo-by",
      paramLabel = "METHOD",
      description = "Use a rejected method, which should fail: ${COMPLETION-CANDIDATES}.")
  private @Nullable RejectedUndo method;

  @Option(
      names = "--cost-rounds",
      paramLabel = "N",
      description = "Of the comparison of throughput. 0 leaves it out.")
  private int costRounds = 7;

  @Override
  protected Figures run(Terminal terminal) throws Exception {
    var figures = new Figures();
    if (costRounds > 0) {
      terminal.progress("Measuring the cost");
      try (Site site = options.open()) {
        site.startDatabase(scale, false);
        new Cost(site, figures).measure(costRounds);
      }
    }
    if (transactions > 0) {
      try (Site site = options.open()) {
        site.startDatabase(scale, faults);
        figures.put("postgres", site.primary().ask("postgres", "show server_version").getFirst());
        play(site, figures, terminal);
      }
    }
    terminal.say(figures.lines());
    return figures;
  }

  private void play(Site site, Figures figures, Terminal terminal) throws Exception {
    var incident = new Incident(site, figures, rate);
    terminal.progress("Doing the damage");
    if (method != null) {
      incident.doDamage(transactions);
      incident.undoBy(method);
      return;
    }
    var shop = new OrmShop(site);
    site.attach(Incident.BANK, OrmShop.SHOP);
    incident.doDamage(transactions);
    terminal.progress("Repairing");
    incident.repair(faults, Duration.ofSeconds(calm));
    terminal.progress("Checking, after " + figures.number("repair_s") + " s");
    incident.checkAll(!revokeOnly);
    shop.check(figures);
  }
}

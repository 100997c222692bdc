package dev.unpick.lab.attach;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.tidewell.OrdersFile;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick lab bench boundary}. */
@Command(
    name = "boundary",
    description =
        "Revoke an agent whose prices have gone from PostgreSQL into invoices and charges.",
    showDefaultValues = true)
public final class BoundaryBench extends TerminalCommand {
  @Mixin private SiteOptions site = new SiteOptions();

  @Option(names = "--orders", paramLabel = "N", description = "Half are older than the night.")
  private int orders = 400;

  @Option(
      names = "--orders-from",
      paramLabel = "FILE",
      description =
          "A CSV file in the form of the Online Retail data set. Default: made-up orders.")
  private @Nullable Path file;

  @Option(names = "--seed", paramLabel = "N", description = "Of the night's choices.")
  private long seed = 1;

  @Option(names = "--writers", paramLabel = "N", description = "Who order during the repair.")
  private int writers = 4;

  @Option(names = "--faults", description = "Kill leaders and the adapter during the repair.")
  private boolean faults;

  @Option(names = "--restores", description = "Afterwards restore Unpick, and then the database.")
  private boolean restores;

  @Option(names = "--without-derive", description = "Only send the bills. That should fail.")
  private boolean withoutDerive;

  @Option(
      names = "--cost-rounds",
      paramLabel = "N",
      description = "Of the comparison of throughput. 0 leaves it out.")
  private int costRounds = 5;

  @Override
  protected Figures run(Terminal terminal) throws Exception {
    if (orders < 10) {
      throw new CommandFailure("--orders must be 10 or more");
    }
    if (restores && costRounds > 0) {
      throw new CommandFailure("--restores needs --cost-rounds 0");
    }
    var figures = new Figures();
    List<ShopSql.Order> all = file == null ? Night.someOrders(orders, seed) : read(file);
    try (Site opened = site.open();
        var receivers = new Receivers();
        var firm = new Firm(opened, receivers, figures, new Night(all, seed))) {
      firm.open(
          withoutDerive ? ShopSql.RULES.replaceFirst("(?s)derive.*(?=send)", "") : ShopSql.RULES,
          restores);
      terminal.progress("Playing the night");
      firm.playNight();
      terminal.progress("Repairing");
      firm.repair(writers, faults);
      terminal.progress("Checking, after " + figures.number("repair_s") + " s");
      firm.check();
      firm.verify();
      if (costRounds > 0) {
        firm.measureCost(all, writers, costRounds);
      }
      if (restores) {
        terminal.progress("Restoring each side");
        var sides = new Restores(opened, firm, figures);
        sides.ofUnpick();
        sides.ofTheDatabase();
      }
    }
    terminal.say(figures.lines());
    return figures;
  }

  private List<ShopSql.Order> read(Path csv) {
    return OrdersFile.read(csv).stream()
        .filter(it -> !it.customer().isEmpty() && it.quantity() > 0 && pence(it) > 0)
        .collect(groupingBy(OrdersFile.Line::invoice, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .limit(orders)
        .map(
            lines ->
                new ShopSql.Order(
                    lines.getFirst().invoice(),
                    lines.getFirst().customer(),
                    lines.stream()
                        .map(it -> new ShopSql.Line(it.product(), (int) it.quantity(), pence(it)))
                        .toList()))
        .toList();
  }

  private static int pence(OrdersFile.Line line) {
    return line.price().movePointRight(2).intValue();
  }
}

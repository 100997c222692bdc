package dev.unpick.lab.demo;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Layout;
import dev.unpick.lab.bench.NightWorkload;
import dev.unpick.lab.bench.PlantedFault;
import dev.unpick.lab.bench.Shape;
import dev.unpick.lab.bench.SiteOptions;
import dev.unpick.lab.bench.Trial;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.lab.tidewell.GeneratedOrders;
import dev.unpick.lab.tidewell.OrderBook;
import dev.unpick.lab.tidewell.OrdersFile;
import dev.unpick.lab.tidewell.RealOrders;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick demo}. */
@Command(
    name = "demo",
    description = "Repair a bad night on a cluster of this machine, and check the result.")
public final class DemoCommand extends TerminalCommand {
  private static final int GENERATED_ORDERS = 6000;
  private static final int TARIFF_READERS = 20_000;
  private static final int ORDINARY_ACTIONS = 100_000;

  /** Of a quarter of a million lines, as in the Online Retail file, this spoils 90,000. */
  private static final double MISPRICED_SHARE = 0.37;

  private static final int WRITES_PER_CORE = 150;
  private static final int MAX_DEFAULT_RATE = 5000;
  private static final int MAX_RATE = 1_000_000;

  @Option(
      names = "--orders",
      paramLabel = "FILE",
      description =
          "Take the night's orders from a CSV file (or .csv.gz) with the columns InvoiceNo,"
              + " StockCode, Quantity, UnitPrice and CustomerID.")
  private @Nullable Path orders;

  @Option(names = "--dry-run", description = "Only read the --orders file, and say what it holds.")
  private boolean dryRun;

  @Option(names = "--keep", description = "Leave the cluster up, and print commands to try.")
  private boolean keep;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Live writes a second. Default here: ${DEFAULT-VALUE}.")
  private int rate =
      Math.min(MAX_DEFAULT_RATE, WRITES_PER_CORE * Runtime.getRuntime().availableProcessors());

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Option(
      names = "--plant",
      paramLabel = "FAULT",
      description = "Make the check fail, to test it: ${COMPLETION-CANDIDATES}.")
  private @Nullable PlantedFault plant;

  @Mixin private SiteOptions site = new SiteOptions();

  @Override
  protected Object run(Terminal terminal) throws IOException, InterruptedException {
    if (rate < 1 || rate > MAX_RATE) {
      throw new CommandFailure("--rate must be from 1 to " + MAX_RATE + ".");
    }
    if (site.isElsewhere()) {
      throw new CommandFailure("The demo runs on one machine. For --hosts, see lab bench.");
    }
    if (dryRun && orders == null) {
      throw new CommandFailure("--dry-run needs --orders.");
    }
    var firm = new Firm(1, Firm.Size.SMALL, seed);
    OrderBook book = new GeneratedOrders(firm, GENERATED_ORDERS);
    if (orders != null) {
      var real = new RealOrders(firm, OrdersFile.read(orders));
      terminal.say(real.contents().sentence());
      if (dryRun) {
        return real.contents();
      }
      book = real;
    }
    var night = new BadNight(firm, book, MISPRICED_SHARE, TARIFF_READERS);
    var workload = new NightWorkload(firm, night, ORDINARY_ACTIONS, Span.nowMicros());
    try (var trial = new Trial(Layout.tidewell(Shape.COMPACT, null), site, workload, terminal)) {
      var story = new Story(trial, night, workload.sinceMicros(), terminal);
      Figures figures = story.tell(rate, plant).put("seed", seed);
      if (keep) {
        story.leaveRunning();
      }
      return figures;
    }
  }
}

package dev.unpick.cli.transfer;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.Erasures;
import dev.unpick.model.api.Sum;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.view.DroppedCorrection;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.ErasureCheck;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick erase}. */
@Command(
    name = "erase",
    description = "Delete some keys' rows for good, and hide their history until it expires.",
    footer = {
      "",
      "  unpick erase customers,billing c17 c94 --reason 'Ticket 4411'",
      "  unpick erase db.customers --file leavers.csv --key id --reason 'Ticket 4412'"
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class EraseCommand extends ConnectedCommand {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Parameters(
      index = "0",
      paramLabel = "PLACES",
      description = "Services, or an attached database's tables as DB.TABLE, with commas between.")
  private String places;

  @Parameters(index = "1..*", paramLabel = "KEY", description = "Each goes with all rows under it.")
  private List<String> named = new ArrayList<>();

  @Mixin private KeyFile file = new KeyFile();
  @Mixin private ReasonOption reason = new ReasonOption();

  @Option(
      names = "--check",
      description = "Only print the keys as they were read, and what is unfinished.")
  private boolean checkOnly;

  record Checked(
      List<String> places, List<String> keys, String reason, List<DroppedCorrection> dropped) {}

  record Shown(Erasure erasure) implements Judged {
    @Override
    public int exitCode() {
      return erasure.state() == Erasure.State.ERASING || !erasure.refused().isEmpty()
          ? NEEDS_ATTENTION
          : 0;
    }
  }

  @Override
  protected Object run(Terminal terminal, Connection connection)
      throws IOException, InterruptedException {
    var keys = new LinkedHashSet<>(named);
    keys.addAll(file.read());
    if (keys.isEmpty()) {
      throw new CommandFailure("Name the keys, or give --file");
    }
    var order =
        new Erasures.Erase(List.of(places.split(",", -1)), List.copyOf(keys), reason.text());
    ErasureCheck check = await(connection.operator().checkErasure(order));
    warnOfDropped(terminal, check.dropped());
    if (!check.unavailable().isEmpty()) {
      terminal.warn(
          "More may be dropped in %s, which did not answer."
              .formatted(Words.some(check.unavailable())));
    }
    warnOfWhatIsOwed(terminal, connection.inspector().backlogs());
    if (checkOnly) {
      keys.forEach(terminal::say);
      return new Checked(order.places(), order.keys(), order.reason(), check.dropped());
    }
    Erasure erasure = await(connection.operator().erase(order));
    List<DroppedCorrection> dropped = erasure.dropped();
    Set<String> shown =
        check.dropped().stream().map(DroppedCorrection::effect).collect(Collectors.toSet());
    warnOfDropped(terminal, dropped.stream().filter(it -> !shown.contains(it.effect())).toList());
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (erasure.state() == Erasure.State.ERASING && System.nanoTime() - deadline < 0) {
      terminal.progress(
          "Erasure %d waits for %s".formatted(erasure.id(), Words.some(erasure.waitingFor())));
      Thread.sleep(POLL);
      erasure = one(erasure.id(), await(connection.operator().erasures(erasure.id() + 1, 1)));
    }
    return show(terminal, erasure.dropping(dropped));
  }

  private static void warnOfDropped(Terminal terminal, List<DroppedCorrection> dropped) {
    if (dropped.isEmpty()) {
      return;
    }
    var table = new TextTable("Key", "owed by", "kind", "sum", "effect");
    for (DroppedCorrection each : dropped) {
      table.add(
          Objects.requireNonNullElse(each.key(), ""),
          each.repair() == 0 ? "a decision" : "repair " + each.repair(),
          each.service() + "." + each.kind(),
          netText(each.money()),
          each.effect());
    }
    String total = netText(Sum.byName(dropped.stream().map(DroppedCorrection::money)));
    terminal.warn(
        "This erasure drops %s%s. Let them go out first, or settle them by hand:%n%s"
            .formatted(
                Words.count(dropped.size(), "correction"),
                total.isEmpty() ? "" : ", of " + total + " net",
                table));
  }

  private static String netText(Map<String, Sum> money) {
    return money.entrySet().stream()
        .map(it -> it.getKey() + " " + it.getValue().net().toPlainString())
        .collect(Collectors.joining(" and "));
  }

  private static void warnOfWhatIsOwed(Terminal terminal, Backlogs backlogs) {
    var open = new ArrayList<String>();
    backlogs.repairs().stream()
        .filter(it -> it.waitsFor() != Backlogs.Wait.ANSWER)
        .map(it -> "repair " + it.id())
        .distinct()
        .forEach(open::add);
    long decisions = backlogs.partitions().stream().mapToLong(it -> it.decisions().count()).sum();
    if (decisions > 0) {
      open.add(Words.count(decisions, "decision"));
    }
    if (!open.isEmpty()) {
      terminal.warn(
          "Unfinished: %s. A refund or correction that is still due to an erased key is never sent. `unpick repair cost ID` then shows its money as left undone."
              .formatted(Words.some(open)));
    }
  }

  private static Erasure one(long id, Erasures.Listing listing) {
    return listing.erasures().stream()
        .filter(it -> it.id() == id)
        .findFirst()
        .orElseThrow(() -> new CommandFailure("There is no erasure " + id));
  }

  private static Shown show(Terminal terminal, Erasure erasure) {
    terminal.say(
        "Erasure %d of %s in %s: %s deleted."
            .formatted(
                erasure.id(),
                Words.count(erasure.keys(), "key"),
                String.join(", ", erasure.places()),
                Words.count(erasure.rows(), "row")));
    if (erasure.rowless() > 0) {
      terminal.say(
          "A key had no row in a place %s. If you expected one, check its spelling."
              .formatted(Words.count(erasure.rowless(), "time")));
    }
    erasure.refused().forEach(terminal::say);
    if (erasure.state() == Erasure.State.ERASING) {
      terminal.say(
          "It still waits for %s, and goes on by itself. See: unpick erasures %d"
              .formatted(Words.some(erasure.waitingFor()), erasure.id()));
    }
    terminal.say(
        (erasure.state() == Erasure.State.GONE
                ? "The last byte has been gone since "
                : "The last byte leaves the nodes and the backup by ")
            + Words.time(erasure.goneMicros())
            + (erasure.heldBy() == null
                ? "."
                : ", or later while history is needed by " + erasure.heldBy() + "."));
    terminal.say("Not reached:");
    erasure.unreached().forEach(it -> terminal.say("  " + it));
    return new Shown(erasure);
  }

  /** {@code unpick erasures}. */
  @Command(name = "erasures", description = "List the erasures, newest first, or show one.")
  public static final class ListAll extends ConnectedCommand {
    private static final int PAGE = 1000;

    @Parameters(arity = "0..1", paramLabel = "ID", description = "The erasure.")
    private @Nullable Long id;

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      if (id != null) {
        return show(terminal, one(id, await(connection.operator().erasures(id + 1, 1))));
      }
      var all = new ArrayList<Erasure>();
      for (long before = Long.MAX_VALUE; before > 1; ) {
        all.addAll(await(connection.operator().erasures(before, PAGE)).erasures());
        before = all.isEmpty() ? 0 : all.getLast().id();
      }
      var table =
          new TextTable(
              "Erasure",
              "ordered",
              "by",
              "in",
              "keys",
              "rows",
              "state",
              "last byte gone",
              "reason");
      for (Erasure each : all) {
        table.add(
            each.id(),
            Words.time(each.orderedMicros()),
            each.principal(),
            String.join(",", each.places()),
            each.keys(),
            each.rows(),
            each.state() + (each.refused().isEmpty() ? "" : " in part"),
            Words.time(each.goneMicros()),
            Words.shorten(each.reason()));
      }
      terminal.say(table.isEmpty() ? "There are none." : table.toString());
      return new Erasures.Listing(all);
    }
  }
}

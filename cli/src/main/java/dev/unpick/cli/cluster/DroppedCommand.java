package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.model.ActionId;
import dev.unpick.model.view.Inspector;
import dev.unpick.node.replica.DroppedActions;
import dev.unpick.node.replica.KeptReplica;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick replica dropped}. */
@Command(
    name = "dropped",
    description =
        "List the actions, orders and outside effects that only a fork's losing side has.")
final class DroppedCommand extends ConnectedCommand {
  @Parameters(paramLabel = "FOLDER", description = "A group-N.kept-1 on this machine.")
  private Path folder = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "A new file, for one line of JSON for each.")
  private Path out = Path.of("");

  record Counts(long actions, long effects, long orders) {}

  @Override
  protected Counts run(Terminal terminal, Connection connection) throws IOException {
    var actions = new LongAdder();
    var effects = new LongAdder();
    var orders = new LongAdder();
    try (var kept = new KeptReplica(folder)) {
      var dropped =
          new DroppedActions(
              kept.group(),
              kept,
              at -> has(connection.inspector(), new ActionId(kept.group(), at)));
      try (Writer file = Files.newBufferedWriter(out, StandardOpenOption.CREATE_NEW)) {
        dropped.forEach(
            line -> {
              write(file, line, actions);
              effects.add(line.effects().size());
            });
        var repairs = new DroppedRepairs(kept, connection, dropped.lastShared());
        repairs.forEachOrder(line -> write(file, line, orders));
        repairs.forEachEffect(line -> write(file, line, effects));
      }
    }
    terminal.say(
        "%s has %s and %s, with %s that may have left."
            .formatted(
                out,
                Words.count(actions.sum(), "action"),
                Words.count(orders.sum(), "order"),
                Words.count(effects.sum(), "outside effect")));
    return new Counts(actions.sum(), effects.sum(), orders.sum());
  }

  private static void write(Writer file, Object line, LongAdder count) {
    DroppedActions.write(file, line);
    count.increment();
  }

  private static boolean has(Inspector cluster, ActionId action) {
    return DroppedRepairs.find(() -> cluster.action(action)).isPresent();
  }
}

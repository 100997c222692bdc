package dev.unpick.cli.cluster;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Inspector;
import dev.unpick.node.replica.KeptReplica;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick replica dropped}. */
@Command(
    name = "dropped",
    description =
        "List the actions, orders and outside effects that only a fork's losing side has.")
final class DroppedCommand extends ConnectedCommand {
  private static final int PAGE = 256;

  @Parameters(paramLabel = "FOLDER", description = "A group-N.kept-1 on this machine.")
  private Path folder = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "A new file, for one line of JSON for each.")
  private Path out = Path.of("");

  record Line(
      ActionId id,
      String at,
      @Nullable String principal,
      @Nullable String idempotencyKey,
      String handler,
      String key,
      String input,
      List<Run.Effect> effects) {}

  record Counts(long actions, long effects, long orders) {}

  @Override
  protected Counts run(Terminal terminal, Connection connection) throws IOException {
    var actions = new LongAdder();
    var effects = new LongAdder();
    var orders = new LongAdder();
    try (var kept = new KeptReplica(folder)) {
      long after = lastShared(kept, connection.inspector());
      try (Writer file = Files.newBufferedWriter(out, StandardOpenOption.CREATE_NEW)) {
        List<Action> page = kept.actionsAfter(after, PAGE);
        while (!page.isEmpty()) {
          for (Action action : page) {
            if (action.run().isDone() && !action.handler().equals(Action.CITE)) {
              write(file, lineOf(kept.group(), action), actions);
              effects.add(action.run().effects().size());
            }
          }
          page = kept.actionsAfter(page.getLast().position().clock(), PAGE);
        }
        var repairs = new DroppedRepairs(kept, connection);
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
    try {
      file.write(Json.escapeSurrogates(Json.write(line)) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    count.increment();
  }

  /**
   * The clock value up to which both histories agree. The search goes back from the end, since the
   * cluster also lacks the actions that have expired.
   */
  private static long lastShared(KeptReplica kept, Inspector cluster) {
    long end = firstWhere(-1, Long.MAX_VALUE / 2, clock -> kept.actionsAfter(clock, 1).isEmpty());
    LongPredicate lacksNext =
        clock ->
            kept.actionsAfter(clock, 1).stream()
                .noneMatch(it -> has(cluster, new ActionId(kept.group(), it.position())));
    long back = 1;
    while (back <= end && lacksNext.test(end - back)) {
      back *= 2;
    }
    return firstWhere(Math.max(-1, end - back), end, lacksNext);
  }

  /** The test fails at the one value, holds at the other, and changes once between them. */
  private static long firstWhere(long fails, long holds, LongPredicate test) {
    long low = fails;
    long high = holds;
    while (high - low > 1) {
      long middle = low + (high - low) / 2;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }

  private static boolean has(Inspector cluster, ActionId action) {
    return DroppedRepairs.find(() -> cluster.action(action)).isPresent();
  }

  private static Line lineOf(int group, Action action) {
    Origin.Request request = action.origin() instanceof Origin.Request it ? it : null;
    return new Line(
        new ActionId(group, action.position()),
        Instant.EPOCH.plus(action.wallMicros(), ChronoUnit.MICROS).toString(),
        request == null ? null : request.principal(),
        request == null ? null : request.idempotencyKey(),
        action.handler(),
        action.key(),
        action.run().input(),
        action.run().effects());
  }
}

package dev.unpick.node.replica;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The actions that one history of a group has, and another lacks. */
public final class DroppedActions {
  private static final int PAGE = 256;

  /** A replica's actions, committed or not. */
  public interface Source {
    /** Oldest first. Only the last page is empty. */
    List<Action> actionsAfter(long clock, int limit);
  }

  /** What an operator needs to have one repeated. */
  public record Line(
      ActionId id,
      String at,
      @Nullable String principal,
      @Nullable String idempotencyKey,
      String handler,
      String key,
      String input,
      List<Run.Effect> effects) {}

  private final int group;
  private final Source own;
  private final long lastShared;

  /** The search goes back from the end, since the other may lack actions that have expired. */
  public DroppedActions(int group, Source own, Predicate<Position> otherHas) {
    this.group = group;
    this.own = own;
    long end = firstWhere(-1, Long.MAX_VALUE / 2, clock -> own.actionsAfter(clock, 1).isEmpty());
    LongPredicate lacksNext =
        clock -> own.actionsAfter(clock, 1).stream().map(Action::position).noneMatch(otherHas);
    long back = 1;
    while (back <= end && lacksNext.test(end - back)) {
      back *= 2;
    }
    lastShared = firstWhere(Math.max(-1, end - back), end, lacksNext);
  }

  /** The clock value up to which both histories agree. */
  public long lastShared() {
    return lastShared;
  }

  public void forEach(Consumer<Line> visitor) {
    List<Action> page = own.actionsAfter(lastShared, PAGE);
    while (!page.isEmpty()) {
      page.stream()
          .filter(action -> action.run().isDone() && !action.handler().equals(Action.CITE))
          .map(this::lineOf)
          .forEach(visitor);
      page = own.actionsAfter(page.getLast().position().clock(), PAGE);
    }
  }

  /** Writes one line of JSON. */
  public static void write(Writer file, Object line) {
    try {
      file.write(Json.escapeSurrogates(Json.write(line)) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

  private Line lineOf(Action action) {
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

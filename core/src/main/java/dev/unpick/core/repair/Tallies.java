package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The running counts behind a {@link Tally}. */
final class Tallies {
  private static final Tally.Actions NO_ACTIONS = new Tally.Actions(0, 0, 0);
  private static final Tally.Outside NO_EFFECTS = new Tally.Outside(0, 0, 0, 0);

  private final Register<Tally> stored;
  private final Map<String, Tally.Actions> actions;
  private final Map<String, Tally.Outside> outside;
  private final Map<Integer, Long> messages;
  private long executions;
  private long published;
  private long wouldSucceed;

  Tallies(Staging staging, int space) {
    stored = staging.register(space, 't', ControlCodec.TALLY, Tally.EMPTY);
    Tally tally = stored.get();
    actions = new HashMap<>(tally.actions());
    outside = new TreeMap<>(tally.outside());
    messages = new TreeMap<>(tally.messages());
    executions = tally.executions();
    published = tally.published();
    wouldSucceed = tally.wouldSucceed();
  }

  /** Adds a draft, with a sign of 1, or takes it out again, with -1. */
  void count(String handler, Finding.@Nullable Counted draft, int sign) {
    if (draft == null) {
      return;
    }
    Status status = draft.status();
    Tally.Actions old = actions.getOrDefault(handler, NO_ACTIONS);
    actions.put(
        handler,
        new Tally.Actions(
            old.undone() + (status == Status.UNDONE ? sign : 0),
            old.reExecuted() + (status == Status.RE_EXECUTED ? sign : 0),
            old.awaitingDecision() + (status == Status.AWAITING_DECISION ? sign : 0)));
    wouldSucceed += draft.wouldSucceed() ? sign : 0;
  }

  void count(Forecasts.Forecast forecast, int sign) {
    Tally.Outside sum = outside.getOrDefault(forecast.kind(), NO_EFFECTS);
    Tally.Outside fate = forecast.fate();
    outside.put(
        forecast.kind(),
        new Tally.Outside(
            sum.dropped() + sign * fate.dropped(),
            sum.sent() + sign * fate.sent(),
            sum.compensated() + sign * fate.compensated(),
            sum.awaitingDecision() + sign * fate.awaitingDecision()));
  }

  void countMessage(int to) {
    messages.merge(to, 1L, Long::sum);
  }

  void countExecutions(long count) {
    executions += count;
  }

  void countPublished() {
    published++;
  }

  /** The counts as of the last {@link #flush}. */
  Tally get() {
    return stored.get();
  }

  void flush() {
    actions.values().removeIf(count -> count.total() == 0);
    var tally =
        new Tally(
            new TreeMap<>(actions),
            new TreeMap<>(outside),
            new TreeMap<>(messages),
            executions,
            published,
            wouldSucceed);
    if (!tally.equals(stored.get())) {
      stored.set(tally);
    }
  }
}

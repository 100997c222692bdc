package dev.unpick.core.repair;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Digests;
import dev.unpick.core.replay.Visits;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.api.Sum;
import dev.unpick.model.api.Tally;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The running counts behind a {@link Tally}. */
final class Tallies {
  private static final Tally.Outside NO_EFFECTS = new Tally.Outside(0, 0, 0, 0);

  private final Register<Tally> stored;
  private final Map<String, Tally.Actions> actions;
  private final Map<String, Tally.Outside> outside;
  private final Map<Integer, Long> messages;
  private final Map<String, Sum> money;
  private final Map<String, Sum> counters;
  private long executions;
  private long published;
  private long wouldSucceed;
  private long relapses;
  private final Register<Digests> storedDigests;
  private Digests digests;

  Tallies(Staging staging, int space) {
    stored = staging.register(space, Tables.Epoch.TALLIES, ControlCodec.TALLY, Tally.EMPTY);
    Tally tally = stored.get();
    actions = new HashMap<>(tally.actions());
    outside = new TreeMap<>(tally.outside());
    messages = new TreeMap<>(tally.messages());
    money = new HashMap<>(tally.money());
    counters = new HashMap<>(tally.counters());
    executions = tally.executions();
    published = tally.published();
    wouldSucceed = tally.wouldSucceed();
    relapses = tally.relapses();
    storedDigests = staging.register(space, Tables.Epoch.DIGESTS, Digests.CODEC, Digests.NONE);
    digests = storedDigests.get();
  }

  void count(String handler, Visits.Counts more) {
    Tally.Actions old = actions.getOrDefault(handler, Tally.Actions.NONE);
    // An earlier release counted a kept draft as re-executed.
    long kept = Math.max(more.kept, -old.kept());
    long reExecuted = more.reExecuted + more.kept - kept;
    actions.put(
        handler, old.plus(new Tally.Actions(more.undone, reExecuted, more.awaitingDecision, kept)));
    wouldSucceed += more.wouldSucceed;
    relapses += more.relapses;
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

  void countMoney(String currency, Sum more) {
    money.merge(currency, more, Sum::plus);
  }

  void countMove(String field, Sum more) {
    counters.merge(field, more, Sum::plus);
  }

  void countMessage(int to) {
    messages.merge(to, 1L, Long::sum);
  }

  void countExecutions(long count) {
    executions += count;
  }

  /** Call it before anything is drafted. */
  void compareThrough(long clock) {
    digests = Digests.comparedThrough(clock);
  }

  void countChange(Position action, long hash) {
    digests = digests.plus(action.clock(), hash);
  }

  /** Returns whether that is news. */
  boolean draftedBefore(Position position) {
    Digests before = digests;
    digests = digests.draftedBefore(position.clock());
    return !digests.equals(before);
  }

  void countPublished() {
    published++;
  }

  /** The counts as of the last {@link #flush}. */
  Tally get() {
    return stored.get();
  }

  Digests digests() {
    return storedDigests.get();
  }

  void flush() {
    if (!digests.equals(storedDigests.get())) {
      storedDigests.set(digests);
    }
    actions.values().removeIf(count -> count.total() == 0);
    var tally =
        new Tally(
            new TreeMap<>(actions),
            new TreeMap<>(outside),
            new TreeMap<>(messages),
            executions,
            published,
            wouldSucceed,
            relapses,
            Sum.byName(Stream.of(money)),
            Sum.byName(Stream.of(counters)));
    if (!tally.equals(stored.get())) {
      stored.set(tally);
    }
  }
}

package dev.unpick.lab.bench;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Revokes an agent and times what follows, as the operator's client sees it: each figure includes
 * the poll that learned of it.
 */
public final class RepairClock {
  /** A repair that shows no change for this long has hung, unless only providers are left. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** The repair as it was first seen in a second since the order. */
  record Second(long second, long drafted, long published, List<RepairView.Holdup> holdingUp) {}

  private static final int HOLDUPS_KEPT = 5;

  private final List<Second> series = new ArrayList<>();
  private final Operator operator;
  private final Terminal terminal;
  private final long startMicros;
  private volatile RepairView view;
  private Duration limit = Duration.ofHours(1);
  private Duration poll = Duration.ofMillis(20);
  private long blockedMicros;
  private long doneMicros;
  private long settledMicros;

  RepairClock(Operator operator, Terminal terminal, long sinceMicros, boolean apply) {
    this(operator, terminal, Firm.PRICING_AGENT, sinceMicros, apply);
  }

  RepairClock(Operator operator, Terminal terminal, String agent, long sinceMicros, boolean apply) {
    this.operator = operator;
    this.terminal = terminal;
    String since = Instant.EPOCH.plus(sinceMicros, ChronoUnit.MICROS).toString();
    var target = new Orders.Target(agent, since, null);
    var order = new Orders.Revoke(List.of(target), "It wrote wrong prices all night", apply);
    this.startMicros = Span.nowMicros();
    this.view = UnpickClient.await(operator.revoke(order));
  }

  /** Sets how long after the revocation waiting ends in a failure. */
  RepairClock givingUpAfter(Duration duration) {
    limit = duration;
    return this;
  }

  RepairClock pollingEvery(Duration duration) {
    poll = duration;
    return this;
  }

  public RepairView view() {
    return view;
  }

  /** Polls until the goal holds. */
  public RepairView await(Predicate<RepairView> goal) {
    long lastChange = Span.nowMicros();
    for (note(); !goal.test(view); note()) {
      LockSupport.parkNanos(poll.toNanos());
      RepairView next = UnpickClient.await(operator.show(view.id()));
      if (!next.equals(view)) {
        lastChange = Span.nowMicros();
      } else if (!isDone(view) && Span.since(lastChange).seconds() > PATIENCE.toSeconds()) {
        throw new CommandFailure("The repair has stopped moving: " + RepairText.progress(view));
      }
      view = next;
      if (Span.since(startMicros).seconds() > limit.toSeconds()) {
        throw new CommandFailure(
            "Gave up after %s s: %s, after %s and %s"
                .formatted(
                    limit.toSeconds(),
                    RepairText.progress(view),
                    Words.count(RepairText.sum(view, Tally::executions), "execution"),
                    Words.count(view.fences(), "fence")));
      }
      terminal.progress(RepairText.progress(view));
    }
    return view;
  }

  public static boolean isDone(RepairView repair) {
    return repair.state() == RepairView.State.DONE;
  }

  public Span untilBlocked() {
    return new Span(startMicros, blockedMicros);
  }

  public Span untilDone() {
    return new Span(startMicros, doneMicros);
  }

  public Span untilDrained() {
    return new Span(startMicros, settledMicros);
  }

  List<Second> series() {
    return List.copyOf(series);
  }

  private void note() {
    long now = Span.nowMicros();
    long second = (now - startMicros) / 1_000_000;
    if (doneMicros == 0 && (series.isEmpty() || series.getLast().second() < second)) {
      series.add(
          new Second(
              second,
              RepairText.sum(view, Tally::actionCount),
              RepairText.sum(view, Tally::published),
              view.holdingUp().stream().limit(HOLDUPS_KEPT).toList()));
    }
    if (blockedMicros == 0 && view.blockedMicros() != 0) {
      blockedMicros = now;
    }
    if (doneMicros == 0 && isDone(view)) {
      doneMicros = now;
    }
    if (settledMicros == 0 && view.settled()) {
      settledMicros = now;
    }
  }
}

package dev.unpick.core.repair;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Postings;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.core.upgrade.EarlierAdds;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each add that an epoch takes back with one later request that added its exact opposite.
 * Such a request may have been a fix by hand, so it counts as having read its counters.
 *
 * <p>An add that is taken back is a debt, and each such request pays one if any is open before it.
 * Requests are found by their amounts, so a counter's other adds cost nothing.
 */
final class HandFixes {
  private static final long PAIRED = 1;
  private static final long OUTDATED = 2;

  private final Parts parts;
  private final History history;
  private final OpenKeys keys;
  private final RepairQueue queue;
  private final EarlierAdds earlier;
  private final Register<Boolean> hasDebts;

  /** Listed under the term of the requests that pay them, like the payments. */
  private final Timelines<Long, Boolean> debts;

  /** With the number of debts that each leaves open. */
  private final Timelines<Long, Long> payments;

  /** The requests that are paired, and those whose pairing has to be worked out again. */
  private final Timelines<Boolean, Boolean> requests;

  private final Map<Position, Trigger.Read> pairings = new ConcurrentHashMap<>();

  HandFixes(Parts parts, int space, OpenKeys keys, RepairQueue queue) {
    this.parts = parts;
    this.keys = keys;
    this.queue = queue;
    history = parts.history();
    Staging staging = parts.staging();
    earlier = new EarlierAdds(parts, space, this::book);
    hasDebts = staging.register(space, '7', Epoch.FLAG, false);
    debts = new Timelines<>(staging, space, '8', Encoder::fixed, Timelines.NO_VALUE);
    payments = new Timelines<>(staging, space, '3', Encoder::fixed, Codec.NUMBER);
    requests = new Timelines<>(staging, space, '4', Encoder::flag, Timelines.NO_VALUE);
    for (var at = next(Position.START, PAIRED); !at.equals(Position.END); at = next(at, PAIRED)) {
      Action request = request(at);
      share(at, request == null ? null : cause(request));
    }
  }

  /** For jobs. A request whose pairing changes is queued, so one that saw the old is corrected. */
  Map<Position, Trigger.Read> pairings() {
    return pairings;
  }

  void take(Finding.TakenBack found) {
    earlier.take(found);
  }

  private void book(Finding.TakenBack found) {
    if (!hasDebts.get()) {
      hasDebts.set(true);
    }
    for (Add add : found.adds()) {
      Add fix = add.opposite();
      if (found.cancelled()) {
        debts.put(Terms.requested(fix), found.position(), Terms.PRESENT, true);
      } else {
        debts.remove(Terms.requested(fix), found.position());
      }
      outdateNext(fix, found.position());
    }
  }

  /** A live action has been committed. An idle partition has published all that it could meet. */
  void ran(Action action, BooleanSupplier active) {
    List<Add> adds = hasDebts.get() ? Add.requested(action.origin(), action.run()) : List.of();
    if (adds.stream().anyMatch(add -> !debts.isEmpty(Terms.requested(add)))
        && pair(action)
        && active.getAsBoolean()) {
      queue.add(action.key(), action.position(), Visit.PLAIN);
    }
  }

  /** No pairing before this will change. */
  Position lowMark() {
    return Position.min(earlier.lowMark(), firstOutdated());
  }

  private Position firstOutdated() {
    return next(Position.START, OUTDATED);
  }

  /**
   * Pairs some requests, and says if it did. Debts may still come until drafting has reached one.
   */
  boolean work(int limit, Position draftedBefore) {
    if (earlier.work(limit)) {
      return true;
    }
    if (firstOutdated().equals(Position.END) || draftedBefore.isBefore(firstOutdated())) {
      return false;
    }
    for (int done = 0; done < limit && !firstOutdated().equals(Position.END); done++) {
      Position position = firstOutdated();
      Action request = request(position);
      if (request == null) {
        requests.remove(true, position);
      } else if (pair(request)) {
        OpenKey key = keys.open(request.key());
        key.indexed(position, parts.staging().openBatch());
        queue.add(key, position, Visit.PLAIN, false);
      }
    }
    return true;
  }

  /** Lets a request pay what is open before it, and returns whether its pairing has changed. */
  private boolean pair(Action request) {
    Position position = request.position();
    List<Add> adds = Add.requested(request.origin(), request.run());
    adds.forEach(add -> pay(add, position));
    Trigger.Read cause = cause(request);
    if (cause != null) {
      requests.put(true, position, PAIRED, true);
      var counters = adds.stream().map(add -> add.read(Cells.EMPTY)).toList();
      Run reader =
          request.run().withReads("", new Reads(counters, List.of(), List.of(), List.of()));
      history.index(position, Postings.added(request, reader, _ -> Value.Missing.ABSENT));
    } else if (requests.get(true, position) != null) {
      requests.remove(true, position);
    }
    return share(position, cause);
  }

  private boolean share(Position position, Trigger.@Nullable Read cause) {
    Trigger.Read old = cause == null ? pairings.remove(position) : pairings.put(position, cause);
    return !Objects.equals(old, cause);
  }

  private void pay(Add add, Position position) {
    long term = Terms.requested(add);
    long open = openBefore(add, position);
    if (Math.max(0, open - 1) != leftOpen(term, position)) {
      outdateNext(add, position);
    }
    if (open > 0) {
      payments.put(term, position, Terms.PRESENT, open - 1);
    } else if (payments.get(term, position) != null) {
      payments.remove(term, position);
    }
  }

  /** The change behind a debt that a request pays, or null if it pays none. */
  private Trigger.@Nullable Read cause(Action request) {
    for (Add add : Add.requested(request.origin(), request.run())) {
      long term = Terms.requested(add);
      var debt = debts.previous(term, request.position(), Terms.PRESENT);
      if (debt != null && payments.get(term, request.position()) != null) {
        return new Trigger.Read(parts.id(), add.row(), add.cell(), debt.position().successor());
      }
    }
    return null;
  }

  private long openBefore(Add add, Position position) {
    long term = Terms.requested(add);
    if (debts.previous(term, position, Terms.PRESENT) == null) {
      return 0;
    }
    Position previous = find(add, position, at -> history.previous(term, Terms.PRESENT, at));
    long open = previous == null ? 0 : leftOpen(term, previous);
    // A request pays by its first run, and may itself owe the same amount by a later one.
    var debt = debts.ceiling(term, previous == null ? Position.START : previous, Terms.PRESENT);
    for (; debt != null && debt.position().isBefore(position); open++) {
      debt = debts.next(term, debt.position(), Terms.PRESENT);
    }
    return open;
  }

  private long leftOpen(long term, Position position) {
    var payment = payments.get(term, position);
    return payment == null ? 0 : payment.value();
  }

  private void outdateNext(Add add, Position after) {
    Position next = find(add, after, at -> history.next(Terms.requested(add), Terms.PRESENT, at));
    if (next != null) {
      requests.put(true, next, OUTDATED | (pairings.containsKey(next) ? PAIRED : 0), true);
    }
  }

  /** The nearest request that made an add, going one way through the index's hints. */
  private @Nullable Position find(
      Add add, Position from, Function<Position, @Nullable Position> step) {
    for (Position at = step.apply(from); at != null; at = step.apply(at)) {
      Action request = request(at);
      if (request != null && Add.requested(request.origin(), request.run()).contains(add)) {
        return at;
      }
    }
    return null;
  }

  private @Nullable Action request(Position position) {
    Revised stored = history.get(position);
    return stored == null ? null : stored.action();
  }

  private Position next(Position after, long mask) {
    var item = hasDebts.get() ? requests.next(true, after, mask) : null;
    return item == null ? Position.END : item.position();
  }
}

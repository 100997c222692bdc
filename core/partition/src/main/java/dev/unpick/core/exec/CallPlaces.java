package dev.unpick.core.exec;

import dev.unpick.model.Position;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The places that one action's calls have had, and those that a new run's calls get.
 *
 * <p>The calls to one key must run in the order in which the run makes them, each new one right
 * after the live call before it. A call that was sent live has that place if this rule allows. All
 * the others are numbered in the run's order, whatever their keys, so that no earlier run decides
 * which of two goes first.
 */
public final class CallPlaces {
  private final Position parent;

  /** By identity, the places under this parent, the latest first. */
  private final Map<Long, List<Call>> places = new HashMap<>();

  /** By identity, the last place, also under the same parent at another position. */
  private final Map<Long, Call.Place> latest = new HashMap<>();

  public CallPlaces(Position parent) {
    this.parent = parent;
  }

  /** Adds the next of the runs that the action has had, here or at another position. */
  public CallPlaces add(Position position, Run run) {
    for (Call call : run.calls()) {
      long identity = call.identity();
      latest.put(identity, new Call.Place(position, call.index(), call.after()));
      if (position.equals(parent)) {
        List<Call> known = places.computeIfAbsent(identity, _ -> new ArrayList<>(1));
        if (!known.removeIf(each -> each.index() == call.index() && each.after() == call.after())) {
          // Release 0.3.0 moved calls without linking them, so only their last place is theirs.
          known.removeIf(each -> call.former() == null && !each.wasSentLive());
        }
        known.addFirst(call);
      }
    }
    return this;
  }

  /** The run, with each of its calls in its place. */
  public Run place(Run run) {
    var calls = new ArrayList<>(run.calls());
    var lastLive = new HashMap<List<String>, Integer>();
    var others = new ArrayList<CallNumbers.Wish>();
    for (int at = 0; at < calls.size(); at++) {
      Call call = calls.get(at);
      List<String> lane = List.of(call.service(), call.key());
      int after = lastLive.getOrDefault(lane, Call.FIRST);
      Call live = known(call, it -> it.wasSentLive() && it.index() > after);
      if (live != null) {
        lastLive.put(lane, live.index());
        calls.set(at, live);
      } else {
        Call last = known(call, it -> it.after() == after);
        others.add(new CallNumbers.Wish(at, last == null ? CallNumbers.NONE : last.index()));
        calls.set(at, call.placed(0, after, null));
      }
    }
    int[] numbers = CallNumbers.of(others);
    for (int each = 0; each < numbers.length; each++) {
      int at = others.get(each).turn();
      calls.set(at, numbered(calls.get(at), numbers[each]));
    }
    return run.withCalls(calls);
  }

  private Call numbered(Call call, int index) {
    Call known = known(call, it -> it.after() == call.after() && it.index() == index);
    return known != null ? known : call.placed(index, call.after(), latest.get(call.identity()));
  }

  /** The call in the latest of its places that fits, if any does. */
  private @Nullable Call known(Call call, Predicate<Call> fits) {
    for (Call place : places.getOrDefault(call.identity(), List.of())) {
      if (fits.test(place)) {
        return call.placed(place.index(), place.after(), place.former());
      }
    }
    return null;
  }
}

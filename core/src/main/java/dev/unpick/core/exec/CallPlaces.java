package dev.unpick.core.exec;

import dev.unpick.model.Position;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The places that one action's calls have had, and those that a new run's calls get.
 *
 * <p>The calls to one key must run in the order in which the run makes them, each new one right
 * after the live call before it. Within that rule a call takes the first place that it has ever
 * had, so it stays the same action, and one that a repair has moved goes back if that repair is
 * taken back. A call that has no such place gets a new one, with room on both sides for later
 * repairs.
 */
public final class CallPlaces {
  private static final int GAP = 16;

  private final Position parent;

  /** By identity, the places under this parent, in rising order. */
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
        if (known.stream().noneMatch(each -> rank(each) == rank(call))) {
          // Release 0.3.0 moved calls without linking them, so only their last place is theirs.
          known.removeIf(each -> call.former() == null && !each.wasSentLive());
          known.add(call);
          known.sort(Comparator.comparingLong(CallPlaces::rank));
        }
      }
    }
    return this;
  }

  /** The run, with each of its calls in its place. */
  public Run place(Run run) {
    var calls = new ArrayList<>(run.calls());
    var lanes = new HashMap<List<String>, List<Integer>>();
    for (int at = 0; at < calls.size(); at++) {
      Call call = calls.get(at);
      lanes.computeIfAbsent(List.of(call.service(), call.key()), _ -> new ArrayList<>(2)).add(at);
    }
    lanes.values().forEach(lane -> place(calls, lane));
    return run.withCalls(calls);
  }

  private void place(List<Call> calls, List<Integer> lane) {
    long last = 0;
    for (int next = 0; next < lane.size(); ) {
      int end = next;
      Call anchor = null;
      while (end < lane.size() && (anchor = placeAfter(calls.get(lane.get(end)), last)) == null) {
        end++;
      }
      if (anchor != null && end == next) {
        int at = lane.get(next++);
        calls.set(at, calls.get(at).placed(anchor.index(), anchor.after(), anchor.former()));
      } else {
        placeAnew(calls, lane.subList(next, end), last, anchor);
        next = end;
      }
      last = rank(calls.get(lane.get(next - 1)));
    }
  }

  /** Puts calls after a rank, and before another call if there is room. */
  private void placeAnew(
      List<Call> calls, List<Integer> homeless, long last, @Nullable Call before) {
    int after = liveCallOf(last);
    int least = (int) last;
    long room = before != null && before.after() == after ? before.index() - least : 0;
    int index = least - 1;
    for (int count = 1; count <= homeless.size(); count++) {
      int at = homeless.get(count - 1);
      index =
          room >= homeless.size()
              ? least + (int) (count * room / (homeless.size() + 1))
              : Math.max(index + GAP, GAP * (at + 1) - 1);
      Call call = calls.get(at);
      calls.set(at, call.placed(index, after, latest.get(call.identity())));
    }
  }

  private @Nullable Call placeAfter(Call call, long last) {
    for (Call known : places.getOrDefault(call.identity(), List.of())) {
      if (rank(known) > last && (known.wasSentLive() || known.after() == liveCallOf(last))) {
        return known;
      }
    }
    return null;
  }

  /** The index of the live call that a rank is, or follows. */
  private static int liveCallOf(long rank) {
    return (int) (rank >>> Integer.SIZE) - 1;
  }

  /** Orders the places in one lane: each live call, and then those that follow it. */
  private static long rank(Call call) {
    return call.wasSentLive()
        ? (call.index() + 1L) << Integer.SIZE
        : ((call.after() + 1L) << Integer.SIZE) + call.index() + 1;
  }
}

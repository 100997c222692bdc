package dev.unpick.core.history;

import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An add of a first run, which somebody may have meant to put a counter right. */
public record Fix(Add add, Way way) {
  /** Each way is paired by itself, so that everyday traffic of one hides no fix of another. */
  public enum Way {
    REQUEST(1),
    /** A request that takes what it has checked is there, as a sale does. */
    CHECKED_REQUEST(2),
    /** A call that is no such sale. */
    CALL(4);

    public static final long ANY = 7;

    private final long mask;

    Way(long mask) {
      this.mask = mask;
    }

    /** Its mask under {@link Terms#added}. */
    public long mask() {
      return mask;
    }
  }

  private record Counter(RowRef row, int cell) {}

  /** The adds of a client's request or of a call. Those that outside effects make are no fixes. */
  public static List<Add> addsOf(Action action) {
    return switch (action.origin()) {
      case Origin.Request request when request.principal().equals(Caller.EFFECTS.principal()) ->
          List.of();
      case Origin.Request _, Origin.Called _ -> Add.of(action.run());
      case Origin.Result _ -> List.of();
    };
  }

  public static List<Fix> of(Action action) {
    boolean requested = action.origin() instanceof Origin.Request;
    List<Add> adds = addsOf(action);
    if (adds.isEmpty()) {
      return List.of();
    }
    Set<Counter> checked = checked(action.run().reads().guards());
    var fixes = new ArrayList<Fix>(adds.size());
    for (Add add : adds) {
      boolean sale = add.amount() < 0 && checked.contains(new Counter(add.row(), add.cell()));
      if (requested) {
        fixes.add(new Fix(add, sale ? Way.CHECKED_REQUEST : Way.REQUEST));
      } else if (!sale) {
        fixes.add(new Fix(add, Way.CALL));
      }
    }
    return fixes;
  }

  private static Set<Counter> checked(List<Reads.Guard> guards) {
    if (guards.isEmpty()) {
      return Set.of();
    }
    var counters = new HashSet<Counter>();
    for (Reads.Guard guard : guards) {
      if (guard.floor() > 0) {
        counters.add(new Counter(guard.row(), guard.cell()));
      }
    }
    return counters;
  }

  public long term() {
    return Terms.added(add);
  }
}

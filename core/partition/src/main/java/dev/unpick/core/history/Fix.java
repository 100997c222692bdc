package dev.unpick.core.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Caller;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import java.math.BigDecimal;
import java.math.BigInteger;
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
    CHECKED_REQUEST(2);

    public static final long ANY = 3;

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
    List<Add> adds = addsOf(action);
    if (adds.isEmpty() || !(action.origin() instanceof Origin.Request)) {
      return List.of();
    }
    Set<Counter> checked = checked(action.run().reads().guards());
    var fixes = new ArrayList<Fix>(adds.size());
    for (Add add : adds) {
      boolean sale = add.amount() < 0 && checked.contains(new Counter(add.row(), add.cell()));
      fixes.add(new Fix(add, sale ? Way.CHECKED_REQUEST : Way.REQUEST));
    }
    return fixes;
  }

  /** Whether a client's own input has the amount of an add, whatever its sign and its unit. */
  public static boolean wasAskedFor(Action action, Add add) {
    return action.origin() instanceof Origin.Request
        && (action.isReported()
            || has(
                Json.read(action.run().input(), JsonNode.class),
                digits(BigDecimal.valueOf(add.amount()))));
  }

  private static boolean has(JsonNode input, BigInteger digits) {
    return input.isNumber()
        ? digits(input.decimalValue()).equals(digits)
        : input.valueStream().anyMatch(member -> has(member, digits));
  }

  private static BigInteger digits(BigDecimal number) {
    return number.stripTrailingZeros().unscaledValue().abs();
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

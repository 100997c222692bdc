package dev.unpick.model.view;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The money that a plan or a repair is about. Amounts are in whole units of their currency.
 *
 * @param largest the greatest changes in each currency
 * @param counters by field, how far each row's counter moves
 * @param undecidedIsWhole false if more hangs on decisions or results than could be searched
 * @param waiting by currency, the money of its effects that a release would let go
 * @param freed earlier repairs' effects that wait for decisions which a plan ends, and that it does
 *     not change. They leave on their own approvals, unless another decision holds them too
 * @param afterResults the effects, and their present worth, that rest on receivers' answers to
 *     those which a plan changes. Follow-ups may change them, within its limits
 * @param notes what the tables leave out, in sentences
 */
public record RepairCost(
    long repair,
    List<OfKind> kinds,
    List<Item> largest,
    Map<String, Sum> counters,
    boolean undecidedIsWhole,
    Map<String, Sum> waiting,
    RepairView.Total freed,
    RepairView.Total afterResults,
    List<String> notes) {
  private static final int LARGEST = 10;

  /**
   * The outside effects of one kind in one currency.
   *
   * @param changed what is right, less what the receivers held until it was published
   * @param unfinished the part of that which is pending, or awaits a decision
   * @param left the part that a person has left as it is
   * @param undecided what the effects are now worth that the repair's open decisions could change
   */
  public record OfKind(
      String service,
      String kind,
      String currency,
      Sum changed,
      Sum unfinished,
      Sum left,
      Sum undecided) {
    private OfKind plus(OfKind other) {
      return new OfKind(
          service,
          kind,
          currency,
          changed.plus(other.changed),
          unfinished.plus(other.unfinished),
          left.plus(other.left),
          undecided.plus(other.undecided));
    }
  }

  /** One outside effect. */
  public record Item(
      String id,
      String service,
      String kind,
      String reference,
      String currency,
      BigDecimal before,
      BigDecimal after) {
    public BigDecimal change() {
      return after.subtract(before);
    }
  }

  /** One for each kind and currency. */
  public static List<OfKind> addUp(List<OfKind> parts) {
    var sums = new TreeMap<String, OfKind>();
    parts.forEach(
        part ->
            sums.merge(
                String.join(" ", part.service, part.kind, part.currency), part, OfKind::plus));
    return List.copyOf(sums.values());
  }

  public static List<Item> largestOf(List<Item> items) {
    return items.stream()
        .sorted(
            Comparator.comparing((Item item) -> item.change().abs())
                .reversed()
                .thenComparing(Item::id))
        .collect(Collectors.groupingBy(Item::currency, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(all -> all.stream().limit(LARGEST))
        .toList();
  }
}

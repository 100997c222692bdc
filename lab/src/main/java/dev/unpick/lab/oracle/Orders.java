package dev.unpick.lab.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Ruling.Choice;
import dev.unpick.model.history.Selector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What people have ordered about single actions. Of a stop or a reopening it takes only which
 * repair was named, and none of the verdicts that the engine derives from that.
 */
final class Orders {
  private static final class Order {
    final long repair;
    final GivenOrder given;
    final Ruling.Verdict verdict;
    final boolean amendment;

    /** The answers that were given to its action while it was revoked. */
    final List<Order> overruledBy = new ArrayList<>(0);

    boolean revoked;

    Order(long repair, GivenOrder given) {
      this.repair = repair;
      this.given = given;
      verdict = given.verdict();
      amendment = given.amendment();
    }

    boolean answers() {
      return !amendment && !is(Choice.ANSWERED);
    }

    boolean is(Choice choice) {
      return verdict.choice() == choice;
    }

    boolean givesInput() {
      return !verdict.input().isEmpty();
    }

    boolean reruns() {
      return !is(Choice.KEEP) && !is(Choice.UNDO);
    }
  }

  /** The orders that stand about one action, oldest first. */
  static final class Standing {
    private final List<Order> orders;

    private Standing(List<Order> orders) {
      this.orders = orders;
    }

    private int last(Predicate<Order> test) {
      int index = orders.size() - 1;
      while (index >= 0 && !test.test(orders.get(index))) {
        index--;
      }
      return index;
    }

    /** Those before the first whose repair is too late. */
    Standing until(LongPredicate isTooLate) {
      return new Standing(
          orders.stream().takeWhile(order -> !isTooLate.test(order.repair)).toList());
    }

    private int undo() {
      int undo = last(order -> order.is(Choice.UNDO));
      int back =
          last(
              order ->
                  (order.is(Choice.EDIT) && order.amendment)
                      || (order.is(Choice.REPLACE) && order.givesInput())
                      || (order.is(Choice.KEEP) && order.verdict.seen() == 0));
      return undo > back ? undo : -1;
    }

    boolean isCancelled() {
      int answer = last(order -> order.is(Choice.ANSWERED));
      return undo() >= 0 || (answer >= 0 && !orders.get(answer).givesInput());
    }

    /** Whether it is cancelled, and not out of the blue. */
    boolean isUndoneByDecision() {
      return isCancelled() && (undo() < 0 || orders.get(undo()).verdict.seen() == 0);
    }

    boolean isReplaced() {
      int answer = last(order -> order.is(Choice.ANSWERED));
      return last(Order::givesInput) >= Math.max(0, answer);
    }

    String input(String offered) {
      int answer = last(order -> order.is(Choice.ANSWERED));
      String input = answer < 0 ? offered : orders.get(answer).verdict.input();
      for (Order order : orders.subList(answer + 1, orders.size())) {
        if (order.is(Choice.EDIT)) {
          JsonNode changes = Json.read(order.verdict.input(), JsonNode.class);
          input = Json.write(changed(Json.read(input, JsonNode.class), changes));
        } else if (order.is(Choice.REPLACE) && order.givesInput()) {
          input = order.verdict.input();
        }
      }
      return input;
    }

    boolean isLetRun() {
      return last(order -> order.is(Choice.REPLACE) && !order.givesInput()) >= 0;
    }

    /** The clock value whose code a decision lets it run, or 0. */
    long codeClock() {
      int run = last(order -> order.is(Choice.REPLACE) && order.verdict.seen() != 0);
      return run < 0 ? 0 : orders.get(run).verdict.seen();
    }

    boolean keeps(long seen) {
      return last(order -> order.is(Choice.KEEP) && order.verdict.seen() == seen)
          > last(order -> order.reruns() || (order.is(Choice.KEEP) && order.verdict.seen() == 0));
    }

    /**
     * Whether these are just the questions that are kept. An earlier release held only the last.
     */
    boolean keepsJust(List<Long> seen, boolean onlyLast) {
      return seen.stream().allMatch(each -> each == 0 || keeps(each))
          && (onlyLast
              || orders.stream()
                  .filter(order -> order.is(Choice.KEEP) && keeps(order.verdict.seen()))
                  .allMatch(order -> seen.contains(order.verdict.seen())));
    }

    boolean hasInputFrom(long repair) {
      return last(order -> order.givesInput() && order.repair == repair) >= 0;
    }
  }

  private static final Standing NONE = new Standing(List.of());

  private final Map<ActionId, List<Order>> given = new HashMap<>();

  /** By repair, those that are taking its decisions back. */
  private final Map<Long, Set<Long>> takers = new HashMap<>();

  private final Map<Long, Ruling.TakeBack> takeBacks = new HashMap<>();

  /** By take-back, the clock value below which history had expired. */
  private final Map<Long, Long> horizons = new HashMap<>();

  private final Set<Long> withOtherRulings = new HashSet<>();

  private final Moves moves;

  private final RevokedAuthors authors = new RevokedAuthors();
  private final BiPredicate<@Nullable Selector, ActionId> selects;

  /** By repair, those of its orders whose authors are known. */
  private final Map<Long, List<Order>> signed = new LinkedHashMap<>();

  private final Map<Long, Set<Long>> disowned = new HashMap<>();

  private final Map<Long, Set<Long>> shaken = new HashMap<>();

  /** By action and repair, the repairs whose orders that one has ended or brought back. */
  private final Map<ActionId, Map<Long, Set<Long>>> turned = new HashMap<>();

  Orders(Moves moves, BiPredicate<@Nullable Selector, ActionId> selects) {
    this.moves = moves;
    this.selects = selects;
  }

  /** Those that a repair has on its own record, which does not say who gave each. */
  static List<GivenOrder> recordedIn(RepairView repair) {
    var orders = new ArrayList<GivenOrder>();
    long amendments = 0;
    for (Ruling ruling : repair.rulings()) {
      if (ruling instanceof Ruling.Amend page) {
        amendments = page.actions();
      } else if (ruling instanceof Ruling.Verdict verdict) {
        orders.add(new GivenOrder(verdict, amendments-- > 0, List.of(), 0, 0));
      }
    }
    return orders;
  }

  /** Call it for each repair that is done, in the order of publishing. */
  void add(RepairView repair, List<GivenOrder> orders) {
    Map<Order, Boolean> stood = new LinkedHashMap<>();
    signed.values().forEach(some -> some.forEach(order -> stood.put(order, stands(order))));
    var named = new HashSet<String>();
    for (Ruling ruling : repair.rulings()) {
      switch (ruling) {
        case Ruling.TakeBack back -> takeBack(repair, back);
        case Ruling.OnPrincipal ruled -> {
          withOtherRulings.add(repair.id());
          authors.add(repair.id(), ruled);
          if (!(ruled instanceof Ruling.Unblock)) {
            named.add(ruled.principal());
          }
        }
        case Ruling.OnHandler _ -> withOtherRulings.add(repair.id());
        default -> {}
      }
    }
    for (Order order : stood.keySet()) {
      if (!Collections.disjoint(named, order.given.names())
          && order.verdict.action().position().clock() >= repair.expiredBeforeMicros()) {
        order.revoked = isRevoked(order);
      }
    }
    orders.forEach(each -> add(new Order(repair.id(), each)));
    disowned.put(
        repair.id(),
        signed.keySet().stream()
            .filter(other -> disowners(other).contains(repair.id()))
            .collect(Collectors.toSet()));
    for (Order order : stood.keySet()) {
      if (authors.revoking(order.given, _ -> true).contains(repair.id())) {
        shaken.computeIfAbsent(repair.id(), _ -> new HashSet<>()).add(order.repair);
      }
    }
    stood.forEach(
        (order, before) -> {
          if (before != stands(order)) {
            turned
                .computeIfAbsent(moves.nameOf(order.verdict.action()), _ -> new HashMap<>())
                .computeIfAbsent(repair.id(), _ -> new HashSet<>())
                .add(order.repair);
          }
        });
  }

  private void add(Order order) {
    if (Set.of(Choice.RETRY, Choice.TAKE_BACK, Choice.RESTORE, Choice.REVIEW)
        .contains(order.verdict.choice())) {
      return;
    }
    List<Order> all =
        given.computeIfAbsent(moves.nameOf(order.verdict.action()), _ -> new ArrayList<>());
    for (Order earlier : all) {
      if (earlier.revoked && earlier.answers() && order.answers()) {
        earlier.overruledBy.add(order);
      }
    }
    all.add(order);
    if (!order.given.names().isEmpty()) {
      order.revoked = isRevoked(order);
      signed.computeIfAbsent(order.repair, _ -> new ArrayList<>()).add(order);
    }
  }

  private boolean isRevoked(Order order) {
    return !authors
        .revoking(order.given, only -> selects.test(only, order.verdict.action()))
        .isEmpty();
  }

  /** The repairs whose orders about an action one has ended, or brought back. */
  Set<Long> turnedBy(long repair, ActionId action) {
    return turned.getOrDefault(moves.nameOf(action), Map.of()).getOrDefault(repair, Set.of());
  }

  /** The repairs that had nothing but orders which a repair revoked. */
  Set<Long> disownedBy(long repair) {
    return disowned.getOrDefault(repair, Set.of());
  }

  /** The repairs that had any order whose author a repair revoked. */
  Set<Long> shakenBy(long repair) {
    return shaken.getOrDefault(repair, Set.of());
  }

  private List<Long> disowners(long repair) {
    List<Order> orders =
        withOtherRulings.contains(repair) ? List.of() : signed.getOrDefault(repair, List.of());
    var common = new ArrayList<Long>();
    for (int index = 0; index < orders.size(); index++) {
      List<Long> revoking = authors.revoking(orders.get(index).given, Objects::isNull);
      if (index == 0) {
        common.addAll(revoking);
      }
      common.retainAll(revoking);
    }
    return common;
  }

  private void takeBack(RepairView repair, Ruling.TakeBack back) {
    takeBacks.put(repair.id(), back);
    horizons.put(repair.id(), repair.expiredBeforeMicros());
    takers.computeIfAbsent(back.repair(), _ -> new HashSet<>()).add(repair.id());
  }

  private boolean stands(Order order) {
    long clock = order.verdict.action().position().clock();
    if (order.revoked || order.overruledBy.stream().anyMatch(this::stands)) {
      return false;
    }
    return (order.reruns() && !order.amendment)
        || takers.getOrDefault(order.repair, Set.of()).stream()
            .allMatch(
                taker -> takers.containsKey(taker) || clock < horizons.getOrDefault(taker, 0L));
  }

  Standing about(ActionId action) {
    List<Order> all = given.isEmpty() ? null : given.get(moves.nameOf(action));
    return all == null ? NONE : new Standing(all.stream().filter(this::stands).toList());
  }

  boolean names(ActionId action) {
    return !given.isEmpty() && given.containsKey(moves.nameOf(action));
  }

  /** Whether a repair gave an order about an action, or took one back, or brought one back. */
  boolean isChangedBy(long repair, ActionId action) {
    Set<Long> repairs = new HashSet<>(Set.of(repair));
    for (var back = takeBacks.get(repair); back != null; back = takeBacks.get(back.repair())) {
      repairs.add(back.repair());
    }
    return !turnedBy(repair, action).isEmpty()
        || given.getOrDefault(moves.nameOf(action), List.of()).stream()
            .anyMatch(
                order ->
                    order.repair == repair
                        || (repairs.contains(order.repair)
                            && (order.amendment || !order.reruns())));
  }

  /** The repair that one stops or reopens, or 0. */
  long takenBackBy(long repair) {
    Ruling.TakeBack back = takeBacks.get(repair);
    return back == null ? 0 : back.repair();
  }

  /**
   * The repair that has made all of one's runs void, and has not been stopped itself. Or else 0.
   */
  long voiderOf(long repair) {
    return takers.getOrDefault(repair, Set.of()).stream()
        .filter(taker -> voidsAll(taker) && !takers.containsKey(taker))
        .findAny()
        .or(() -> disowners(repair).stream().findFirst())
        .orElse(0L);
  }

  /** Whether none of the runs of the repair that this one takes back count any longer. */
  boolean voidsAll(long repair) {
    Ruling.TakeBack back = takeBacks.get(repair);
    return back != null
        && (back.stopped() || (back.left() == 0 && !withOtherRulings.contains(back.repair())));
  }

  private static JsonNode changed(JsonNode old, JsonNode changes) {
    if (!changes.isObject() || !old.isContainerNode() || (old.isArray() && changes.isEmpty())) {
      return changes;
    }
    if (old.isArray() && changes.has("was")) {
      if (changes.get("was").size() != old.size()) {
        throw new IllegalStateException("The oracle cannot follow an item to another place");
      }
      return changed(old, ((ObjectNode) changes.deepCopy()).without("was"));
    }
    for (var change : changes.properties()) {
      if (old instanceof ObjectNode members) {
        members.set(change.getKey(), changed(old.path(change.getKey()), change.getValue()));
      } else if (change.getKey().matches("[0-9]{1,9}")
          && old.has(Integer.parseInt(change.getKey()))) {
        int place = Integer.parseInt(change.getKey());
        ((ArrayNode) old).set(place, changed(old.get(place), change.getValue()));
      } else {
        return changes;
      }
    }
    return old;
  }
}

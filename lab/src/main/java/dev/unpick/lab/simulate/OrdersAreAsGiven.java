package dev.unpick.lab.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Ruling.Choice;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.DecisionRecord;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.oracle.GivenOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows what people have ordered, in their own words, so that the oracle can start from that. The
 * coordinator's record only says which orders it took, and whom a group's order found. The audit
 * report lists each under its author.
 */
final class OrdersAreAsGiven implements Checker {
  /** One of the two is set. */
  private record Sent(
      Caller author, @Nullable DecisionOrder decision, Map<ActionId, Amendment> amendments) {}

  private static final String ERASED = "{\"erased\":true}";

  private final Predicate<Ruling.Verdict> mayBeErased;
  private final Inspector inspector;
  private final Repairs repairs;

  /** By its reason. */
  private final Map<String, Sent> sent = new HashMap<>();

  private final Map<Long, List<GivenOrder>> byRepair = new HashMap<>();

  private final ShownFacts shown;

  OrdersAreAsGiven(
      Inspector inspector,
      Replicas replicas,
      Repairs repairs,
      Predicate<Ruling.Verdict> mayBeErased) {
    this.mayBeErased = mayBeErased;
    shown = new ShownFacts(replicas, repairs);
    this.inspector = inspector;
    this.repairs = repairs;
  }

  void note(Caller author, DecisionOrder order) {
    sent.put(order.reason(), new Sent(author, order, Map.of()));
    shown.ordered(order.reason(), order.plan());
  }

  void note(Caller author, AmendmentOrder order) {
    var amendments =
        order.amendments().stream().collect(Collectors.toMap(Amendment::action, each -> each));
    sent.put(order.reason(), new Sent(author, null, amendments));
    shown.ordered(order.reason(), order.plan());
  }

  @Override
  public void wentBack(int group, long lastClock) {
    byRepair.clear();
    shown.wentBack();
  }

  /** Those of a repair that is done. */
  List<GivenOrder> of(RepairView repair) {
    return byRepair.computeIfAbsent(repair.id(), _ -> find(repair));
  }

  /** Those that it has so far. */
  List<GivenOrder> find(RepairView repair) {
    var orders = new ArrayList<GivenOrder>();
    var reached = new HashMap<String, Set<ActionId>>();
    for (Reply.Verdicts.Given recorded : repairs.verdictsOf(repair.id())) {
      Ruling.Verdict verdict = recorded.verdict();
      RepairView.Order order = recorded.order();
      Sent words = order == null ? null : sent.get(order.reason());
      if (order != null && words != null) {
        require(
            order.principal().equals(words.author.principal()),
            () -> order + " has another author");
        require(
            shown.allow(order.reason(), repair.id(), verdict),
            () -> "Nobody was shown the values of " + verdict + repairs);
        require(
            words.decision != null
                || !(verdict.edits() && verdict.answers())
                || shown.mayHaveAsked(order.reason(), repair.id(), verdict.action()),
            () -> "Nobody was asked the question that this answers: " + verdict + repairs);
        reached.computeIfAbsent(order.reason(), _ -> new HashSet<>()).add(verdict.action());
        orders.add(
            new GivenOrder(
                inOwnWords(words, verdict).having(verdict.saw()),
                words.decision == null,
                Stream.concat(Stream.of(order.principal()), words.author.via().stream()).toList(),
                order.atMicros(),
                repairs.of(repair.id()).lastRepairs.get(repair.orders().indexOf(order))));
      } else if (verdict.choice() == Choice.ANSWERED || Repairs.isAutomatic(repair)) {
        orders.add(new GivenOrder(verdict, verdict.choice() == Choice.UNDO, List.of(), 0, 0));
      }
    }
    for (RepairView.Order order : repair.orders()) {
      Set<ActionId> named = named(sent.get(order.reason()));
      Set<ActionId> found = reached.getOrDefault(order.reason(), Set.of());
      require(
          named == null || named.equals(found),
          () -> order + " named " + named + ", not " + found + repairs);
    }
    return orders;
  }

  private static @Nullable Set<ActionId> named(@Nullable Sent words) {
    if (words == null || words.decision == null) {
      return words == null ? null : words.amendments.keySet();
    }
    List<String> ids = words.decision.ids();
    return ids == null ? null : ids.stream().map(ActionId::parse).collect(Collectors.toSet());
  }

  static Ruling.Verdict verdictOf(Amendment amendment) {
    JsonNode changes = amendment.input();
    return changes == null
        ? Ruling.Verdict.cancel(amendment.action())
        : Ruling.Verdict.amend(amendment.action(), Json.write(changes));
  }

  /** Only what was shown, and the time of the code that was active, are the engine's. */
  private Ruling.Verdict inOwnWords(Sent words, Ruling.Verdict recorded) {
    ActionId action = recorded.action();
    if (words.decision == null) {
      Amendment amendment = words.amendments.get(action);
      require(amendment != null, () -> "Nobody ordered " + recorded);
      Ruling.Verdict given = verdictOf(Objects.requireNonNull(amendment));
      return given.edits() && recorded.answers()
          ? Ruling.Verdict.replace(action, given.input())
          : given;
    }
    return switch (words.decision.choice()) {
      case "keep" -> new Ruling.Verdict(action, Choice.KEEP, "", recorded.seen());
      case "undo" -> new Ruling.Verdict(action, Choice.UNDO, "", 0);
      case "rerun" -> Ruling.Verdict.rerun(action);
      case "run" -> Ruling.Verdict.run(action, recorded.seen());
      default ->
          new Ruling.Verdict(
              action, Choice.EDIT, Json.write(Objects.requireNonNull(words.decision.input())), 0);
    };
  }

  @Override
  public void ended() {
    for (RepairView repair : repairs.views()) {
      if (repair.doneMicros() != 0) {
        List<GivenOrder> named = of(repair).stream().filter(it -> !it.names().isEmpty()).toList();
        List<String> listed =
            Page.all(paging -> inspector.decided(repair.id(), new Paging(paging.cursor(), 7)))
                .stream()
                .filter(each -> each.order() != null && sent.containsKey(each.order().reason()))
                .map(OrdersAreAsGiven::line)
                .toList();
        var given = new ArrayList<String>();
        for (GivenOrder each : named) {
          String author = each.names().getFirst();
          Ruling.Verdict verdict = each.verdict();
          String hidden =
              line(
                  author,
                  new Ruling.Verdict(verdict.action(), verdict.choice(), ERASED, verdict.seen()));
          given.add(
              mayBeErased.test(verdict) && listed.contains(hidden)
                  ? hidden
                  : line(author, verdict));
        }
        require(
            given.equals(listed),
            () -> "Repair " + repair.id() + " lists " + listed + ", not " + given);
      }
    }
  }

  private static String line(String author, Ruling.Verdict verdict) {
    return String.join(" ", author, verdict.action().toString(), verdict.word(), verdict.input());
  }

  private static String line(DecisionRecord record) {
    String author = Objects.requireNonNull(record.order()).principal();
    return String.join(
        " ",
        author,
        record.action().toString(),
        record.choice(),
        Objects.toString(record.input(), ""));
  }
}

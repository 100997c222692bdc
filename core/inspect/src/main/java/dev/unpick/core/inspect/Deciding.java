package dev.unpick.core.inspect;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.decision.DecisionCause;
import dev.unpick.core.decision.GroupKey;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one order into verdicts for the coordinator, or into resolutions for outboxes. */
final class Deciding {
  /** All verdicts of an order go into one entry of the coordinator's log. */
  private static final int MOST_VERDICTS = 25_000;

  private static final int MOST_INPUT_CHARS = 4 * 1024 * 1024;
  private static final List<String> ON_ACTIONS = List.of("keep", "undo", "replace", "rerun", "run");
  private static final List<String> ON_EFFECTS =
      List.of("happened", "send", "leave", "lost", "failed", "holds");

  private final Partitions partitions;
  private final DecisionInbox inbox;
  private final DecisionOrder order;
  private final Control.Author author;
  private final boolean outside;

  /** The plan, as it was before its questions were read. */
  private @Nullable RepairView plan;

  /** The members of the group that the order leaves out. */
  private List<String> spared = List.of();

  /** What is left of a group that has changed, as it does when an earlier try is published. */
  private long leftOver;

  Deciding(Partitions partitions, DecisionInbox inbox, DecisionOrder order) {
    this.partitions = partitions;
    this.inbox = inbox;
    this.order = order;
    // What an order expands to changes between tries, so its key is tied to the order as given.
    String given = Objects.requireNonNullElse(order.idempotencyKey(), "");
    String key =
        given.isEmpty() ? "" : given + "#" + Long.toHexString(Hashes.of(0, Json.write(order)));
    author = new Control.Author(inbox.viewer.caller().principal(), order.reason(), key);
    outside = ON_EFFECTS.contains(order.choice());
  }

  Decided carryOut() {
    validate();
    plan = order.plan() == null ? null : partitions.repair(order.plan());
    var gathering = new Gathering(partitions);
    Query.Selection selection =
        inbox.select(new DecisionFilter(order.plan(), order.group(), null), gathering);
    if (cascades()) {
      // It ends only in a whole plan, which cannot be applied before that.
      gathering.requireAll();
    }
    List<String> ids = order.ids();
    if (outside) {
      var resolving = new Resolving(partitions, inbox, order, author);
      if (ids == null && order.choice().equals("holds")) {
        return resolving.state(GroupKey.parse(Objects.requireNonNull(order.group())));
      }
      return resolving.orRefuseForGood(
          ids == null
              ? inbox.holders(order.group(), order.seen())
              : List.copyOf(byPartition(ids).keySet()),
          () -> resolve(selection, gathering, resolving),
          () -> resolvedEarlier(selection, resolving));
    }
    List<Query.Open> chosen = ids == null ? ofGroup(selection) : named(selection, ids);
    return isBlindKeep(chosen) ? submit(List.of(), 0, this::needsSeen) : rule(selection, chosen);
  }

  private Decided resolve(Query.Selection selection, Gathering gathering, Resolving resolving) {
    List<String> ids = order.ids();
    if (ids != null && order.seen() == null) {
      // The outbox checks these itself, and also takes word about effects that are not parked.
      return resolving.resolve(byPartition(ids), marksOf(selection, ids, gathering));
    }
    List<Query.Open> chosen = ids == null ? ofGroup(selection) : named(selection, ids);
    if (chosen.isEmpty()) {
      throw notOpen();
    }
    return resolving.resolve(
        byPartition(chosen.stream().map(Query.Open::id).toList()),
        chosen.stream().collect(Collectors.toMap(Query.Open::id, Query.Open::seen)));
  }

  /**
   * A keep holds for the values that its decider saw. One that does not say which is taken only if
   * there were no others to see: each question is its action's first, and a group's came together.
   */
  private boolean isBlindKeep(List<Query.Open> chosen) {
    if (order.seen() != null || !order.choice().equals("keep")) {
      return false;
    }
    Set<Long> repairs = chosen.stream().map(Query.Open::onlyAskedBy).collect(Collectors.toSet());
    return repairs.contains(0L) || (order.group() != null && repairs.size() > 1);
  }

  private void validate() {
    String choice = order.choice();
    List<String> ids = order.ids();
    require(
        outside || ON_ACTIONS.contains(choice),
        "choice must be one of %s for actions, or %s for outside effects"
            .formatted(ON_ACTIONS, ON_EFFECTS));
    require(!order.reason().isBlank(), "A decision needs a reason");
    require((order.group() == null) != (ids == null), "Give either a group or ids");
    require(
        !choice.equals("replace") || (order.input() != null && !order.input().isEmpty()),
        "replace needs an input: the members to change");
    boolean oneAnswer =
        List.of("happened", "failed").contains(choice) && ids != null && ids.size() == 1;
    require(
        order.input() == null || List.of("replace", "send", "holds").contains(choice) || oneAnswer,
        "Only replace and holds take an input, and happened for one effect: its receiver's answer."
            + " That of failed names a repair, and that of send a receiver");
    if (choice.equals("holds")) {
      require(
          order.input() != null,
          "holds needs an input, {\"held\": [...]}. On the command line, use `decision holds`");
      require(
          Json.read(changes(), Holdings.class).held().isEmpty() || ids == null || ids.size() == 1,
          "What is held is said of one effect, or of a group. Several ids can only hold nothing");
    }
    require(
        !outside || order.plan() == null, "Outside effects are resolved after the plan is applied");
    require(
        !cascades()
            || (order.group() != null
                && (choice.equals("undo")
                    || (choice.equals("replace")
                        && GroupKey.parse(order.group()).cause() == DecisionCause.WRONG_ROW))),
        "Only the undo of a group can cascade, or the replacement of one that is wrong-row");
    if (cascades() && inbox.viewer.ownOnly()) {
      throw new Refusal(Problem.FORBIDDEN, "Only an operator follows a cascade");
    }
    if (ids != null) {
      require(
          !ids.isEmpty() && ids.size() <= OutboxCommand.Resolve.MAX_EFFECTS,
          "Give from 1 to " + OutboxCommand.Resolve.MAX_EFFECTS + " ids");
      require(
          ids.stream().allMatch(id -> id.contains(":") == outside),
          "%s is only for %s".formatted(choice, outside ? "outside effects" : "actions"));
    }
    if (order.group() != null) {
      GroupKey.parse(order.group()).require(choice, "this group");
    }
    if (outside && inbox.viewer.ownOnly()) {
      throw new Refusal(Problem.FORBIDDEN, "Only an operator resolves outside effects");
    }
  }

  private boolean cascades() {
    return Boolean.TRUE.equals(order.cascade());
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  private SortedMap<Integer, List<Query.Open>> members(Query.Selection selection) {
    var members = new TreeMap<Integer, List<Query.Open>>();
    partitions.readAll(
        inbox.holders(order.group(), cascades() ? null : order.seen()),
        Integer.MAX_VALUE,
        cursor -> new Query.ListOpen(selection, new Paging(cursor, Paging.MAX_LIMIT)),
        Query.Opens.class,
        (partition, open) -> members.computeIfAbsent(partition, _ -> new ArrayList<>()).add(open));
    return members;
  }

  private List<Query.Open> ofGroup(Query.Selection selection) {
    var members = members(selection);
    if (order.seen() == null) {
      return members.values().stream().flatMap(List::stream).toList();
    }
    Shown seen = Shown.parse(order.seen());
    List<Query.Open> shown = seen.among(members, inbox.viewer);
    if (shown == null) {
      leftOver = seen.countAmong(members);
      return List.of();
    }
    if (cascades() && !shown.isEmpty()) {
      var known = new HashSet<>(shown);
      spared =
          members.values().stream()
              .flatMap(List::stream)
              .filter(open -> !known.contains(open))
              .map(Query.Open::id)
              .toList();
      if (spared.size() > MOST_VERDICTS) {
        return List.of();
      }
    }
    return shown;
  }

  /** All of them or none: an order is never carried out for only some of the ids that it names. */
  private List<Query.Open> named(Query.Selection selection, List<String> ids) {
    List<String> distinct = ids.stream().distinct().toList();
    List<Query.Open> open = find(selection, distinct, null);
    Set<String> seen =
        order.seen() == null ? null : Set.copyOf(List.of(order.seen().split(",", -1)));
    boolean asShown =
        seen == null
            || open.stream().allMatch(each -> seen.contains(inbox.viewer.seen(each.fingerprint())));
    return open.size() == distinct.size() && asShown ? open : List.of();
  }

  /** By id, what is asked about those effects that await a decision in a partition that is up. */
  private Map<String, Long> marksOf(
      Query.Selection selection, List<String> ids, Gathering gathering) {
    return byPartition(ids.stream().distinct().toList()).values().stream()
        .flatMap(own -> Stream.ofNullable(gathering.unlessSilent(() -> find(selection, own, null))))
        .flatMap(List::stream)
        .collect(Collectors.toMap(Query.Open::id, Query.Open::seen, (first, _) -> first));
  }

  private List<Query.Open> find(
      Query.Selection selection, List<String> ids, @Nullable ObjectNode patch) {
    var asks = new ArrayList<Leaders.Ask>();
    byPartition(ids)
        .forEach(
            (partition, own) -> {
              for (int from = 0;
                  from < own.size() && inbox.reaches(partition);
                  from += Query.MAX_IDS) {
                List<String> some =
                    List.copyOf(own.subList(from, Math.min(own.size(), from + Query.MAX_IDS)));
                asks.add(new Leaders.Ask(partition, new Query.FindOpen(selection, some, patch)));
              }
            });
    return partitions.askInTurns(asks, Query.Opens.class).stream()
        .flatMap(each -> each.items().stream())
        .toList();
  }

  private Map<Integer, List<String>> byPartition(List<String> ids) {
    return ids.stream()
        .collect(
            Collectors.groupingBy(
                id ->
                    partitions.holding(outside ? EffectId.parse(id).action() : ActionId.parse(id)),
                TreeMap::new,
                Collectors.toList()));
  }

  private Decided rule(Query.Selection selection, List<Query.Open> chosen) {
    ObjectNode patch =
        List.of("run", "rerun").contains(order.choice())
            ? Json.MAPPER.createObjectNode()
            : order.input();
    int most = Math.clamp(MOST_INPUT_CHARS / Math.max(1, changes().length()), 1, MOST_VERDICTS);
    List<Query.Open> taken = chosen.subList(0, Math.min(chosen.size(), most));
    if (patch != null) {
      Set<List<String>> asked =
          taken.stream().map(it -> List.of(it.id(), it.group())).collect(Collectors.toSet());
      // A repair may have put another question since.
      List<Query.Open> stillOpen =
          find(selection, taken.stream().map(Query.Open::id).toList(), patch).stream()
              .filter(it -> asked.contains(List.of(it.id(), it.group())))
              .toList();
      taken =
          order.ids() != null && stillOpen.size() < taken.size() ? List.of() : fitting(stillOpen);
    }
    taken.forEach(open -> GroupKey.parse(open.group()).require(order.choice(), open.id()));
    if (List.of("undo", "replace", "rerun").contains(order.choice())) {
      requireNoPosting(taken);
    }
    return submit(
        order.choice().equals("undo") ? withOtherParts(taken) : taken,
        chosen.size() - taken.size() + leftOver,
        this::notOpen);
  }

  /** A database's transaction is undone whole, though only some of its parts were asked about. */
  private static List<Query.Open> withOtherParts(List<Query.Open> asked) {
    var all = new ArrayList<>(asked);
    Set<String> ids =
        asked.stream().map(Query.Open::id).collect(Collectors.toCollection(HashSet::new));
    for (Query.Open open : asked) {
      if (open.undoneTogether().isEmpty()) {
        throw Transaction.incomplete(open.id());
      }
      for (String id : open.undoneTogether()) {
        if (ids.add(id)) {
          all.add(new Query.Open(id, open.clock(), 0, 0, open.askedBy(), open.group()));
        }
      }
    }
    return all;
  }

  /** A posting's call may be changed only to bring it in line with what that asks. */
  private void requireNoPosting(List<Query.Open> taken) {
    List<ActionId> actions =
        taken.stream()
            .filter(open -> GroupKey.parse(open.group()).cause() != DecisionCause.CALL_FAILED)
            .map(open -> ActionId.parse(open.id()))
            .toList();
    require(
        !UnmarkedCalls.check(partitions, actions) || !cascades(),
        "These are calls from before release 0.4.0, and each has to be checked. Undo them without a"
            + " cascade");
  }

  private String changes() {
    return order.input() == null ? "" : Json.write(order.input());
  }

  private Control.Basis basis(List<Query.Open> answered) {
    return new Control.Basis(
        answered.stream().map(Query.Open::askedBy).toList(),
        plan == null ? 0 : plan.orders().size(),
        plan == null ? Long.MAX_VALUE : plan.frontierMicros(),
        spared);
  }

  /** The first ones, as far as one order has room for their own changes and snapshots. */
  private static List<Query.Open> fitting(List<Query.Open> all) {
    var room = Quota.ofBytes(MOST_INPUT_CHARS);
    int count = 0;
    for (; count < all.size() && !room.isSpent(); count++) {
      Query.Open open = all.get(count);
      room.spend(
          Objects.requireNonNullElse(open.changes(), "").length()
              + (open.saw() == null ? 0L : open.saw().toBytes().length));
    }
    return all.subList(0, count);
  }

  private Ruling.Verdict verdict(Query.Open open, String changes) {
    ActionId action = ActionId.parse(open.id());
    return switch (order.choice()) {
      case "keep" -> new Ruling.Verdict(action, Ruling.Choice.KEEP, "", open.seen());
      case "undo" -> new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0);
      case "rerun" -> Ruling.Verdict.rerun(action).having(open.saw());
      case "run" -> Ruling.Verdict.run(action, open.seen()).having(open.saw());
      default ->
          new Ruling.Verdict(
              action,
              Ruling.Choice.EDIT,
              Objects.requireNonNullElse(open.changes(), changes),
              0,
              open.saw());
    };
  }

  /** With no verdicts, this asks which repair took an earlier try of the same order. */
  private Decided submit(List<Query.Open> answered, long remaining, Supplier<Refusal> ifNew) {
    String changes = changes();
    List<Ruling.Verdict> verdicts = answered.stream().map(open -> verdict(open, changes)).toList();
    var decide =
        new Leaders.Ask(
            Catalog.COORDINATOR,
            new Control.Decide(
                author.through(inbox.viewer.caller().via()),
                order.plan(),
                verdicts,
                cascades() ? order.group() : null,
                basis(answered)));
    return switch (partitions.tryAll(List.of(decide)).getFirst()) {
      case Reply.Refused refused when verdicts.isEmpty() && !refused.problem().retryable() ->
          throw ifNew.get();
      case Reply.Refused refused when refused.problem() == Problem.KEY_REUSED ->
          submit(List.of(), verdicts.size() + remaining, ifNew);
      case Reply.Refused refused -> throw new Refusal(refused.problem(), refused.detail());
      case Reply reply ->
          new Decided(
              verdicts.size(),
              ((Reply.Repairs) reply).repairs().getFirst().id(),
              remaining,
              verdicts.isEmpty());
    };
  }

  /** For an order of which another try has been carried out. */
  private Decided resolvedEarlier(Query.Selection selection, Resolving resolving) {
    List<String> ids = order.ids();

    resolving.putOnRecord("");
    long open =
        ids == null
            ? members(selection).values().stream().mapToLong(List::size).sum()
            : find(selection, ids, null).size();
    return new Decided(0, null, open, true);
  }

  private Refusal needsSeen() {
    return new Refusal(
        Problem.CONFLICT,
        (order.plan() == null
                ? "These were not all asked at the same time"
                : "What a plan asks can change while it is read")
            + ", so keep must say what you saw. This order decided nothing. List the decisions,"
            + " and pass back their seen (--seen on the command line)");
  }

  private Refusal notOpen() {
    String what =
        order.group() != null
            ? "The group is empty"
            : "Not every id awaits a decision" + (inbox.viewer.ownOnly() ? " of yours" : "");
    return new Refusal(
        Problem.CONFLICT,
        what
            + (order.seen() == null ? "" : ", or has changed since it was shown")
            + ". This order decided nothing. List the decisions again");
  }
}

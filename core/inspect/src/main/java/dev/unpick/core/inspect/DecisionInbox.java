package dev.unpick.core.inspect;

import dev.unpick.core.decision.GroupKey;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The open decisions that one viewer may see. */
final class DecisionInbox {
  /** Each decision in a page is described down to its cells, so a query takes only so many. */
  private static final int DESCRIBED_AT_ONCE = 64;

  final Viewer viewer;
  private final Partitions partitions;

  DecisionInbox(Partitions partitions, Viewer viewer) {
    this.partitions = partitions;
    this.viewer = viewer;
  }

  List<DecisionGroup> groups(DecisionFilter filter) {
    var gathering = new Gathering(partitions);
    Query.Selection selection = select(filter, gathering);
    var counts = new TreeMap<String, TreeMap<Integer, Query.GroupCount>>();
    gathering.readAll(
        holders(filter.group()),
        Integer.MAX_VALUE,
        cursor -> new Query.CountDecisions(selection, cursor),
        Query.Counts.class,
        (partition, part) ->
            counts
                .computeIfAbsent(part.group(), _ -> new TreeMap<>())
                .merge(partition, part, Query.GroupCount::plus));
    var asks = new ArrayList<Leaders.Ask>();
    for (var parts : counts.values()) {
      List<String> first = List.of(parts.firstEntry().getValue().first());
      asks.add(new Leaders.Ask(parts.firstKey(), new Query.ShowDecisions(selection, first)));
    }
    var examples = gathering.askAll(asks, Query.Decisions.class).iterator();
    var groups = new ArrayList<DecisionGroup>();
    counts.forEach(
        (id, parts) ->
            groups.add(group(GroupKey.parse(id), parts, withAnswers(selection, examples.next()))));
    groups.sort(Comparator.comparingLong(group -> -group.count()));
    return gathering.wholeOrThrow(groups);
  }

  private DecisionGroup group(
      GroupKey key, Map<Integer, Query.GroupCount> parts, List<Decision> example) {
    return new DecisionGroup(
        key.toString(),
        key.cause().toString(),
        key.service(),
        key.handler(),
        key.subject(),
        key.cause().isOutside(),
        parts.values().stream().mapToLong(Query.GroupCount::count).sum(),
        key.question(),
        key.options(),
        Shown.of(parts, viewer).toString(),
        example.isEmpty() ? null : example.getFirst());
  }

  Page<Decision> page(DecisionFilter filter, Paging paging) {
    var gathering = new Gathering(partitions);
    Query.Selection selection = select(filter, gathering);
    return partitions.page(
        gathering,
        holders(filter.group()),
        paging,
        (partition, part) -> {
          var some = new Paging(part.cursor(), Math.min(part.limit(), DESCRIBED_AT_ONCE));
          Query.Opens open =
              partitions.ask(partition, new Query.ListOpen(selection, some), Query.Opens.class);
          var query =
              new Query.ShowDecisions(
                  selection, open.items().stream().map(Query.Open::id).toList());
          return new Partitions.Part<>(
              open.items().isEmpty()
                  ? List.of()
                  : withAnswers(selection, partitions.ask(partition, query, Query.Decisions.class)),
              open.next());
        });
  }

  private List<Decision> withAnswers(Query.Selection selection, Query.@Nullable Decisions shown) {
    if (shown == null) {
      return List.of();
    }
    var finder = new AnswerFinder(partitions, selection.plan(), shown.items());
    var redaction = new Redaction(partitions.catalog, viewer.readable());
    return shown.items().stream()
        .map(finder::fill)
        .map(redaction::apply)
        .map(this::sealed)
        .toList();
  }

  private Decision sealed(Decision decision) {
    return decision.withSeen(viewer.seen(Long.parseUnsignedLong(decision.seen(), 16)));
  }

  /** The partitions that can hold a group's members, or anything that the viewer may see. */
  List<Integer> holders(@Nullable String group) {
    return partitions.of(group == null ? null : GroupKey.parse(group).service()).stream()
        .filter(this::reaches)
        .toList();
  }

  /** With a group's {@code seen}, only those whose members were shown. The rest may be down. */
  List<Integer> holders(@Nullable String group, @Nullable String seen) {
    List<Integer> all = holders(group);
    return seen == null
        ? all
        : all.stream().filter(Shown.parse(seen).shares()::containsKey).toList();
  }

  boolean reaches(int partition) {
    return viewer.reaches(partitions.service(partition));
  }

  /** The gathering hears of the partitions that a plan lacks. */
  Query.Selection select(DecisionFilter filter, Gathering gathering) {
    if (viewer.ownOnly()) {
      if (filter.plan() != null) {
        throw new Refusal(Problem.FORBIDDEN, "Only operators and auditors see plans");
      }
      Caller caller = viewer.caller();
      return new Query.Selection(
          Query.Repair.LATEST, filter.group(), caller.principal(), caller, viewer.reach());
    }
    Query.Repair plan =
        filter.plan() == null ? Query.Repair.LATEST : draftOf(filter.plan(), gathering);
    return new Query.Selection(plan, filter.group(), filter.principal(), null, null);
  }

  private Query.Repair draftOf(long plan, Gathering gathering) {
    RepairView view = partitions.repair(plan);
    if (view.lacksOnlyTheAbsent()) {
      gathering.lacksTheAbsent(view);
      return new Query.Repair(plan, true);
    }
    return switch (view.state()) {
      case PLANNED -> new Query.Repair(plan, true);
      case WAITING, DRAFTING ->
          throw new Refusal(Problem.UNDER_REPAIR, "Plan " + plan + " is still being drafted");
      case APPLYING, NEEDS_APPROVAL, DONE, DISCARDED, STOPPING, STOPPED ->
          throw new Refusal(
              Problem.CONFLICT,
              "Repair %d is no longer a plan: it is %s. Leave the plan out for the decisions that are open now"
                  .formatted(plan, view.state()));
    };
  }
}

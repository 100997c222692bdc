package dev.unpick.core.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Activity;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.DecisionRecord;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.ErasureCheck;
import dev.unpick.model.view.FeedPage;
import dev.unpick.model.view.HandlerOutputs;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.model.view.RepairCost;
import dev.unpick.model.view.RepairSummary;
import dev.unpick.model.view.Sources;
import dev.unpick.model.view.Standing;
import dev.unpick.model.view.TimeRange;
import dev.unpick.model.view.Version;
import dev.unpick.model.view.Why;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An {@link Inspector} that asks the partitions. It holds no state, and its calls block. */
public final class Inspection implements Inspector {
  /** More than the number of any group. */
  private static final int SECOND_PASS = 100_000;

  private final Partitions partitions;
  private final DecisionInbox inbox;

  public Inspection(Catalog catalog, Leaders leaders, Viewer viewer) {
    partitions = new Partitions(catalog, leaders);
    inbox = new DecisionInbox(partitions, viewer);
  }

  @Override
  public RepairSummary summary(long repair) {
    return Summaries.withExamples(partitions, partitions.repair(repair));
  }

  /** The same figures as {@link #summary}. Until a repair ends, it asks only the coordinator. */
  public RepairSummary counts(long repair) {
    return Summaries.withoutExamples(partitions, partitions.repair(repair));
  }

  @Override
  public Page<AffectedAction> effects(long repair, EffectFilter filter, Paging paging) {
    RepairView view = partitions.repair(repair);
    String handler = filter.handler();
    return partitions.page(
        affected(view, filter, tally -> counts(tally.actions(), handler)),
        paging,
        (partition, part) ->
            partitions.ask(
                partition,
                new Query.ListEffects(name(view, filter), filter, part),
                Query.Effects.class));
  }

  @Override
  public Page<OutsideEffect> outside(long repair, EffectFilter filter, Paging paging) {
    RepairView view = partitions.repair(repair);
    return partitions.page(
        affected(view, filter, tally -> tally.actionCount() > 0),
        paging,
        (partition, part) ->
            partitions.ask(
                partition,
                new Query.ListOutside(name(view, filter), filter, part),
                Query.Outside.class));
  }

  @Override
  public Page<DecisionRecord> decided(long repair, Paging paging) {
    Page<Reply.Verdicts.Given> page = partitions.verdicts(repair, null, paging);
    var records = new ArrayList<DecisionRecord>();
    for (Reply.Verdicts.Given given : page.items()) {
      Ruling.Verdict verdict = given.verdict();
      JsonNode input = verdict.input().isEmpty() ? null : Json.treeOrText(verdict.input());
      records.add(
          new DecisionRecord(repair, verdict.action(), verdict.word(), input, given.order()));
    }
    return new Page<>(records, page.next());
  }

  @Override
  public List<OutsideCount> outsideCounts(long repair) {
    RepairView view = partitions.repair(repair);
    List<Integer> senders =
        view.needed() != null
            ? partitions.all()
            : partitions.concerned(view, tally -> !tally.outside().isEmpty());
    var totals = new LinkedHashMap<String, OutsideCount>();
    var gathering = new Gathering(partitions);
    var query = new Query.CountOutside(repair);
    for (var answer : gathering.askEach(senders, query, Query.OutsideCounts.class).values()) {
      answer
          .items()
          .forEach(
              count ->
                  totals.merge(count.service() + "." + count.kind(), count, OutsideCount::plus));
    }
    return gathering.wholeOrThrow(List.copyOf(totals.values()));
  }

  @Override
  public RepairCost cost(long repair) {
    return new Costing(partitions, partitions.repair(repair)).gather();
  }

  @Override
  public RepairView release(long repair, ReleaseOrder order) {
    return release(
        repair, order, new Control.Author(inbox.viewer.caller().principal(), order.reason(), ""));
  }

  public RepairView release(long repair, ReleaseOrder order, Control.Author author) {
    return Releasing.carryOut(
        partitions, author.through(inbox.viewer.caller().via()), repair, order);
  }

  private static boolean counts(Map<String, ?> byName, @Nullable String name) {
    return name == null ? !byName.isEmpty() : byName.containsKey(name);
  }

  /** The partitions to ask. Only a finished repair's tallies are recent enough to rule any out. */
  private List<Integer> affected(RepairView view, EffectFilter filter, Predicate<Tally> wanted) {
    var candidates = new ArrayList<>(partitions.of(filter.service()));
    if (view.state() == RepairView.State.DONE) {
      candidates.retainAll(partitions.concerned(view, wanted));
    }
    return candidates;
  }

  /** Until a repair is approved, its drafts are all there is to show. */
  private static Query.Repair name(RepairView view, EffectFilter filter) {
    boolean isPlan =
        view.state() == RepairView.State.DRAFTING || view.state() == RepairView.State.PLANNED;
    return new Query.Repair(view.id(), Objects.requireNonNullElse(filter.drafts(), isPlan));
  }

  @Override
  public List<DecisionGroup> decisionGroups(DecisionFilter filter) {
    return inbox.groups(filter);
  }

  @Override
  public Page<Decision> decisions(DecisionFilter filter, Paging paging) {
    return inbox.page(filter, paging);
  }

  @Override
  public Decided decide(DecisionOrder order) {
    return new Deciding(partitions, inbox, order).carryOut();
  }

  @Override
  public Decided reopen(long repair, String reason) {
    return reopen(repair, new Control.Author(inbox.viewer.caller().principal(), reason, ""));
  }

  public Decided reopen(long repair, Control.Author author) {
    if (inbox.viewer.ownOnly()) {
      throw new Refusal(Problem.FORBIDDEN, "Only an operator takes decisions back");
    }
    var order = new Control.Reopen(author, repair);
    RepairView followUp =
        partitions.ask(Catalog.COORDINATOR, order, Reply.Repairs.class).repairs().getFirst();
    var takeBack = (Ruling.TakeBack) followUp.rulings().getFirst();
    return new Decided(Math.toIntExact(takeBack.taken()), followUp.id(), takeBack.left(), false);
  }

  @Override
  public List<Question> questions() {
    return partitions
        .ask(Catalog.COORDINATOR, new Query.ListQuestions(), Query.Questions.class)
        .open();
  }

  /** Each group is passed twice: for its likely items, and under a higher number for the others. */
  @Override
  public Page<QuestionItem> questionItems(String id, Paging paging) {
    var key = Question.Key.parse(id);
    Question question = key.among(partitions.repair(key.repair()).questions());
    var passes = new ArrayList<>(question.likely() == 0 ? List.<Integer>of() : question.groups());
    question.groups().forEach(group -> passes.add(SECOND_PASS + group));
    Page<QuestionItem> page =
        partitions.page(
            passes,
            paging,
            (pass, part) ->
                partitions.ask(
                    pass % SECOND_PASS,
                    new Query.ListItems(key, pass < SECOND_PASS, part),
                    Query.Items.class));
    return UnseenReaders.addTo(partitions.erasedReads.hideInMoves(page), partitions);
  }

  @Override
  public RepairView closeQuestion(String id, @Nullable Long seen, String reason) {
    return closeQuestion(
        id, seen, new Control.Author(inbox.viewer.caller().principal(), reason, ""));
  }

  /** The caller checks that the author is an operator. */
  public RepairView closeQuestion(String id, @Nullable Long seen, Control.Author author) {
    var order =
        new Control.CloseQuestion(
            author.through(inbox.viewer.caller().via()), Question.Key.parse(id), seen);
    return partitions.ask(Catalog.COORDINATOR, order, Reply.Repairs.class).repairs().getFirst();
  }

  /** The caller checks that the author is an operator. */
  public RepairView amend(Control.Author author, AmendmentOrder order) {
    return Amending.carryOut(partitions, author.through(inbox.viewer.caller().via()), order);
  }

  /** The caller checks that the author is an operator. */
  public RepairView patch(Control.Author author, PatchOrder order) {
    return Patching.carryOut(partitions, author.through(inbox.viewer.caller().via()), order);
  }

  /** The caller checks that the author is an operator. */
  public Erasure erase(ErasureCommand.Erase order) {
    return new Erasing(partitions).erase(order);
  }

  /**
   * Gives the coordinator a word on erased data, given the orders that are cleared, if any is open.
   */
  public void witnessErasures(Function<List<Long>, ErasureCommand.Witness> word) {
    new Erasing(partitions).witness(word);
  }

  public ErasureCheck checkErasure(List<String> places, List<String> keys) {
    return new Erasing(partitions).check(places, keys);
  }

  /** Newest first. */
  public List<Erasure> erasures(long beforeId, int limit) {
    return new Erasing(partitions).ask(new ErasureCommand.ListErasures(beforeId, limit));
  }

  @Override
  public Why why(ActionId action, @Nullable Long repair) {
    return new Tracing(partitions, repair).from(clue(action), "action " + action);
  }

  @Override
  public Why why(CellName cell, @Nullable Long repair) {
    return new Tracing(partitions, repair).from(clue(cell), cell.toString());
  }

  @Override
  public Sources sources(ActionId action) {
    return SourceSearch.from(partitions, clue(action), "action " + action);
  }

  @Override
  public Sources sources(CellName cell) {
    return SourceSearch.from(partitions, clue(cell), cell.toString());
  }

  private Query.Clue clue(ActionId action) {
    return Query.Clue.action(partitions.holding(action), action.position());
  }

  private Query.Clue clue(CellName cell) {
    Deployment service = partitions.catalog.serviceOrThrow(cell.service());
    if (Attached.is(service.service())) {
      Query.Place place =
          partitions.ask(service.firstPartition(), new Query.Locate(cell), Query.Place.class);
      return new Query.Clue(service.firstPartition(), Position.END, place.row(), place.mask());
    }
    return new Query.Clue(
        service.partitionOf(cell.key()), Position.END, cell.row(service), cell.mask(service));
  }

  @Override
  public Page<Version> history(CellName cell, Paging paging) {
    return partitions.page(
        List.of(partitions.catalog.serviceOrThrow(cell.service()).partitionOf(cell.key())),
        paging,
        (partition, part) ->
            partitions.ask(partition, new Query.ListVersions(cell, part), Query.Versions.class));
  }

  @Override
  public ActionRecord action(ActionId action) {
    var query = new Query.ShowAction(action.position());
    return partitions
        .ask(partitions.holding(action), query, Query.Records.class)
        .items()
        .getFirst();
  }

  @Override
  public List<PrincipalShare> principals(String nameContains, TimeRange range) {
    return new Principals(partitions).busiest(nameContains, range);
  }

  public Standing standing(String principal) {
    var query = new Query.ShowStanding(principal);
    return partitions.ask(Catalog.COORDINATOR, query, Query.Stands.class).standing();
  }

  @Override
  public Activity activity(String principal, TimeRange range, int buckets) {
    return new Principals(partitions).activity(principal, range, buckets);
  }

  @Override
  public Page<ActionRecord> requests(String principal, TimeRange range, Paging paging) {
    return new Principals(partitions).requests(principal, range, paging);
  }

  @Override
  public Page<Query.KeyedRow> exportRows(String service, String table, Paging paging) {
    return partitions.page(
        partitions.of(service),
        paging,
        (partition, part) ->
            partitions.ask(partition, new Query.ListRows(table, part), Query.Rows.class));
  }

  @Override
  public Page<HandlerOutputs> outputs(
      @Nullable String service, TimeRange range, @Nullable String cursor) {
    Page<HandlerOutputs> parts =
        partitions.page(
            partitions.of(service),
            new Paging(cursor, Paging.MAX_LIMIT),
            (partition, part) ->
                partitions.ask(
                    partition, new Query.SumOutputs(range, part.cursor()), Query.Outputs.class));
    return new Page<>(HandlerOutputs.merged(parts.items().stream()), parts.next());
  }

  @Override
  public Backlogs backlogs() {
    return BacklogReport.of(
        partitions, IntStream.rangeClosed(0, partitions.catalog.partitionCount()).boxed().toList());
  }

  @Override
  public FeedPage feed(String service, @Nullable String cursor) {
    return new ChangeFeed(partitions, service).page(cursor);
  }

  @Override
  public Page<ActionRecord> exportHistory(String service, TimeRange range, Paging paging) {
    return partitions.page(
        partitions.of(service),
        paging,
        (partition, part) ->
            partitions.ask(
                partition, new Query.ListActions(null, range, part), Query.Records.class));
  }
}

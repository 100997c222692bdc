package dev.unpick.model.view;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Questions about a whole cluster, and decisions. Nodes and the test kit answer them from the
 * partitions, and the client asks a node. Times are microseconds since 1970.
 */
public interface Inspector {
  /** A plan or a repair by service, with examples. */
  RepairSummary summary(long repair);

  /** The actions that a repair affects, by partition and then in position order. */
  Page<AffectedAction> effects(long repair, EffectFilter filter, Paging paging);

  /** The outside effects that a repair affects. The filter's handler names a kind of effect. */
  Page<OutsideEffect> outside(long repair, EffectFilter filter, Paging paging);

  /** The decisions and amendments that a repair applies, in the order given. */
  Page<DecisionRecord> decided(long repair, Paging paging);

  /** How far a repair's outside effects have got, by kind. */
  List<OutsideCount> outsideCounts(long repair);

  /** The money that a plan or a repair is about. */
  RepairCost cost(long repair);

  /** Lets outside effects leave that wait for decisions, and returns their repair. */
  RepairView release(long repair, ReleaseOrder order);

  /** Everything that awaits a decision, by cause, largest group first. */
  List<DecisionGroup> decisionGroups(DecisionFilter filter);

  Page<Decision> decisions(DecisionFilter filter, Paging paging);

  /** Keeps, undoes or replaces actions, or resolves outside effects. */
  Decided decide(DecisionOrder order);

  /**
   * Takes back a finished repair's decisions to keep and to undo, so that they are asked again.
   * Replacements stand, and are counted as {@link Decided#remaining}.
   */
  Decided reopen(long repair, String reason);

  /** The repairs' open questions, oldest repair first. */
  List<Question> questions();

  /** A question's list, the likely items first. */
  Page<QuestionItem> questionItems(String question, Paging paging);

  /**
   * Closes a question, and returns its repair.
   *
   * @param seen its count as shown, to be refused if that has grown; or null
   */
  RepairView closeQuestion(String question, @Nullable Long seen, String reason);

  /**
   * The path from an action back to a ruling.
   *
   * @param repair null for the last published repair that touched the action
   */
  Why why(ActionId action, @Nullable Long repair);

  /** The path from the last repaired write of a cell, or of any cell of a row, to a ruling. */
  Why why(CellName cell, @Nullable Long repair);

  /** What an action rests on, back to the principals behind it. It needs no repair. */
  Sources sources(ActionId action);

  /** The same for the present value of a cell, or of a row. */
  Sources sources(CellName cell);

  /** The writes of a cell or a row, newest first, with those that repairs took back. */
  Page<Version> history(CellName cell, Paging paging);

  /** One action's whole record. */
  ActionRecord action(ActionId action);

  /** Who was most active, judged from a sample, among the principals whose name has the text. */
  List<PrincipalShare> principals(String nameContains, TimeRange range);

  /** How many requests were made by or through a principal, in equal steps of time. */
  Activity activity(String principal, TimeRange range, int buckets);

  /** The requests made by or through a principal, oldest first. */
  Page<ActionRecord> requests(String principal, TimeRange range, Paging paging);

  /** A table's rows, by partition and then by key. Each page is read at its own moment. */
  Page<Query.KeyedRow> exportRows(String service, String table, Paging paging);

  /** What waits for a receiver, a partition or a person, and what has for too long. */
  Backlogs backlogs();

  /** A service's changed rows, by writes and repairs alike. Without a cursor, all rows first. */
  FeedPage feed(String service, @Nullable String cursor);

  /** A service's actions, by partition and then in position order. */
  Page<ActionRecord> exportHistory(String service, TimeRange range, Paging paging);

  /**
   * A repair's audit report: its summary, its decisions, each affected action, the later decisions
   * that answered its questions or took back any of those, and each outside effect.
   */
  default void audit(long repair, Consumer<AuditLine> sink) {
    sink.accept(summary(repair));
    var own = new HashSet<ActionId>();
    Page.forEach(
        paging -> decided(repair, paging),
        decision -> {
          sink.accept(decision);
          own.add(decision.action());
        });
    var answered = new TreeMap<Long, Set<ActionId>>();
    Page.forEach(
        paging -> effects(repair, EffectFilter.ALL.detailed(), paging),
        affected -> {
          sink.accept(affected);
          if (affected.resolution() != null) {
            answered
                .computeIfAbsent(affected.resolution().repair(), _ -> new HashSet<>())
                .add(affected.action().id());
          }
        });
    var given = new TreeMap<Long, Set<ActionId>>(Map.of(repair, own));
    answered.forEach((later, actions) -> given.put(later, Set.copyOf(actions)));
    given.forEach(
        (giver, actions) -> {
          for (RepairView.Reversal reversal : summary(giver).repair().reversals()) {
            answered.computeIfAbsent(reversal.repair(), _ -> new HashSet<>()).addAll(actions);
          }
        });
    answered.forEach(
        (later, actions) ->
            Page.forEach(
                paging -> decided(later, paging),
                decision -> {
                  if (actions.contains(decision.action())) {
                    sink.accept(decision);
                  }
                }));
    Page.forEach(paging -> outside(repair, EffectFilter.ALL, paging), sink);
  }

  /**
   * What handlers have written and called. Each page has sums for another stretch of history.
   *
   * @param service null for all
   */
  Page<HandlerOutputs> outputs(@Nullable String service, TimeRange range, @Nullable String cursor);
}

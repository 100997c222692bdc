package dev.unpick.model.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.ActionId;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Snapshot;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DroppedCorrection;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.HandlerOutputs;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.model.view.RepairCost;
import dev.unpick.model.view.Sources;
import dev.unpick.model.view.Standing;
import dev.unpick.model.view.TimeRange;
import dev.unpick.model.view.Version;
import dev.unpick.model.view.Why;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A question to one partition that changes no data. Each takes a bounded amount of work, so a
 * listing may stop short of its limit and say where to go on. A null cursor is the start, and a
 * null filter matches everything.
 */
public sealed interface Query extends Command {
  /** The most ids that one query may name. */
  int MAX_IDS = 256;

  /**
   * A repair as a partition knows it.
   *
   * @param id 0 for whichever repair last touched an action
   * @param drafts whether to include what it has drafted and not published
   */
  record Repair(long id, boolean drafts) {
    public static final Repair LATEST = new Repair(0, false);
  }

  /** The existing rows of a table, in key order. Answered with {@link Rows}. */
  record ListRows(String table, Paging paging) implements Query {}

  /**
   * Answered with {@link Changes}. Without a place, it has the partition begin to log them, and
   * gives the place from which to copy its rows.
   *
   * @param bytes about how much of the log to give
   */
  record ReadChanges(@Nullable FeedPlace from, int bytes) implements Query {}

  /** Answered with {@link Effects}. */
  record ListEffects(Repair repair, EffectFilter filter, Paging paging) implements Query {}

  /** A few unlike effects, with details. Answered with {@link Effects}. */
  record ListExamples(Repair repair) implements Query {}

  /** Answered with {@link Settlements}. */
  record CountSettled(long repair, @Nullable String cursor) implements Query {}

  /** Answered with {@link Outside}. */
  record ListOutside(Repair repair, EffectFilter filter, Paging paging) implements Query {}

  /** Answered with {@link OutsideCounts}. */
  record CountOutside(long repair) implements Query {}

  /** Answered with one {@link Costs} for a part of the repair's changed outside effects. */
  record SumCost(Repair repair, @Nullable String cursor) implements Query {}

  /**
   * Goes on with a search for the outside effects that hang on a part of a repair. Answered with
   * {@link Dependents}.
   *
   * @param search 0 to start one
   * @param step null to end it
   */
  record SumDependents(Repair repair, From from, long search, @Nullable SearchStep step)
      implements Query {
    /** Where it starts. */
    public enum From {
      OPEN_DECISIONS,
      /** The decisions that its plan ends. Only the effects that wait count. */
      ENDED_DECISIONS,
      /** The actions that took the answers to the effects which its plan changes. */
      RESULTS
    }
  }

  /**
   * Some open decisions.
   *
   * @param plan {@link Repair#LATEST} for what is being asked now
   * @param asker set if it may see only its own, and none once it is revoked
   * @param reach the only services, and handlers as {@code service.handler}, whose actions count
   */
  record Selection(
      Repair plan,
      @Nullable String group,
      @Nullable String principal,
      @Nullable Caller asker,
      @Nullable List<String> reach) {
    public boolean reaches(String service, String handler) {
      return reach == null || reach.contains(service) || reach.contains(service + "." + handler);
    }
  }

  /** Answered with {@link Counts}. */
  record CountDecisions(Selection selection, @Nullable String cursor) implements Query {}

  /** Answered with {@link Opens}. */
  record ListOpen(Selection selection, Paging paging, @Nullable ObjectNode recast)
      implements Query {
    public ListOpen(Selection selection, Paging paging) {
      this(selection, paging, null);
    }
  }

  /**
   * Those of the ids that are open. Answered with {@link Opens}.
   *
   * @param patch if set, each is checked to take these changes to its input. An empty one asks to
   *     run each as it is, which only a call that is too deep can
   */
  record FindOpen(Selection selection, List<String> ids, @Nullable ObjectNode patch)
      implements Query {}

  /** Answered with {@link Checked}. It is refused if any of them cannot be carried out. */
  record CheckAmendments(Repair plan, List<Amendment> amendments) implements Query {}

  /** Those of the ids that are open. Answered with {@link Decisions}. */
  record ShowDecisions(Selection selection, List<String> ids) implements Query {}

  /**
   * Follows a path towards a ruling while it stays in the partition. Answered with a {@link Trail}.
   *
   * @param redone the repairs that it has done again, whose revisions explain its own. Null takes
   *     only one step, in the repair itself
   */
  record Trace(Repair repair, @Nullable List<Long> redone, Clue clue) implements Query {}

  /**
   * Those of some actions that are postings or calls. Answered with {@link Callers}.
   *
   * @param ifUnmarked only calls that lack the mark of a posting, and none unless the partition
   *     retains history from before release 0.4.0
   */
  record FindCallers(List<ActionId> actions, boolean ifUnmarked) implements Query {}

  /** Answered with {@link ActiveCode}. */
  record ShowCode() implements Query {}

  /**
   * Answered with a {@link Time}: the clock value that divides its earlier actions from its later.
   */
  record ShowTime() implements Query {}

  /** Where an attached database's cell is kept. Answered with {@link Place}. */
  record Locate(CellName cell) implements Query {}

  /**
   * The clue's action, or the actions that made its cells what they were. Answered with {@link
   * Writers}.
   */
  record FindWriters(Clue clue, int limit) implements Query {}

  /** Answered with {@link Versions}. */
  record ListVersions(CellName cell, Paging paging) implements Query {}

  /** Answered with {@link Records} of one action. */
  record ShowAction(Position position) implements Query {}

  /** The short answers that an action has given, or gives in a plan. Answered with {@link Said}. */
  record ListAnswers(Repair plan, Position position) implements Query {}

  /** Answered with {@link Records}. A cursor is a position, so that partitions can share one. */
  record ListActions(@Nullable String principal, TimeRange range, Paging paging) implements Query {}

  /** Answered with {@link Outputs}, for a stretch of the range. */
  record SumOutputs(TimeRange range, @Nullable String cursor) implements Query {}

  /** When a principal's requests in a range begin and end. Answered with a {@link Span}. */
  record FindSpan(String principal, TimeRange range) implements Query {}

  /** Answered with a {@link Histogram}. */
  record CountRequests(
      String principal, TimeRange range, long bucketMicros, @Nullable String cursor)
      implements Query {}

  /** Each round looks at other moments. Answered with a {@link Sample}. */
  record SampleRequests(String nameContains, TimeRange range, int round) implements Query {}

  /** Answered with {@link Erased}, for those of the orders that the partition has taken. */
  record ShowErased(List<Long> stamps) implements Query {}

  /** The outside steps that an erasure of some keys would drop. Answered with {@link Owed}. */
  record ListOwed(List<String> places, List<String> keys, @Nullable String cursor)
      implements Query {}

  /** Which of some rows are erased. Answered with {@link ErasedRows}. */
  record FindErased(List<RowAt> rows) implements Query {}

  /** A row as it was at a read point. */
  record RowAt(int partition, RowRef row, Position point) {
    /** It stands for all of an action. */
    public static RowAt of(ActionId action) {
      return new RowAt(action.partition(), RowRef.answerOf(action.position()), action.position());
    }
  }

  /** Answered with {@link Queues}. */
  record ShowQueues() implements Query {}

  /** For the coordinator. Answered with {@link RepairWaits}. */
  record ShowRepairWaits(List<Long> repairs) implements Query {}

  /** For the coordinator. Answered with {@link Stands}. */
  record ShowStanding(String principal) implements Query {}

  /** For the coordinator: the repairs' open questions. Answered with {@link Questions}. */
  record ListQuestions() implements Query {}

  /** One group's likely items of a question, or its others. Answered with {@link Items}. */
  record ListItems(Question.Key question, boolean likely, Paging paging) implements Query {}

  /** An answer to a query. */
  sealed interface Answer extends Reply {}

  /** Items, and the cursor of those that follow. */
  interface Listing<T> {
    List<T> items();

    @Nullable String next();
  }

  record Rows(List<KeyedRow> items, @Nullable String next) implements Answer, Listing<KeyedRow> {}

  /**
   * Rows as they are stored, oldest change first.
   *
   * @param rows for each its key and, unless it is gone, its cells
   * @param next null if the log does not have the place that was asked for
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Changes(byte[] rows, @Nullable FeedPlace next, boolean more) implements Answer {}

  /** The same, with the fingerprint of the release that is active in their partition. */
  record ChangesUnder(long release, long origin, Changes changes) implements Answer {}

  record Queues(
      Waiting outbox,
      long failingSeconds,
      String failure,
      Waiting inbox,
      Waiting decisions,
      long heldEffects,
      long gatedSeconds,
      String gatedBy,
      long unreportedSeconds,
      String unrecordedTables,
      long unexplainedWrites,
      long everParked,
      Waiting erasures)
      implements Answer {}

  /**
   * Items that wait.
   *
   * @param seconds the longest wait among those that no repair made
   * @param repair the earliest that made one of the others, or 0
   */
  record Waiting(long count, long seconds, long repair) {}

  /** The unfinished repairs, and how long ago each that was asked about ended or had an order. */
  record RepairWaits(
      List<Backlogs.OfRepair> waits,
      Map<Long, Long> seconds,
      long overdueSeconds,
      String historyNeededBy)
      implements Answer {}

  record Stands(Standing standing) implements Answer {}

  record Erased(List<ErasureCommand.Progress> items) implements Answer {}

  record Owed(List<DroppedCorrection> items, @Nullable String next)
      implements Answer, Listing<DroppedCorrection> {}

  record ErasedRows(List<RowAt> rows) implements Answer {}

  /** Another answer, with the rows of other keys that it shows and that may be erased. */
  record Mentioning(Reply reply, List<Mention> mentions) implements Answer {}

  /**
   * A row that an item's action has read, or an action whose effect the item shows as sent.
   *
   * @param item a JSON pointer into the answer
   * @param key as the answer shows it. Null for an action
   */
  record Mention(String item, RowAt row, @Nullable String key) {}

  record Callers(List<Called> items) implements Answer {}

  /**
   * What led to an action.
   *
   * @param caller null if it is known to come of a posting
   * @param unmarked whether it is from before release 0.4.0
   */
  record Called(ActionId action, @Nullable ActionId caller, boolean unmarked) {}

  record Questions(List<Question> open) implements Answer {}

  record Items(List<QuestionItem> items, @Nullable String next)
      implements Answer, Listing<QuestionItem> {}

  record Said(List<String> answers) implements Answer {}

  record KeyedRow(String key, ObjectNode fields) {}

  record Effects(List<AffectedAction> items, @Nullable String next)
      implements Answer, Listing<AffectedAction> {}

  record Outside(List<OutsideEffect> items, @Nullable String next)
      implements Answer, Listing<OutsideEffect> {}

  record Cost(
      List<RepairCost.OfKind> kinds, List<RepairCost.Item> largest, Map<String, Sum> waiting) {}

  record Costs(List<Cost> items, @Nullable String next) implements Answer, Listing<Cost> {}

  /** All that a search has found in the partition so far. */
  record Dependents(
      long search, SearchStep.Result result, List<RepairCost.OfKind> kinds, RepairView.Total total)
      implements Answer {}

  /** What has become of an action that a repair had left for a person. */
  record Settled(String handler, Status status) {}

  record Settlements(List<Settled> items, @Nullable String next)
      implements Answer, Listing<Settled> {}

  record OutsideCounts(List<OutsideCount> items) implements Answer {}

  record Counts(List<GroupCount> items, @Nullable String next)
      implements Answer, Listing<GroupCount> {}

  /**
   * Part of a group.
   *
   * @param first the id of its first member
   * @param lastClock the highest clock among its members
   * @param fingerprint the sum of its members' {@link Open#fingerprint}s
   */
  record GroupCount(String group, long count, String first, long lastClock, long fingerprint) {
    public GroupCount plus(GroupCount later) {
      return new GroupCount(
          group,
          count + later.count,
          first,
          Math.max(lastClock, later.lastClock),
          fingerprint + later.fingerprint);
    }
  }

  record Opens(List<Open> items, @Nullable String next) implements Answer, Listing<Open> {}

  /**
   * An open decision, as little as a verdict needs.
   *
   * @param seen a hash of the values that it is about; if a patch was given, what the verdict takes
   *     as that
   * @param onlyAskedBy the repair that raised it, if the action has never raised another question;
   *     otherwise 0, as for a draft or an outside effect
   * @param askedBy the repair that raised it, or 0
   * @param group the id of its group, which says what may be chosen
   * @param changes the patch as its verdict takes it, if that differs from the one that was given
   * @param saw what its verdict stores, if a patch was given and the action is a fact
   * @param parts if it is one of a database transaction's several actions, the ids of all, or none
   *     while some are yet to be recorded
   */
  record Open(
      String id,
      long clock,
      long seen,
      long onlyAskedBy,
      long askedBy,
      String group,
      @Nullable String changes,
      @Nullable Snapshot saw,
      @Nullable List<String> parts) {
    public Open(String id, long clock, long seen, long onlyAskedBy, long askedBy, String group) {
      this(id, clock, seen, onlyAskedBy, askedBy, group, null, null, null);
    }

    public Open among(List<String> all) {
      return all.size() == 1
          ? this
          : new Open(id, clock, seen, onlyAskedBy, askedBy, group, changes, saw, all);
    }

    /** The actions that an undo of it takes back. */
    public List<String> undoneTogether() {
      return parts == null ? List.of(id) : parts;
    }

    /** In place of a repair, for a live call that failed. */
    public static final long ASKED_LIVE = -1;

    public long fingerprint() {
      return Hashes.of(seen, id);
    }
  }

  record Decisions(List<Decision> items) implements Answer {}

  /**
   * The verdicts for one or more of the first amendments, and those for their transactions' parts.
   */
  record Checked(List<Ruling.Verdict> verdicts, List<Ruling.Verdict> parts) implements Answer {}

  /**
   * Where a path goes on: at an action, or at the last repaired write of some cells before a point.
   *
   * @param row null for the action at the position
   * @param call the name of that action's call, if the path has come through one
   */
  record Clue(
      int partition, Position position, @Nullable RowRef row, long mask, @Nullable String call) {
    public Clue(int partition, Position position, @Nullable RowRef row, long mask) {
      this(partition, position, row, mask, null);
    }

    public static Clue action(int partition, Position position) {
      return new Clue(partition, position, null, 0);
    }
  }

  /**
   * Part of a path.
   *
   * @param repair the repair in which it goes on or ends; 0 for the last one that touched the clue
   * @param next null if it ends here
   * @param ruled whether it ends at a ruling, and not where history has expired
   * @param lost whether it ends among actions that a resume or a restore has taken steps from
   * @param answered set if that ruling is on a result, and so may have followed from another
   */
  record Trail(
      List<Why.Step> steps,
      long repair,
      @Nullable Clue next,
      boolean ruled,
      boolean lost,
      @Nullable Answered answered)
      implements Answer {}

  /** If {@code pending}, the leader has another release that is yet to be activated. */
  record ActiveCode(Releases.Activation activation, boolean pending) implements Answer {}

  /** Just after the time of a partition's last action. */
  record Time(long micros) implements Answer {}

  record Place(RowRef row, long mask) implements Answer {}

  /** The action to whose outside effect a result answered, and the repairs that changed that. */
  record Answered(Clue action, List<Long> repairs) {}

  /** Newest first. Unless {@code complete}, there are others. */
  record Writers(List<Writer> items, boolean complete) implements Answer {}

  /** An action, and where to look for what it rests on. */
  record Writer(
      ActionLabel action, @Nullable JsonNode input, List<Change> wrote, List<Lead> leads) {}

  record Lead(Sources.Link link, Clue clue) {}

  record Versions(List<Version> items, @Nullable String next) implements Answer, Listing<Version> {}

  record Records(List<ActionRecord> items, @Nullable String next)
      implements Answer, Listing<ActionRecord> {}

  /** Null if there are none. */
  record Span(@Nullable TimeRange range) implements Answer {}

  record Outputs(List<HandlerOutputs> items, @Nullable String next)
      implements Answer, Listing<HandlerOutputs> {}

  record Histogram(List<Bucket> items, @Nullable String next) implements Answer, Listing<Bucket> {}

  record Bucket(int index, long count) {}

  /**
   * Principals that were seen.
   *
   * @param principals each with its share of the actions that were sampled
   * @param requestShare the share of the sampled actions that were requests
   * @param actions how many actions the partition has, to weigh it against others
   */
  record Sample(List<PrincipalShare> principals, double requestShare, long actions)
      implements Answer {}
}

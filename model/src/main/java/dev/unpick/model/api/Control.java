package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.unpick.model.history.Changes;
import dev.unpick.model.history.Ruling;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A command to the coordinator. Those that change something are recorded, are answered with a
 * {@link Reply.Repairs} of the one repair concerned, and change nothing when repeated.
 */
public sealed interface Control extends Command {
  /**
   * Who orders something and why. The same key from the same principal is the same order.
   *
   * @param via for a decision or an amendment, the grants through which it has its authority, if
   *     any
   */
  record Author(
      String principal,
      String reason,
      String idempotencyKey,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> via) {
    public Author(String principal, String reason, String idempotencyKey) {
      this(principal, reason, idempotencyKey, null);
    }

    public Author through(List<String> grants) {
      return new Author(principal, reason, idempotencyKey, grants.isEmpty() ? null : grants);
    }
  }

  /**
   * Blocks principals at once and drafts their repair. {@code apply} publishes it as it goes.
   *
   * @param cuts the clock values with which partitions have answered since the order was given. A
   *     retry may give others
   */
  record Revoke(
      Author author,
      List<Ruling.Revoke> revocations,
      boolean apply,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> cuts)
      implements Control {
    public Revoke(Author author, List<Ruling.Revoke> revocations, boolean apply) {
      this(author, revocations, apply, null);
    }

    public Revoke after(Map<Integer, Long> answers) {
      return new Revoke(author, revocations, apply, answers);
    }

    /** As its author gave it. */
    public Revoke asGiven() {
      return new Revoke(author, revocations, apply);
    }

    /**
     * How long a partition may delay the block. Its answer is of use only to a narrowed revocation,
     * now or later.
     */
    public Duration patience() {
      boolean narrowed =
          revocations.stream()
              .anyMatch(each -> each.only() != null || each.untilMicros() != Long.MAX_VALUE);
      return Duration.ofMillis(narrowed ? 500 : 100);
    }
  }

  /** Drafts the return of principals' work. They are unblocked when that repair is done. */
  record Reinstate(Author author, List<String> principals, boolean apply) implements Control {
    public Reinstate(Author author, String principal, boolean apply) {
      this(author, List.of(principal), apply);
    }
  }

  /**
   * Unblocks principals, and leaves their revoked work undone. That changes no value, so it has no
   * plan.
   */
  record Unblock(Author author, List<String> principals) implements Control {
    public Unblock(Author author, String principal) {
      this(author, List.of(principal));
    }
  }

  /** Drafts the replay of a handler's actions with mended code. */
  record Patch(Author author, Ruling.Patch patch) implements Control {}

  /**
   * Approves a plan, or raises its limit.
   *
   * @param outsideLimit the most outside effects that it may send or compensate; null for any
   * @param moneyLimit by currency, the most gross money. One that is left out allows none number
   * @param ordersSeen how many orders the plan had when its approver read it; null if not known
   * @param withDefaults whether a limit that is left out is set a little above what the plan has
   * @param draftSeen its {@link RepairView#draft} then. The approval is refused, or lapses, if
   *     another repair makes the plan outgrow that
   */
  record Apply(
      Author author,
      long repair,
      @Nullable Long outsideLimit,
      @Nullable Integer ordersSeen,
      RepairView.@Nullable Draft draftSeen,
      @Nullable Map<String, BigDecimal> moneyLimit,
      boolean withDefaults)
      implements Control {
    /** As a limit on outside effects, it also lifts a default limit in money. */
    public static final long NO_LIMIT = Integer.MAX_VALUE;

    public Apply(
        Author author,
        long repair,
        @Nullable Long outsideLimit,
        @Nullable Integer ordersSeen,
        RepairView.@Nullable Draft draftSeen,
        @Nullable Map<String, BigDecimal> moneyLimit) {
      this(author, repair, outsideLimit, ordersSeen, draftSeen, moneyLimit, false);
    }

    public Apply(
        Author author,
        long repair,
        @Nullable Long outsideLimit,
        @Nullable Integer ordersSeen,
        RepairView.@Nullable Draft draftSeen) {
      this(author, repair, outsideLimit, ordersSeen, draftSeen, null);
    }

    public Apply(Author author, long repair, @Nullable Long outsideLimit) {
      this(author, repair, outsideLimit, null, null);
    }
  }

  /** Drops a plan. Its principals stay blocked until they are unblocked. */
  record Discard(Author author, long repair, @Nullable Integer ordersSeen) implements Control {
    public Discard(Author author, long repair) {
      this(author, repair, null);
    }
  }

  /**
   * Stops an approved repair. It is dropped if it has published nothing. Otherwise its outside
   * effects are withheld, and a new repair takes its rulings back.
   */
  record Stop(Author author, long repair) implements Control {}

  /** Takes back a finished repair's keeps, undos and amendments. */
  record Reopen(Author author, long repair) implements Control {}

  /**
   * Says that a person has dealt with a repair's question.
   *
   * @param seen its count when they read it; null if not known
   */
  record CloseQuestion(Author author, Question.Key question, @Nullable Long seen)
      implements Control {}

  /**
   * Decides about actions.
   *
   * @param plan the unapplied plan to add the verdicts to; null to apply them in a follow-up repair
   * @param cascade a group of decisions, of which the plan goes on undoing every member that it
   *     raises. Without a plan, the order then makes one
   * @param basis what was read before the order was given; null if it need answer no question
   */
  record Decide(
      Author author,
      @Nullable Long plan,
      List<Ruling.Verdict> verdicts,
      @Nullable String cascade,
      @Nullable Basis basis)
      implements Control {
    public Decide(Author author, @Nullable Long plan, List<Ruling.Verdict> verdicts) {
      this(author, plan, verdicts, null, null);
    }
  }

  /**
   * The questions that an order answers.
   *
   * @param askedBy for each verdict, the repair that raised its question, if any did
   * @param planOrders how many orders the plan had
   * @param lastClock a cascade leaves alone the actions after this
   * @param spared and these, which were open but not shown
   */
  record Basis(List<Long> askedBy, int planOrders, long lastClock, List<String> spared) {}

  /**
   * Adds verdicts about any actions to a plan.
   *
   * @param plan null to begin one
   * @param more the plan cannot be applied until an order without this has followed
   */
  record Amend(
      Author author,
      @Nullable Long plan,
      List<Ruling.Verdict> verdicts,
      boolean more,
      @Nullable Sent sent)
      implements Control {
    /**
     * A node makes the verdicts from a client's order, and may refuse a try of one that is saved.
     *
     * @param digest of that order, which all its tries have in common
     * @param refusal the answer, unless another try has had one
     */
    public record Sent(long digest, Reply.@Nullable Refused refusal) {}

    public Amend(Author author, @Nullable Long plan, List<Ruling.Verdict> verdicts, boolean more) {
      this(author, plan, verdicts, more, null);
    }

    /** What a retry has in common with it. */
    public Amend asGiven() {
      return new Amend(
          author,
          plan,
          verdicts.stream()
              .map(
                  it ->
                      new Ruling.Verdict(
                          it.action(), it.choice(), Changes.withoutLists(it.input()), 1))
              .toList(),
          more);
    }
  }

  /**
   * If {@code whole}, each ruling that stands for verdicts is followed by them, however many they
   * are.
   */
  record Show(long repair, boolean whole) implements Control {
    public Show(long repair) {
      this(repair, false);
    }
  }

  /** Newest first, without their verdicts. */
  record ListRepairs(long beforeRepair, int limit) implements Control {}

  /**
   * A node refuses an order as a conflict. If another try has made a repair, that is the answer.
   */
  record Refuse(Author author, String why) implements Control {}
}

package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.unpick.model.Enums;
import dev.unpick.model.history.Ruling;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A repair as the coordinator knows it. Times are microseconds since 1970, and 0 until they happen.
 *
 * @param orders every command that shaped it, oldest first
 * @param order its place among the repairs that are done or publishing, from 1; 0 before that
 * @param doneMicros when all its values were published, whatever became of it afterwards
 * @param expiredBeforeMicros if not 0, the rulings reach back past this start of retained history
 * @param frontierMicros everything before this is final (when applying) or drafted (in a plan)
 * @param notBlocked the partitions that have not confirmed the revocation
 * @param holdingUp the partitions that the frontier waits for
 * @param fences how often a key was fenced, and a live action had to wait for it
 * @param settled done, with every compensation answered and every follow-up done
 * @param questions all that it has asked, open or closed
 * @param draft how much it would change while it is planned, or what waits for approval
 * @param reversals the later repairs that have ended or restored some of its rulings, oldest first
 * @param outage null unless silent partitions hold it up
 * @param turn null unless another repair is publishing while it is open, or it has overtaken one
 * @param needed null unless it has ended, and what it has caused since is past its approval. It
 *     then has all of that, with what has left
 * @param followUps the automatic repairs that have applied the results of its outside effects
 * @param secondApproval why it takes two operators, while it is a plan that lacks them
 * @param withheldBefore the repairs whose outside effects awaited approval when it was drafted.
 *     Null if that is not on record
 * @param redone the earlier repairs that it does again after a loss, oldest first. Null if none
 */
public record RepairView(
    long id,
    State state,
    List<Ruling> rulings,
    List<Order> orders,
    long order,
    @Nullable Long outsideLimit,
    @Nullable Map<String, BigDecimal> moneyLimit,
    long createdMicros,
    long blockedMicros,
    long doneMicros,
    long expiredBeforeMicros,
    long frontierMicros,
    List<String> notBlocked,
    List<Holdup> holdingUp,
    int fences,
    boolean settled,
    List<Share> partitions,
    List<Question> questions,
    @Nullable Draft draft,
    List<Reversal> reversals,
    @Nullable Outage outage,
    @Nullable Turn turn,
    @Nullable Total needed,
    List<Long> followUps,
    @Nullable String secondApproval,
    @Nullable NextSteps next,
    @Nullable List<Long> withheldBefore,
    @Nullable List<Long> redone) {

  public RepairView {
    followUps = Objects.requireNonNullElse(followUps, List.of()); // Earlier exports lack it.
    next = Objects.requireNonNullElse(next, NextSteps.NONE);
  }

  @Override
  public NextSteps next() {
    return Objects.requireNonNull(next);
  }

  /** Whether its outside effects wait for an answer. */
  public boolean waitsForAnswer() {
    return questions.stream().anyMatch(Question::holdsEffects);
  }

  /** By currency, the changes to what its outside effects are worth. */
  public Map<String, Sum> money() {
    return moneyOf(partitions);
  }

  private static Map<String, Sum> moneyOf(List<Share> shares) {
    return Sum.byName(shares.stream().map(share -> share.tally().money()));
  }

  /** Whether it has ended, and has since caused more than its limits allow. */
  public boolean hasCausedTooMuch() {
    return needed != null
        && ((outsideLimit != null && needed.outside > outsideLimit)
            || !needed.past(moneyLimit).isEmpty());
  }

  /** What an approval has to allow. */
  public Total total() {
    return needed == null ? Total.of(partitions) : needed;
  }

  /** The tables of attached databases whose wrong values anybody may have read. It is for good. */
  public List<String> untraced() {
    return questions.stream()
        .filter(it -> it.kind() == Question.Kind.UNSEEN_READERS)
        .map(Question::subject)
        .toList();
  }

  public List<Question> openQuestions() {
    return questions.stream().filter(Question::open).toList();
  }

  /** Whether it has published, or is about to, before a repair that had begun to. */
  public boolean overtakes() {
    return turn != null && turn.reason() == Turn.Reason.OVERTAKES;
  }

  /** Whether it is a plan again, because it outgrew its approval while it waited for its turn. */
  public boolean hasLapsed() {
    return orders.getLast().command().equals("lapse");
  }

  /** Whether it is a plan that can be drafted no further until some partitions return. */
  public boolean lacksOnlyTheAbsent() {
    return state == State.DRAFTING && outage != null && outage.restDrafted;
  }

  /** How many amendments it has. */
  public int amendedActions() {
    return rulings.stream()
        .mapToInt(each -> each instanceof Ruling.Amend page ? page.actions() : 0)
        .sum();
  }

  /** What is left of some rulings without the decisions, and those that stand for them. */
  public static List<Ruling> withoutDecisions(List<Ruling> rulings) {
    return rulings.stream()
        .filter(
            each ->
                !(each instanceof Ruling.Verdict
                    || each instanceof Ruling.Decide
                    || each instanceof Ruling.Recall))
        .toList();
  }

  public RepairView withRulings(List<Ruling> others) {
    return new RepairView(
        id,
        state,
        others,
        orders,
        order,
        outsideLimit,
        moneyLimit,
        createdMicros,
        blockedMicros,
        doneMicros,
        expiredBeforeMicros,
        frontierMicros,
        notBlocked,
        holdingUp,
        fences,
        settled,
        partitions,
        questions,
        draft,
        reversals,
        outage,
        turn,
        needed,
        followUps,
        secondApproval,
        next,
        withheldBefore,
        redone);
  }

  /** A repair's stage. */
  public enum State {
    /** Its principals are blocked, and it waits for its turn to be drafted or to publish. */
    WAITING,
    DRAFTING,
    /** The draft has caught up with live traffic, and follows it. */
    PLANNED,
    APPLYING,
    /** It outgrew its outside limit. It publishes its values, and its outside effects wait. */
    NEEDS_APPROVAL,
    /** Every stored value is right, every effect is listed and every compensation is queued. */
    DONE,
    DISCARDED,
    /** It was stopped after it had begun to publish, and has yet to be taken back. */
    STOPPING,
    /** It was published, and then taken back. */
    STOPPED;

    @JsonValue
    @Override
    public String toString() {
      return Enums.word(this);
    }
  }

  /** Some outside effects, and by currency the money that they move. */
  public record Total(long outside, Map<String, Sum> money) {
    public static final Total NONE = new Total(0, Map.of());

    public static Total of(List<Share> shares) {
      return new Total(
          shares.stream().mapToLong(it -> it.tally().outsideCount()).sum(), moneyOf(shares));
    }

    /** As in "9 outside effects and GBP 2210.00 gross". */
    public String text() {
      return outside
          + (outside == 1 ? " outside effect" : " outside effects")
          + (money.isEmpty() ? "" : " and " + Sum.grossText(money));
    }

    public Total plus(Total other) {
      return new Total(outside + other.outside, Sum.byName(Stream.of(money, other.money)));
    }

    /** A plan follows live traffic, so an approval leaves it a tenth more, and twenty. */
    public long outsideWithRoom() {
      return outside + outside / 10 + 20;
    }

    /** The limit on outside effects of an approval that names none. One that suffices stays. */
    public long defaultLimit(@Nullable Long standing) {
      return standing != null && outside <= standing ? standing : outsideWithRoom();
    }

    /** The gross sums that so many effects would come to, if they were like these. */
    public Map<String, BigDecimal> scaledTo(long effects) {
      var sums = new TreeMap<String, BigDecimal>();
      money.forEach(
          (currency, sum) ->
              sums.put(
                  currency,
                  sum.gross()
                      .multiply(BigDecimal.valueOf(effects))
                      .divide(BigDecimal.valueOf(Math.max(1, outside)), RoundingMode.UP)));
      return sums;
    }

    /** The gross sums that a limit does not allow, each with its currency. */
    public List<String> past(@Nullable Map<String, BigDecimal> limit) {
      return limit == null
          ? List.of()
          : money.entrySet().stream()
              .filter(
                  sum ->
                      sum.getValue()
                              .gross()
                              .compareTo(limit.getOrDefault(sum.getKey(), BigDecimal.ZERO))
                          > 0)
              .map(sum -> sum.getKey() + " " + sum.getValue().gross().toPlainString())
              .toList();
    }
  }

  public record Order(String command, String principal, String reason, long atMicros) {}

  /**
   * A plan's counts, which an approval can quote.
   *
   * @param after stands for the repairs that were published before it was drafted
   * @param reExecuted with the kept ones, as a plan of any release has it
   * @param money by currency. It is null if an earlier release showed the plan
   * @param drift stands for all that other repairs have changed in the plan. It is null likewise
   */
  public record Draft(
      long after,
      long undone,
      long reExecuted,
      long awaitingDecision,
      long outside,
      @Nullable Map<String, Sum> money,
      @Nullable Integer drift) {
    /** Of a repair whose outside effects are all that is left to approve. */
    public static Draft of(Total waiting) {
      return new Draft(0, 0, 0, 0, waiting.outside, waiting.money, null);
    }

    /**
     * Whether another repair has changed it. Of an earlier release's draft, only counts are known.
     */
    public boolean hasOutgrown(Draft seen) {
      return after != seen.after
          && ((drift != null && seen.drift != null) ? !drift.equals(seen.drift) : exceeds(seen));
    }

    /** In any count or sum. */
    public boolean exceeds(Draft other) {
      return undone > other.undone
          || reExecuted > other.reExecuted
          || awaitingDecision > other.awaitingDecision
          || outside > other.outside
          || movesMoreThan(other.money);
    }

    private boolean movesMoreThan(@Nullable Map<String, Sum> seen) {
      return money != null
          && seen != null
          && money.entrySet().stream()
              .anyMatch(it -> it.getValue().exceeds(seen.getOrDefault(it.getKey(), Sum.ZERO)));
    }
  }

  /** A later repair, what it did in a few words, and its first order. */
  public record Reversal(long repair, String what, Order order) {}

  public record Holdup(String partition, String why) {}

  /**
   * How far a repair gets without some partitions. Its counts leave out what they have yet to find.
   *
   * @param restDrafted whether the others have drafted all that they can
   * @param heldFields the tables and fields of the others that may wait for them. All else is
   *     published meanwhile. It is null while nothing is
   * @param sealed services take turns to be down, so writes that read a wrong value wait until
   *     these are back
   */
  public record Outage(
      List<String> absent,
      boolean restDrafted,
      @Nullable List<String> heldFields,
      boolean sealed) {}

  /**
   * One partition's part, as of its last report.
   *
   * @param epoch the draft that it reports on, which queries about a plan name
   * @param uncounted true if its listings may have more, from before a resume
   */
  public record Share(int partition, long epoch, Tally tally, @Nullable Boolean uncounted) {}
}

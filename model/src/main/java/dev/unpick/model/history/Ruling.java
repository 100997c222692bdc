package dev.unpick.model.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.view.Blanks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An order about recorded actions. A repair applies a list of them on top of all earlier ones. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Ruling {
  /** How many decisions and amendments it is, or stands for. */
  default int verdicts() {
    return switch (this) {
      case Verdict _ -> 1;
      case Amend page -> page.actions();
      case Decide page -> page.actions();
      default -> 0;
    };
  }

  /** A ruling about all that one principal or grant did. */
  sealed interface OnPrincipal extends Ruling {
    String principal();
  }

  /**
   * Cancels the requests by or through a principal or grant, with {@code since <= time < until}.
   *
   * @param orderedMicros when the principal was ordered blocked. What is dated later at a partition
   *     with no cut is cancelled too. Null if the range covers that anyway, and since 0.5.0 also if
   *     some partition has no cut
   * @param cuts the clock values with which partitions answered once the order had been given. What
   *     is later has slipped in, and nothing else has, whatever it is dated
   * @param priorClocks how far the other partitions had last reported. What is no later has not
   *     slipped in, whatever a wrong clock dated it
   * @param unsureMicros set if some did not answer. A request that they had not reported may have
   *     slipped in too. If one had never reported, that holds from this time on, which is 0 unless
   *     an earlier release blocked the principal
   * @param only narrows the range, but not what has slipped in
   * @param lastClock set once the principal is unblocked. Nothing later is covered
   */
  record Revoke(
      String principal,
      long sinceMicros,
      long untilMicros,
      @Nullable Long orderedMicros,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, Long> cuts,
      @Nullable Map<Integer, Long> priorClocks,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long unsureMicros,
      @Nullable Selector only,
      @Nullable Long lastClock)
      implements OnPrincipal {
    public Revoke(String principal, long sinceMicros, long untilMicros) {
      this(principal, sinceMicros, untilMicros, null, null, null, null, null, null);
    }

    public Revoke narrowedTo(@Nullable Selector selector) {
      return new Revoke(
          principal,
          sinceMicros,
          untilMicros,
          orderedMicros,
          cuts,
          priorClocks,
          unsureMicros,
          selector,
          lastClock);
    }

    /** The same with the clock values of only some partitions. See {@link #clocksMatterAfter}. */
    public Revoke in(Set<Integer> partitions) {
      return new Revoke(
          principal,
          sinceMicros,
          untilMicros,
          orderedMicros,
          entriesOf(partitions, cuts),
          entriesOf(partitions, priorClocks),
          unsureMicros,
          only,
          lastClock);
    }

    /** Up to this clock value, it means the same for a partition's actions without its entries. */
    public long clocksMatterAfter(int partition) {
      Long known = knownClock(partition);
      return known == null
          ? Long.MAX_VALUE
          : Stream.of(orderedMicros, unsureMicros)
              .filter(Objects::nonNull)
              .mapToLong(micros -> Math.max(0, micros - 1))
              .reduce(known, Math::min);
    }

    private static @Nullable Map<Integer, Long> entriesOf(
        Set<Integer> partitions, @Nullable Map<Integer, Long> clocks) {
      var kept = new TreeMap<Integer, Long>();
      if (clocks != null) {
        partitions.stream().filter(clocks::containsKey).forEach(it -> kept.put(it, clocks.get(it)));
      }
      return kept.isEmpty() ? null : kept;
    }

    public Revoke endedAt(long clock) {
      return lastClock != null
          ? this
          : new Revoke(
              principal,
              sinceMicros,
              untilMicros,
              orderedMicros,
              cuts,
              priorClocks,
              unsureMicros,
              only,
              clock);
    }

    /** A revocation of all that its principal has ever done needs none of this. */
    public Revoke orderedAt(long micros, Moment moment) {
      boolean endless = untilMicros == Long.MAX_VALUE && only == null;
      Moment noted = endless && sinceMicros <= 0 ? Moment.UNKNOWN : moment;
      return new Revoke(
          principal,
          sinceMicros,
          untilMicros,
          (endless && sinceMicros <= micros) || noted.unsureMicros() != null ? null : micros,
          noted.cuts(),
          noted.priorClocks(),
          noted.unsureMicros(),
          only,
          lastClock);
    }

    /** It concerns nothing below this clock value. That is never below an action's time. */
    public long earliestClock(int partition) {
      Long known = knownClock(partition);
      Long slips = known == null ? unsureMicros : known;
      return Math.min(earliestMicros(), slips == null ? Long.MAX_VALUE : slips);
    }

    /** It cancels nothing before this time, unless a clock was far out. */
    public long earliestMicros() {
      return Math.min(sinceMicros, Objects.requireNonNullElse(orderedMicros, sinceMicros));
    }

    /** Whether a time is in its range. */
    public boolean spans(long micros) {
      return sinceMicros <= micros && micros < untilMicros;
    }

    public boolean covers(String service, Action action) {
      long time = action.wallMicros();
      return action.origin() instanceof Origin.Request request
          && request.isBy(principal)
          && (lastClock == null || action.position().clock() <= lastClock)
          && ((spans(time) && (only == null || only.matches(service, action)))
              || hasSlipped(action));
    }

    /** A reported request may be recorded long after it was made, so only its time can tell. */
    private boolean hasSlipped(Action action) {
      if (action.isReported()) {
        return orderedMicros != null && orderedMicros <= action.wallMicros();
      }
      return !isPrior(action.position())
          && ((orderedMicros != null && orderedMicros <= action.wallMicros())
              || (cuts != null && cuts.containsKey(action.position().partition())));
    }

    /** Whether an action that it does not cover may be meant, or have come after the order. */
    public boolean mayHaveSlipped(Action action) {
      return action.origin() instanceof Origin.Request request
          && request.isBy(principal)
          && (lastClock == null || action.position().clock() <= lastClock)
          && (mayFollow(action) || spansItsOwnTime(action, request.aheadMicros()));
    }

    private boolean mayFollow(Action action) {
      return unsureMicros != null
          && (unsureMicros <= action.wallMicros()
              || knownClock(action.position().partition()) != null)
          && !isPrior(action.position());
    }

    private boolean spansItsOwnTime(Action action, long aheadMicros) {
      long minute = TimeUnit.MINUTES.toMicros(1);
      long own = action.wallMicros() + aheadMicros;
      return aheadMicros > 0 && sinceMicros <= own + minute && own - minute < untilMicros;
    }

    private boolean isPrior(Position position) {
      Long known = knownClock(position.partition());
      return known != null && position.clock() <= known;
    }

    private @Nullable Long knownClock(int partition) {
      Long cut = cuts == null ? null : cuts.get(partition);
      return cut != null || priorClocks == null ? cut : priorClocks.get(partition);
    }
  }

  /** How far each partition had got when an order was given. See {@link Revoke} for the parts. */
  record Moment(
      @Nullable Map<Integer, Long> cuts,
      @Nullable Map<Integer, Long> priorClocks,
      @Nullable Long unsureMicros) {
    public static final Moment UNKNOWN = new Moment(null, null, null);
  }

  /** Ends every earlier revocation of a principal. */
  record Reinstate(String principal) implements OnPrincipal {}

  /**
   * Lets a principal work again. What was cancelled stays so.
   *
   * @param lastClock where its revocations stop: above all that it has done, and below all that it
   *     will. It is 0 until the repair is done, and stays so if the principal was revoked again
   */
  record Unblock(String principal, long lastClock) implements OnPrincipal {}

  /** Ends the revocations of a principal that one repair made. It stays blocked. */
  record Retract(String principal, long repair) implements OnPrincipal {}

  /** Brings back the revocations of a principal that one reinstatement ended. */
  record Restore(String principal, long repair) implements OnPrincipal {}

  /** A ruling about the code that a handler's actions are replayed with. */
  sealed interface OnHandler extends Ruling {
    Patch patch();
  }

  /**
   * Replays the actions that a version of a handler ran, with {@code since <= time < until}, with
   * other code.
   *
   * @param release the fingerprint of the release that has version {@code to}
   * @param lastClock when the service's last partition activated that. Nothing later is covered
   */
  record Patch(
      String service,
      String handler,
      int from,
      int to,
      long release,
      long sinceMicros,
      long untilMicros,
      long lastClock)
      implements OnHandler {
    @Override
    public Patch patch() {
      return this;
    }

    /** Whether it is about an action of its service, if that has the version. */
    public boolean spans(Action action) {
      return handler.equals(action.handler())
          && sinceMicros <= action.wallMicros()
          && action.wallMicros() < untilMicros
          && action.codeClock() <= lastClock;
    }
  }

  /** Ends the patch that one repair made. */
  record Unpatch(long repair, Patch patch) implements OnHandler {}

  /**
   * Stands for a page of verdicts, which the coordinator keeps apart since there may be a million.
   */
  record Amend(int actions) implements Ruling {}

  /** Stands for a page of decisions. */
  @JsonIgnoreProperties("lasting") // Release 0.4.0 stored it.
  record Decide(int actions) implements Ruling {}

  /**
   * Says which repair is taken back. The rulings after it carry that out.
   *
   * @param stopped all of it is taken back, and not only its decisions and amendments
   * @param taken how many of its verdicts are taken back
   * @param left how many of them stand
   */
  record TakeBack(long repair, boolean stopped, long taken, long left) implements Ruling {}

  /**
   * Judges the actions again that a repair has {@linkplain Doubt#held held}.
   *
   * @param partitions those that have any
   * @param accepted they get their kept runs. Otherwise that repair is being taken back
   */
  record Relapses(long repair, List<Integer> partitions, boolean accepted) implements Ruling {}

  /**
   * Stands for a verdict about each that an earlier repair's rulings in a range gave.
   *
   * @param whole null before release 0.5.0, when a take-back left the decisions to replace and run
   */
  record Recall(long repair, int from, int to, Choice choice, @Nullable Boolean whole)
      implements Ruling {}

  /**
   * An order about one action. It joins the action's {@link VerdictLog}, and does not bring back an
   * action that is revoked or withdrawn.
   *
   * @param input as its choice says, or empty
   * @param seen for {@link Choice#KEEP}, the {@link Doubt#seen} that was shown. For a run, the
   *     clock value whose code it runs, if not its own. For an undo or an edit, 1 if it answers no
   *     question. For an answer, 1 if the action's last verdict of value format 2 is a person's.
   *     Otherwise 0
   * @param saw what its author saw, if it has a fact run again
   */
  record Verdict(
      ActionId action,
      Choice choice,
      String input,
      long seen,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Snapshot saw)
      implements Ruling {
    private static final String NO_CHANGES = "{}";

    public Verdict(ActionId action, Choice choice, String input, long seen) {
      this(action, choice, input, seen, null);
    }

    public Verdict having(@Nullable Snapshot snapshot) {
      return new Verdict(action, choice, input, seen, snapshot);
    }

    /** Whether its input has an application's data. */
    public boolean hasData() {
      return List.of(Choice.REPLACE, Choice.EDIT, Choice.ANSWERED, Choice.ASK).contains(choice)
          && input.length() > NO_CHANGES.length();
    }

    /** Without its action's input, or what that had read. */
    public Verdict blanked() {
      return new Verdict(action, choice, hasData() ? Blanks.VALUE : input, seen);
    }

    /** What it counts towards the limits on an order and on a message. */
    public int chars() {
      return input.length() + (saw == null ? 0 : saw.toBytes().length);
    }

    /** Lets a call run that is too deep. It replaces nothing, so the input stays its parent's. */
    public static Verdict run(ActionId action) {
      return run(action, 0);
    }

    /** Runs an action again, with the code that was active at a clock value. */
    public static Verdict run(ActionId action, long codeClock) {
      return new Verdict(action, Choice.REPLACE, "", codeClock);
    }

    /** An undo out of the blue. As under a revocation, somebody may have made up for the action. */
    public static Verdict cancel(ActionId action) {
      return new Verdict(action, Choice.UNDO, "", 1);
    }

    /** Changes some members of an input, and runs the action again even if it was undone. */
    public static Verdict amend(ActionId action, String changes) {
      return new Verdict(action, Choice.EDIT, changes, 1);
    }

    /** Answers a question with changes to some members of an input. */
    public static Verdict replace(ActionId action, String changes) {
      return new Verdict(action, Choice.EDIT, changes, 0);
    }

    /** Answers that an action is to run on the right values, with its input as it is. */
    public static Verdict rerun(ActionId action) {
      return new Verdict(action, Choice.EDIT, NO_CHANGES, 0);
    }

    public static Verdict ask(ActionId action, String why) {
      return new Verdict(action, Choice.ASK, why, 0);
    }

    /** For a write that may rest on a read which a repair had changed. */
    public static Verdict askIfStale(ActionId action, String why) {
      return new Verdict(action, Choice.ASK, why, 1);
    }

    /** For one that asks: the {@link Doubt#seen} that a keep must have. */
    public long question() {
      return action.position().hash() + seen;
    }

    /** For one that asks. */
    public Doubt.Cause cause() {
      return seen == 0 ? Doubt.Cause.RUN_LOST : Doubt.Cause.MAYBE_STALE;
    }

    /**
     * For a call or a posting whose sender is lost. No revocation could reach it, and the client's
     * retry would make it again.
     *
     * @param withAll its partition has lost everything, and to undo it all would only lose more
     */
    public static Verdict orphaned(ActionId action, boolean withAll) {
      return withAll
          ? ask(action, "The partition that sent it has started empty, so no revocation reaches it")
          : cancel(action);
    }

    public static Verdict retry(ActionId action) {
      return new Verdict(action, Choice.RETRY, "", 0);
    }

    @JsonIgnore
    public boolean isRetry() {
      return choice == Choice.RETRY;
    }

    /** Whether it lets the action run at all, or on later code. */
    public boolean runs() {
      return choice == Choice.REPLACE && input.isEmpty();
    }

    /** Whether it is somebody's change to the action's input. */
    public boolean edits() {
      return choice == Choice.EDIT || (choice == Choice.REPLACE && !runs());
    }

    /** Whether it is somebody's answer to a question, and no amendment. */
    public boolean answers() {
      return choice == Choice.KEEP
          || runs()
          || ((choice == Choice.UNDO || choice == Choice.EDIT) && seen == 0);
    }

    /** The choice as its decider gave it. */
    public String word() {
      return switch (choice) {
        case KEEP -> seen == 0 ? "reconsider" : "keep";
        case UNDO -> "undo";
        case REPLACE, EDIT ->
            runs() ? "run" : input.equals(NO_CHANGES) && answers() ? "rerun" : "replace";
        case RETRY -> "retry";
        case ANSWERED -> input.isEmpty() ? "undo" : "replace";
        case TAKE_BACK, RESTORE, REVIEW, OVERRULE, ASK -> "reconsider";
      };
    }
  }

  /** What a verdict does. An answer with an input also drops the citations: the decider vouches. */
  enum Choice {
    KEEP,
    UNDO,
    /** Gives a whole input. With none, it is a {@linkplain Verdict#run run}. */
    REPLACE,
    /** Tries again an action whose code was missing. It leaves no entry in the log. */
    RETRY,
    /** Its input is {@linkplain Changes changes}, to whatever the action is offered. */
    EDIT,
    /** The receiver's answer that a result's action takes is now this one, or there is none. */
    ANSWERED,
    /** Ends an earlier order's verdict. */
    TAKE_BACK,
    /**
     * Undoes the take-backs. Its input lists those that remain, each as the selectors that revoke
     * it.
     */
    RESTORE,
    /** Its input lists the {@link Selector}s of the revocations that cover an earlier order. */
    REVIEW,
    /**
     * Goes with an answer, in a log only. Its input names an earlier one, which was revoked then.
     */
    OVERRULE,
    /** Has a person asked about an action. Its input says why. */
    ASK
  }
}

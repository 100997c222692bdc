package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What losses of history have put in doubt about one effect. */
final class LossDoubts {
  /** Too long ago for any receiver to remember a key. */
  static final long ANY_TIME = 1;

  private static final List<Unheard> UNHEARD = List.of(Unheard.values());

  /** How many times its partition had been resumed when it was last saved. */
  private int resumes;

  /** It was stored in a format that did not say whether it is unheard. */
  private boolean predatesUnheard;

  private long unsureSinceMicros;
  private @Nullable Unheard unheard;
  private boolean hadOtherGoal;
  private boolean isKeyGuessed;
  private boolean leftInLoss;
  private @Nullable EffectId likeTakenBack;

  /** Whether its next step may have left in a lost history. */
  boolean isUnsure() {
    return unsureSinceMicros != 0;
  }

  long unsureSinceMicros() {
    return unsureSinceMicros;
  }

  /** Null if what it holds is known. */
  @Nullable Unheard unheard() {
    return unheard;
  }

  boolean isUnheard() {
    return unheard != null;
  }

  /**
   * While it was unheard, a repair has turned it from a goal that a lost history may have reached.
   */
  boolean hadOtherGoal() {
    return hadOtherGoal;
  }

  /** What it holds, or is asked to have sent, has left under a key that is lost. */
  boolean isKeyGuessed() {
    return isKeyGuessed;
  }

  /** What it holds has left in a lost history, where its result may have run. */
  boolean leftInLoss() {
    return leftInLoss;
  }

  /** An effect just like this one that was taken back while this one was in question. */
  @Nullable EffectId likeTakenBack() {
    return likeTakenBack;
  }

  /** Null ends that news. */
  void likeWasTakenBack(@Nullable EffectId like) {
    likeTakenBack = like;
  }

  /**
   * Its entry has been read, and learns of the losses since it was saved.
   *
   * @param losses the time from which each is
   */
  void catchUp(Entry entry, List<Long> losses, Function<EffectId, @Nullable Unheard> byPosition) {
    if (predatesUnheard) {
      predatesUnheard = false;
      unheard = unheard == null && byPosition.apply(entry.id) != null ? Unheard.ANY_KEY : unheard;
    }
    if (resumes >= losses.size()) {
      return;
    }
    if (entry.stage() != Stage.SETTLED) {
      long since = Collections.min(losses.subList(resumes, losses.size()));
      unsureSinceMicros = isUnsure() ? Math.min(unsureSinceMicros, since) : since;
      if (entry.operation != null) {
        // Its key is no safer to repeat for having been in doubt already.
        entry.operation.firstSeenMicros = Math.min(entry.operation.firstSeenMicros, since);
      }
    }
    if (unheard == null) {
      unheard = entry.position().isLive() ? Unheard.OWN_KEYS : Unheard.ANY_KEY;
    }
    resumes = losses.size();
  }

  void savedAfter(int losses) {
    resumes = losses;
  }

  void doubt(@Nullable Unheard how) {
    unheard = how;
  }

  void mayHaveAnyKey() {
    unheard = unheard == Unheard.HANDED_OVER ? unheard : Unheard.ANY_KEY;
  }

  /** Its action may have run in a lost history, under other keys. */
  void mayHaveRunBefore() {
    unsureSinceMicros = ANY_TIME;
    unheard = Unheard.ANY_KEY;
    isKeyGuessed = true;
  }

  void turnedIf(boolean hasOtherGoal) {
    hadOtherGoal |= hasOtherGoal;
  }

  /** A step has been carried out, which an earlier statement does not show. */
  void stepTaken() {
    unheard = unheard == Unheard.OWN_KEYS ? Unheard.ANY_KEY : unheard;
  }

  /** It has no step any more that a lost history may have taken. */
  void settleStep() {
    unsureSinceMicros = 0;
  }

  /** A person has said what its receiver holds. */
  void heard() {
    unheard = null;
    hadOtherGoal = false;
    likeTakenBack = null;
    settleStep();
  }

  void sentInLoss(boolean underLostKey) {
    isKeyGuessed = underLostKey;
    leftInLoss = true;
  }

  void sendsAnew() {
    isKeyGuessed = false;
    leftInLoss = false;
  }

  void knowKey() {
    isKeyGuessed = false;
  }

  void takeKeyOf(LossDoubts giver) {
    isKeyGuessed = giver.isKeyGuessed;
  }

  void write(Encoder out) {
    out.count(resumes).number(unsureSinceMicros).optional(unheard, Encoder::constant);
    out.flag(hadOtherGoal).flag(isKeyGuessed).flag(leftInLoss);
  }

  void readResumes(Decoder in) {
    resumes = in.count();
    unsureSinceMicros = in.number();
  }

  void readHolding(Decoder in) {
    unheard = in.optional(i -> i.constant(UNHEARD));
    hadOtherGoal = in.flag();
    isKeyGuessed = in.flag();
    leftInLoss = in.flag();
  }

  /** In place of {@link #readHolding}, from what the formats up to the seventh show. */
  void restoreEarlier(boolean wasAsked, boolean hadOther, boolean isGuessed) {
    predatesUnheard = true;
    hadOtherGoal = hadOther;
    isKeyGuessed = isGuessed;
    unheard = wasAsked ? Unheard.HANDED_OVER : hadOther || isUnsure() ? Unheard.ANY_KEY : null;
  }
}

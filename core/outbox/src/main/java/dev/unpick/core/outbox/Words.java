package dev.unpick.core.outbox;

import dev.unpick.model.api.OutboxCommand.Resolution;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What people are asked and told about one effect, and what they have said. */
final class Words {
  /** What a person has chosen to leave as it is. A later repair asks again. */
  private enum Left {
    NOTHING,
    /** What is held. They have yet to say if the right one follows. */
    THE_OLD,
    ALL
  }

  private @Nullable Cause question;
  private Left left = Left.NOTHING;
  private List<EffectView.Decision> decisions = List.of();
  private String remark = "";

  /** What a person must answer before the next operation. */
  @Nullable Cause question() {
    return question;
  }

  boolean isLeft() {
    return left == Left.ALL;
  }

  boolean isOldLeft() {
    return left == Left.THE_OLD;
  }

  /** Whether a person's last word was to leave the receiver as it is. */
  boolean isLeftAlone() {
    return left != Left.NOTHING || question == Cause.LEFT_BEFORE;
  }

  List<EffectView.Decision> decisions() {
    return decisions;
  }

  /** What people are told of how its latest repair's work ended, as of a handover. */
  String remark() {
    return remark;
  }

  void remark(String text) {
    remark = text;
  }

  void ask(@Nullable Cause cause) {
    question = cause;
  }

  /** Takes on another's question, if that has one. */
  void askAs(Words other) {
    question = other.question == null ? question : other.question;
  }

  /**
   * A repair has changed it. Whoever left it may have acted by hand, so no step follows unasked.
   */
  void askAgainIfLeft() {
    question = isLeftAlone() ? Cause.LEFT_BEFORE : question;
    left = Left.NOTHING;
  }

  void dropQuestion() {
    question = null;
  }

  /**
   * What a person has left, or may have settled by hand, outlasts repairs that need nothing sent.
   */
  void dropPassingQuestion() {
    question = question == Cause.LEFT_BEFORE || question == Cause.ASKED_BEFORE ? question : null;
  }

  /** Notes a word that ends no question. */
  void add(EffectView.Decision decision) {
    decisions = Entry.plus(decisions, decision);
  }

  /**
   * Takes a word about the step in question.
   *
   * @param isAskedNext it is left, and holds up the right one, which is a question of its own
   */
  void answer(EffectView.Decision decision, boolean isAskedNext) {
    add(decision);
    boolean leaves = decision.resolution() == Resolution.LEAVE;
    if (leaves) {
      left = isAskedNext ? Left.THE_OLD : Left.ALL;
    } else {
      takeUp();
    }
    if (question == Cause.ASKED_BEFORE || (question == Cause.LEFT_BEFORE && !leaves)) {
      question = null;
    }
  }

  void leaveUnasked() {
    left = Left.ALL;
    question = null;
  }

  /** It stands for what another effect's words have left. */
  void leaveBy(Words other) {
    left = Left.ALL;
    decisions = other.decisions;
  }

  /** Ends the word to leave all of it. */
  void takeUp() {
    left = isLeft() ? Left.NOTHING : left;
  }

  /** What was left standing is no longer this effect's. */
  void forgetOld() {
    left = isOldLeft() ? Left.NOTHING : left;
  }

  void restore(
      @Nullable Cause asked, boolean isLeft, boolean isOldLeft, List<EffectView.Decision> said) {
    question = asked;
    left = isLeft ? Left.ALL : isOldLeft ? Left.THE_OLD : Left.NOTHING;
    decisions = said;
  }
}

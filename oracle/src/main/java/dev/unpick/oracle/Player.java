package dev.unpick.oracle;

import dev.unpick.model.history.Run;
import java.util.function.Predicate;

/**
 * Takes one action at a time through a world: judges it, audits its record, and applies it.
 *
 * @param isExempt asked once about each. One that is exempt is applied as the engine has it
 */
record Player(World world, Judge judge, Audit audit, Predicate<Subject> isExempt) {
  Judgement play(Subject subject) {
    Judgement right;
    boolean exempt = isExempt.test(subject);
    if (exempt) {
      right = Judgement.of(subject.recorded().current());
    } else {
      right = judge.judge(subject);
      audit.check(subject, right);
    }
    world.apply(subject.partition(), subject.action().position(), right.run());
    boolean wouldSucceed =
        (exempt || right.wouldSucceed() == null)
            ? subject.recorded().wouldSucceed()
            : right.wouldSucceed();
    world.answered(
        subject.partition(),
        subject.action().position(),
        () -> answering(subject, right.run()).answerCells(subject.action().run(), wouldSucceed));
    return right;
  }

  /** Only for an action whose answer somebody has cited. Nothing vouches for an undone refusal. */
  private Run answering(Subject subject, Run right) {
    if (Audit.isUnmarkedRefusal(subject)) {
      audit.noteUnproven();
      return right;
    }
    return right.isCancelled() && subject.action().isRefusedRequest()
        ? Run.CANCELLED_REFUSAL
        : right;
  }
}

package dev.unpick.oracle;

import dev.unpick.model.attach.Objection;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Doubt.Cause;
import dev.unpick.model.history.Ruling;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rules that say what becomes of one action, given the world just before it. */
final class Judge {
  private final World world;
  private final Rulings rulings;
  private final Deployed deployed;
  private final boolean thorough;
  private final RestoredRows restoredRows;

  /** By partition and key, where a thorough replay has met a revised action. */
  private final Set<List<Object>> revisedKeys = new HashSet<>();

  Judge(World world, Rulings rulings, Deployed deployed, boolean thorough) {
    this.world = world;
    this.rulings = rulings;
    this.deployed = deployed;
    this.thorough = thorough;
    restoredRows = new RestoredRows(world, rulings, deployed);
  }

  /** Call it once for each action, in the order of its partition. */
  Judgement judge(Subject here) {
    if (Bundles.isOne(here.action())) {
      return Bundles.judge(here.action().run(), world);
    }
    if (here.action().isErasure()) {
      return world.erasures.judge(here, world.rows(here.partition()));
    }
    Subject subject = rulings.moves.whole(here, rulings);
    if (thorough && !subject.recorded().revisions().isEmpty()) {
      revisedKeys.add(List.of(subject.partition(), subject.action().key()));
    }
    Judgement right = weigh(subject.withoutQuestionsOverOthers());
    Orders.Standing orders = orders(subject);
    if (right.kept()) {
      Judgement asked = new PostingAnswers(deployed, subject, orders).weigh(right);
      return asked.awaitsDecision() ? asked : right;
    } else if (right.cause() != null || right.run().isCancelled()) {
      return right;
    }
    boolean mayHaveSlipped =
        right.run().isDone()
            && !right.run().changesNothing()
            && !orders.isReplaced()
            && rulings.mayHaveSlipped(subject.action());
    if (!mayHaveSlipped && subject.action().isReported()) {
      // The question about a database's transaction is its handler's answer.
      Doubt objection = Objection.doubt(subject.action(), right.run(), orders::keeps);
      return objection == null ? right : right.asking(objection.cause(), objection.kept());
    }
    Ruling.Verdict asking = orders.asking();
    Cause cause = mayHaveSlipped ? Cause.MAYBE_SLIPPED : null;
    long question = subject.id().position().hash();
    if (asking != null && !(mayHaveSlipped && orders.keeps(asking.question()))) {
      cause = asking.cause();
      question = asking.question();
    }
    Judgement asked = cause == null ? right : right.asking(cause, orders.keeps(question));
    return cause == null || asked.kept()
        ? new PostingAnswers(deployed, subject, orders).weigh(asked)
        : asked;
  }

  private Judgement weigh(Subject subject) {
    Judgement replayed = replay(subject);
    Judgement right = replayed.cause() == null ? restoredRows.weigh(subject, replayed) : replayed;
    return EarlierFixes.weigh(subject, orders(subject), right, rulings);
  }

  private Judgement replay(Subject subject) {
    if (subject.offered() == null
        || rulings.isRevoked(subject.action())
        || orders(subject).isCancelled()) {
      return Judgement.CANCELLED;
    }
    var trial = new Trial(world, rulings, deployed, subject);
    if (!trial.isAsRecorded()) {
      return trial.replay();
    }
    return trial.asRecorded(
        thorough
            ? trial.repeat(
                revisedKeys.contains(List.of(subject.partition(), subject.action().key())))
            : subject.action().run());
  }

  private Orders.Standing orders(Subject subject) {
    return rulings.verdicts.about(subject);
  }
}

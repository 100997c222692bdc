package dev.unpick.core.partition;

import dev.unpick.core.state.Register;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a partition's revised actions once, for what earlier releases undid without asking.
 *
 * <p>Those before 0.4.0 let a person undo a posting that its sender also reversed. The record does
 * not tie a reversal of that time to its posting, so a ledger lists each one that a person changed.
 *
 * <p>Those before 0.6.0 left an undone refusal as it was for whoever cites it. A follow-up undoes
 * each again, which asks them.
 */
public final class EarlierUndos {
  private static final int ACTIONS_PER_TICK = 256;

  private final Parts parts;
  private final Consumer<Ruling.Verdict> followUps;
  private final Register<Position> postingsRead;
  private final Register<Position> refusalsRead;

  public EarlierUndos(Parts parts, Consumer<Ruling.Verdict> followUps) {
    this.parts = parts;
    this.followUps = followUps;
    postingsRead = cursor(Spaces.QUESTIONS, Tables.Questions.EARLIER_UNDOS_READ);
    refusalsRead = cursor(Spaces.META, Tables.Meta.EARLIER_REFUSALS_READ);
  }

  private Register<Position> cursor(int space, char tag) {
    return parts.staging().register(space, tag, Codec.POSITION, Position.START);
  }

  /**
   * Reads on through the revised actions. Call it only with no repair open, since an old plan may
   * undo more.
   */
  public void tick() {
    if (parts.history().isUnmarked(parts.history().firstClock())) {
      readOn(postingsRead, this::examinePosting);
    }
    readOn(refusalsRead, this::examineRefusal);
  }

  private void readOn(Register<Position> cursor, Consumer<Position> examine) {
    if (cursor.get().equals(Position.END)) {
      return;
    }
    List<Position> page =
        new Archive(parts.staging().store())
            .revisedPositions(cursor.get(), Quota.page(ACTIONS_PER_TICK));
    page.forEach(examine);
    cursor.setLazily(page.isEmpty() ? Position.END : page.getLast());
  }

  private void examineRefusal(Position position) {
    Action action = parts.history().live(position);
    Revised refusal =
        action != null && action.isRefusedRequest() ? parts.history().get(position) : null;
    if (refusal != null
        && refusal.current().isCancelled()
        && !refusal.current().isCancelledRefusal()) {
      followUps.accept(Ruling.Verdict.retry(new ActionId(parts.id(), position)));
    }
  }

  private void examinePosting(Position position) {
    Action action =
        parts.history().isUnmarked(position.clock()) ? parts.history().live(position) : null;
    Revised posting = action != null && action.isPosting() ? parts.history().get(position) : null;
    if (posting != null && posting.isChangedByHand()) {
      parts
          .questions()
          .add(
              new Question.Key(
                  posting.standing().repair(),
                  Question.Kind.UNDONE_POSTING,
                  parts.service().name()),
              new ActionId(parts.id(), position),
              "A person has changed this posting");
    }
  }
}

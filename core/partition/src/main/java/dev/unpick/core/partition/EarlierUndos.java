package dev.unpick.core.partition;

import dev.unpick.core.state.Register;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;

/**
 * Releases before 0.4.0 let a person undo a posting that its sender also reversed. The record does
 * not tie a reversal of that time to its posting, so a ledger lists each one that a person changed.
 */
public final class EarlierUndos {
  private static final int ACTIONS_PER_TICK = 256;

  private final Parts parts;
  private final Register<Position> cursor;

  public EarlierUndos(Parts parts) {
    this.parts = parts;
    cursor =
        parts
            .staging()
            .register(
                Spaces.QUESTIONS,
                Tables.Questions.EARLIER_UNDOS_READ,
                Codec.POSITION,
                Position.START);
  }

  /**
   * Reads on through the revised actions. Call it only with no repair open, since an old plan may
   * undo more.
   */
  public void tick() {
    if (cursor.get().equals(Position.END)
        || !parts.history().isUnmarked(parts.history().firstClock())) {
      return;
    }
    List<Position> page =
        new Archive(parts.staging().store())
            .revisedPositions(cursor.get(), Quota.page(ACTIONS_PER_TICK));
    page.stream()
        .filter(position -> parts.history().isUnmarked(position.clock()))
        .forEach(this::examine);
    cursor.set(page.isEmpty() ? Position.END : page.getLast());
  }

  private void examine(Position position) {
    Action action = parts.history().live(position);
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

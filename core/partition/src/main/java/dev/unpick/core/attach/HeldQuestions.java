package dev.unpick.core.attach;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;

/**
 * Transactions that differ from the cells here only by an undo whose order is lost. Giving that
 * order again shows them to be sound, so nobody is asked until the loss is closed without it.
 */
public final class HeldQuestions {
  private static final char TAG = Tables.Attached.HELD_QUESTIONS;
  private static final int PER_TICK = 256;

  private final Parts parts;
  private final StateTable<Position, Position> held;
  private boolean mayHaveAny = true;

  public HeldQuestions(Parts parts) {
    this.parts = parts;
    held = parts.staging().table(Spaces.ATTACHED, TAG, Keys::of, Codec.POSITION);
  }

  public void add(Position action) {
    held.put(action, action);
    mayHaveAny = true;
  }

  public void tick() {
    if (!mayHaveAny || parts.loss().isOpen()) {
      return;
    }
    List<StateTable.Found<Position>> page =
        held.scan(new byte[] {(byte) TAG}, new byte[] {(byte) (TAG + 1)}, PER_TICK);
    mayHaveAny = !page.isEmpty();
    for (var found : page) {
      Revised action = parts.history().get(found.value());
      if (action != null && action.standing().awaitsDecision()) {
        parts.listings().askLive(found.value());
      }
      held.put(found.value(), null);
    }
  }
}

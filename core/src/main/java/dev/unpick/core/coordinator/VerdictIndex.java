package dev.unpick.core.coordinator;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;

/** For each action that has been decided about, the last repair that published a verdict on it. */
public final class VerdictIndex {
  private final Shelf<ActionId, Long> repairs;

  public VerdictIndex(Staging staging) {
    repairs =
        staging.shelf(
            Spaces.CONTROL,
            'v',
            id -> new Encoder().position(id.position()).number(id.partition()).toBytes(),
            Codec.NUMBER);
  }

  /** 0 if there is none. */
  long repairOf(ActionId action) {
    Long repair = repairs.get(action);
    return repair == null ? 0 : repair;
  }

  /** Call it in the order in which repairs publish. */
  public void published(ActionId action, long repair) {
    repairs.put(action, repair);
  }
}

package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/**
 * For each action, the last repair that published a verdict on it up to value format 2. Such a
 * verdict replaced all before it. Only conversions add to this.
 */
public final class VerdictIndex {
  private final StateTable<ActionId, Long> repairs;

  public VerdictIndex(Staging staging) {
    repairs =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.VERDICT_INDEX,
            id -> new Encoder().position(id.position()).number(id.partition()).toBytes(),
            Codec.NUMBER);
  }

  /** 0 if there is none. */
  public long repairOf(ActionId action) {
    Long repair = repairs.get(action);
    return repair == null ? 0 : repair;
  }

  /** Call it in the order in which repairs publish. */
  public void published(ActionId action, long repair) {
    repairs.put(action, repair);
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.core.exec.Patches;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;

/**
 * No partition keeps the patch of a repair that was discarded, even if no replay has used it yet.
 */
record OnlyPublishedPatchesHold(Replicas replicas, Repairs repairs) implements Checker {
  @Override
  public void ended() {
    for (Store store : replicas.stores()) {
      byte[] stored = store.get(Spaces.META, new byte[] {Tables.Meta.PATCHES});
      Patches patches = stored == null ? Patches.NONE : Codec.json(Patches.class).decode(stored);
      for (RepairView repair : repairs.views()) {
        require(
            repair.state() != RepairView.State.DISCARDED
                || patches.entries().stream()
                    .noneMatch(
                        it -> it.madeBy() == repair.id() && repair.rulings().contains(it.patch())),
            () -> "The patch of repair " + repair.id() + " is in force" + repairs);
      }
    }
  }
}

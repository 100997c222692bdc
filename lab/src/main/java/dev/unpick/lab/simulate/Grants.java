package dev.unpick.lab.simulate;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** How many outside effects each repair had been let send while its approval lasted. */
final class Grants {
  /** The most in any history, since steps that were let go outlast a loss. */
  private final Map<Long, Long> most = new HashMap<>();

  /** Takes a batch of the coordinator, after the repairs have. */
  void committed(Batch batch, Store coordinator, Repairs repairs) {
    if (batch.puts().stream().anyMatch(put -> put.space() == Spaces.REPAIRS)) {
      var archive = new CoordinatorArchive(coordinator);
      for (RepairView repair : repairs.views()) {
        if (!hasEnded(repair)) {
          most.merge(repair.id(), archive.grantedEffects(repair.id()), Math::max);
        }
      }
    }
  }

  /** Whether nothing more may leave, as after a lapse or a loss. */
  static boolean hasEnded(RepairView repair) {
    return Objects.equals(repair.outsideLimit(), 0L);
  }

  long beforeTheEnd(RepairView repair) {
    return most.getOrDefault(repair.id(), 0L);
  }
}

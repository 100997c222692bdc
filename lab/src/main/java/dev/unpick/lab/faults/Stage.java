package dev.unpick.lab.faults;

import dev.unpick.model.api.RepairView;
import java.util.Locale;

/** How far a repair has got, for aiming a fault. */
enum Stage {
  BLOCKING,
  DRAFTING,
  PLANNED,
  PUBLISHING,
  COMPENSATING,
  /** No repair is open. */
  QUIET;

  static Stage of(RepairView repair) {
    if (repair.state() == RepairView.State.DISCARDED || repair.settled()) {
      return QUIET;
    } else if (!repair.notBlocked().isEmpty()) {
      return BLOCKING;
    }
    return switch (repair.state()) {
      case WAITING, DRAFTING -> DRAFTING;
      case PLANNED, NEEDS_APPROVAL -> PLANNED;
      case APPLYING -> PUBLISHING;
      case DONE, DISCARDED, STOPPING, STOPPED -> COMPENSATING;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

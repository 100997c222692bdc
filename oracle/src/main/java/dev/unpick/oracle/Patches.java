package dev.unpick.oracle;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The patches of the repairs that are done, and what they mean for one action. */
final class Patches {
  /**
   * The patches that name an action.
   *
   * @param inForce the one that gives it its code, if any
   * @param lastOrder of the last repair that made or ended one of them, or 0 if there is none
   * @param anyStands whether one is not taken back, even if a later run gives the code
   */
  record Naming(Ruling.@Nullable Patch inForce, long lastOrder, boolean anyStands) {}

  private static final Naming NONE = new Naming(null, 0, false);

  /** Like a revocation, it is made and ended only for the clock values that had not expired. */
  private record Made(
      long repair,
      Ruling.Patch patch,
      long order,
      long fromClock,
      long endOrder,
      long untilClock) {}

  private final List<Made> all = new ArrayList<>();

  void add(RepairView repair, Ruling.OnHandler ruling) {
    long horizon = repair.expiredBeforeMicros();
    switch (ruling) {
      case Ruling.Patch patch ->
          all.add(new Made(repair.id(), patch, repair.order(), horizon, 0, Long.MAX_VALUE));
      case Ruling.Unpatch ending ->
          all.replaceAll(
              old ->
                  old.repair == ending.repair()
                      ? new Made(
                          old.repair, old.patch, old.order, old.fromClock, repair.order(), horizon)
                      : old);
    }
  }

  /** The clock value is 0, unless a decision has let the action run on the code of that time. */
  Naming naming(Subject subject, Deployed deployed, long codeClock) {
    if (all.isEmpty()) {
      return NONE;
    }
    Action action = subject.action();
    long clock = action.codeClock();
    var versions =
        new HashSet<>(
            List.of(action.version(), codeClock == 0 ? 0 : deployed.versionAt(subject, codeClock)));
    Ruling.Patch inForce = null;

    long lastOrder = 0;
    boolean anyStands = false;
    for (Made made : all) {
      Ruling.Patch patch = made.patch;
      if (patch.service().equals(deployed.serviceOf(subject))
          && patch.handler().equals(action.handler())
          && versions.contains(patch.from())
          && action.wallMicros() >= patch.sinceMicros()
          && action.wallMicros() < patch.untilMicros()
          && clock >= made.fromClock
          && clock <= patch.lastClock()) {
        boolean ended = clock >= made.untilClock;
        if (!ended) {
          versions.add(patch.to());
          anyStands = true;
        }
        lastOrder = Math.max(lastOrder, ended ? made.endOrder : made.order);
        inForce = ended || codeClock > patch.lastClock() ? inForce : patch;
      }
    }
    return new Naming(inForce, lastOrder, anyStands);
  }
}

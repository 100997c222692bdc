package dev.unpick.verify;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.backup.Window;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses the moments of a backup that show most about a repair. */
record BackupCuts(Backup backup, @Nullable String incarnation, long repair) {
  /** Its compensations have had time by then, and what it could change is still retained. */
  private static final long SETTLING_MICROS = TimeUnit.HOURS.toMicros(12);

  /** A repair's times are those of its leader's clock, a little before their commits. */
  private static final long SURELY_COMMITTED_MICROS = TimeUnit.SECONDS.toMicros(5);

  /** The latest, but not long after the repair, and if possible while no other is publishing. */
  Cut after(Path scratch) {
    String name = backup.cut(incarnation, null).incarnation();
    List<Window> windows = backup.windows().get(name);
    if (windows == null) {
      throw new VerifyException("The backup has no time at which it holds all groups");
    }
    Cut latest = at(name, windows.getLast().latestMicros());
    List<RepairView> repairs = repairsIn(latest, scratch);
    long done = ClusterCopy.doneAmong(repairs, repair, latest.time()).doneMicros();

    long wanted = Math.min(latest.micros(), done + SETTLING_MICROS);
    long quiet = quietBefore(wanted, repairs);
    long from = quiet > done + SURELY_COMMITTED_MICROS ? quiet : wanted;
    return at(
        latest.incarnation(),
        windows.stream()
            .filter(window -> window.latestMicros() >= from)
            .mapToLong(window -> Math.max(from, window.earliestMicros()))
            .min()
            .orElseThrow());
  }

  /** From just before the repair was ordered, if the backup has that. */
  Optional<Cut> before(ClusterCopy after) {
    long time = quietBefore(after.doneRepair(repair).createdMicros() - 1, after.repairs());
    return backup.windows().entrySet().stream()
        .filter(it -> it.getKey().equals(incarnation))
        .filter(it -> it.getValue().stream().anyMatch(window -> window.contains(time)))
        .findFirst()
        .map(it -> at(it.getKey(), time));
  }

  /** The last moment up to one at which no repair was open that has since begun to publish. */
  static long quietBefore(long micros, List<RepairView> repairs) {
    long time = micros;
    for (RepairView other : repairs.reversed()) {
      if (ClusterCopy.hasBegun(other)
          && other.createdMicros() <= time
          && (other.doneMicros() == 0 || time < other.doneMicros() + SURELY_COMMITTED_MICROS)) {
        time = other.createdMicros() - 1;
      }
    }
    return time;
  }

  private Cut at(String name, long micros) {
    return backup.cut(name, Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  private static List<RepairView> repairsIn(Cut cut, Path folder) {
    var repairs = new ArrayList<RepairView>();
    cut.restoreStores(
        Map.of(Catalog.COORDINATOR, folder),
        (group, store) -> {
          Upgrade.convertCopy(group, store);
          repairs.addAll(ClusterCopy.repairsIn(store, cut.groupCount() - 1, cut.time()));
        });
    return repairs;
  }
}

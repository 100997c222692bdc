package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.model.Position;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;

/**
 * The least of all low marks, and of all messages that their receivers have not reported. Nothing
 * below it can change again. The reports may be of any age, since each is consistent in itself.
 *
 * @param position the end if every partition is idle and every message is accounted for
 * @param holders by partition, why the frontier is no further
 */
record Frontier(Position position, Map<Integer, String> holders) {
  static final String DRAFTING = "is drafting";

  static Frontier without(Set<Integer> absent, Reports reports, Repair repair) {
    return without(
        absent,
        reports,
        repair,
        repair.phase().isApplying(),
        DRAFTING,
        (_, progress) -> progress.lowMark());
  }

  /** Leaves some partitions out, with all that they have sent and that is sent to them. */
  static Frontier without(
      Set<Integer> absent,
      Reports reports,
      Repair repair,
      boolean applying,
      String why,
      BiFunction<Integer, Report.Progress, Position> lowMark) {
    var least = new Least();
    for (int partition : reports.partitions()) {
      if (absent.contains(partition)) {
        continue;
      }
      Report.Progress progress = reports.of(partition, repair.epoch());
      if (progress == null
          || progress.rulings() < repair.briefed()
          || progress.applying() != applying) {
        least.offer(Position.START, partition, "has not confirmed the repair");
        continue;
      }
      // Only once an overtaker is done there does the low mark have what that has left to do.
      if (Objects.requireNonNull(reports.of(partition)).lastDone()
          < repair.overtakenIn.getOrDefault(partition, 0L)) {
        least.offer(Position.START, partition, "is publishing another repair");
      }
      least.offer(lowMark.apply(partition, progress), partition, why);
      for (Map.Entry<Integer, Report.Sent> awaited : reports.awaitedBy(partition, progress)) {
        int to = awaited.getKey();
        if (absent.contains(to)) {
          continue;
        }
        Report.Sent sent = awaited.getValue();
        long received = reports.received(to, partition, repair.epoch());
        if (received < sent.forgotten()) {
          least.offer(Position.START, to, "has not reported to this coordinator");
        }
        for (Report.Span span : sent.spans()) {
          least.offer(
              span.through() > received ? span.least() : Position.END,
              to,
              "has repair messages to take");
        }
      }
    }
    return new Frontier(least.position, least.holders);
  }

  /**
   * It is at the end if all are at rest. Like an idle partition, one that rests under a seal gets
   * more work only through a message.
   *
   * @param why what is said of one that does not
   */
  static Frontier ofAll(
      Set<Integer> absent,
      Reports reports,
      Repair repair,
      String why,
      BiPredicate<Integer, Report.Progress> rests) {
    return without(
        absent,
        reports,
        repair,
        true,
        why,
        (partition, progress) -> rests.test(partition, progress) ? Position.END : Position.START);
  }

  boolean isAtEnd() {
    return position.equals(Position.END);
  }

  private static final class Least {
    Position position = Position.END;
    final Map<Integer, String> holders = new TreeMap<>();

    void offer(Position mark, int partition, String why) {
      if (mark.isBefore(position)) {
        position = mark;
        holders.clear();
      }
      if (mark.equals(position) && !mark.equals(Position.END)) {
        holders.putIfAbsent(partition, why);
      }
    }
  }
}

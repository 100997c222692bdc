package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.Connection;
import dev.unpick.model.api.RepairView;
import java.time.Duration;
import java.util.List;

/**
 * Notices that a plan will get no further until an outage ends, so that no command waits for it.
 */
final class StalledPlan {
  /** An election is no outage. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final int REPAIRS_PER_PAGE = 100;

  private final Connection connection;
  private final boolean evenIfApproved;
  private long movedAtNanos = System.nanoTime();

  StalledPlan(Connection connection, boolean evenIfApproved) {
    this.evenIfApproved = evenIfApproved;
    this.connection = connection;
  }

  static List<String> absentFrom(RepairView repair) {
    return repair.outage() == null ? List.of() : repair.outage().absent();
  }

  /** Takes each poll. Once it says yes, the connection has the missing partitions. */
  boolean hasLasted(RepairView repair) {
    List<String> absent = waitsFor(repair);
    if (absent.isEmpty()) {
      movedAtNanos = System.nanoTime();
      connection.missing().clear();
    } else if (System.nanoTime() - movedAtNanos > PATIENCE.toNanos()) {
      connection.missing().addAll(absent);
    }
    return !connection.missing().isEmpty();
  }

  private List<String> waitsFor(RepairView repair) {
    if (repair.lacksOnlyTheAbsent()) {
      return absentFrom(repair);
    }
    boolean approved =
        !repair.hasLapsed()
            && repair.orders().stream()
                .anyMatch(order -> List.of("apply", "take-back").contains(order.command()));
    return repair.state() == RepairView.State.WAITING && (evenIfApproved || !approved)
        ? holdingUpOthers()
        : List.of();
  }

  private List<String> holdingUpOthers() {
    for (long before = Long.MAX_VALUE; ; ) {
      List<RepairView> page = await(connection.operator().list(before, REPAIRS_PER_PAGE));
      for (RepairView other : page) {
        if (other.outage() != null) {
          return absentFrom(other);
        }
      }
      if (page.stream().noneMatch(other -> other.state() == RepairView.State.WAITING)) {
        return List.of();
      }
      before = page.getLast().id();
    }
  }
}

package dev.unpick.testkit.orders;

import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;

/** A depot, and a plan that would bring a revoked price back. */
abstract class WithRelapse {
  Depot depot = new Depot();
  TestCluster unpick = depot.unpick;

  /** The first repair puts a price right, and the plan makes the handler reject the next. */
  RepairView planARelapse() {
    depot.cap("owner", 1000);
    return planARelapseUnderItsCap();
  }

  RepairView planARelapseUnderItsCap() {
    depot.price("owner", 5000);
    depot.price("first", 300);
    depot.price("second", 999);
    depot.place();
    unpick.revoke("second");
    RepairView plan = depot.revocation("first");
    unpick.advance(Duration.ofSeconds(1));
    return plan;
  }
}

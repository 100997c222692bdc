package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import java.util.List;

/** What a scenario puts on a cluster: a history with damage in it, and traffic on that damage. */
public interface Workload {
  Firm firm();

  /** In order of time, ending before now. */
  List<Phase> history();

  /** When the pricing agent went wrong. */
  long sinceMicros();

  /** What is aimed at the damage, while ordinary traffic runs at a rate. */
  Schedule onDamage(double rate, long startMicros);

  /** Says how large the damage was, given the finished repair and its follow-ups. */
  default void describe(List<RepairView> repairs, Catalog catalog, Figures figures) {}
}

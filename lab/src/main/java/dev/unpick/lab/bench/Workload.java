package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.function.Consumer;

/** What a scenario puts on a cluster: a history with damage in it, and traffic on that damage. */
public interface Workload {
  Firm firm();

  /** In order of time, ending before now. */
  List<Phase> history();

  /** When the pricing agent went wrong. */
  long sinceMicros();

  /** What is aimed at the damage, while ordinary traffic runs at a rate. */
  Schedule onDamage(double rate, long startMicros);

  /** Traffic of its own that touches no damaged row. */
  default Schedule awayFromDamage(double rate, long startMicros) {
    return Schedule.EMPTY;
  }

  /** Says what it finds in the stores of the partitions, before the cluster first starts. */
  default void describeLoaded(Catalog catalog, List<Store> stores, Figures figures) {}

  /** Checks the repaired stores by rules of its own. */
  default void check(Catalog catalog, List<Store> stores, Figures figures, Consumer<String> warn) {}

  /** Says how large the damage was, given the finished repair and its follow-ups. */
  default void describe(List<RepairView> repairs, Catalog catalog, Figures figures) {}
}

package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Brings one kind of keyed value from one format to the next. */
interface Conversion {
  /**
   * Reads the old values from {@link Staging#store}, and puts the new ones on tables. All of a
   * store's conversions commit in one batch, so each runs once, and none sees another's work. That
   * batch is held in memory: a table that grows with history needs a codec that reads both forms.
   *
   * @param group the coordinator's number, or a partition's
   */
  void convert(int group, Catalog catalog, Staging staging);

  static Conversion ofCoordinator(Consumer<Staging> step) {
    return (group, _, staging) -> {
      if (group == Catalog.COORDINATOR) {
        step.accept(staging);
      }
    };
  }

  static Conversion ofPartitions(ObjIntConsumer<Staging> step) {
    return (group, _, staging) -> {
      if (group != Catalog.COORDINATOR) {
        step.accept(staging, group);
      }
    };
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.lab.oracle.Oracle;
import dev.unpick.lab.oracle.Report;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Promises 2 to 4, for actions. The moment that each repair is done, and again at the end, every
 * cell, revision and decision is the oracle's.
 */
final class StateEqualsSerialReplay implements Checker {
  private final Application application;
  private final Repairs repairs;
  private final Rollout rollout;

  /** Replicas in which nothing expires, since the oracle replays from the very beginning. */
  private final List<MemoryStore> stores;

  private final List<Oracle.Effect> effects = new ArrayList<>();
  private @Nullable Report last;

  StateEqualsSerialReplay(Application application, Repairs repairs, Rollout rollout) {
    this.application = application;
    this.repairs = repairs;
    this.rollout = rollout;
    stores =
        Stream.generate(MemoryStore::new).limit(application.catalog().partitionCount()).toList();
  }

  @Override
  public void committed(int group, Batch batch) {
    if (group != Catalog.COORDINATOR) {
      List<Batch.Put> puts =
          batch.puts().stream()
              .filter(put -> put.space() == Spaces.ROWS || isRevision(put))
              .toList();
      stores
          .get(group - 1)
          .apply(new Batch(batch.id(), batch.follows(), puts, List.of(), batch.records(), 0));
    }
  }

  private static boolean isRevision(Batch.Put put) {
    return put.space() == Spaces.REVISED && put.value() != null;
  }

  @Override
  public void repairDone() {
    check(oracle().withCallsInFlight());
  }

  @Override
  public void ended() {
    check(oracle().onEffect(effects::add));
  }

  /** The oracle's last report. */
  Report report() {
    return Objects.requireNonNull(last);
  }

  /** What the oracle made of each outside effect at the end. */
  List<Oracle.Effect> effects() {
    return effects;
  }

  private Oracle oracle() {
    return Oracle.of(application.catalog(), stores, repairs.views())
        .withDeployments(
            (handler, repair) ->
                rollout.presence(handler, repairs.of(repair).createdAt, repairs.of(repair).doneAt))
        .thoroughly();
  }

  private void check(Oracle oracle) {
    Report report = oracle.check();
    require(
        report.isClean(), () -> report.errors() + " errors, first " + report.examples().getFirst());
    last = report;
  }
}

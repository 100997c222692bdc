package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.oracle.Scratch;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.RepairVerifier;
import dev.unpick.verify.Verification;
import dev.unpick.verify.VerifyException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;

/**
 * {@code unpick verify} finds no error in what the groups hold at any moment, though history has
 * expired or a repair is half published. It has only their stores to go by.
 */
final class RightRepairsVerify implements Checker {
  private static final int MOST_CUTS = 3;

  private final Dice dice;
  private final Catalog catalog;
  private final MemoryCluster cluster;
  private final Repairs repairs;
  private int cuts;

  RightRepairsVerify(Dice dice, Catalog catalog, MemoryCluster cluster, Repairs repairs) {
    this.dice = dice;
    this.catalog = catalog;
    this.cluster = cluster;
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    if (cuts < MOST_CUTS
        && batch.puts().stream().anyMatch(put -> put.space() == Spaces.REVISED)
        && dice.percent(10)) {
      verifyOne();
    }
  }

  /** Until a loss is noticed and mended, the stores really are wrong. */
  @Override
  public void wentBack(int group, long lastClock) {
    cuts = MOST_CUTS;
  }

  @Override
  public void ended() {
    verifyOne();
  }

  private void verifyOne() {
    List<RepairView> done = repairs.views().stream().filter(it -> it.doneMicros() != 0).toList();
    if (done.isEmpty()) {
      return;
    }
    cuts++;
    var copy =
        new ClusterCopy(
            Instant.EPOCH.plus(cluster.coordinator().wallClock(), ChronoUnit.MICROS),
            catalog,
            IntStream.rangeClosed(0, catalog.partitionCount())
                .mapToObj(it -> cluster.group(it).store())
                .toList());

    var verifier = new RepairVerifier(copy, done.get(dice.between(0, done.size() - 1)).id(), null);
    var scratch = new Scratch(dice.oneOf(1 << 12, 1 << 18, 1 << 30), 1, _ -> new MemoryStore());
    Verification found;
    try {
      found = verifier.verify(verifier.oracle().within(scratch));
    } catch (VerifyException e) {
      require(copy.restsOnLostOrders(), e::toString);
      return;
    }
    require(
        found.result() != Verification.Result.WRONG,
        () ->
            "Repair "
                + found.repair()
                + ", "
                + found.gaps()
                + ": "
                + found.examples().getFirst()
                + repairs);
  }
}

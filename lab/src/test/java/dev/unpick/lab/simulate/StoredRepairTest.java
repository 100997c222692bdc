package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.standin.OutsideAudit;
import dev.unpick.lab.standin.Received;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.oracle.Oracle;
import dev.unpick.oracle.Report;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A repair that an earlier release left open ends right, under live traffic and failovers. If this
 * fails, mend the code: the files stand for users' disks.
 */
class StoredRepairTest {
  private static final int SEEDS = 8;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plan-with-guesses",
        "half-published",
        "half-published-with-guesses",
        "final-but-unpublished",
        "draft-about-to-change"
      })
  void theThirdReleasesRepairIsFinished(String name) throws IOException {
    finish("0.3.0/" + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"overtaker", "outage", "loss"})
  void soAreTheFifthReleasesTroubledOnes(String name) throws IOException {
    finish("63cfa9c3/" + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan", "stored-draft", "half-published", "outage", "loss"})
  void andTheSixths(String name) throws IOException {
    finish("44460707/" + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan", "stored-draft", "half-published", "outage", "loss"})
  void andTheSevenths(String name) throws IOException {
    finish("0.7.0/" + name);
  }

  private void finish(String name) throws IOException {
    try (var file = getClass().getResourceAsStream("/stored/" + name + ".gz")) {
      StoredRepair stored = StoredRepair.read(Objects.requireNonNull(file));
      for (int seed = 0; seed < SEEDS; seed++) {
        finish(stored, seed, questionsOf(name));
      }
    }
  }

  /** Only a person can say which effects had left in what was lost. */
  private static List<String> questionsOf(String name) {
    if (name.equals("0.7.0/loss")) {
      return List.of("OUTCOME_UNKNOWN", "MAYBE_SENT", "HOLDING_UNKNOWN");
    }
    return name.endsWith("loss") ? List.of("OUTCOME_UNKNOWN", "MAYBE_SENT") : List.of();
  }

  private static void finish(StoredRepair stored, long seed, List<String> questions) {
    boolean hasLoss = !questions.isEmpty();
    var dice = new Dice(seed, "restart");
    MemoryCluster cluster = stored.restart(dice);
    var loss = StoredLoss.of(cluster, stored.stoppedAt());
    Group late = cluster.group(1 + (int) seed % cluster.partitions().size());
    late.stop(0);
    cluster.timeline().after(dice.oneOf(0, 200_000), late::start);
    for (long crashes = seed % 3 * 2; crashes > 0; crashes--) {
      StoredRepair.trade(cluster, dice, "after" + crashes + ".", dice.between(1000, 40_000));
      dice.pick(cluster.groups()).restart();
    }
    cluster.settle();
    if (repair(cluster, 1).order() == 0) {
      cluster.call(cluster.coordinator(), new Control.Apply(StoredRepair.OPERATOR, 1, null));
    }
    // The stop leaves some attempts' outcomes unknown, and those are tried again later.
    for (int round = 0; round < 5; round++) {
      cluster.timeline().runFor(Duration.ofSeconds(2));
      cluster.timeline().jump(Duration.ofMinutes(10));
    }
    cluster.settle();

    var all = new Control.ListRepairs(Long.MAX_VALUE, 100);
    List<RepairView> repairs =
        ((Reply.Repairs) cluster.call(cluster.coordinator(), all))
            .repairs().stream().map(it -> repair(cluster, it.id())).toList();
    assertThat(repairs).map(RepairView::state).containsOnly(RepairView.State.DONE);
    var stores = cluster.partitions().stream().map(Group::store).toList();
    var audit = new OutsideAudit();
    Oracle oracle = Oracle.of(cluster.catalog(), stores, repairs).onEffect(audit).thoroughly();
    Report report = (hasLoss ? oracle.afterLosing(loss) : oracle).check();
    assertThat(report.examples()).as("seed %d", seed).isEmpty();
    assertThat(report.changedActions()).isGreaterThan(30);
    var received = cluster.receivers().log().stream().map(each -> Received.of(each, 0)).toList();
    OutsideAudit.Report outside = audit.check(cluster.catalog(), stores, repairs, received);
    assertThat(outside.examples()).as("seed %d", seed).isEmpty();
    assertThat(outside.decisions().keySet()).map(Enum::name).isSubsetOf(questions);
  }

  static RepairView repair(MemoryCluster cluster, long id) {
    var reply = (Reply.Repairs) cluster.call(cluster.coordinator(), new Control.Show(id, true));
    return reply.repairs().getFirst();
  }
}

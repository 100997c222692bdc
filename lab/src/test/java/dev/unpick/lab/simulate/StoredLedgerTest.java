package dev.unpick.lab.simulate;

import static dev.unpick.lab.simulate.StoredLedger.OWED;
import static dev.unpick.lab.simulate.StoredLedger.STOCK;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.oracle.Oracle;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What 0.3.0 recorded and never asked about is asked now. It wrote the {@link StoredLedger}. */
class StoredLedgerTest {
  private static final long OPEN_PLAN = 2;
  private static final long APPROVED_REPAIR = 3;
  private static final String CHARGES = "call-failed:billing:charge";
  private static final String REFUNDS = "call-failed:billing:refund";

  private TestCluster unpick;
  private MemoryCluster cluster;

  private void upgrade(int sliceSteps) throws IOException {
    unpick = StoredLedger.start(sliceSteps);
    try (var file = getClass().getResourceAsStream("/stored/0.3.0/nothing-asked.gz")) {
      cluster = StoredRepair.read(requireNonNull(file)).restartIn(unpick.cluster());
    }
    // The test kit numbers its idempotency keys from 1, as it did for the stored orders.
    Stream.generate(unpick::author).limit(10).forEach(_ -> {});
    unpick.finish(repair(APPROVED_REPAIR));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 64})
  void fixesByHandAreAskedAboutThroughFailovers(int sliceSteps) throws IOException {
    upgrade(sliceSteps);
    StoredLedger.move(unpick, "staff", 30, "a later delivery");
    StoredLedger.move(unpick, "staff", 5, "a later fix");

    RepairView repair = unpick.startRevoking("agent");
    for (int millis = 1; millis < 100; millis *= 2) {
      cluster.timeline().runFor(Duration.ofMillis(millis));
      cluster.partitionOf("shop", "tea").restart();
    }
    unpick.finish(repair);

    List<QuestionItem> listed = listedBy(repair);
    assertThat(listed).as("with the 150 everyday adds").hasSize(156);
    assertThat(listed.stream().map(this::note).filter(note -> !note.isEmpty()))
        .containsExactlyInAnyOrder(
            "first fix",
            "fix for the plan",
            "second fix",
            "a delivery",
            "a later delivery",
            "a later fix");
    unpick.amend(
        listed.stream()
            .filter(item -> note(item).endsWith("fix"))
            .map(item -> Amendment.undo(requireNonNull(item.action())))
            .toArray(Amendment[]::new));
    assertThat(unpick.get(STOCK, "tea")).isEqualTo(100 + 3 * 30);
  }

  @Test
  void aPlanThatWasOpenAsksToo() throws IOException {
    upgrade(8);
    decide("keep", CHARGES);
    decide("keep", REFUNDS);

    unpick.apply(unpick.await(repair(OPEN_PLAN), RepairView.State.PLANNED));

    assertThat(listedBy(repair(OPEN_PLAN)).stream().map(this::note).filter(note -> !note.isEmpty()))
        .containsExactly("first fix", "fix for the plan", "second fix", "a delivery");
    assertNothingIsWrong();
  }

  @Test
  void failedCallsAreListedAndRunOnlyWhenSomebodySaysSo() throws IOException {
    upgrade(8);
    unpick.deploy(StoredLedger.shop(), StoredLedger.billing(true));
    cluster.timeline().runFor(Duration.ofSeconds(10));

    assertThat(notes(CHARGES)).containsExactly("fails", "fails again", "fails in a draft");
    assertThat(in(CHARGES).map(Decision::repair)).containsExactly(0L, 0L, APPROVED_REPAIR);
    assertThat(notes(REFUNDS)).containsExactly("refund");
    assertThat(owed()).containsExactly(0L, 0L, 0L, 0L);

    decide("run", CHARGES);
    decide("run", REFUNDS);
    assertThat(owed()).containsExactly(13L, -13L, 13L, 13L);
    assertNothingIsOpenOrWrong();
  }

  @Test
  void failedCallsCanBeKept() throws IOException {
    upgrade(8);
    unpick.discard(repair(OPEN_PLAN));
    cluster.timeline().runFor(Duration.ofSeconds(1));

    decide("keep", CHARGES);
    decide("keep", REFUNDS);

    assertThat(owed()).containsExactly(0L, 0L, 0L, 0L);
    assertNothingIsOpenOrWrong();
  }

  private void assertNothingIsOpenOrWrong() {
    assertThat(open()).isEmpty();
    assertNothingIsWrong();
  }

  private void assertNothingIsWrong() {
    var stores = cluster.partitions().stream().map(Group::store).toList();
    assertThat(Oracle.of(cluster.catalog(), stores, unpick.repairs()).check().examples()).isEmpty();
  }

  private RepairView repair(long id) {
    return unpick.order(new Control.Show(id));
  }

  private Stream<Long> owed() {
    return Stream.of("ann", "bob", "cy", "di").map(key -> unpick.get(OWED, key));
  }

  private void decide(String choice, String group) {
    for (DecisionGroup shown : inspector().decisionGroups(DecisionFilter.OPEN)) {
      if (shown.id().equals(group)) {
        var order = DecisionOrder.ofGroup(choice, "A test", group).asSeen(shown.seen());
        unpick.finish(repair(requireNonNull(inspector().decide(order).repair())));
      }
    }
  }

  private List<QuestionItem> listedBy(RepairView repair) {
    return unpick.listed(unpick.show(repair).openQuestions().getFirst());
  }

  private String note(QuestionItem item) {
    return requireNonNull(
            requireNonNull(inspector().action(requireNonNull(item.action())).first()).input())
        .path("note")
        .asText();
  }

  private Stream<String> notes(String group) {
    return in(group).map(decision -> requireNonNull(decision.input()).path("note").asText());
  }

  private Stream<Decision> in(String group) {
    return open().stream().filter(decision -> decision.group().equals(group));
  }

  private List<Decision> open() {
    return Page.all(paging -> inspector().decisions(DecisionFilter.OPEN, paging));
  }

  private Inspector inspector() {
    return new Inspection(
        cluster.catalog(),
        asks ->
            asks.stream()
                .map(ask -> cluster.call(cluster.group(ask.group()), ask.command()))
                .toList(),
        Viewer.operator("olga"));
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator loses a patch that some partition has begun to publish. */
final class LostPatchesTest {
  private static final Table BINS = Table.of("depot", "bins");
  private static final Field<Long> SIZE = BINS.integer("size");
  private static final Endpoint<Fill> FILL = new Endpoint<>("depot", "fill", Fill.class, "bin");
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f");

  record Fill(String bin, long size) {}

  private final Service.Builder depot = Service.named("depot").tables(BINS).handler(times(1));
  private final TestCluster test =
      TestCluster.of(new Catalog().add(depot.build(), 2), Settings.defaults("test"));
  private final MemoryCluster cluster = test.cluster();

  private static Handler<Fill> times(int factor) {
    return Handler.of(
        FILL,
        factor,
        (context, in) -> context.row(BINS, in.bin).insert().set(SIZE, factor * in.size));
  }

  @BeforeEach
  void fillAndDeploy() {
    NAMES.forEach(name -> test.as("ann").call(FILL, new Fill(name, 3)));
    test.deploy(depot.handler(times(2)).build());
    test.advance(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsFinishedFromItsFirstValue(boolean planSurvives) {
    Group.Point before = cluster.coordinator().point();
    RepairView plan = plan();
    Group.Point point = planSurvives ? cluster.coordinator().point() : before;
    int batches = cluster.group(1).log().size();
    test.order(new Control.Apply(test.author(), plan.id(), null));

    runUntil(
        () ->
            cluster.group(1).log().stream()
                .skip(batches)
                .flatMap(batch -> batch.puts().stream())
                .anyMatch(put -> put.space() == Spaces.ROWS));
    lose(point);

    assertPatchedEverywhere();
    assertThat(test.show(plan).state()).isEqualTo(RepairView.State.DONE);
  }

  @Test
  void itReachesAPartitionThatHasLostItToo() {
    Group.Point point = cluster.coordinator().point();
    Group.Point second = cluster.group(2).point();
    test.order(new Control.Apply(test.author(), plan().id(), null));
    test.advance(Duration.ofSeconds(2));

    cluster.group(2).resumeFrom(second);
    cluster.group(2).start();
    lose(point);

    assertPatchedEverywhere();
  }

  @Test
  void soDoesAnotherPatchThatTakesItsNumber() {
    Group.Point point = cluster.coordinator().point();
    RepairView lost = plan();
    test.order(new Control.Apply(test.author(), lost.id(), null));
    test.advance(Duration.ofSeconds(2));
    test.deploy(depot.handler(times(3)).build());
    test.advance(Duration.ofSeconds(1));
    cluster.partitions().forEach(partition -> partition.stop(0));
    cluster.network().dropAll();
    cluster.coordinator().goBackTo(point); // Unannounced, so it holds no roll call.
    cluster.coordinator().start();
    test.advance(Duration.ofSeconds(5));
    var ruling = patchesIn(1).getFirst().patch();
    var next =
        new Ruling.Patch(
            "depot",
            "fill",
            2,
            3,
            cluster.catalog().fingerprint(),
            0,
            Long.MAX_VALUE,
            ruling.lastClock());
    RepairView namesake = test.order(new Control.Patch(test.author(), next));
    assertThat(namesake.id()).isEqualTo(lost.id());

    cluster.partitions().forEach(Group::start);
    test.advance(Duration.ofSeconds(5));
    test.order(new Control.Apply(test.author(), namesake.id(), null));
    test.advance(Duration.ofSeconds(5));

    assertThat(NAMES).allSatisfy(name -> assertThat(test.get(SIZE, name)).isEqualTo(9));
  }

  private RepairView plan() {
    var order = new PatchOrder("depot", "fill", 1, 2, TimeRange.ALL);
    return cluster.inspector(Viewer.operator("ops")).patch(test.author(), order);
  }

  private void runUntil(BooleanSupplier due) {
    cluster.timeline().runUntil(due, Duration.ofSeconds(9));
    assertThat(due.getAsBoolean()).isTrue();
  }

  private void lose(Group.Point point) {
    cluster.network().dropAll();
    cluster.coordinator().resumeFrom(point);
    cluster.coordinator().start();
    test.advance(Duration.ofSeconds(5));
  }

  private void assertPatchedEverywhere() {
    assertThat(NAMES).allSatisfy(name -> assertThat(test.get(SIZE, name)).isEqualTo(6));
    assertThat(patchesIn(1)).as("what later repairs replay by").hasSize(1).isEqualTo(patchesIn(2));
  }

  private List<Patches.Entry> patchesIn(int partition) {
    byte[] stored =
        cluster.group(partition).store().get(Spaces.META, new byte[] {Tables.Meta.PATCHES});
    return stored == null ? List.of() : Codec.json(Patches.class).decode(stored).entries();
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** History ages while the cluster runs, whatever the clock says when it starts. */
final class RetentionTest {
  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(Service.named("shop").tables(product).build(), 1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void aStartFarAheadExpiresNothing(int daysRun) {
    damage("first");
    run(Duration.ofDays(daysRun));
    damage("old");
    run(Duration.ofDays(29));

    restart(Duration.ZERO, Duration.ofDays(60));
    run(Duration.ofHours(3));

    assertThat(repairedByRevoking("old")).isTrue();
  }

  @Test
  void anOutageIsNotCounted() {
    damage("kept");
    damage("expired");
    run(Duration.ofDays(10));
    restart(Duration.ofDays(365), Duration.ZERO);
    damage("later");

    run(Duration.ofDays(19));
    assertThat(repairedByRevoking("kept")).isTrue();
    run(Duration.ofDays(2));
    assertThat(repairedByRevoking("expired")).isFalse();
    run(Duration.ofDays(10));
    assertThat(repairedByRevoking("later")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void expiryIsOnTimeOnceTheClocksAreRightAgain(int daysAhead) {
    damage("kept");
    damage("expired");
    run(Duration.ofDays(10));
    restart(Duration.ZERO, Duration.ofDays(daysAhead));
    restart(Duration.ZERO, Duration.ZERO);
    damage("later");

    assertThat(repairedByRevoking("later")).isTrue();
    run(Duration.ofDays(19));
    assertThat(repairedByRevoking("kept")).isTrue();
    run(Duration.ofDays(2));
    assertThat(repairedByRevoking("expired")).isFalse();
  }

  @Test
  void anEarlierJumpBackDoesNotOffsetAStartFarAhead() {
    cluster.coordinator().skew(Duration.ofDays(60));
    cluster.coordinator().restart();
    run(Duration.ofDays(10));
    restart(Duration.ZERO, Duration.ZERO);
    run(Duration.ofDays(25));
    damage("yesterday");
    run(Duration.ofDays(1));

    restart(Duration.ZERO, Duration.ofDays(60));

    assertThat(repairedByRevoking("yesterday")).isTrue();
  }

  @Test
  void shortTermsDoNotStopExpiry() {
    damage("old");
    run(Duration.ofDays(29));

    for (int term = 0; term < 60; term++) {
      restart(Duration.ofMinutes(30), Duration.ZERO);
    }

    assertThat(repairedByRevoking("old")).isFalse();
  }

  @Test
  void aDailyOutageDoesNotStopExpiry() {
    damage("kept");
    damage("expired");

    for (int day = 1; day <= 62; day++) {
      run(Duration.ofHours(12));
      restart(Duration.ofHours(12), Duration.ZERO);
      if (day == 58) {
        assertThat(repairedByRevoking("kept")).isTrue();
      }
    }

    assertThat(repairedByRevoking("expired")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void anEarlierReleasesHistoryExpiresFromItsOldestOn(int daysRun) {
    damage("first");
    run(Duration.ofDays(daysRun));
    damage("kept");
    damage("expired");
    cluster.coordinator().stop(0);
    eraseUptime();

    restart(Duration.ZERO, Duration.ofDays(60));

    assertThat(repairedByRevoking("kept")).isTrue();
    run(Duration.ofDays(31));
    assertThat(repairedByRevoking("expired")).isFalse();
  }

  @Test
  void revisionsLeaveTheStoreWithTheirHistory() {
    damage("planned");
    damage("repaired");
    unpick.discard(unpick.plan("planned"));
    assertThat(repairedByRevoking("repaired")).isTrue();
    assertThat(epochsWithKeys(Spaces::ofEpoch)).isZero();

    run(Duration.ofDays(29));
    assertThat(epochsWithKeys(Spaces::ofRevisions)).isEqualTo(1);
    assertThat(unpick.revised()).hasSize(1);

    // Expired history is deleted a day later, once no retained action can have cited it.
    run(Duration.ofDays(3));
    assertThat(epochsWithKeys(Spaces::ofRevisions)).isZero();
    assertThat(unpick.revised()).isEmpty();
  }

  @Test
  void anExpiredActionLeavesEveryListing_whileItIsStillOnDisk() {
    damage("old");
    run(Duration.ofDays(29));
    unpick.as("young").set(price, "old", 2L);
    Inspector inspector = cluster.inspector(Viewer.operator("olga"));
    Paging page = Paging.first(10);
    ActionId old = inspector.requests("old", TimeRange.ALL, page).items().getFirst().action().id();

    run(Duration.ofHours(30));

    Store store = cluster.partitions().getFirst().store();
    assertThat(new Archive(store).actions(0, 10)).hasSize(3);
    var cell = new CellName("shop", "product", "old", "price");
    assertSoftly(
        all -> {
          all.assertThat(inspector.requests("old", TimeRange.ALL, page).items()).isEmpty();
          all.assertThat(inspector.requests("young", TimeRange.ALL, page).items()).hasSize(1);
          all.assertThat(inspector.exportHistory("shop", TimeRange.ALL, page).items()).hasSize(1);
          all.assertThat(inspector.history(cell, page).items()).hasSize(1);
          all.assertThat(inspector.principals("", TimeRange.ALL))
              .extracting(PrincipalShare::principal)
              .containsExactly("young");
          all.assertThat(inspector.principals("old", TimeRange.ALL)).isEmpty();
          for (TimeRange range : List.of(TimeRange.ALL, new TimeRange(1, Long.MAX_VALUE / 2))) {
            all.assertThat(inspector.activity("old", range, 1).counts().values())
                .allMatch(List.of(0L)::equals);
          }
          all.assertThat(Json.write(inspector.sources(cell))).doesNotContain("\"ann\"");
          all.assertThatThrownBy(() -> inspector.action(old)).hasMessageContaining("retained");
        });
  }

  private long epochsWithKeys(LongToIntFunction space) {
    Store store = cluster.partitions().getFirst().store();
    return LongStream.rangeClosed(1, 10_000)
        .filter(epoch -> !store.scan(space.applyAsInt(epoch), new byte[0], null, 1).isEmpty())
        .count();
  }

  private byte[] uptimeKey() {
    return new byte[] {'U'};
  }

  /** Releases up to 0.2.0 do not write this register. */
  private void eraseUptime() {
    Store store = cluster.coordinator().store();
    assertThat(store.get(Spaces.META, uptimeKey())).isNotNull();
    long last = store.lastBatch();
    var put = new Batch.Put(Spaces.META, uptimeKey(), null);
    cluster.coordinator().commit(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
  }

  /** A bot of that name spoils the row of that name. */
  private void damage(String name) {
    unpick.as("ann").insert(product, name, Map.of("price", 400));
    unpick.as(name).set(price, name, 1L);
  }

  private boolean repairedByRevoking(String name) {
    unpick.revoke(name);
    return Long.valueOf(400).equals(unpick.get(price, name));
  }

  private void restart(Duration outage, Duration ahead) {
    cluster.groups().forEach(group -> group.stop(0));
    cluster.timeline().jump(outage);
    cluster.groups().forEach(group -> group.skew(ahead));
    cluster.groups().forEach(Group::start);
    run(Duration.ZERO);
  }

  /** The partition's clock moves only with a request. */
  private void run(Duration duration) {
    unpick.advance(duration);
    unpick.exists(product, "any");
    cluster.timeline().runFor(Duration.ofSeconds(2));
  }
}

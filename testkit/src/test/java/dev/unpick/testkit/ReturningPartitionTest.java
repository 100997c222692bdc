package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition misses a revocation, and comes back while the coordinator is down. */
final class ReturningPartitionTest {
  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final TestCluster unpick =
      TestCluster.of(Service.named("shop").tables(product).build(), Service.named("other").build());
  private final MemoryCluster cluster = unpick.cluster();
  private final Group shop = cluster.partitionOf("shop", "tea");
  private long afterTheMistake;

  @BeforeEach
  void spoilAPriceAndThenSetAnotherRightly() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    unpick.as("ann").insert(product, "tea/large", Map.of("price", 800));
    unpick.as("bot").set(price, "tea", 1L);
    afterTheMistake = cluster.timeline().now();
    unpick.as("bot").set(price, "tea/large", 900L);
  }

  @Test
  void itsFirstRequestIsRefusedOnItsPeersWord() {
    missARevocation();
    shop.start();

    assertThatThrownBy(this::spoilAgain).hasMessageContaining("bot is revoked");
    unpick.as("ann").set(price, "tea/large", 950L);
  }

  @Test
  void onePeerThatKnowsIsEnough_thoughOthersThatDoNotAnswerFirst() {
    Group ignorant = cluster.partitions().get(2);
    Group knowing = cluster.partitions().get(3);
    cluster.partitions().stream().filter(each -> !each.equals(knowing)).forEach(g -> g.stop(0));
    missARevocation();
    cluster.network().hold((from, to) -> from == knowing.number() && to == ignorant.number());
    Network.Hold slow = cluster.network().hold((from, _) -> from == knowing.number());
    ignorant.start();
    shop.start();
    cluster.timeline().after(100_000, slow::release);

    assertThatThrownBy(this::spoilAgain).hasMessageContaining("bot is revoked");
  }

  @Test
  void itLearnsWhenAPeerComesWithinReachLater() {
    missARevocation();
    Network.Hold cut = cluster.network().hold((_, to) -> to == shop.number());
    shop.start();
    spoilAgain();
    cut.drop();
    cluster.timeline().runFor(Duration.ofSeconds(3));

    assertThatThrownBy(this::spoilAgain).hasMessageContaining("bot is revoked");
  }

  @Test
  void aLeaderThatIsCutOffFromTheCoordinatorLearnsFromItsPeers() {
    cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to == shop.number());
    revokeTheMistake(true);
    cluster.timeline().runFor(Duration.ofSeconds(3));

    assertThatThrownBy(this::spoilAgain).hasMessageContaining("bot is revoked");
  }

  @Test
  void whatSlipsInIsAskedAboutThoughTheRangeHasEnded_andWorkBeforeTheOrderStays() {
    RepairView repair = missARevocation();
    slipIn();

    unpick.finish(repair);

    assertOnlyTheSlipIsAskedAbout();
  }

  @Test
  void aSecondOrderAsksAboutWhatSlippedInAfterAFirstThatWasDiscarded() {
    shop.stop(0);
    unpick.discard(revokeTheMistake(false));
    slipIn();

    unpick.finish(revokeTheMistake(true));

    assertOnlyTheSlipIsAskedAbout();
  }

  private void assertOnlyTheSlipIsAskedAbout() {
    assertThat(unpick.decisions()).hasSize(1);
    unpick.decide(unpick.decisions().getFirst().undo());
    assertThat(unpick.get(price, "tea")).isEqualTo(400);
    assertThat(unpick.get(price, "tea/large")).isEqualTo(900);
  }

  private RepairView missARevocation() {
    shop.stop(0);
    RepairView repair = revokeTheMistake(true);
    cluster.timeline().runFor(Duration.ofSeconds(1));
    cluster.coordinator().stop(0);
    return repair;
  }

  private RepairView revokeTheMistake(boolean apply) {
    var range = new Ruling.Revoke("bot", 0, afterTheMistake);
    return unpick.order(new Control.Revoke(unpick.author(), List.of(range), apply));
  }

  private void slipIn() {
    Network.Hold cut = cluster.network().hold((_, to) -> to == shop.number());
    shop.start();
    spoilAgain();
    cut.drop();
    cluster.coordinator().start();
  }

  private void spoilAgain() {
    unpick.as("bot").set(price, "tea", 2L);
  }
}

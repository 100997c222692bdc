package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A patch's release is rolled back before a partition that was down has ever activated it. */
final class PatchOfAnAbsentPartitionTest {
  record Sale(String key) {}

  private static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "key");
  private static final EffectKind<Sale> BILL = EffectKind.through("post", "bill", Sale.class);
  private static final Handler<Sale> FORGETFUL = Handler.of(SELL, 1, (_, _) -> {});
  private static final Handler<Sale> MENDED =
      Handler.of(SELL, 2, (it, in) -> it.effect("bill", BILL, in.key, in));

  private static Catalog release(long fingerprint, Service.Builder shop) {
    return new Catalog().withFingerprint(fingerprint).add(shop.build(), 2);
  }

  @Test
  void theOracleKnowsTheKindsOfEffectThatTheMendedCodeRequests() {
    Catalog first = release(1, Service.named("shop").handler(FORGETFUL));
    var unpick = TestCluster.of(first, Settings.defaults("test"));
    MemoryCluster cluster = unpick.cluster();
    unpick.as("till").call(SELL, new Sale("a"));
    Group absent = cluster.partitionOf("shop", "a");
    absent.stop(0);
    cluster.deploy(release(2, Service.named("shop").effect(BILL).handler(MENDED)));
    cluster.groups().stream().filter(Group::isUp).forEach(Group::restart);
    cluster.timeline().runFor(Duration.ofSeconds(2));
    var ruling =
        new Ruling.Patch("shop", "sell", 1, 2, 2, 0, Long.MAX_VALUE, cluster.timeline().now());
    RepairView patch = unpick.order(new Control.Patch(unpick.author(), ruling));
    unpick.order(new Control.Apply(unpick.author(), patch.id(), Control.Apply.NO_LIMIT));

    cluster.deploy(first);
    cluster.groups().stream().filter(Group::isUp).forEach(Group::restart);
    absent.start();
    unpick.finish(patch);

    assertThat(unpick.revised().values())
        .singleElement()
        .satisfies(it -> assertThat(it.current().effects()).hasSize(1));
    List<Store> stores = cluster.partitions().stream().map(Group::store).toList();
    assertThat(Oracle.of(first, stores, unpick.repairs()).thoroughly().check().examples())
        .isEmpty();
  }
}

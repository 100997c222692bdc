package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a revocation logs and sends does not grow with those before it. */
final class RevocationCostTest {
  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Service shop = Service.named("shop").tables(product).build();
  private final TestCluster unpick = TestCluster.of(shop);
  private long bytes;

  @Test
  void theTenThousandthCostsWhatTheFirstDid() {
    unpick.cluster().onCommit((_, batch) -> bytes += BatchCodec.BATCH.encode(batch).length);
    unpick.cluster().network().setTap((_, _, message) -> bytes += message.length);

    long first = costOfRevoking("first");
    revokeThousands(10);
    long last = costOfRevoking("last");

    assertThat(last).isLessThan(first * 3 / 2);
  }

  @Test
  void aPartitionIsBriefedWithItsOwnCutAlone() {
    var catalog = new Catalog();
    catalog.add(shop, 8);
    TestCluster wide = TestCluster.of(catalog, Settings.defaults("test"));
    wide.settle();
    var cutsSent = new TreeMap<Integer, Set<Integer>>();
    wide.cluster()
        .network()
        .setTap(
            (from, to, message) -> {
              for (Frame frame : Envelope.CODEC.decode(message).frames()) {
                if (from == Catalog.COORDINATOR && frame instanceof Frame.Control control) {
                  ControlCodec.DIRECTIVE.decode(control.bytes()).drafts().stream()
                      .filter(drive -> drive.brief() != null)
                      .forEach(
                          drive ->
                              cutsSent.put(to, drive.brief().inForce().getFirst().cuts().keySet()));
                }
              }
            });

    wide.revoke("bot", Instant.EPOCH, Instant.EPOCH.plusSeconds(1));

    assertThat(cutsSent).hasSize(8).allSatisfy((to, cuts) -> assertThat(cuts).containsExactly(to));
  }

  @Test
  void aNewServiceHearsOfEveryRevocationBeforeItServes() {
    revokeThousands(5);
    Table note = Table.of("desk", "note");
    note.text("text");

    unpick.deploy(shop, Service.named("desk").tables(note).build());

    for (String agent : new String[] {"agent-0-0", "agent-4-999"}) {
      assertThatThrownBy(() -> unpick.as(agent).insert(note, "n", Map.of()))
          .hasMessageContaining("is revoked");
    }
    unpick.as("ann").insert(note, "n", Map.of());
  }

  @Test
  void anEarlierRevocationStillHoldsWhenAnotherEnds_underNewLeaders() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    unpick.as("bot", "grant").set(price, "tea", 1L);
    unpick.revoke("grant");
    unpick.revoke("bot");
    revokeThousands(2);
    unpick.cluster().groups().forEach(Group::restart);

    unpick.reinstate("bot");
    assertThat(unpick.get(price, "tea")).isEqualTo(400);

    unpick.reinstate("grant");
    assertThat(unpick.get(price, "tea")).isEqualTo(1);
  }

  private long costOfRevoking(String principal) {
    unpick.settle();
    long before = bytes;
    unpick.revoke(principal);
    return bytes - before;
  }

  private void revokeThousands(int thousands) {
    for (int round = 0; round < thousands; round++) {
      String prefix = "agent-" + round + "-";
      unpick.revoke(IntStream.range(0, 1000).mapToObj(i -> prefix + i).toArray(String[]::new));
    }
  }
}

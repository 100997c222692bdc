package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.node.auth.Certificates;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @Test
  void onlyAClientThatTrustsTheClustersAuthorityGetsThrough(@TempDir Path folder)
      throws IOException {
    try (var shop = new ShopCluster(folder, 3, "tls: true");
        var other =
            new ShopCluster(Files.createDirectory(folder.resolve("other")), 1, "tls: true")) {
      assertThatIllegalArgumentException()
          .isThrownBy(shop::start)
          .withMessageContaining("certificates");
      assertThat(folder.resolve("data/n1").toFile().list()).containsExactly("may-found");
      Certificates.issue(shop.cluster, false);
      Certificates.issue(other.cluster, false);
      shop.start();
      String token = shop.token("admin", Role.OPERATOR);

      try (UnpickClient client = shop.client()) {
        await(client.write(token, Request.invoke(Shop.SELL, new Shop.Sell("tea", 2, null))));
        assertThat(await(client.get(token, Request.get("shop", "items", "tea", "sold"))).fields())
            .hasToString("{\"sold\":2}");
        assertThat(await(client.operator(token).status()).nodes()).allMatch(ClusterStatus.Node::up);
      }
      URI secure = shop.cluster.urls().getFirst();
      URI plain = URI.create(secure.toString().replace("https", "http"));
      URI misnamed = URI.create("https://localhost:" + secure.getPort());
      for (UnpickClient.Builder stranger :
          List.of(
              UnpickClient.builder(List.of(plain), token),
              UnpickClient.builder(List.of(secure), token),
              UnpickClient.builder(List.of(misnamed), token).trust(shop.cluster.authority()),
              UnpickClient.builder(List.of(secure), token).trust(other.cluster.authority()))) {
        assertThatThrownBy(stranger::connect)
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("did not answer");
      }
    }
  }

  @Test
  @Timeout(120)
  void anExpiryIsAnnouncedAndNamed_andRenewalNeedsNoRestart(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "tls: true")) {
      Certificates.issue(shop.cluster, false, Duration.ofDays(29));
      shop.start();
      assertThat(status(shop).nodes().getFirst().trouble())
          .contains("certificate lasts only until");

      Certificates.issue(shop.cluster, true, Duration.ofHours(-1));
      while (!failureToConnect(shop).contains("its certificate has expired")) {
        Thread.sleep(100);
      }

      Certificates.issue(shop.cluster, true);
      while (!failureToConnect(shop).isEmpty()) {
        Thread.sleep(100);
      }
      assertThat(status(shop).nodes().getFirst().trouble()).isNull();
    }
  }

  @Test
  @Timeout(120)
  void nodesWithExpiredCertificatesLinkOnceThoseAreRenewed(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 3, "tls: true")) {
      Certificates.issue(shop.cluster, false, Duration.ofHours(-1));
      shop.start("n1");
      shop.start("n2");
      shop.start("n3");

      Certificates.issue(shop.cluster, true);

      while (!failureToConnect(shop).isEmpty() || !status(shop).allLed()) {
        Thread.sleep(100);
      }
      assertThat(status(shop).groups()).allMatch(group -> group.replicas().size() == 3);
    }
  }

  @Test
  @Timeout(120)
  void theAuthoritysExpiryIsAnnounced_andARenewalExtendsIt(@TempDir Path folder) throws Exception {
    try (var shop = new ShopCluster(folder, 1, "tls: true")) {
      Certificates.issue(shop.cluster, false);
      Certificates.extendAuthority(shop.cluster, Duration.ofDays(29));
      shop.start();
      assertThat(status(shop).nodes().getFirst().trouble()).contains("authority lasts only until");

      Certificates.issue(shop.cluster, true);
      while (status(shop).nodes().getFirst().trouble() != null) {
        Thread.sleep(100);
      }
      assertThat(Certificates.authorityExpiry(shop.cluster.authority()))
          .isAfter(Instant.now().plus(Duration.ofDays(3000)));
    }
  }

  @Test
  void aNodeOnANewHostNeedsAndGetsANewCertificate(@TempDir Path folder) throws IOException {
    try (var shop = new ShopCluster(folder, 3, "tls: true")) {
      Certificates.issue(shop.cluster, false);
      Path file = shop.cluster.file();
      Files.writeString(
          file, Files.readString(file).replace("name: n1,", "name: n1, host: localhost,"));
      Cluster moved = ClusterFile.read(file);

      assertThatIllegalArgumentException()
          .isThrownBy(() -> Node.start(moved, "n1", Shop.SERVICES, () -> {}))
          .withMessageContaining("is not for the host localhost");
      assertThat(Certificates.issue(moved, false)).containsExactly("n1");
      assertThat(Certificates.issue(moved, false)).isEmpty();
    }
  }

  private static ClusterStatus status(ShopCluster shop) {
    try (UnpickClient client = shop.client()) {
      return await(client.operator(shop.token("admin", Role.OPERATOR)).status());
    }
  }

  private static String failureToConnect(ShopCluster shop) {
    try (UnpickClient _ = shop.client()) {
      return "";
    } catch (RefusedException refused) {
      return String.valueOf(refused.getMessage());
    }
  }
}

package dev.unpick.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.wire.Orders;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DerivedFilesTest {
  private static final String YAML =
      """
      name: shop
      jars: [{path: shop.jar, settings: {rate: 1.10, code: 007, on: yes, lines: "a\\nb"}}]
      services:
        - {name: shop, partitions: 2, writes: [], calls: [], handlers: {sell: {writes: [items], calls: []}}}
        - {name: legacy, attached: true}
      nodes: [{name: n, count: 3, port: 7100}]
      connectors:
        mail: {type: smtp, host: localhost, port: 2525, from: Shop <shop@example.com>, security: tls}
        bank: {type: http, url: "http://localhost:8080/v1", tokenEnv: BANK, timeoutSeconds: 2}
      oidc:
        issuer: http://localhost:9000
        clientId: unpick
        groups: [{name: sre, role: operator, labelClaims: [team]}]
      secondApproval: {actions: 5, money: {EUR: 25000000.15}}
      retentionDays: 90
      limits: {requestsPerSecond: 0}
      """;

  private final Cluster file = ClusterFile.parse(Path.of("cluster.yaml"), YAML.getBytes(UTF_8));

  @Test
  void aJoinerGetsEverySetting() {
    var order = new Orders.Join("127.0.0.1", null, 7200, 7201, null, null, "", "");

    assertHasEverySetting(DerivedFiles.forJoiner(file, "j", order));
  }

  @Test
  void aDeploymentKeepsEverySetting() {
    assertHasEverySetting(DerivedFiles.deployed(file, file.source(), Path.of("jars")));
  }

  private void assertHasEverySetting(Cluster derived) {
    assertThat(derived)
        .usingRecursiveComparison()
        .ignoringFields("source", "nodes", "jars.path")
        .isEqualTo(file);
  }
}

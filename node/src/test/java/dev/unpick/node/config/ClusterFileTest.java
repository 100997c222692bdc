package dev.unpick.node.config;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("NullAway.Init")
class ClusterFileTest {
  private static final String USUAL =
      """
      name: shop
      jars: [{path: lib/shop.jar, settings: {rate: 1.10, on: yes}}]
      services: [{name: orders, partitions: 2}]
      nodes: [{name: n, count: 3, port: 7100}]
      """;

  @TempDir Path folder;

  private Cluster read(String yaml) throws IOException {
    return ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), yaml));
  }

  @Test
  void fillsInDefaultsAndSpreadsLeaders() throws IOException {
    Cluster cluster = read(USUAL);

    assertThat(cluster.nodeOrThrow("n2"))
        .isEqualTo(
            new NodeSpec(
                "n2", "127.0.0.1", "127.0.0.1", 7102, 7103, folder.resolve("data/n2"), 512));
    assertThat(cluster.groups())
        .extracting(GroupSpec::name)
        .containsExactly("coordinator", "orders/0", "orders/1");
    assertThat(cluster.groups())
        .extracting(group -> group.nodeNames().getFirst())
        .containsExactly("n1", "n2", "n3");
    assertThat(cluster.jars())
        .containsExactly(
            new Cluster.Jar(folder.resolve("lib/shop.jar"), Map.of("rate", "1.10", "on", "yes")));
    assertThat(cluster.tls()).isFalse();
  }

  @Test
  void aServiceGetsTheFilesPartitionsUnlessItHasItsOwn() throws IOException {
    Cluster cluster =
        read(
            "partitions: 16\n"
                + USUAL.replace("partitions: 2}", "partitions: 2}, {name: billing}"));

    assertThat(cluster.services())
        .extracting(Cluster.ServiceSpec::partitions)
        .containsExactly(2, 16);
  }

  @Test
  void readsAFileSavedOnWindows() throws IOException {
    assertThat(read("\uFEFF" + USUAL.replace("\n", "\r\n"))).isEqualTo(read(USUAL));
  }

  @Test
  void addingAServiceMovesNoProcess() throws IOException {
    String split = USUAL.replace("count: 3", "count: 4, processPerReplica: true");
    Cluster before = read(split);
    Cluster after = read(split.replace("partitions: 2}", "partitions: 2}, {name: billing}"));

    assertThat(before.nodes()).hasSize(9).allMatch(node -> before.groupsOn(node).size() == 1);
    assertThat(after.groups()).hasSize(4).startsWith(before.groups().toArray(GroupSpec[]::new));
  }

  @Test
  void spreadsEachGroupOverHostsAndTurnsTlsOn() throws IOException {
    Cluster cluster =
        read(
            """
            name: shop
            services: [{name: orders, partitions: 5}]
            nodes:
              - {name: a, count: 4, host: a.example, port: 7100}
              - {name: b, host: b.example, port: 7100}
              - {name: c, host: c.example, port: 7100}
            """);

    assertThat(cluster.groups())
        .allMatch(group -> group.nodeNames().containsAll(List.of("b", "c")));
    assertThat(cluster.tls()).isTrue();
    assertThat(read(USUAL.replace("count: 3", "count: 3, listen: 0.0.0.0")).tls()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          partitions: 2 | partitons: 2 | services[0].partitons is not a setting
          partitions: 2 | partitions: 0 | the partitions of orders must be from 1
          partitions: 2 | partitions: two | services[0].partitions must be a whole number
          partitions: 2 | partitions: 2.5 | services[0].partitions
          partitions: 2 | placement: [[n1, n2, n9]] | n9, which is not a node
          partitions: 2 | placement: [[n1, n2, n2]] | 3 or 5 different nodes
          partitions: 2 | partitions: 2, placement: [[n1, n2, n3]] | each of its 2 partitions
          partitions: 2} | partitions: 2}, {name: orders} | orders is listed twice
          partitions: 2} | partitions: 2}, null | services[1]
          count: 3 | count: 2 | coordinator needs 3 nodes
          count: 3 | count: 3, count: 4 | Duplicate field
          count: 3 | count: 3, memory: 2GB | such as 512m or 2g
          count: 3 | count: 3, host: a b | is not a name or an address
          port: 7100} | port: 7100}, {name: x, port: 7101} | n1 and x both have the port 7101
          port: 7100} | port: 7100}, {name: x, port: 8000, data: data/n1} | both have the data folder
          port: 7100 | port: 65533 | which does not exist
          ', port: 7100' | '' | nodes[0].port is missing
          '[{name: orders, partitions: 2}]' | orders | services must be a list
          '{name: orders, partitions: 2}' | orders | services[0] must be settings
          jars: [{path: lib/shop.jar, settings: {rate: 1.10, on: yes}}] | 'connectors: {m: {type: smpt}}' | connectors.m needs a type, one of
          name: shop | replicas: 3 | name
          jars: [{path: lib/shop.jar, settings: {rate: 1.10, on: yes}}] | 'retentionDays: 999999' | from 1 to 100000
          name: shop | name: shop{}: [ | line 1
          """)
  void namesTheMistake(String right, String wrong, String expected) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(USUAL.replace(right, wrong)))
        .withMessageContaining("cluster.yaml")
        .withMessageContaining(expected)
        .withMessageNotContaining("dev.unpick");
    assertThat(folder.toFile().list()).containsExactly("cluster.yaml");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          partitions: 2 | partitions: 3 | They were: orders (2)
          '[{name: orders' | '[{name: first}, {name: orders' | only be added at the end
          count: 3 | count: 4 | orders/0 is on [n2, n3, n1]
          name: shop | name: other | the cluster shop
          """)
  void refusesAnEditThatWouldMisplaceData(String old, String edited, String expected)
      throws IOException {
    Cluster before = read(USUAL);
    LayoutRecord.save(before, before.nodeOrThrow("n1"));
    Cluster after = read(USUAL.replace(old, edited));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LayoutRecord.verify(after, after.nodeOrThrow("n1")))
        .withMessageContaining(expected);
  }

  @Test
  void onSeveralMachinesANewServiceNamesItsCount_andAnOldOneNeedNot() throws IOException {
    String yaml = "name: shop\nreplicas: 1\nnodes: [{name: a, host: a.example, port: 7100}]\n";
    Cluster before = read(yaml + "services: [{name: orders}]");
    NodeSpec node = before.nodeOrThrow("a");
    LayoutRecord.save(before, node);
    LayoutRecord.verify(before, node);
    Cluster unnamed = read(yaml + "services: [{name: orders}, {name: stock}]");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LayoutRecord.verify(unnamed, node))
        .withMessageContaining("the new service stock must name its `partitions`");
    LayoutRecord.verify(
        read(yaml + "services: [{name: orders}, {name: stock, partitions: 1}]"), node);
  }

  @Test
  void aLaterReleasesLayoutIsRefusedWhateverElseItHolds() throws IOException {
    Cluster cluster = read(USUAL);
    NodeSpec node = cluster.nodeOrThrow("n1");
    Path layout = Files.createDirectories(node.data()).resolve("layout.json");
    Files.writeString(layout, "{\"zones\": [], \"format\": 2}");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LayoutRecord.verify(cluster, node))
        .withMessageStartingWith(layout + " has format 2, which this release cannot read");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {name: n, count: 3, port: 7100} | {name: n, count: 3, port: 7100, processPerReplica: true}
          {name: n, count: 3, port: 7100, processPerReplica: true} | {name: n, count: 3, port: 7100}
          {name: n, count: 3, port: 7100} | {name: m, count: 3, port: 7100}
          """)
  void aFileThatDropsEveryNodeWithDataIsRefused(String nodes, String edited) throws IOException {
    Cluster before = read(USUAL.replace("{name: n, count: 3, port: 7100}", nodes));
    for (NodeSpec node : before.nodes()) {
      LayoutRecord.save(before, node);
      for (GroupSpec group : before.groupsOn(node)) {
        Files.createDirectories(LayoutRecord.replicaFolder(node.data(), group.number()));
      }
    }

    Cluster after = read(USUAL.replace("{name: n, count: 3, port: 7100}", edited));
    for (NodeSpec node : after.nodes()) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> LayoutRecord.verify(after, node))
          .withMessageContaining("would start empty");
    }
  }

  @Test
  void aLayoutThatHasRottedIntoNoTextIsNamed_andStopsNoNeighbour() throws IOException {
    Cluster cluster = read(USUAL);
    NodeSpec node = cluster.nodeOrThrow("n1");
    LayoutRecord.save(cluster, node);
    Files.write(node.data().resolve("layout.json"), new byte[] {'{', (byte) 0xb1, '}'});

    assertThatIllegalArgumentException()
        .isThrownBy(() -> LayoutRecord.verify(cluster, node))
        .withMessageContaining("layout.json is damaged");
    assertThatNoException()
        .isThrownBy(() -> LayoutRecord.verify(cluster, cluster.nodeOrThrow("n2")));
  }

  @Test
  void theCoordinatorIsPlacedLikeAServiceOfOnePartition_orByAPlainList() throws IOException {
    for (String placement : List.of("[[n3, n1, n2]]", "[n3, n1, n2]")) {
      Cluster cluster = read(USUAL + "coordinator: {placement: " + placement + "}");
      assertThat(cluster.groups().getFirst().nodeNames()).containsExactly("n3", "n1", "n2");
    }
    assertThatThrownBy(() -> read(USUAL + "coordinator: {placement: [[n1, n2], [n3]]}"))
        .hasMessageContaining("must have one list of nodes");
  }

  @Test
  void aNodeThatNeverHeldAGroupMayHaveMissedItsMoves() throws IOException {
    String file =
        USUAL.replace("count: 3", "count: 7").replace("partitions: 2", "placement: [[n1, n2, n7]]");
    Cluster before = read(file + "coordinator: {placement: [n1, n2, n3]}");
    NodeSpec node = before.nodeOrThrow("n7");
    LayoutRecord.save(before, node);

    Cluster after = read(file + "coordinator: {placement: [n4, n5, n6]}");
    assertThatNoException().isThrownBy(() -> LayoutRecord.verify(after, node));
  }

  @Test
  void aMoveThatWouldRenumberProcessesIsRefused_untilEachIsANodeOfItsOwn() throws IOException {
    String file =
        """
        name: shop
        jars: [{path: shop.jar}]
        services: [{name: orders, placement: [[%s]]}]
        coordinator: {placement: [%s]}
        nodes: [{name: new, port: 7200}, %s]
        """;
    String split = "{name: n, count: 3, port: 7100, processPerReplica: true}";
    Cluster before = read(file.formatted("n", "n", split));
    NodeSpec node = before.nodeOrThrow("n2-orders-0");
    LayoutRecord.save(before, node);

    Cluster renumbered = read(file.formatted("n", "new, n2, n3", split));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LayoutRecord.verify(renumbered, node))
        .withMessageContaining("a node of its own");

    String listed =
        before.nodes().stream()
            .skip(1)
            .map(it -> "{name: %s, port: %d}".formatted(it.name(), it.port()))
            .collect(Collectors.joining(", "));
    Cluster moved =
        read(
            file.formatted(
                "n1-orders-0, n2-orders-0, n3-orders-0",
                "new, n2-coordinator, n3-coordinator",
                listed));
    LayoutRecord.verify(moved, node);
    assertThat(moved.nodes())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("dedicated")
        .containsExactlyInAnyOrderElementsOf(before.nodes());
  }

  @Test
  void aGroupMovesOnlyToNodesOfWhichOneHoldsIt() throws IOException {
    String six = USUAL.replace("count: 3", "count: 6");
    Cluster before = read(six + "coordinator: {placement: [n1, n2, n3]}");
    String pinned =
        six.replace("partitions: 2", "partitions: 2, placement: [[n4, n5, n6], [n1, n2, n3]]");
    NodeSpec node = before.nodeOrThrow("n1");
    LayoutRecord.save(before, node);

    LayoutRecord.verify(read(pinned + "coordinator: {placement: [n3, n4, n5]}"), node);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                LayoutRecord.verify(read(pinned + "coordinator: {placement: [n4, n5, n6]}"), node))
        .withMessageContaining("coordinator must keep at least one");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          partitions: 2 | partitions: 010 | line 3: YAML reads 010 as octal
          port: 7100 | port: 07100 | line 4: YAML reads 07100 as octal
          port: 7100 | port: 7100, data: ~/x | line 4: no shell expands ~/x
          port: 7100 | port: 7100, data: ~ | line 4: no shell expands ~
          port: 7100 | port: 7100, data: "" | line 4: data needs a path
          port: 7100 | port: 7100, data: $HOME/x | line 4: no shell expands $HOME/x
          lib/shop.jar | "lib/shop-${VERSION}.jar" | line 2: no shell expands lib/shop-${VERSION}
          port: 7100 | port: 7100, memory: &d 2g, data: *d | line 4: *d is an alias
          rate: 1.10 | rate: !env RATE | line 2: the tag !env
          """)
  void refusesWhatItWouldMisread(String old, String edited, String expected) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(USUAL.replace(old, edited)))
        .withMessageContaining(expected);
  }

  @Test
  void takesASettingAndAnOddFolderAsWritten() throws IOException {
    Cluster cluster = read(USUAL.replace("rate: 1.10", "code: 010, path: ~/x") + "secrets: ./~/x");

    assertThat(cluster.jars().getFirst().settings())
        .containsEntry("code", "010")
        .containsEntry("path", "~/x");
    assertThat(cluster.secrets()).isEqualTo(folder.resolve("~/x"));
  }

  @Test
  void replicasSpreadOverZones() throws IOException {
    String zones =
        "{name: a, count: 3, port: 7100, zone: x}, {name: b, port: 7200, zone: y}, {name: c, port:"
            + " 7300%s}";
    String usual = "{name: n, count: 3, port: 7100}";

    assertThat(read(USUAL.replace(usual, zones.formatted(", zone: z"))).groups())
        .allSatisfy(group -> assertThat(group.nodeNames()).contains("b", "c"));
    assertThatThrownBy(() -> read(USUAL.replace(usual, zones.formatted(""))))
        .hasMessageContaining("give every node a zone");
  }

  @Test
  void onceTheTopologyHasAGroup_aNewNodeDoesNotMoveIt_andANewGroupAvoidsRemovedNodes()
      throws IOException {
    Cluster before = read(USUAL);
    NodeSpec node = before.nodeOrThrow("n1");
    Declaration declared = EffectiveLayout.declaredBy(before);
    Cluster after =
        read(
            USUAL
                .replace("count: 3", "count: 5")
                .replace("partitions: 2}", "partitions: 2}, {name: late, partitions: 5}"));
    ClusterTopology topology =
        declared
            .applyTo(ClusterTopology.NONE)
            .withGroups(
                before.groups().stream().collect(toMap(GroupSpec::number, GroupSpec::assignment)))
            .withNode(after.nodeOrThrow("n5").asMember().in(Member.State.REMOVED));
    LayoutRecord.save(before, node);
    TopologyCache.save(node.data(), topology);

    LayoutRecord.verify(after, node);
    List<GroupSpec> groups = EffectiveLayout.of(after, topology, node).groups();
    assertThat(groups).startsWith(before.groups().toArray(GroupSpec[]::new));
    assertThat(groups)
        .allSatisfy(
            group -> assertThat(group.nodeNames()).doesNotHaveDuplicates().doesNotContain("n5"));
  }
}

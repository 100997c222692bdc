package dev.unpick.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Json;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This build has been replaced by one whose digest, and whose command, is "b". */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
class LastSwitchTest {
  private static final Upgrade TO_B = Upgrade.ordered(1, "next", RunningBuild.DIGEST);

  @TempDir Path folder;
  private Cluster cluster;
  private NodeSpec node;

  @BeforeEach
  void switchToB() throws IOException {
    String text = "name: shop\nreplicas: 1\nservices: [{name: a}]\nnodes: [{name: n1, port: 7100}]";
    cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), text));
    node = cluster.nodeOrThrow("n1");
    LayoutRecord.save(cluster, node);
    install("next", "b");
    LastSwitch.save(node.data(), TO_B, "b");
  }

  @Test
  void onlyTheBuildThatWasDecidedOnIsStarted() throws IOException {
    assertThat(LastSwitch.successor(cluster, node)).contains(List.of("b"));

    install("next", "mended");

    assertThat(LastSwitch.successor(cluster, node)).isEmpty();
  }

  @Test
  void norIsThatOnceItsUpgradeHasFailed() throws IOException {
    LastSwitch.withdrawUnless(node.data(), TO_B.in(Upgrade.Stage.SWITCHING, List.of()));
    assertThat(LastSwitch.successor(cluster, node)).isPresent();

    LastSwitch.withdrawUnless(node.data(), TO_B.in(Upgrade.Stage.FAILED, List.of()));

    assertThat(LastSwitch.successor(cluster, node)).isEmpty();
  }

  @Test
  void theSwitchBeforeOneThatFailsStillCounts() throws IOException {
    Upgrade toC = Upgrade.ordered(2, "third", "b");
    LastSwitch.save(node.data(), toC, "c");
    assertThat(LastSwitch.successor(cluster, node)).contains(List.of("b"));
    install("third", "c");
    assertThat(LastSwitch.successor(cluster, node)).contains(List.of("c"));

    LastSwitch.withdrawUnless(node.data(), toC.in(Upgrade.Stage.FAILED, List.of()));

    assertThat(LastSwitch.successor(cluster, node)).contains(List.of("b"));
  }

  @Test
  void whatTheLaterBuildHasWrittenIsNotReadBeforeTheHandOver() throws IOException {
    Files.writeString(LayoutRecord.fileIn(node.data()), "{\"format\": 99}");
    Files.writeString(node.data().resolve("deployed.json"), "{\"later\": true}");

    assertThatNoException().isThrownBy(new LocalCluster(cluster)::checkLayout);
    assertThat(LastSwitch.successor(cluster, node)).isPresent();

    Files.delete(node.data().resolve("upgraded.json"));
    assertThatThrownBy(new LocalCluster(cluster)::checkLayout).hasMessageContaining("deployed");
  }

  private void install(String name, String digest) throws IOException {
    Path launcher = Files.createDirectories(folder.resolve("builds/" + name)).resolve("unpick");
    String answer = Json.write(new BuildCheck.Passed(digest, List.of(digest)));
    Files.writeString(launcher, "#!/bin/sh\necho '" + answer + "'\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }
}

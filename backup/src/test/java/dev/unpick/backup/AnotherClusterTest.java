package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with more groups is given the same place by mistake, and is then stopped. */
class AnotherClusterTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOwnersBackupGoesOn(boolean extraGroupIsAlone) throws IOException {
    var store = new WatchedStore(folder.resolve("backup"));
    try (var owner = new FakeCluster(folder.resolve("owner"), store, Incarnation.FIRST);
        var other = new FakeCluster(folder.resolve("other"), store, Incarnation.FIRST)) {
      owner.groups.forEach(group -> group.write(10));
      owner.shipAll();
      other.groups.forEach(group -> group.elect(0));
      other.addGroup().elect(extraGroupIsAlone ? 1 : 0);
      other.pass(Duration.ofMinutes(1));
      other.groups.forEach(group -> group.write(10));
      other.shipAll();

      owner.pass(Duration.ofMinutes(2));
      owner.restart(0);
      owner.restart(1);
      long written = owner.groups.getLast().write(10);
      owner.shipAll();

      assertThat(owner.backup.latestCut().micros()).isGreaterThanOrEqualTo(written);
      assertThat(owner.incarnation.files()).doesNotContainKey(Deployed.layoutName(3, List.of()));
      owner.assertRestores(owner.backup.latestCut());
    }
  }
}

package dev.unpick.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.backup.objects.BackupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store carries out an upload after the node has given it up, and has made later ones. */
class LateUploadsTest {
  private static final String HEAD = "first/heads/b";

  @TempDir Path folder;
  private WatchedStore store;
  private FakeCluster cluster;
  private int clusters;

  @BeforeEach
  void start() throws IOException {
    store = new WatchedStore(folder.resolve(++clusters + "/backup"));
    cluster = new FakeCluster(store.root.resolveSibling("cluster"), store, Incarnation.FIRST);
    cluster.work();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** The uploads are those of a round with snapshots, after which each group has another leader. */
  @Test
  void noneHidesAWriteOrSpoilsAnObject() throws IOException {
    var softly = new SoftAssertions();
    for (int upload = 1; ; upload++) {
      var left = new AtomicInteger(upload);
      store.delays = _ -> left.decrementAndGet() == 0;
      cluster.pass(Duration.ofHours(1));
      cluster.groups.forEach(group -> group.write(10));
      try {
        // The first round finds that snapshots are due, and the second asks for them.
        for (int node : new int[] {0, 1, 0, 1}) {
          cluster.ship(node);
        }
        cluster.uploadBases();
      } catch (BackupException e) {
        assertThat(e).hasMessage("It is slow");
      }
      store.delays = _ -> false;
      cluster.groups.forEach(group -> group.elect(1 - group.leader.node));
      cluster.shipAll();
      cluster.groups.forEach(group -> group.elect(1 - group.leader.node));
      long last = cluster.work();
      if (!store.deliverLate()) {
        assertThat(upload).isGreaterThan(15);
        break;
      }
      softly
          .assertThatCode(() -> assertLatestHas(last))
          .as("%d", upload)
          .doesNotThrowAnyException();
      stop();
      start();
    }
    softly.assertAll();
  }

  @Test
  void aLateHeadHidesNoGroupThatItsNodeNoLongerLeads() throws IOException {
    FakeCluster.Group other = cluster.addGroup();
    other.elect(1);
    cluster.work();
    byte[] early = store.get(HEAD);
    cluster.runForHours(2);
    long last = cluster.work();
    other.elect(0);
    cluster.pass(Duration.ofSeconds(2));
    cluster.ship(1);
    store.put(HEAD, early);

    assertLatestHas(last);
  }

  @Test
  void norDoesANodeGoOnFromIt() throws IOException {
    byte[] early = store.get(HEAD);
    long last = cluster.work();
    store.put(HEAD, early);
    cluster.groups.getLast().dropLog();
    cluster.addGroup().elect(1);
    cluster.restart(1);
    cluster.ship(0);
    cluster.ship(1);

    assertLatestHas(last);
  }

  @Test
  void aDamagedLogAfterItIsNotPassedOverInSilence() throws IOException {
    byte[] early = store.get(HEAD);
    long sound = cluster.work();
    cluster.groups.getLast().write(10);
    cluster.ship(1);
    cluster.ship(0);
    store.put(HEAD, early);
    Files.writeString(
        store.files().stream()
            .filter(it -> it.toString().matches(".*/log/.*-b"))
            .toList()
            .getLast(),
        "rot");

    assertThatThrownBy(cluster.backup::latestCut).hasMessageContainingAll("damaged", "--at");
    cluster.assertRestores(cluster.backup.cutAt(Window.instant(sound)));
  }

  @Test
  void norIsAMissingOne() throws IOException {
    byte[] early = store.get(HEAD);
    cluster.work();
    cluster.groups.getLast().write(10);
    cluster.ship(1);
    cluster.ship(0);
    store.put(HEAD, early);
    Files.delete(
        store.files().stream()
            .filter(it -> it.toString().matches(".*/log/.*-b"))
            .toList()
            .getLast());

    assertThatThrownBy(cluster.backup::latestCut).hasMessageContaining("--at");
  }

  private void assertLatestHas(long write) {
    Cut latest = cluster.backup.latestCut();
    assertThat(latest.micros()).isGreaterThanOrEqualTo(write);
    assertThat(latest.stragglers()).isEmpty();
    cluster.assertRestores(latest);
  }
}

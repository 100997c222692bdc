package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.replication.PeerSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The disk has 2,000 bytes, so its reserve is 100. Each snapshot has three files of 30. */
class FetchRoomTest {
  private static final List<String> FILES = List.of("a", "b", "c");

  private long free;
  private long fetched;
  private final FetchRoom room =
      new FetchRoom(
          () -> new NodeReport.Disk(2000, free, false, false), Long::parseLong, Duration.ZERO);

  private final class Offer implements PeerSnapshot {
    private final Map<String, Long> parts = new HashMap<>();

    @Override
    public Map<String, String> files() {
      return Map.of("a", "30", "b", "30", "c", "30");
    }

    @Override
    public Path kept() {
      return Path.of("kept");
    }

    @Override
    public long held(String name) {
      return parts.getOrDefault(name, 0L);
    }

    @Override
    public void discard() {
      parts.values().forEach(bytes -> free += bytes);
      parts.clear();
    }

    @Override
    public void fetch(String name, Check check) {
      fetched += 30 - held(name);
      free -= 30 - held(name);
      parts.put(name, 30L);
    }
  }

  private static boolean take(PeerSnapshot files, List<String> names) throws IOException {
    for (String name : names) {
      files.fetch(name, _ -> {});
    }
    return true;
  }

  private boolean fetchAll(int group, Offer offer) throws IOException {
    return room.fetch(group, offer, files -> take(files, FILES));
  }

  @Test
  void fetchesRunTogetherIfAllFit() throws IOException {
    free = 280;
    assertThat(
            room.<Boolean>fetch(1, new Offer(), it -> fetchAll(2, new Offer()) && take(it, FILES)))
        .isTrue();
    assertThat(free).isEqualTo(100);
  }

  @Test
  void otherwiseTheyTakeTurns_andThoseThatWaitKeepNoParts() throws IOException {
    free = 140;
    var second = new Offer();
    take(second, List.of("a")); // From before a restart.

    room.fetch(
        1,
        new Offer(),
        files -> {
          assertThatThrownBy(() -> fetchAll(2, second)).isInstanceOf(PeerSnapshot.Postponed.class);
          assertThat(room.problemOf(2)).contains("its turn");
          return take(files, FILES);
        });
    assertThat(free).isEqualTo(50);

    free += 90; // The first one's old files are gone.
    assertThat(fetchAll(2, second)).isTrue();
    assertThat(room.problemOf(2)).isNull();
  }

  @Test
  void oneThatCannotFitSaysSo_andIsNotFetchedAgainUntilThereIsRoom() throws IOException {
    free = 120;
    var offer = new Offer();
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThatThrownBy(() -> fetchAll(1, offer)).hasMessageContaining("lacks room for the snap");
      assertThat(free).isEqualTo(120);
    }
    assertThat(fetched).isEqualTo(60);

    free = 140;
    assertThat(fetchAll(1, offer)).isTrue();
  }

  @Test
  void aReplicaGivesUpItsOldFilesOnlyIfItIsStuck_andThatWouldHelp() {
    free = 120;
    assertThat(room.shouldStartOver(1, 90)).isFalse();
    assertThatThrownBy(() -> fetchAll(1, new Offer())).isInstanceOf(PeerSnapshot.Postponed.class);

    assertThat(room.shouldStartOver(1, 19)).isFalse();
    assertThat(room.shouldStartOver(1, 20)).isTrue();
    free = 140;
    assertThat(room.shouldStartOver(1, 20)).isFalse();
  }

  @Test
  void whatABuildCopiesOfItsOwnCountsToo() {
    free = 150;
    var offer = new Offer();
    FetchRoom.Build<Boolean> copying =
        files -> {
          free -= 20;
          try {
            return take(files, FILES);
          } finally {
            free += 20;
          }
        };

    for (int attempt = 0; attempt < 5; attempt++) {
      assertThatThrownBy(() -> room.fetch(1, offer, copying))
          .isInstanceOf(PeerSnapshot.Postponed.class);
    }

    assertThat(fetched).isEqualTo(60);
    assertThat(room.problemOf(1)).contains("lacks room for the snap");
    assertThat(room.shouldStartOver(1, 20)).isTrue();
  }

  @Test
  void onlyWhatIsFetchedHasToFit() throws IOException {
    free = 80;
    assertThat(room.<Boolean>fetch(1, new Offer(), files -> take(files, List.of("c")))).isTrue();
  }

  @Test
  void aFetchThatIsCutShortKeepsItsPartsUnlessTheDiskIsFull() {
    free = 200;
    var offer = new Offer();
    for (long takenByOthers : List.of(0L, 170L)) {
      FetchRoom.Build<Boolean> failing =
          files -> {
            take(files, List.of("a"));
            free -= takenByOthers;
            throw new IOException("Cut short");
          };
      assertThatThrownBy(() -> room.fetch(1, offer, failing)).hasMessage("Cut short");
      assertThat(offer.held("a")).isEqualTo(takenByOthers == 0 ? 30 : 0);
    }
  }
}

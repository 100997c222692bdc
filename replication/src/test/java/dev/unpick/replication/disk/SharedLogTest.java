package dev.unpick.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.unpick.replication.Await;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLogTest {
  private static final int SEGMENT_BYTES = 200;

  private final List<ReplicaDisk> opened = new ArrayList<>();
  @TempDir Path root;
  private SharedLog shared;

  @BeforeEach
  void start() {
    shared = new SharedLog(root.resolve("shared"), SEGMENT_BYTES);
  }

  @AfterEach
  void crash() throws IOException {
    shared.close();
    for (ReplicaDisk disk : opened) {
      disk.close();
    }
    opened.clear();
    start();
  }

  @Test
  void aReplicaCanDoWithoutAnUnreadableOne_whichThenStartsAfresh(@TempDir Path node)
      throws IOException {
    Path own = Files.createDirectory(node.resolve("own"));
    Files.write(own.resolve(SharedTail.TOKEN_FILE), new byte[Long.BYTES]);
    Path unreadable = Files.createDirectories(Segment.pathOf(node.resolve("shared"), 1));
    try (var log = new SharedLog(node.resolve("shared"))) {
      assertThatIOException().isThrownBy(() -> new ReplicaDisk(own, null, log, Position.START));

      ReplicaDisk.forgoSharedEntries(own);
      new ReplicaDisk(own, null, log, Position.START).close();
      log.discardIfUnreadable();

      assertThat(unreadable).doesNotExist();
      assertThat(log.append(List.of())).isTrue();
    }
  }

  @Test
  void entriesThatSharedASyncOutliveTwoCrashes() throws IOException {
    ReplicaDisk first = open("first");
    ReplicaDisk second = open("second");
    assertThat(
            shared.append(
                List.of(first.toShare(null, entry("a"), 1), second.toShare(null, entry("b"), 1))))
        .isTrue();
    first.shared(null, entry("a"), new Position(1, 1));
    second.shared(null, entry("b"), new Position(1, 1));
    assertThat(entriesOf(first)).containsExactly("a");
    assertThat(root.resolve("first/log")).isEmptyDirectory();

    for (int crashes = 0; crashes < 2; crashes++) {
      crash();
      assertThat(entriesOf(open("second"))).containsExactly("b");
      ReplicaDisk again = open("first");
      assertThat(entriesOf(again)).containsExactly("a");
      assertThat(again.provenCurrent()).isTrue();
    }
  }

  @Test
  void votesThatSharedASyncOutliveTwoCrashes() throws IOException {
    ReplicaDisk disk = open("replica");
    byte[] ownFile = Files.readAllBytes(root.resolve("replica/vote"));
    share(disk, new VoteFile.Vote(3, ""));
    share(disk, new VoteFile.Vote(3, "b"));
    assertThat(root.resolve("replica/vote")).hasBinaryContent(ownFile);

    for (int crashes = 0; crashes < 2; crashes++) {
      crash();
      ReplicaDisk again = open("replica");
      assertThat(again.vote()).isEqualTo(new VoteFile.Vote(3, "b"));
      assertThat(again.provenCurrent()).isTrue();
    }
  }

  @Test
  void aSharedVoteDoesNotReplaceALaterOneInTheReplicasOwnFile() throws IOException {
    ReplicaDisk disk = open("replica");
    share(disk, new VoteFile.Vote(3, ""));
    disk.save(new VoteFile.Vote(3, "c"));
    crash();

    assertThat(open("replica").vote()).isEqualTo(new VoteFile.Vote(3, "c"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaNeedsTheSharedLogForItsVoteUntilItIsTidy(boolean tidies) throws IOException {
    ReplicaDisk disk = open("replica");
    share(disk, new VoteFile.Vote(3, "b"));
    assertThat(disk.isUntidy()).isTrue();
    if (tidies) {
      disk.tidy();
    }
    crash();
    FileUtils.deleteDirectory(root.resolve("shared").toFile());

    assertThat(open("replica").provenCurrent()).isEqualTo(tidies);
  }

  @Test
  void aReplicaWhoseEntriesTheSharedLogHasLostIsNotProvenCurrent() throws IOException {
    share(open("replica"), 1, "a");
    crash();
    FileUtils.deleteDirectory(root.resolve("shared").toFile());

    assertThat(open("replica").provenCurrent()).isFalse();
  }

  @Test
  void entriesThatWereCutOffNeverReturn() throws IOException {
    ReplicaDisk disk = open("replica");
    share(disk, 1, "kept");
    share(disk, 2, "cut");
    share(disk, 3, "cut too");
    disk.dropAfter(new Position(1, 1));
    disk.tidy();
    share(disk, 2, "new");
    crash();

    assertThat(entriesOf(open("replica"))).containsExactly("kept", "new");
  }

  @Test
  void aWipedFolderGetsNothingOfItsEarlierLife() throws IOException {
    share(open("replica"), 1, "earlier");
    crash();
    FileUtils.deleteDirectory(root.resolve("replica").toFile());

    assertThat(entriesOf(open("replica"))).isEmpty();
  }

  @Test
  void aReplicaThatStopsInOrderLeavesAFolderThatIsWholeByItself() throws IOException {
    ReplicaDisk disk = open("replica");
    share(disk, 1, "a");
    disk.close();
    crash();
    FileUtils.deleteDirectory(root.resolve("shared").toFile());

    assertThat(entriesOf(open("replica"))).containsExactly("a");
  }

  @Test
  void itKeepsWhatAnUnopenedReplicaNeeds_andTakesNoMoreOnceThatIsTooMuch() throws IOException {
    share(open("late"), 1, "waits");
    crash();
    ReplicaDisk busy = open("busy");
    int index = 1;
    while (tryToShare(busy, index, "x".repeat(SEGMENT_BYTES))) {
      busy.tidy();
      assertThat(++index).isLessThan(50);
    }

    assertThat(entriesOf(open("late"))).containsExactly("waits");
    for (int refusals = 0; !tryToShare(busy, index, "again"); refusals++) {
      assertThat(refusals).isLessThan(2000);
    }
    assertThat(root.resolve("shared").toFile().list()).hasSizeLessThan(3);
  }

  @Test
  void aCopyFromTheSharedLogThatWasCutShortIsNoDamage() throws IOException {
    ReplicaDisk disk = open("replica");
    share(disk, 1, "acknowledged");
    crash();
    // What a full disk leaves of the move to the replica's own log.
    Files.write(root.resolve("replica/log/00000000000000000001.log1"), new byte[] {0, 0, 0, 21, 7});

    ReplicaDisk again = open("replica");

    assertThat(entriesOf(again)).containsExactly("acknowledged");
    assertThat(again.provenCurrent()).isTrue();
  }

  @Test
  void aFailedWriteIsLeftToEachReplicasOwnLog() throws IOException {
    ReplicaDisk disk = open("replica");
    Path obstacle = Files.createFile(root.resolve("shared"));
    assertThat(tryToShare(disk, 1, "a")).isFalse();
    disk.append(entry("a"), new Position(1, 1));
    crash();
    Files.delete(obstacle);

    assertThat(entriesOf(open("replica"))).containsExactly("a");
  }

  @Test
  void aReplicasOwnLogIsNotPaddedWithFilesOfZeros() throws IOException {
    ReplicaDisk disk = open("replica");
    List<byte[]> bulk = Collections.nCopies(300, entry("x".repeat(10_000)).getFirst());

    disk.append(bulk, new Position(1, bulk.size()));
    Await.until(
        "no zeros are being written",
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(it -> it.getName().equals("log-zeros")));

    assertThat(root.resolve("replica/log").toFile().list()).hasSize(1);
  }

  private ReplicaDisk open(String name) throws IOException {
    var disk = new ReplicaDisk(root.resolve(name), root.resolve("marks"), shared, Position.START);
    opened.add(disk);
    disk.trust();
    disk.tidy();
    return disk;
  }

  private void share(ReplicaDisk disk, VoteFile.Vote vote) throws IOException {
    assertThat(shared.append(List.of(disk.toShare(vote, List.of(), 0)))).isTrue();
    disk.shared(vote, List.of(), null);
  }

  private void share(ReplicaDisk disk, long index, String text) throws IOException {
    assertThat(tryToShare(disk, index, text)).isTrue();
  }

  private boolean tryToShare(ReplicaDisk disk, long index, String text) throws IOException {
    boolean written = shared.append(List.of(disk.toShare(null, entry(text), text.length())));
    if (written) {
      disk.shared(null, entry(text), new Position(1, index));
    }
    return written;
  }

  private static List<byte[]> entry(String text) {
    return List.of(new LogRecord.Data(1, ByteBuffer.wrap(text.getBytes(UTF_8))).encode());
  }

  private static List<String> entriesOf(ReplicaDisk disk) throws IOException {
    List<String> texts = new ArrayList<>();
    while (disk.read(texts.size() + 1) instanceof LogRecord.Data data) {
      texts.add(UTF_8.decode(data.bytes()).toString());
    }
    return texts;
  }
}

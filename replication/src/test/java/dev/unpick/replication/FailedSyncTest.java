package dev.unpick.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.replication.disk.SegmentLog;
import dev.unpick.replication.disk.VoteFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * After a failed sync, Linux keeps the bytes in its cache, marks them clean, and reports success
 * for the next sync. They can then be read although no disk has them.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailedSyncTest {
  private static final String FIRST_SEGMENT = "00000000000000000001.log1";

  @TempDir Path root;

  @Test
  void whatAReopenedLogHoldsOutlivesThePagesThatItWasReadFrom() throws IOException {
    Path folder = root.resolve("log");
    try (SegmentLog log = open(folder)) {
      log.append(List.of("synced".getBytes(UTF_8), "only in the cache".getBytes(UTF_8)));
    }
    Path cached = Files.createLink(root.resolve("cached"), folder.resolve(FIRST_SEGMENT));

    try (SegmentLog log = open(folder)) {
      assertThat(log.lastIndex()).isEqualTo(2);
    }
    // The power fails.
    Files.write(cached, new byte[(int) Files.size(cached)], StandardOpenOption.WRITE);

    try (SegmentLog log = open(folder)) {
      assertThat(log.read(2)).asString(UTF_8).isEqualTo("only in the cache");
    }
  }

  @Test
  void aLogThatHasFailedTakesNothingUntilItIsReopened() throws IOException {
    List<byte[]> entry = List.of("entry".getBytes(UTF_8));
    try (SegmentLog log = open(root)) {
      Path obstacle = Files.createDirectory(root.resolve(FIRST_SEGMENT));
      assertThatThrownBy(() -> log.append(entry)).isInstanceOf(IOException.class);
      Files.delete(obstacle);

      assertThatThrownBy(() -> log.append(entry)).hasMessageContaining("earlier write");
    }
  }

  @Test
  void noVoteIsSavedUnderATermThatCouldNotBe() throws IOException {
    var file = new VoteFile(root);
    Path obstacle = obstruct(root.resolve("vote"));
    assertThatThrownBy(() -> file.save(new VoteFile.Vote(7, ""))).isInstanceOf(IOException.class);
    Files.delete(obstacle);

    assertThatThrownBy(() -> file.save(new VoteFile.Vote(file.vote().term(), "a")))
        .hasMessageContaining("earlier write");
  }

  @Test
  void aFetchedFileThatAnEarlierAttemptLeftIsWrittenAgain() throws IOException {
    try (var group = new TestGroup(root, "a", "b", "c").startAll()) {
      String lagging = group.followers().getFirst();
      group.kill(lagging);
      for (String entry : List.of("1", "2")) {
        group.write(entry);
        assertThat(group.leader().log.snapshot().join()).isTrue();
      }
      Path staging = Files.createDirectories(group.folder(lagging).resolve("fetching"));
      Path left = Files.writeString(staging.resolve(TestNode.stagedName("entry-0", "1")), "1");
      Path witness = Files.createLink(root.resolve("witness"), left);
      Files.setLastModifiedTime(witness, FileTime.fromMillis(0));

      group.start(lagging);
      group.awaitEverywhere("1", "2");

      assertThat(Files.getLastModifiedTime(witness).toMillis()).isPositive();
    }
  }

  private static Path obstruct(Path file) throws IOException {
    Files.delete(file);
    return Files.createDirectory(file);
  }

  private static SegmentLog open(Path folder) throws IOException {
    return new SegmentLog(folder, 1000, _ -> {});
  }
}

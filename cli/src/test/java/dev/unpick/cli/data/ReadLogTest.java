package dev.unpick.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Receipt;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadLogTest {
  @TempDir Path folder;
  @TempDir Path secrets;
  private Reader reader = Reader.PERSON;

  private ReadLog log(String keys, String principal) {
    return log("shop", keys, principal);
  }

  private ReadLog log(String cluster, String keys, String principal) {
    var tokens = new Tokens(cluster, KeyRing.createIfMissing(secrets.resolve(keys)));
    return new ReadLog(
        folder, tokens.mint(Identity.of(principal, Role.STAFF, Duration.ofHours(1))), reader);
  }

  private void passHours(int hours) {
    for (File file : folder.toFile().listFiles()) {
      assertThat(file.setLastModified(file.lastModified() - Duration.ofHours(hours).toMillis()))
          .isTrue();
    }
  }

  @Test
  void aPrincipalHasAllItsReads_inOneCluster() throws IOException {
    log("one", "ann").remember("tea", "first");
    log("one", "ann").remember("tea", "second");
    log("one", "ann").remember("tea", "third");

    assertThat(log("one", "ann").recall("write", 9, ReadLogTest::bundle))
        .containsExactlyInAnyOrder("first", "second", "third");
    assertThat(log("one", "bob").recall("write", 9, ReadLogTest::bundle)).isEmpty();
    assertThat(log("cafe", "one", "ann").recall("write", 9, ReadLogTest::bundle)).isEmpty();
    assertThat(Files.getPosixFilePermissions(folder.toFile().listFiles()[0].toPath()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void readsStayCitedWhenAnotherKeySignsTheToken() throws IOException {
    log("old key", "ann").remember("tea", "receipt");

    assertThat(log("new key", "ann").recall("write", 9, ReadLogTest::bundle))
        .containsExactly("receipt");
  }

  @Test
  void whatDoesNotFitIsBundled() throws IOException {
    ReadLog log = log("one", "ann");
    for (String read : List.of("expired", "oldest", "older", "x".repeat(5 << 20), "latest")) {
      passHours(6);
      log.remember(read.hashCode(), read);
    }

    List<String> cited = log.recall("write", 2, ReadLogTest::bundle);
    assertThat(cited).hasSizeLessThanOrEqualTo(2).hasSameSizeAs(folder.toFile().list());
    assertThat(bundle(cited).split(" ", -1))
        .containsExactlyInAnyOrder("expired", "oldest", "older", "x", "latest");
  }

  @Test
  void afterARefusalAReadGoesOnlyOnceItIsMadeAgain() throws IOException {
    ReadLog log = log("one", "ann");
    log.remember("tea", "stale");
    log.refused(List.of("stale"));
    log.remember("jam", "other");
    assertThat(log.recall("write", 9, ReadLogTest::bundle))
        .containsExactlyInAnyOrder("stale", "other");
    log.remember("tea", "fresh");
    assertThat(log.recall("write", 9, ReadLogTest::bundle))
        .containsExactlyInAnyOrder("fresh", "other");

    log.accepted("write");
    log.remember("jam", "later");
    assertThat(log.recall("write", 9, ReadLogTest::bundle))
        .containsExactlyInAnyOrder("fresh", "other", "later");
  }

  @Test
  void anExpiredReadGoesOnlyOnceItIsMadeAgain_orAfterAMonth() throws IOException {
    ReadLog log = log("one", "ann");
    log.remember("tea", "old tea");
    log.remember("jam", "old jam");
    passHours(25);
    log.remember("tea", "new tea");
    assertThat(log.recall("write", 9, ReadLogTest::bundle)).containsExactly("old jam", "new tea");

    passHours(31 * 24);
    assertThat(log.recall("write", 9, ReadLogTest::bundle)).isEmpty();
  }

  @Test
  void aJobsExpiredReadStopsItsOwnRunAndAPerson_butNotItsNextRun(@TempDir Path processes)
      throws IOException {
    Reader monday = reader(processes, 0, 1000);
    reader = monday;
    log("one", "ann").remember("tea", "of monday");
    reader = reader(processes, 0, 2000);
    assertThat(log("one", "ann").recall("write", 9, ReadLogTest::bundle))
        .containsExactly("of monday");

    passHours(24);
    assertThat(log("one", "ann").recall("write", 9, ReadLogTest::bundle)).isEmpty();
    for (Reader other : List.of(monday, reader(processes, 34816, 2000), Reader.of(secrets))) {
      reader = other;
      assertThat(log("one", "ann").recall("write", 9, ReadLogTest::bundle))
          .containsExactly("of monday");
    }
  }

  @Test
  void aReadIsCitedWhileAnotherCommandMarksIt() throws Exception {
    ReadLog log = log("one", "ann");
    log.requireWritable();
    log.remember("tea", "stale");
    try (var other = Executors.newSingleThreadExecutor()) {
      for (int round = 0; round < 2000; round++) {
        Future<?> marking =
            other.submit(
                () -> {
                  log.refused(List.of("stale"));
                  return "";
                });
        do {
          assertThat(log.recall("write", 9, ReadLogTest::bundle)).contains("stale");
        } while (!marking.isDone());
        marking.get();
        log.accepted("write");
      }
    }
  }

  @Test
  void aReadThatWasNotNotedWholeStopsWritesUntilItIsMadeAgain() throws IOException {
    ReadLog log = log("one", "ann");
    log.remember("tea", "lost");
    Files.writeString(folder.toFile().listFiles()[0].toPath(), "");
    assertThat(log.recall("write", 9, ReadLogTest::bundle)).containsExactly(Receipt.UNVERIFIABLE);

    log.remember("tea", "fresh");
    assertThat(log.recall("write", 9, ReadLogTest::bundle)).containsExactly("fresh");
  }

  @Test
  void aStaleReadOfTheLastReleaseCanBeDropped() throws IOException {
    ReadLog log = log("one", "ann");
    log.remember("tea at 9", "old");
    File file = folder.toFile().listFiles()[0];
    Files.move(file.toPath(), folder.resolve(file.getName().replaceFirst("@.*", "")));

    log.refused(List.of("old"));
    log.remember("tea", "fresh");
    assertThat(log.recall("write", 9, ReadLogTest::bundle)).containsExactly("fresh");
  }

  /** A process of session 1, as in a container. */
  private static Reader reader(Path processes, int terminal, int sessionsStart) throws IOException {
    String status = "9 (a) b) S 1 1 1 %d -1 0 0 0 0 0 0 0 0 0 20 0 1 0 %d 0";
    Files.writeString(
        Files.createDirectories(processes.resolve("self")).resolve("stat"),
        status.formatted(terminal, 9999));
    Files.writeString(
        Files.createDirectories(processes.resolve("1")).resolve("stat"),
        status.formatted(terminal, sessionsStart));
    return Reader.of(processes);
  }

  private static String bundle(List<String> receipts) {
    return String.join(" ", receipts).replaceAll("x+", "x");
  }
}

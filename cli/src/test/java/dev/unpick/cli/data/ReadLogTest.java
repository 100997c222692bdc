package dev.unpick.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadLogTest {
  @TempDir Path folder;
  @TempDir Path secrets;

  private ReadLog log(String keys, String principal) {
    return log("shop", keys, principal);
  }

  private ReadLog log(String cluster, String keys, String principal) {
    var tokens = new Tokens(cluster, KeyRing.createIfMissing(secrets.resolve(keys)));
    return new ReadLog(
        folder, tokens.mint(Identity.of(principal, Role.STAFF, Duration.ofHours(1))));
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

    assertThat(log("one", "ann").recall(9, ReadLogTest::bundle))
        .containsExactlyInAnyOrder("first", "second", "third");
    assertThat(log("one", "bob").recall(9, ReadLogTest::bundle)).isEmpty();
    assertThat(log("cafe", "one", "ann").recall(9, ReadLogTest::bundle)).isEmpty();
    assertThat(Files.getPosixFilePermissions(folder.toFile().listFiles()[0].toPath()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void readsStayCitedWhenAnotherKeySignsTheToken() throws IOException {
    log("old key", "ann").remember("tea", "receipt");

    assertThat(log("new key", "ann").recall(9, ReadLogTest::bundle)).containsExactly("receipt");
  }

  @Test
  void whatDoesNotFitIsBundled() throws IOException {
    ReadLog log = log("one", "ann");
    for (String read : List.of("expired", "oldest", "older", "x".repeat(5 << 20), "latest")) {
      passHours(6);
      log.remember(read.hashCode(), read);
    }

    List<String> cited = log.recall(2, ReadLogTest::bundle);
    assertThat(cited).hasSizeLessThanOrEqualTo(2).hasSameSizeAs(folder.toFile().list());
    assertThat(bundle(cited).split(" ", -1))
        .containsExactlyInAnyOrder("expired", "oldest", "older", "x", "latest");
  }

  @Test
  void afterARefusalAReadGoesOnlyOnceItIsMadeAgain() throws IOException {
    ReadLog log = log("one", "ann");
    log.remember("tea", "stale");
    log.refused();
    log.remember("jam", "other");
    assertThat(log.recall(9, ReadLogTest::bundle)).containsExactlyInAnyOrder("stale", "other");
    log.remember("tea", "fresh");
    assertThat(log.recall(9, ReadLogTest::bundle)).containsExactlyInAnyOrder("fresh", "other");

    log.accepted();
    log.remember("jam", "later");
    assertThat(log.recall(9, ReadLogTest::bundle))
        .containsExactlyInAnyOrder("fresh", "other", "later");
  }

  @Test
  void anExpiredReadGoesOnlyOnceItIsMadeAgain_orAfterAMonth() throws IOException {
    ReadLog log = log("one", "ann");
    log.remember("tea", "old tea");
    log.remember("jam", "old jam");
    passHours(25);
    log.remember("tea", "new tea");
    assertThat(log.recall(9, ReadLogTest::bundle)).containsExactly("old jam", "new tea");

    passHours(31 * 24);
    assertThat(log.recall(9, ReadLogTest::bundle)).isEmpty();
  }

  private static String bundle(List<String> receipts) {
    return String.join(" ", receipts).replaceAll("x+", "x");
  }
}

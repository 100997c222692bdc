package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.backup.Backup;
import dev.unpick.node.Node;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.storage.file.Folders;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a restore says of the orders that came after its time, and does about them. */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
class LostOrdersTest {
  @TempDir Path folder;
  private Cluster cluster;
  private String home;

  @BeforeEach
  void configure() throws IOException {
    home = System.setProperty("user.home", folder.toString());
    String file =
        """
        name: cafe
        replicas: 1
        backup: {url: .}
        services: [{name: cafe, partitions: 1}]
        nodes: [{name: n1, port: %s, peerPort: %s}]
        """
            .formatted(Ports.reserve(), Ports.reserve());
    cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), file));
    new LocalCluster(cluster).createSecrets();
  }

  @AfterEach
  void goHome() {
    System.setProperty("user.home", home);
  }

  @Test
  void whatAnAbandonedRestoreHadOnlyInheritedIsNoLaterOrder() throws Exception {
    String beforeBoth;
    String between;
    String afterBoth;
    try (var _ = start()) {
      beforeBoth = backedUp();
      exits(0, "revoke", "bot", "--apply", "--reason=Mistake");
      between = backedUp();
      exits(0, "reinstate", "bot", "--apply", "--reason=Sound");
      afterBoth = backedUp();
    }
    restore(between);
    try (var _ = start()) {
      backedUp();
    }

    assertThat(restore(beforeBoth)).isEmpty();
    assertThat(restore(afterBoth)).isEmpty();
    try (var _ = start()) {
      insert("tea");
    }
  }

  @Test
  void aRevocationEndsWhereItsUnblockingWas_andARemovedWebhookIsListed() throws Exception {
    String early;
    try (var _ = start()) {
      insert("wrong");
      exits(0, "webhook", "add", "vendor", "http://127.0.0.1:" + Ports.reserve(), "--reason=New");
      early = backedUp();
      exits(0, "webhook", "remove", "vendor", "--reason=Gone");
      exits(0, "revoke", "bot", "--apply", "--reason=Wrong");
      exits(0, "unblock", "bot", "--reason=Mended");
      backedUp();
    }
    Instant ended = Instant.now();

    long micros = restore(early).at("/0/untilMicros").asLong(Long.MAX_VALUE);

    Instant until = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    assertThat(until).isBefore(ended);
    try (var _ = start()) {
      insert("sound");
      assertThat(exits(0, "decision", "show", "1:history-lost").toString())
          .contains("webhook-remove vendor", "unblock bot");
      exits(0, "revoke", "bot", "--until=" + until, "--apply", "--reason=Again");
      exits(0, "restore", "release", "--reason=Go");
      exits(0, "edit", "cafe.menu", "wrong", "price=5", "--insert", "--as=clerk");
      exits(0, "edit", "cafe.menu", "sound", "price=5", "--as=clerk");
    }
  }

  private JsonNode restore(String at) {
    Folders.delete(folder.resolve("data"));
    return exits(0, "restore", at).get("revocations");
  }

  private void insert(String key) {
    exits(0, "edit", "cafe.menu", key, "price=90", "--insert", "--as=bot");
  }

  /** Waits for the backup to reach the present, and returns the option for that. */
  private String backedUp() throws InterruptedException {
    exits(0, "repair", "list");
    Instant now = Instant.now();
    try (Backup backup = Backup.open(folder.toString())) {
      while (backup.windows().values().stream()
          .allMatch(it -> it.getLast().latest().isBefore(now))) {
        Thread.sleep(100);
      }
      return "--at=" + backup.latestCut().time();
    }
  }

  private Node start() throws IOException {
    return Node.start(cluster, "n1", new Cafe().services(Map.of()), () -> {});
  }

  private JsonNode exits(int code, String... arguments) {
    return CommandsInAnOutageTest.exits(cluster, code, arguments);
  }
}

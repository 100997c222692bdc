package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.storage.file.Folders;
import dev.unpick.testsupport.Ports;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a restore says of the orders that came after its time, and does about them. */
@Timeout(180)
class LostOrdersTest extends InProcessCafe {
  @Override
  String layout() {
    return BACKUP
        + "replicas: 1\n"
        + "services: [{name: cafe, partitions: 1}]\nnodes: [{name: n1, port: %s, peerPort: %s}]\n";
  }

  @Test
  void whatAnAbandonedRestoreHadOnlyInheritedIsNoLaterOrder() throws Exception {
    String beforeBoth;
    String between;
    String afterBoth;
    try (var _ = start("n1")) {
      beforeBoth = backedUp();
      exits(0, "revoke", "bot", "--apply", "--reason=Mistake");
      between = backedUp();
      exits(0, "reinstate", "bot", "--apply", "--reason=Sound");
      afterBoth = backedUp();
    }
    restore(between);
    try (var _ = start("n1")) {
      backedUp();
    }

    assertThat(restore(beforeBoth)).isEmpty();
    assertThat(restore(afterBoth)).isEmpty();
    try (var _ = start("n1")) {
      insert("tea");
    }
  }

  @Test
  void aRevocationEndsWhereItsUnblockingWas_andARemovedWebhookIsListed() throws Exception {
    String early;
    try (var _ = start("n1")) {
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
    try (var _ = start("n1")) {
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
}

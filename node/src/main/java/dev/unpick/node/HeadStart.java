package dev.unpick.node;

import dev.unpick.client.wire.HttpClients;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.topology.TopologyAgent;
import dev.unpick.storage.RocksLibrary;
import io.vertx.core.http.HttpServerOptions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;

/**
 * Sets libraries up on other threads, before a starting node needs them. On a busy machine one
 * thread gets only a part of a core. Nothing waits for these, and the start itself reports whatever
 * fails. See journal/cheaper-restarts.md.
 */
final class HeadStart {
  private HeadStart() {}

  /** While the cluster file is read. */
  static void withoutJson() {
    begin(RocksLibrary::loadIfCached);
    begin(
        () -> {
          prepareCrypto();
          var _ = HttpClients.vertxOptions(1);
          var _ = new HttpServerOptions();
        });
  }

  /** While the jars are loaded. */
  static void withJson() {
    begin(
        () -> {
          TopologyCache.prepare();
          TopologyAgent.prepare();
        });
  }

  private static void prepareCrypto() {
    try {
      var _ = Mac.getInstance("HmacSHA256");
      new SecureRandom().nextBytes(new byte[1]);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void begin(Runnable task) {
    Thread.ofPlatform()
        .name("head-start")
        .daemon()
        .uncaughtExceptionHandler((_, _) -> {})
        .start(task);
  }
}

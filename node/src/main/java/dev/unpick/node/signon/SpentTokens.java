package dev.unpick.node.signon;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * What has replaced each refresh token that this node has lately used. A client whose answer was
 * lost sends the spent one again, and a provider would take that for a theft and end the session.
 * It still sees a real theft, since one of the two holders then has a spent successor. Thread-safe.
 */
final class SpentTokens {
  private static final long KEPT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int MOST = 4096;

  private static final class Successor {
    final long sinceNanos = System.nanoTime();
    String token;

    Successor(String token) {
      this.token = token;
    }
  }

  private final SequencedMap<String, Successor> bySpent = new LinkedHashMap<>();

  /** A repeat waits for the exchange that it repeats. */
  OidcClient.Refreshed exchange(String given, Function<String, OidcClient.Refreshed> atProvider) {
    Successor successor = successorOf(given);
    synchronized (successor) {
      OidcClient.Refreshed refreshed = atProvider.apply(successor.token);
      successor.token = refreshed.refreshToken();
      return refreshed;
    }
  }

  private synchronized Successor successorOf(String given) {
    while (!bySpent.isEmpty()
        && (bySpent.size() > MOST
            || System.nanoTime() - bySpent.firstEntry().getValue().sinceNanos > KEPT_NANOS)) {
      bySpent.pollFirstEntry();
    }
    return bySpent.computeIfAbsent(given, Successor::new);
  }
}

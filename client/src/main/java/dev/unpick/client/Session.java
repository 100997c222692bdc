package dev.unpick.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One piece of work by one principal. Each write cites every row and answer that the session has
 * seen, so a repair knows what the write was based on. Reading the same fields again replaces the
 * earlier read. Thread-safe.
 */
public final class Session {
  private final UnpickClient client;
  private final String token;
  private final Map<Object, String> receipts = new LinkedHashMap<>();

  Session(UnpickClient client, String token) {
    this.client = client;
    this.token = token;
  }

  public CompletableFuture<Found> get(Request.Get request) {
    return client
        .get(token, request)
        .thenApply(
            found -> {
              remember(request, found.receipt());
              return found;
            });
  }

  public CompletableFuture<Saved> write(Request.Write request) {
    var cited = new ArrayList<>(receipts());
    cited.addAll(request.receipts());
    return client
        .write(token, request.citing(cited))
        .thenApply(
            saved -> {
              if (saved.receipt() != null) {
                remember(saved.action(), saved.receipt());
              }
              return saved;
            });
  }

  public synchronized List<String> receipts() {
    return List.copyOf(receipts.values());
  }

  /** Starts afresh: for unrelated work, or to read again after a stale receipt. */
  public synchronized void forget() {
    receipts.clear();
  }

  private synchronized void remember(Object source, String receipt) {
    // Removed first, so that the receipts stay in the order of reading.
    receipts.remove(source);
    receipts.put(source, receipt);
  }
}

package dev.unpick.client;

import dev.unpick.client.wire.Op;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work by one principal. Each write cites every row and answer that the session has
 * seen, so a repair knows what the write was based on. Of reads that showed the same, it keeps the
 * first and the latest. A save writes what differs from the row as the session read it and has
 * edited it since. Thread-safe.
 */
public final class Session {
  private final UnpickClient client;
  private final String token;
  private final Map<Object, String> receipts = new LinkedHashMap<>();
  private final SequencedMap<Request.Get, RowCopy> copies = new LinkedHashMap<>();

  private record Sight(Request.Get request, String fields, boolean again) {}

  Session(UnpickClient client, String token) {
    this.client = client;
    this.token = token;
  }

  public CompletableFuture<Found> get(Request.Get request) {
    return client
        .get(token, request)
        .thenApply(
            found -> {
              remember(request, found);
              return found;
            });
  }

  public CompletableFuture<Saved> write(Request.Write request) {
    var cited = new ArrayList<>(receipts());
    cited.addAll(request.receipts());
    Request.Change change = request.change();
    Optional<RowCopy> base = baseOf(request);
    if (change instanceof Request.Edit save && base.isPresent()) {
      change = withLeft(save, base.get());
    }
    List<String> replaced = base.map(RowCopy::selection).orElse(List.of());
    return client
        .write(token, new Request.Write(request.service(), change, request.idempotencyKey(), cited))
        .whenComplete(
            (saved, failure) -> {
              if (failure == null) {
                remember(saved);
                apply(request, replaced, saved.action());
              } else if (mayHaveRun(failure)) {
                apply(request, replaced, null);
              }
            });
  }

  public synchronized List<String> receipts() {
    return List.copyOf(receipts.values());
  }

  /** Starts afresh: for unrelated work, or to read again after a stale receipt. */
  public synchronized void forget() {
    receipts.clear();
    copies.clear();
  }

  private synchronized void remember(Request.Get request, Found found) {
    String fields = found.fields() == null ? "" : Json.write(found.fields());
    var sight = new Sight(request, fields, receipts.containsKey(new Sight(request, fields, false)));
    // Removed first, so that the receipts stay in the order of reading.
    receipts.remove(sight);
    receipts.put(sight, found.receipt());
    if (found.fields() != null) {
      copies.putLast(request, new RowCopy(request, found.fields()));
    }
  }

  private synchronized void remember(Saved saved) {
    if (saved.receipt() != null) {
      receipts.put(saved.action(), saved.receipt());
    }
  }

  /** The read that the cluster compares a save with: the latest of all that is saved. */
  private synchronized Optional<RowCopy> baseOf(Request.Write request) {
    return request.change() instanceof Request.Edit save && save.op() == Op.SAVE
        ? copies.sequencedValues().reversed().stream()
            .filter(copy -> copy.isOf(request.service(), save) && copy.covers(save))
            .findFirst()
        : Optional.empty();
  }

  private synchronized Request.Edit withLeft(Request.Edit save, RowCopy base) {
    return new Request.Edit(
        save.op(), save.table(), save.key(), save.fields(), save.clear(), base.left());
  }

  private synchronized void apply(
      Request.Write request, List<String> replaced, @Nullable ActionId action) {
    if (request.change() instanceof Request.Edit edit) {
      copies.values().stream()
          .filter(copy -> copy.isOf(request.service(), edit))
          .forEach(copy -> copy.apply(edit, replaced, action));
    }
  }

  private static boolean mayHaveRun(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refused && refused.problem() == Problem.UNAVAILABLE;
  }
}

package dev.unpick.client;

import dev.unpick.client.wire.Op;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work by one principal. Each write cites every row and answer that the session has
 * seen, so a repair knows what the write was based on. A value that it has read again stays cited
 * while there is room, or until it reads again after a stale receipt. A save writes what differs
 * from the row as the session last read or saved it. Thread-safe.
 */
public final class Session {
  private final UnpickClient client;
  private final String token;
  private final Citations citations = new Citations();
  private final SequencedMap<Request.Get, RowCopy> copies = new LinkedHashMap<>();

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
    var cited = new ArrayList<>(receipts(request.receipts().size()));
    cited.addAll(request.receipts());
    Request.Change change = request.change();
    Optional<RowCopy> base = baseOf(request);
    if (change instanceof Request.Edit save && base.isPresent()) {
      change = begin(save, base.get());
    }
    List<String> replaced = base.map(RowCopy::selection).orElse(List.of());
    return client
        .write(token, new Request.Write(request.service(), change, request.idempotencyKey(), cited))
        .whenComplete(
            (saved, failure) -> {
              if (failure == null) {
                remember(request, saved);
                apply(request, replaced, saved.action());
              } else if (is(failure, Problem.UNAVAILABLE)) {
                apply(request, replaced, null);
              } else if (is(failure, Problem.STALE_RECEIPT)) {
                refused(cited);
              }
              base.ifPresent(copy -> end((Request.Edit) request.change(), copy));
            })
        .copy(); // A caller that ends the future itself, as with a timeout, would skip all that.
  }

  public List<String> receipts() {
    return receipts(0);
  }

  private synchronized List<String> receipts(int others) {
    return citations.receipts(others);
  }

  private synchronized void refused(List<String> cited) {
    citations.refused(cited);
  }

  /** Starts afresh, for unrelated work. */
  public synchronized void forget() {
    citations.clear();
    copies.clear();
  }

  private synchronized void remember(Request.Get request, Found found) {
    String fields = found.fields() == null ? "" : Json.write(found.fields());
    citations.add(request, fields, found.receipt());
    if (found.fields() != null) {
      copies.putLast(request, new RowCopy(request, found.fields()));
    }
  }

  private synchronized void remember(Request.Write request, Saved saved) {
    if (saved.receipt() != null) {
      citations.add(
          List.of(request.service(), request.change()), saved.action().toString(), saved.receipt());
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

  private synchronized Request.Edit begin(Request.Edit save, RowCopy base) {
    List<String> left = base.left();
    base.underway.add(save);
    return new Request.Edit(save.op(), save.table(), save.key(), save.fields(), save.clear(), left);
  }

  private synchronized void end(Request.Edit save, RowCopy base) {
    base.underway.remove(save);
  }

  /** Only a save shows the caller's copy of the row. Other edits leave that copy as it was. */
  private synchronized void apply(
      Request.Write request, List<String> replaced, @Nullable ActionId action) {
    if (request.change() instanceof Request.Edit edit && edit.op() == Op.SAVE) {
      copies.values().stream()
          .filter(copy -> copy.isOf(request.service(), edit))
          .forEach(copy -> copy.apply(edit, replaced, action));
    }
  }

  private static boolean is(Throwable failure, Problem problem) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refused && refused.problem() == problem;
  }
}

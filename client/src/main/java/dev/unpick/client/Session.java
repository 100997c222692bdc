package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.util.stream.Stream;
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
  private final List<OpenSave> underway = new ArrayList<>();

  /** Those that may have been saved, until they are repeated. */
  private final List<OpenSave> doubted = new ArrayList<>();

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
    Optional<OpenSave> save = begin(request);
    Request.Change change = save.<Request.Change>map(this::withLeft).orElse(request.change());
    return client
        .write(token, new Request.Write(request.service(), change, request.idempotencyKey(), cited))
        .whenComplete(
            (saved, failure) -> {
              if (failure == null) {
                remember(request, saved);
              } else if (is(failure, Problem.STALE_RECEIPT)) {
                refused(cited);
              }
              save.ifPresent(
                  it ->
                      end(
                          it,
                          failure == null ? saved.action() : null,
                          is(failure, Problem.UNAVAILABLE)));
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
    doubted.clear();
  }

  private synchronized void remember(Request.Get request, Found found) {
    String fields = found.fields() == null ? "" : Json.write(found.fields());
    citations.add(request, fields, found.receipt());
    if (found.fields() != null) {
      var copy = new RowCopy(request, found.fields());
      underway.stream().filter(it -> copy.isOf(it.service(), it.edit())).forEach(copy::overlap);
      copies.putLast(request, copy);
    }
  }

  private synchronized void remember(Request.Write request, Saved saved) {
    if (saved.receipt() != null) {
      citations.add(
          List.of(request.service(), request.change()), saved.action().toString(), saved.receipt());
    }
  }

  /** Only a save shows the caller's copy of the row. Other edits leave that copy as it was. */
  private synchronized Optional<OpenSave> begin(Request.Write request) {
    if (!(request.change() instanceof Request.Edit edit) || edit.op() != Op.SAVE) {
      return Optional.empty();
    }
    // A repeat means what it first meant, whatever has been read since.
    Optional<OpenSave> save =
        doubted.reversed().stream()
            .filter(it -> it.service().equals(request.service()) && it.edit().equals(edit))
            .filter(it -> !request.idempotencyKey().isEmpty() && !copies.containsValue(it.base()))
            .findFirst()
            .or(() -> open(request.service(), edit));
    save.ifPresent(underway::add);
    return save;
  }

  /** The cluster compares it with the latest read of all that is saved. */
  private Optional<OpenSave> open(String service, Request.Edit edit) {
    List<RowCopy> known = copiesOf(service, edit);
    return known.reversed().stream()
        .filter(copy -> copy.covers(edit))
        .findFirst()
        .map(base -> new OpenSave(service, edit, known, base, possibleOf(base)));
  }

  private List<ObjectNode> possibleOf(RowCopy base) {
    Stream<ObjectNode> coming =
        underway.stream()
            .filter(it -> it.base().equals(base))
            .map(it -> it.onto(base.possible().getLast()));
    return Stream.concat(base.possible().stream(), coming).distinct().toList();
  }

  private List<RowCopy> copiesOf(String service, Request.Edit edit) {
    return copies.values().stream().filter(copy -> copy.isOf(service, edit)).toList();
  }

  private synchronized Request.Edit withLeft(OpenSave save) {
    Request.Edit edit = save.edit();
    boolean asRead =
        save.base().left().isEmpty()
            && save.before().size() == 1
            && copies.containsValue(save.base());
    List<String> left = asRead ? List.of() : save.before().stream().map(Json::write).toList();
    return new Request.Edit(edit.op(), edit.table(), edit.key(), edit.fields(), edit.clear(), left);
  }

  /** With no action and no doubt, it was refused. */
  private synchronized void end(OpenSave save, @Nullable ActionId action, boolean inDoubt) {
    underway.remove(save);
    if (action == null && !inDoubt) {
      return;
    }
    doubted.removeIf(it -> it.service().equals(save.service()) && it.edit().equals(save.edit()));
    if (inDoubt) {
      doubted.add(save);
    }
    for (RowCopy copy : copiesOf(save.service(), save.edit())) {
      if (save.copies().contains(copy)) {
        copy.apply(save.edit(), save.base().selection(), action);
      } else {
        copy.overlap(save);
      }
    }
  }

  private static boolean is(@Nullable Throwable failure, Problem problem) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RefusedException refused && refused.problem() == problem;
  }
}

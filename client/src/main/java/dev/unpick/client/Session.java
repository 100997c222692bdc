package dev.unpick.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Op;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work by one principal. Each write cites every row and answer that the session has
 * seen, so a repair knows what the write was based on. A value that it has read again stays cited
 * until it is refused as stale, and read once more. A save writes what differs from the row as the
 * session last read or saved it. Thread-safe.
 */
public final class Session {
  private static final String ANY_KEY = "reads";

  private final UnpickClient client;
  private final String token;
  private final Citations citations = new Citations(InstantSource.system());
  private final SequencedMap<Request.Get, RowCopy> copies = new LinkedHashMap<>();
  private final List<OpenSave> underway = new ArrayList<>();

  /** Those that may have been saved, until they are repeated. */
  private final List<OpenSave> doubted = new ArrayList<>();

  /** The marks of each write that waits for bundles. A bundle's refusal is that of them all. */
  private final Map<Object, Queue<Runnable>> bundling = new ConcurrentHashMap<>();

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
    String key = request.idempotencyKey().isEmpty() ? client.newKey() : request.idempotencyKey();
    Optional<OpenSave> save = begin(request.keyed(key));
    Request.Change change = save.<Request.Change>map(this::withLeft).orElse(request.change());
    var write = new Request.Write(request.service(), change, key, request.receipts());
    // A read may go only if the caller hears of its refusal, and a query outlives one.
    var ifTold = new ConcurrentLinkedQueue<Runnable>();
    // A caller that ends its future itself, as with a timeout, must skip none of the steps below.
    var result = new CompletableFuture<Saved>();
    CompletableFuture<List<String>> receipts = receiptsFor(write, ifTold);
    var _ =
        receipts
            .handle((_, failure) -> failure)
            .thenCompose(
                failure ->
                    failure == null
                        ? send(
                            write.citing(
                                Stream.concat(receipts.join().stream(), write.receipts().stream())
                                    .toList()),
                            List.of(ifTold))
                        : sendUnsavable(write, failure))
            .whenComplete(
                (saved, failure) -> {
                  if (failure == null) {
                    remember(request, saved.receipt());
                    if (saved.receipt() == null) {
                      accepted(request); // It was no query, so its reads were checked.
                    }
                  } else if (is(failure, Problem.STALE_RECEIPT)) {
                    if (!result.isDone()) {
                      told(request, ifTold);
                    }
                  } else if (cause(failure) instanceof RefusedException it) {
                    remember(request, it.refusal().receipt());
                  }
                  boolean inDoubt =
                      is(failure, Problem.UNAVAILABLE) && !receipts.isCompletedExceptionally();
                  save.ifPresent(it -> end(it, failure == null ? saved.action() : null, inDoubt));
                  if (failure == null || inDoubt) {
                    mayHaveSaved(request, failure == null ? saved.action() : null);
                  }
                })
            .handle(
                (saved, failure) ->
                    failure == null
                        ? result.complete(saved)
                        : result.completeExceptionally(failure));
    return result;
  }

  private CompletableFuture<List<String>> receiptsFor(Request.Write write, Queue<Runnable> ifTold) {
    var wait = new Object();
    bundling.put(wait, ifTold);
    try {
      return Cited.receipts(cited(write), some -> bundle(some, write))
          .whenComplete((_, _) -> bundling.remove(wait));
    } catch (RefusedException e) {
      bundling.remove(wait);
      ifTold.add(citations::refusedAsExpired);
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Stale reads stop neither a query nor the repeat of a write that was saved. */
  private CompletableFuture<Saved> sendUnsavable(Request.Write write, Throwable obstacle) {
    return is(obstacle, Problem.STALE_RECEIPT)
        ? client
            .write(token, write.citing(List.of(Receipt.UNVERIFIABLE)))
            .exceptionallyCompose(
                it -> CompletableFuture.failedFuture(is(it, Problem.STALE_RECEIPT) ? obstacle : it))
        : CompletableFuture.failedFuture(obstacle);
  }

  private CompletableFuture<Saved> send(Request.Write write, Collection<Queue<Runnable>> ifTold) {
    return client
        .write(token, write)
        .whenComplete(
            (_, failure) -> {
              if (cause(failure) instanceof RefusedException it
                  && it.problem() == Problem.STALE_RECEIPT) {
                refused(write, it, ifTold);
              }
            });
  }

  /** In the write's own partition, so that it needs no other. */
  private CompletableFuture<String> bundle(List<String> receipts, Request.Write write) {
    String key;
    try {
      key = Objects.requireNonNullElse(client.keyOf(write), ANY_KEY);
    } catch (IOException | IllegalArgumentException _) {
      key = ANY_KEY; // The write's own refusal says what is wrong with it.
    }
    return send(
            new Request.Write(write.service(), new Request.Cite(key), "", receipts),
            bundling.values())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    is(failure, Problem.UNAVAILABLE)
                        ? new RefusedException(
                            Problem.UNAVAILABLE,
                            "The write was not sent, since its earlier reads could not be recorded")
                        : failure))
        .thenApply(saved -> Objects.requireNonNull(saved.receipt()));
  }

  /** There may be more than one write can take. Its own writes bundle them. */
  public synchronized List<String> receipts() {
    return citations.receipts();
  }

  private synchronized List<Cited> cited(Request.Write write) {
    return citations.forRequest(write.receipts().size(), write.content());
  }

  private synchronized void refused(
      Request.Write write, RefusedException stale, Collection<Queue<Runnable>> ifTold) {
    citations.takeApart(write.receipts(), stale.refusal().stale());
    Runnable mark = () -> citations.refused(write.receipts(), stale.refusal().stale());
    ifTold.forEach(marks -> marks.add(mark));
  }

  private synchronized void told(Request.Write request, Queue<Runnable> marks) {
    marks.forEach(Runnable::run);
    citations.cannotRepeat(request.content());
  }

  private synchronized void accepted(Request.Write request) {
    citations.accepted(request.content());
  }

  /** Starts afresh, for unrelated work. */
  public synchronized void forget() {
    citations.clear();
    copies.clear();
    doubted.clear();
  }

  private synchronized void remember(Request.Get request, Found found) {
    citations.add(request, found.receipt());
    citations.madeAgain(request.row());
    if (found.fields() != null) {
      var copy = new RowCopy(request, found.fields(), found.receipt());
      underway.stream().filter(it -> copy.isOf(it.service(), it.edit())).forEach(copy::overlap);
      copies.values().forEach(earlier -> earlier.readAgain(copy));
      copies.putLast(request, copy);
    }
  }

  private synchronized void remember(Request.Write request, @Nullable String receipt) {
    if (receipt != null) {
      citations.addAnswer(request.subject(), receipt);
    }
  }

  private synchronized void mayHaveSaved(Request.Write request, @Nullable ActionId action) {
    if (request.change() instanceof Request.Edit edit && edit.op() == Op.INSERT) {
      copiesOf(request.service(), edit).forEach(copy -> copy.inserted(edit, action));
    } else if (request.change() instanceof Request.Edit edit && edit.op() == Op.DELETE) {
      copiesOf(request.service(), edit).forEach(RowCopy::deleted);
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
            .filter(it -> it.isRepeatedBy(request.service(), edit, request.idempotencyKey()))
            .filter(it -> !copies.containsValue(it.base()))
            .findFirst()
            .or(() -> open(request.service(), edit, request.idempotencyKey()));
    save.ifPresent(underway::add);
    return save;
  }

  /** The cluster compares it with the latest read of all that is saved. */
  private Optional<OpenSave> open(String service, Request.Edit edit, String key) {
    List<RowCopy> known = copiesOf(service, edit);
    return known.reversed().stream()
        .filter(copy -> copy.covers(edit))
        .findFirst()
        .map(base -> new OpenSave(service, edit, key, known, base, possibleOf(base)));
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
    return new Request.Edit(
        edit.op(),
        edit.table(),
        edit.key(),
        edit.fields(),
        edit.clear(),
        left,
        save.base().reread());
  }

  /** With no action and no doubt, it was refused. */
  private synchronized void end(OpenSave save, @Nullable ActionId action, boolean inDoubt) {
    underway.remove(save);
    if (action == null && !inDoubt) {
      return;
    }
    doubted.removeIf(it -> it.isRepeatedBy(save.service(), save.edit(), save.key()));
    if (inDoubt) {
      doubted.add(save);
    }
    for (RowCopy copy : copiesOf(save.service(), save.edit())) {
      if (save.copies().contains(copy)) {
        copy.apply(save.edit(), save.key(), save.base(), action);
      } else {
        copy.overlap(save);
      }
    }
  }

  private static boolean is(@Nullable Throwable failure, Problem problem) {
    return cause(failure) instanceof RefusedException refused && refused.problem() == problem;
  }

  private static @Nullable Throwable cause(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}

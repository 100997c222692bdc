package dev.unpick.lab.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Performs tasks on a running cluster, each under its own principal's token. */
public final class ClientGateway implements Gateway, AutoCloseable {
  /** Long enough to outlast a service that is down for a minute. */
  private static final Duration DEADLINE = Duration.ofSeconds(90);

  private static final int MAX_REREADS = 1000;

  private final UnpickClient client;
  private final Function<String, String> tokens;
  private final Map<String, Long> refusedSinceNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> longestRefusalNanos = new ConcurrentHashMap<>();
  private final LongAdder refusedAwayFromDamage = new LongAdder();

  /** Connects. The function gives a principal's token. */
  public ClientGateway(UnpickClient.Builder builder, Function<String, String> tokens) {
    this.tokens = tokens;
    this.client =
        builder
            .deadline(DEADLINE)
            .onRetry(
                (request, refusal) -> {
                  if (refusal.problem() == Problem.UNDER_REPAIR
                      && request instanceof Request.Write write) {
                    noteRefusal(write.idempotencyKey());
                  }
                })
            .connect();
  }

  @Override
  public CompletableFuture<Result> perform(Task task, String idempotencyKey) {
    Request.Write write = request(task.write()).keyed(idempotencyKey);
    return attempt(task, write, 0)
        .whenComplete(
            (result, _) -> {
              Long since = refusedSinceNanos.remove(idempotencyKey);
              if (since != null) {
                longestRefusalNanos.merge(kind(task, result), System.nanoTime() - since, Math::max);
                refusedAwayFromDamage.add(task.nearDamage() ? 0 : 1);
              }
            });
  }

  /**
   * The longest that a repair kept any one write out, from its first refusal to its answer, by its
   * handler and by how it ended. No row can have been refused for longer, since each refused write
   * is retried until it gets through.
   */
  public Map<String, Long> longestRefusalsMillis() {
    var millis = new TreeMap<String, Long>();
    longestRefusalNanos.forEach(
        (kind, nanos) -> millis.put(kind, TimeUnit.NANOSECONDS.toMillis(nanos)));
    return millis;
  }

  public long longestRefusalMillis() {
    return longestRefusalsMillis().values().stream().reduce(0L, Math::max);
  }

  /** How many writes a repair refused although they were not aimed at damaged rows. */
  public long refusedAwayFromDamage() {
    return refusedAwayFromDamage.sum();
  }

  @Override
  public void close() {
    client.close();
  }

  private CompletableFuture<Result> attempt(Task task, Request.Write write, int rereads) {
    String token = tokens.apply(task.principal());
    Task.RowName basis = task.basis();
    var written =
        basis == null
            ? client.write(token, write)
            : client
                .get(token, Request.get(basis.table().service(), basis.table().name(), basis.key()))
                .thenCompose(found -> client.write(token, write.citing(List.of(found.receipt()))));
    return written
        .<Result>thenApply(saved -> new Saved(saved.action()))
        .exceptionallyCompose(
            error -> {
              if (!(error.getCause() instanceof RefusedException refusal)) {
                return CompletableFuture.failedFuture(error);
              }
              if (refusal.problem() == Problem.STALE_RECEIPT && rereads < MAX_REREADS) {
                noteRefusal(write.idempotencyKey());
                return attempt(task, write, rereads + 1);
              }
              return CompletableFuture.completedFuture(
                  new Refused(refusal.problem(), refusal.getMessage()));
            });
  }

  private static String kind(Task task, @Nullable Result result) {
    String what = task.write() instanceof Task.Invoke invoke ? invoke.endpoint().name() : "edit";
    return result instanceof Refused refused ? what + " " + refused.problem() : what;
  }

  private void noteRefusal(String idempotencyKey) {
    refusedSinceNanos.putIfAbsent(idempotencyKey, System.nanoTime());
  }

  private static Request.Write request(Task.Write write) {
    return switch (write) {
      case Task.Invoke(Endpoint<?> endpoint, Record input) ->
          Request.invoke(endpoint.service(), endpoint.name(), Json.write(input));
      case Task.Edit(String service, EditInput edit) when edit.kind() == EditInput.Kind.DELETE ->
          Request.delete(service, edit.table(), edit.key());
      case Task.Edit(String service, EditInput edit) -> {
        ObjectNode fields = Objects.requireNonNull(edit.fields());
        yield edit.kind() == EditInput.Kind.INSERT
            ? Request.insert(service, edit.table(), edit.key(), fields)
            : Request.set(service, edit.table(), edit.key(), fields);
      }
    };
  }
}

package dev.unpick.client;

import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Requests that any node can answer. It stays with one node until that one fails. */
final class Calls {
  private static final long CHECK_AFTER_MILLIS = 500;
  private static final long LIVENESS_MILLIS = 1500;
  private static final Duration LEAST_WAIT = Duration.ofSeconds(10);
  private static final long PAUSE_MILLIS = 20;

  private final Link link;
  private final Set<CompletableFuture<String>> open = ConcurrentHashMap.newKeySet();
  private volatile List<URI> nodes;
  private int current;

  /**
   * The idempotency key is the same for every attempt.
   *
   * @param takesPartial whether a refusal that has a partial listing ends the attempts
   */
  record Call(
      String token,
      HttpMethod method,
      String path,
      @Nullable String body,
      String idempotencyKey,
      boolean takesPartial) {}

  Calls(Link link, List<URI> nodes) {
    this.link = link;
    this.nodes = nodes;
  }

  void use(List<URI> others) {
    nodes = others;
  }

  /** Completes with the body of the answer. Every node is tried once, however short the time. */
  @SuppressWarnings("UndefinedEquals") // Identity is what is meant.
  CompletableFuture<String> send(Call call, Duration patience) {
    var result = new CompletableFuture<String>();
    open.add(result);
    long deadline = System.nanoTime() + patience.toNanos();
    link.run(() -> attempt(call, deadline, nodes.size(), false, result));
    return result.whenComplete((_, _) -> open.remove(result)).copy();
  }

  private void attempt(
      Call call, long deadline, int untried, boolean mayHaveRun, CompletableFuture<String> result) {
    List<URI> known = nodes;
    int turn = current;
    URI node = known.get(Math.floorMod(turn, known.size()));
    Future<HttpClientRequest> opened = link.open(node, call.method(), call.path(), 0);
    exchange(node, opened, call, deadline)
        .onComplete(
            outcome -> {
              if (outcome.succeeded() && outcome.result().status() / 100 == 2) {
                result.complete(outcome.result().body().toString());
                return;
              }
              Reply.Refused refusal =
                  outcome.succeeded()
                      ? refusal(node, outcome.result())
                      : Reply.refuse(
                          Problem.UNAVAILABLE,
                          node + " did not answer: " + describe(outcome.cause()));
              int left = outcome.succeeded() ? 0 : untried - 1;
              if (!refusal.problem().retryable()
                  || (refusal.partial() != null && call.takesPartial())
                  || (left <= 0 && System.nanoTime() - deadline > 0)) {
                result.completeExceptionally(failure(refusal, mayHaveRun));
                return;
              }
              boolean inDoubt =
                  mayHaveRun
                      || (call.method().equals(HttpMethod.POST)
                          && refusal.problem() == Problem.UNAVAILABLE
                          && opened.succeeded());
              current = turn + 1;
              link.later(
                  left > 0 ? 0 : PAUSE_MILLIS,
                  () -> attempt(call, deadline, left, inDoubt, result));
            });
  }

  private static RefusedException failure(Reply.Refused refusal, boolean mayHaveRun) {
    return mayHaveRun && refusal.problem().mayPrecedeKey()
        ? new RefusedException(
            Problem.UNAVAILABLE,
            refusal.detail() + ". An earlier attempt may have been carried out")
        : new RefusedException(refusal);
  }

  private Future<Link.Answer> exchange(
      URI node, Future<HttpClientRequest> opened, Call call, long deadline) {
    long now = System.nanoTime();
    long giveUp = now + Math.max(deadline - now, LEAST_WAIT.toNanos());
    Promise<Link.Answer> answer = Promise.promise();
    opened
        .compose(
            request -> {
              if (answer.future().isComplete()) {
                return request.reset().mapEmpty();
              }
              answer.future().onFailure(_ -> request.reset());
              request
                  .putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + call.token())
                  .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                  .putHeader("Idempotency-Key", call.idempotencyKey());
              return Link.exchange(request, call.body());
            })
        .onSuccess(answer::tryComplete)
        .onFailure(answer::tryFail);
    watch(node, answer, giveUp);
    return answer.future();
  }

  /** Slow work may take until the deadline, but only on a node that shows that it is alive. */
  private void watch(URI node, Promise<Link.Answer> answer, long giveUp) {
    link.later(
        CHECK_AFTER_MILLIS,
        () -> {
          if (System.nanoTime() - giveUp > 0) {
            answer.tryFail("the deadline passed");
          } else if (!answer.future().isComplete()) {
            link.probe(node, "/health/live", LIVENESS_MILLIS)
                .onSuccess(_ -> watch(node, answer, giveUp))
                .onFailure(_ -> answer.tryFail("it has stopped responding"));
          }
        });
  }

  /** An answer that is not a problem document comes from a proxy, and leaves the outcome open. */
  static Reply.Refused refusal(URI node, Link.Answer answer) {
    try {
      return Json.readAnswer(answer.body().toString(), ProblemDetails.class).toRefusal();
    } catch (IllegalArgumentException _) {
      return Reply.refuse(
          answer.status() >= 500 || answer.status() == 429
              ? Problem.UNAVAILABLE
              : Problem.BAD_REQUEST,
          "%s answered with HTTP %d: %.200s".formatted(node, answer.status(), answer.body()));
    }
  }

  void close() {
    open.forEach(
        call ->
            call.completeExceptionally(
                new RefusedException(Problem.UNAVAILABLE, "The client was closed")));
  }

  /** A failed handshake has its reason only in its causes. */
  private static String describe(Throwable failure) {
    Throwable root = failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    return switch (root) {
      case CertificateExpiredException expired ->
          "its certificate has expired (" + expired.getMessage() + ")";
      case GeneralSecurityException other ->
          "its certificate is not trusted (" + other.getMessage() + ")";
      default -> String.valueOf(failure.getMessage());
    };
  }
}

package dev.unpick.client;

import dev.unpick.client.wire.HttpClients;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.client.wire.SignOn;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gets a token for a person at a terminal, who signs on in any browser. */
public final class DeviceSignOn implements AutoCloseable {
  private static final int CONNECT_MILLIS = 2000;
  private static final int ANSWER_MILLIS = 25_000;
  private static final int MOST_FAILED_POLLS = 3;
  private static final int RENEWAL_TRIES = 3;
  private static final int SLOW_DOWN_SECONDS = 5;

  private final Vertx vertx = Vertx.vertx(HttpClients.vertxOptions(1));
  private final List<URI> nodes;
  private final HttpClient http;

  public DeviceSignOn(List<URI> nodes, @Nullable Path authority) {
    this.nodes = nodes;
    http =
        HttpClients.create(
            vertx,
            new HttpClientOptions().setConnectTimeout(CONNECT_MILLIS),
            new PoolOptions(),
            authority);
  }

  public SignOn.Started start() {
    return askAny("/v1/sign-on/start", new SignOn.Start(null), SignOn.Started.class);
  }

  /** Waits until the person has signed on, or the provider gives up on them. */
  public SignOn.Finished await(SignOn.Started started) throws InterruptedException {
    var finish = new SignOn.Finish(started.secret(), null, null);
    long pause = started.pollSeconds();
    int failures = 0;
    while (true) {
      Thread.sleep(Duration.ofSeconds(pause << failures));
      try {
        SignOn.Finished answer = askAny("/v1/sign-on/finish", finish, SignOn.Finished.class);
        if (answer.token() != null) {
          return answer;
        }
        failures = 0;
        pause += answer.slowDown() ? SLOW_DOWN_SECONDS : 0;
      } catch (RefusedException e) {
        if (!e.problem().retryable() || ++failures > MOST_FAILED_POLLS) {
          throw e;
        }
      }
    }
  }

  /**
   * Asks the provider again about a person who has signed on. If an answer is lost, only the node
   * that gave it knows what has replaced the refresh token, so each node is asked several times.
   */
  public SignOn.Finished renew(String renewal) {
    var finish = new SignOn.Finish(renewal, null, null);
    return askAny("/v1/sign-on/finish", finish, SignOn.Finished.class, RENEWAL_TRIES);
  }

  private <T> T askAny(String path, Object body, Class<T> type) {
    return askAny(path, body, type, 1);
  }

  private <T> T askAny(String path, Object body, Class<T> type, int triesUnanswered) {
    var last = new RefusedException(Problem.BAD_REQUEST, "Name a node");
    for (URI node : nodes) {
      for (int tries = 0; tries < triesUnanswered; tries++) {
        try {
          return Json.readAnswer(ask(node.resolve(path), body), type);
        } catch (RefusedException e) {
          if (!e.problem().retryable()) {
            throw e;
          }
          last = e;
          break;
        } catch (Exception e) {
          // Vert.x throws a checked failure as it is.
          last =
              new RefusedException(
                  Problem.UNAVAILABLE, node + " does not answer: " + e.getMessage());
        }
      }
    }
    throw last;
  }

  private String ask(URI target, Object body) {
    return http.request(
            new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setAbsoluteURI(target.toString())
                .setIdleTimeout(ANSWER_MILLIS))
        .compose(
            request ->
                request
                    .send(Json.write(body))
                    .compose(
                        response ->
                            response
                                .body()
                                .map(text -> textOrThrow(response.statusCode(), text.toString()))))
        .await();
  }

  private static String textOrThrow(int status, String text) {
    if (status != 200) {
      throw new RefusedException(Json.readAnswer(text, ProblemDetails.class).toRefusal());
    }
    return text;
  }

  @Override
  public void close() {
    HttpClients.close(vertx);
  }
}

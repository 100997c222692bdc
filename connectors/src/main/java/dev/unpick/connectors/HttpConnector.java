package dev.unpick.connectors;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Speaks the HTTP contract of docs/outside-effects.md. The JDK's client never repeats a POST. */
final class HttpConnector implements Connector {
  private static final int MAX_CONNECTIONS = 64;
  private static final Duration MAX_RETRY_AFTER = Duration.ofDays(1);

  private final String base;
  private final Duration timeout;
  private final @Nullable String token;
  private final InstantSource clock;
  private @Nullable HttpClient client;

  HttpConnector(ConnectorConfig.Http config, @Nullable String token, InstantSource clock) {
    this.base = config.url().toString().replaceFirst("/*$", "/");
    this.timeout = config.timeout();
    this.token = token;
    this.clock = clock;
  }

  @Override
  public int concurrency() {
    return MAX_CONNECTIONS;
  }

  /** Made on first use, since it costs threads and start-up time that most nodes never need. */
  private synchronized HttpClient client() {
    if (client == null) {
      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .followRedirects(HttpClient.Redirect.NEVER)
              .proxy(HttpClient.Builder.NO_PROXY)
              // Shorter than the whole wait, so that a host that is down gives a certain outcome.
              .connectTimeout(timeout.dividedBy(2))
              .executor(Runnable::run)
              .build();
    }
    return client;
  }

  @Override
  public Outcome carryOut(Attempt attempt) throws InterruptedException {
    var exchange =
        client()
            .sendAsync(
                request(attempt),
                BodyHandlers.limiting(BodyHandlers.ofString(), Limits.INPUT_CHARS / 2));
    try {
      return judge(attempt, exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException _) {
      return Outcome.unknown("No answer came within " + timeout.toSeconds() + " s");
    } catch (ExecutionException e) {
      Throwable cause = e.getCause();
      // A request leaves only once the receiver's certificate has been accepted.
      if (cause instanceof SSLHandshakeException && isAboutACertificate(cause)) {
        return Outcome.notSent("Cannot trust " + base + ": " + cause.getMessage(), 0);
      }
      return cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException
          ? Outcome.notSent("Cannot connect to " + base, 0)
          : Outcome.unknown("The exchange broke off: " + cause);
    } finally {
      exchange.cancel(true);
    }
  }

  private static boolean isAboutACertificate(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isAboutACertificate(failure.getCause()));
  }

  /** Only a kind's name and keys of Unpick's own making go into the address. */
  private HttpRequest request(Attempt attempt) {
    String path =
        switch (attempt.verb()) {
          case SEND -> "";
          case VOID -> "/" + attempt.amends().getFirst() + "/void";
          case LOOK_UP -> "/" + attempt.key();
        };
    var request = HttpRequest.newBuilder(URI.create(base + attempt.kind() + path));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (attempt.verb() != Attempt.Verb.LOOK_UP) {
      ObjectNode body = Json.MAPPER.createObjectNode().put("reference", attempt.reference());
      body.putRawValue("payload", new RawValue(attempt.payload()));
      attempt.amends().forEach(body.putArray("amends")::add);
      request
          .header("Idempotency-Key", attempt.key())
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(Json.escapeSurrogates(Json.write(body))));
    }
    return request.build();
  }

  private Outcome judge(Attempt attempt, HttpResponse<String> response) {
    int status = response.statusCode();
    if (status == 200 || status == 201 || status == 204) {
      return Outcome.done(response.body());
    }
    long wait = response.headers().firstValue("Retry-After").map(this::micros).orElse(0L);
    String reason = "HTTP " + status + " " + response.body();
    boolean lookUp = attempt.verb() == Attempt.Verb.LOOK_UP;
    return switch (status) {
      case 202 -> Outcome.pending(wait);
      case 402, 422 -> Outcome.refused(reason);
      // A receiver that has forgotten a key may well have acted on it.
      case 410 -> lookUp ? Outcome.notFound() : Outcome.refused(reason);
      case 404 -> lookUp ? Outcome.notFound() : Outcome.notSent(reason, wait);
      case 400, 413 -> lookUp ? Outcome.notSent(reason, wait) : Outcome.refused(reason);
      case 401, 403, 405, 408, 425, 429 -> Outcome.notSent(reason, wait);
      // Even a 503 may come from a proxy that had already passed the request on.
      default -> new Outcome(Outcome.Kind.UNKNOWN, reason, wait);
    };
  }

  /** Retry-After is a number of seconds or a date. Anything else leaves the usual back-off. */
  private long micros(String retryAfter) {
    try {
      Duration wait =
          retryAfter.matches("\\d{1,18}")
              ? Duration.ofSeconds(Long.parseLong(retryAfter))
              : Duration.between(
                  clock.instant(),
                  DateTimeFormatter.RFC_1123_DATE_TIME.parse(retryAfter, Instant::from));
      return Math.clamp(
          TimeUnit.MICROSECONDS.convert(wait), 0, TimeUnit.MICROSECONDS.convert(MAX_RETRY_AFTER));
    } catch (DateTimeParseException _) {
      return 0;
    }
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.shutdownNow();
    }
  }
}

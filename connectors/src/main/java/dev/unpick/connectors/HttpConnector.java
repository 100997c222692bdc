package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.ChainElement;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Speaks the HTTP contract of docs/reference/outside-effects.md. Apache's client is used because it
 * tells whether a request has begun to leave, and knows when a receiver will close its connection.
 */
final class HttpConnector implements Connector {
  private static final int MAX_CONNECTIONS = 64;
  private static final int MAX_BODY_BYTES = Limits.INPUT_CHARS / 2;

  /** Less than receivers keep an idle connection, so that none closes under a request. */
  private static final TimeValue KEEP_IDLE = TimeValue.ofSeconds(1);

  /** Set in an exchange's context once it has a connection, with TLS if that is wanted. */
  private static final String CONNECTED = "unpick.connected";

  private static final Duration MAX_RETRY_AFTER = Duration.ofDays(1);

  private static final DateTimeFormatter[] DATES = {
    DateTimeFormatter.RFC_1123_DATE_TIME,
    DateUtils.FORMATTER_RFC1123,
    DateUtils.FORMATTER_RFC1036,
    DateTimeFormatter.ofPattern("EEE MMM ppd HH:mm:ss yyyy", Locale.ENGLISH)
        .withZone(ZoneOffset.UTC)
  };

  private final String base;
  private final Duration timeout;
  private final @Nullable String token;
  private final InstantSource clock;
  private @Nullable CloseableHttpClient client;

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

  @Override
  public boolean sharesConcurrency() {
    return false;
  }

  /** Made on first use, since it costs start-up time that most nodes never need. */
  private synchronized CloseableHttpClient client() {
    if (client == null) {
      // Shorter than the whole wait, so that a host that is down is named as that.
      Timeout connecting = Timeout.of(timeout.dividedBy(2));
      client =
          HttpClients.custom()
              .setConnectionManager(
                  PoolingHttpClientConnectionManagerBuilder.create()
                      .setTlsSocketStrategy(DefaultClientTlsStrategy.createSystemDefault())
                      .setMaxConnTotal(Integer.MAX_VALUE)
                      .setMaxConnPerRoute(Integer.MAX_VALUE)
                      .setDefaultConnectionConfig(
                          ConnectionConfig.custom()
                              .setConnectTimeout(connecting)
                              .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                              .build())
                      .build())
              .setDefaultRequestConfig(
                  RequestConfig.custom()
                      .setAuthenticationEnabled(false)
                      .setProtocolUpgradeEnabled(false)
                      .build())
              .setKeepAliveStrategy((_, _) -> KEEP_IDLE)
              .setRoutePlanner(new DefaultRoutePlanner(null))
              .disableAutomaticRetries()
              .disableRedirectHandling()
              .disableCookieManagement()
              .addExecInterceptorAfter(
                  ChainElement.CONNECT.name(),
                  CONNECTED,
                  (request, scope, chain) -> {
                    scope.clientContext.setAttribute(CONNECTED, true);
                    return chain.proceed(request, scope);
                  })
              .build();
    }
    return client;
  }

  @Override
  public Outcome carryOut(Attempt attempt, BooleanSupplier leads) {
    return exchange(request(attempt), response -> judge(attempt, response, body(response)));
  }

  /** Sends a request once, within the time limit. */
  Outcome exchange(HttpUriRequestBase request, Function<ClassicHttpResponse, Outcome> judge) {
    var context = HttpClientContext.create();
    var deadline = new CompletableFuture<Boolean>();
    var _ =
        deadline
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyAsync(_ -> request.cancel(), Thread::startVirtualThread);
    try {
      return judge.apply(client().executeOpen(null, request, context));
    } catch (IOException e) {
      if (context.getAttribute(CONNECTED) == null || refusesTheClient(e)) {
        return Outcome.notSent("Cannot connect to " + base + ": " + e.getMessage(), 0);
      }
      return Outcome.unknown(
          request.isCancelled()
              ? "No answer came within " + timeout.toSeconds() + " s"
              : "The exchange broke off: " + e);
    } finally {
      deadline.complete(true);
      // A connection whose answer was read to its end is back in the pool. Any other is closed.
      request.cancel();
    }
  }

  /**
   * In TLS 1.3 that comes after the client's handshake has ended. The exception's type alone proves
   * nothing: the JDK may also use it for a connection that closes after the request.
   */
  private static boolean refusesTheClient(IOException failure) {
    return failure instanceof SSLHandshakeException
        && String.valueOf(failure.getMessage())
            .contains("Received fatal alert: certificate_required");
  }

  /** Null if it breaks off, and empty if it is too long. The status has been given all the same. */
  private static @Nullable String body(ClassicHttpResponse response) {
    HttpEntity entity = response.getEntity();
    try {
      byte[] bytes =
          entity == null ? new byte[0] : entity.getContent().readNBytes(MAX_BODY_BYTES + 1);
      if (entity == null || bytes.length > MAX_BODY_BYTES) {
        return "";
      }
      var charset =
          ContentType.getCharset(ContentType.parseLenient(entity.getContentType()), UTF_8);
      String text = new String(bytes, charset);
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (IOException _) {
      return null;
    }
  }

  /** Only a kind's name and keys of Unpick's own making go into the address. */
  private HttpUriRequestBase request(Attempt attempt) {
    String path =
        switch (attempt.verb()) {
          case SEND -> "";
          case VOID -> "/" + attempt.amends().getFirst() + "/void";
          case LOOK_UP -> "/" + attempt.key();
        };
    var request =
        new HttpUriRequestBase(
            attempt.verb() == Attempt.Verb.LOOK_UP ? "GET" : "POST",
            URI.create(base + attempt.kind() + path));
    if (token != null) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    if (attempt.verb() != Attempt.Verb.LOOK_UP) {
      ObjectNode body = Json.MAPPER.createObjectNode().put("reference", attempt.reference());
      body.putRawValue("payload", new RawValue(attempt.payload()));
      attempt.amends().forEach(body.putArray("amends")::add);
      request.setHeader("Idempotency-Key", attempt.key());
      byte[] json = Json.escapeSurrogates(Json.write(body)).getBytes(UTF_8);
      request.setEntity(new ByteArrayEntity(json, ContentType.create("application/json")));
    }
    return request;
  }

  private Outcome judge(Attempt attempt, ClassicHttpResponse response, @Nullable String body) {
    int status = response.getCode();
    if (status == 200 || status == 201 || status == 204) {
      return body == null ? Outcome.cutShort() : Outcome.done(body);
    }
    long wait = retryAfterMicros(response);
    String reason = "HTTP " + status + " " + Objects.requireNonNullElse(body, "");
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
  long retryAfterMicros(ClassicHttpResponse response) {
    Header header = response.getFirstHeader("Retry-After");
    if (header == null) {
      return 0;
    }
    String retryAfter = header.getValue();
    Instant date = DateUtils.parseDate(retryAfter, DATES);
    Duration wait =
        retryAfter.matches("\\d{1,18}(\\.\\d{1,9})?")
            ? Duration.parse("PT" + retryAfter + "S")
            : date == null ? Duration.ZERO : Duration.between(clock.instant(), date);
    return Math.clamp(
        TimeUnit.MICROSECONDS.convert(wait), 0, TimeUnit.MICROSECONDS.convert(MAX_RETRY_AFTER));
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.close(CloseMode.IMMEDIATE);
    }
  }
}

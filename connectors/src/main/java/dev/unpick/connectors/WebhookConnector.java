package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookSigningException;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.webhook.DeliveryQueue;
import dev.unpick.model.webhook.WebhookEndpoint;
import java.net.URI;
import java.time.Instant;
import java.time.InstantSource;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;

/** Posts one endpoint's events, signed as the Standard Webhooks specification says. */
public final class WebhookConnector implements AutoCloseable {
  private static final int GONE = 410;

  private final WebhookEndpoint endpoint;
  private final HttpConnector http;

  public WebhookConnector(WebhookEndpoint endpoint) {
    this.endpoint = endpoint;
    http =
        new HttpConnector(
            ConnectorConfig.Http.of(URI.create(endpoint.origin())), null, InstantSource.system());
  }

  /** A refusal means that the receiver wants no more events. Its answer's body is never read. */
  public Outcome send(DeliveryQueue.Event event) {
    long seconds = Instant.now().getEpochSecond();
    var request = new HttpUriRequestBase("POST", URI.create(endpoint.url()));
    request.setHeader("webhook-id", event.id());
    request.setHeader("webhook-timestamp", seconds);
    try {
      request.setHeader(
          "webhook-signature",
          new Webhook(endpoint.secret()).sign(event.id(), seconds, event.body()));
    } catch (WebhookSigningException | EmptyWebhookSecretException e) {
      throw new IllegalStateException("Cannot sign for the webhook " + endpoint, e);
    }
    request.setEntity(
        new ByteArrayEntity(event.body().getBytes(UTF_8), ContentType.create("application/json")));
    return http.exchange(request, this::judge);
  }

  private Outcome judge(ClassicHttpResponse response) {
    int status = response.getCode();
    if (status / 100 == 2) {
      return Outcome.done("");
    }
    return status == GONE
        ? Outcome.refused("HTTP 410, so nothing more is sent. Remove this webhook")
        : Outcome.notSent("HTTP " + status, http.retryAfterMicros(response));
  }

  @Override
  public void close() {
    http.close();
  }
}

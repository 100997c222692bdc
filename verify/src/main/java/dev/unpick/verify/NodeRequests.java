package dev.unpick.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Json;
import dev.unpick.node.config.Cluster;
import dev.unpick.replication.link.TlsContexts;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Posts to single nodes, and gives up on one that falls silent, also in mid-answer. */
final class NodeRequests {
  private static final int CONNECT_MILLIS = 5_000;
  private static final int SILENCE_MILLIS = 120_000;

  private final String token;
  private final @Nullable SSLContext tls;

  /** The audit trail has one entry for all requests with the same key. */
  private final String idempotencyKey = UUID.randomUUID().toString();

  NodeRequests(Cluster cluster, String token) throws IOException {
    this.token = token;
    tls = cluster.tls() ? trusting(cluster.authority()) : null;
  }

  private static SSLContext trusting(Path authority) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, TlsContexts.trusting(authority), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot set up TLS: " + e.getMessage(), e);
    }
  }

  InputStream post(URI node, String path, Record body) throws IOException {
    var request = (HttpURLConnection) node.resolve(path).toURL().openConnection();
    if (tls != null && request instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls.getSocketFactory());
    }
    request.setConnectTimeout(CONNECT_MILLIS);
    request.setReadTimeout(SILENCE_MILLIS);
    request.setRequestProperty("Authorization", "Bearer " + token);
    request.setRequestProperty("Content-Type", "application/json");
    request.setRequestProperty("Idempotency-Key", idempotencyKey);
    request.setDoOutput(true);
    try (OutputStream out = request.getOutputStream()) {
      out.write(Json.write(body).getBytes(UTF_8));
    }
    if (request.getResponseCode() != HttpURLConnection.HTTP_OK
        && ProblemDetails.MEDIA_TYPE.equals(request.getContentType())) {
      throw new RefusedException(
          Json.MAPPER.readValue(request.getErrorStream(), ProblemDetails.class).toRefusal());
    }
    return request.getInputStream();
  }
}

package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Asks one chosen node, once. The client library would look for the leader, and so would seldom ask
 * a node that wrongly believes that it still leads.
 */
public final class NodeApi implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** The body is missing if no answer came. */
  record Answer(int status, JsonNode body) {
    static final Answer NONE = new Answer(0, Json.MAPPER.missingNode());

    boolean isOk() {
      return status == 200;
    }

    boolean isFinalRefusal() {
      return status != 0 && !isOk() && !body.path("retryable").asBoolean();
    }
  }

  private final Cluster cluster;
  private final HttpClient http;

  public NodeApi(Cluster cluster) throws IOException {
    this.cluster = cluster;
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
    this.http = (cluster.tls() ? builder.sslContext(trust(cluster.authority())) : builder).build();
  }

  Answer get(NodeSpec node, String path, String token) {
    return send(request(node, path, token));
  }

  Answer get(NodeSpec node, String path, String token, Duration timeout) {
    return send(request(node, path, token).timeout(timeout));
  }

  /** The body of a successful answer, or null if there was none. */
  public @Nullable String text(NodeSpec node, String path, String token) {
    HttpResponse<String> response = exchange(request(node, path, token));
    return response != null && response.statusCode() == 200 ? response.body() : null;
  }

  Answer post(NodeSpec node, String path, String token, JsonNode body) {
    return send(
        request(node, path, token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(Json.write(body))));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private HttpRequest.Builder request(NodeSpec node, String path, String token) {
    return HttpRequest.newBuilder(cluster.url(node).resolve(path))
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + token);
  }

  private Answer send(HttpRequest.Builder request) {
    HttpResponse<String> response = exchange(request);
    return response == null
        ? Answer.NONE
        : new Answer(response.statusCode(), Json.read(response.body(), JsonNode.class));
  }

  private @Nullable HttpResponse<String> exchange(HttpRequest.Builder request) {
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException | InterruptedException _) {
      return null;
    }
  }

  private static SSLContext trust(Path authority) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot trust " + authority, e);
    }
  }
}

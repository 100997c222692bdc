package dev.unpick.node.local;

import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.link.TlsContexts;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Asks a node's health endpoints, which need no token. */
public final class HealthProbe {
  private static final int TIMEOUT_MILLIS = 1000;

  private HealthProbe() {}

  /** Whether every group that the node hosts has a leader. */
  static boolean isReady(Cluster cluster, NodeSpec node) {
    try {
      return ask(cluster.url(node).resolve("/health/ready"), cluster.authority(), TIMEOUT_MILLIS)
              .status
          == HttpURLConnection.HTTP_OK;
    } catch (IOException notListening) {
      return false;
    }
  }

  /** Empty if what answers is no node of Unpick. */
  static Optional<String> clusterName(URI node, Path authority) throws IOException {
    return Optional.ofNullable(
        ask(node.resolve("/health/live"), authority, 10 * TIMEOUT_MILLIS).cluster);
  }

  /** The digest of the build that the node runs, if it has switched for that upgrade. */
  public static Optional<String> buildAfter(long upgrade, Cluster cluster, NodeSpec node) {
    try {
      Answer answer =
          ask(cluster.url(node).resolve("/health/live"), cluster.authority(), TIMEOUT_MILLIS);
      return Optional.ofNullable(answer.build).filter(_ -> answer.upgrade == upgrade);
    } catch (IOException notListening) {
      return Optional.empty();
    }
  }

  private record Answer(
      int status, @Nullable String cluster, long upgrade, @Nullable String build) {}

  private static Answer ask(URI url, Path authority, int timeoutMillis) throws IOException {
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(trusting(authority));
    }
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    try {
      return new Answer(
          connection.getResponseCode(),
          connection.getHeaderField(ClusterStatus.NAME_HEADER),
          connection.getHeaderFieldLong(ClusterStatus.UPGRADE_HEADER, 0),
          connection.getHeaderField(ClusterStatus.BUILD_HEADER));
    } finally {
      connection.disconnect();
    }
  }

  private static SSLSocketFactory trusting(Path authority) {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, TlsContexts.trusting(authority), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "The certificate " + authority + " cannot be read: " + e.getMessage(), e);
    }
  }
}

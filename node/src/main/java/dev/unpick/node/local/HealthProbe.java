package dev.unpick.node.local;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.link.TlsContexts;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.security.GeneralSecurityException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** Asks a node's health endpoints, which need no token. */
final class HealthProbe {
  private static final int TIMEOUT_MILLIS = 1000;

  private HealthProbe() {}

  /** Whether every group that the node hosts has a leader. */
  static boolean isReady(Cluster cluster, NodeSpec node) {
    try {
      var connection =
          (HttpURLConnection)
              cluster.url(node).resolve("/health/ready").toURL().openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(trusting(cluster));
      }
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException notListening) {
      return false;
    }
  }

  private static SSLSocketFactory trusting(Cluster cluster) {
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, TlsContexts.trusting(cluster.authority()), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "The certificate " + cluster.authority() + " cannot be read: " + e.getMessage(), e);
    }
  }
}

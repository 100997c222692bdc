package dev.unpick.node.local;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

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
    try (InputStream pem = Files.newInputStream(cluster.authority())) {
      var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "The certificate " + cluster.authority() + " cannot be read: " + e.getMessage(), e);
    }
  }
}

package dev.unpick.replication.link;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** Gives each new connection the node's latest certificate. Thread-safe. */
public final class TlsContexts {
  private final OwnCertificate own;
  private final TrustManager[] trusted;
  private SSLContext context;

  TlsContexts(LinkConfig.Tls files) throws IOException {
    own = new OwnCertificate(files.certificate(), files.key());
    trusted = trusting(files.authority());
    context = create();
  }

  synchronized SSLContext latest() throws IOException {
    if (own.renew()) {
      context = create();
    }
    return context;
  }

  private SSLContext create() throws IOException {
    try {
      SSLContext created = SSLContext.getInstance(Tls.PROTOCOL);
      created.init(
          own.current().options().getKeyManagerFactory(null).getKeyManagers(), trusted, null);
      return created;
    } catch (Exception e) {
      throw new IOException("Cannot set up TLS: " + e.getMessage(), e);
    }
  }

  /** Trusts the certificates in a PEM file, and no others. */
  public static TrustManager[] trusting(Path authority) throws IOException {
    try (InputStream pem = Files.newInputStream(authority)) {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        store.setCertificateEntry("authority-" + store.size(), each);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      return trust.getTrustManagers();
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot use %s for TLS: %s".formatted(authority, e.getMessage()), e);
    }
  }
}

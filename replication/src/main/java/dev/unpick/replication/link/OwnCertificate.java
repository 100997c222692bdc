package dev.unpick.replication.link;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509KeyManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's certificate and key, which follow their files as those are renewed. Thread-safe. */
public final class OwnCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(OwnCertificate.class);

  private final Path certificateFile;
  private final Path keyFile;
  private volatile Pair pair;
  private Texts lastRead;

  /** A certificate, and the options that present it with its key. */
  public record Pair(X509Certificate certificate, PemKeyCertOptions options) {}

  private record Texts(Buffer certificate, Buffer key) {}

  public OwnCertificate(Path certificateFile, Path keyFile) throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    lastRead = read();
    pair = parse(lastRead);
  }

  public Pair current() {
    return pair;
  }

  /**
   * Whether the files hold a new pair. It keeps the old one while they do not fit together, as when
   * only one of them has been copied.
   */
  public synchronized boolean renew() {
    Texts texts;
    try {
      texts = read();
    } catch (IOException _) {
      return false;
    }
    if (texts.equals(lastRead)) {
      return false;
    }
    lastRead = texts;
    try {
      pair = parse(texts);
      return true;
    } catch (IOException e) {
      LOG.warn("Keeping the certificate in use. {}", e.getMessage());
      return false;
    }
  }

  private Texts read() throws IOException {
    return new Texts(
        Buffer.buffer(Files.readAllBytes(certificateFile)),
        Buffer.buffer(Files.readAllBytes(keyFile)));
  }

  private Pair parse(Texts texts) throws IOException {
    var options =
        new PemKeyCertOptions().setCertValue(texts.certificate()).setKeyValue(texts.key());
    try {
      // Only paths need a Vertx to resolve them.
      String alias = options.loadKeyStore(null).aliases().nextElement();
      var keys = (X509KeyManager) options.getKeyManagerFactory(null).getKeyManagers()[0];
      X509Certificate certificate = keys.getCertificateChain(alias)[0];
      PrivateKey key = keys.getPrivateKey(alias);
      var signature =
          Signature.getInstance(
              key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new IOException("the key is not the certificate's");
      }
      return new Pair(certificate, options);
    } catch (Exception e) {
      throw new IOException(
          "Cannot use %s and %s for TLS: %s".formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }
}

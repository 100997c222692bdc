package dev.unpick.node.auth;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes a cluster's own certificate authority, and a certificate for each node. */
@SuppressWarnings("JavaUtilDate") // Bouncy Castle takes dates.
public final class Certificates {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3650);
  private static final Duration NODE_LIFETIME = Duration.ofDays(730);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_BITS = 127;

  private Certificates() {}

  /**
   * Issues a certificate to each node that has none for its host, or with {@code renew} to all. An
   * authority that exists is never replaced. A renewal that would outlast it extends it, with the
   * same key.
   *
   * @return the names of the nodes that got one
   */
  public static List<String> issue(Cluster cluster, boolean renew) {
    return issue(cluster, renew, NODE_LIFETIME);
  }

  /** Likewise, for another time than the usual two years. */
  public static List<String> issue(Cluster cluster, boolean renew, Duration lifetime) {
    List<NodeSpec> nodes =
        cluster.nodes().stream().filter(node -> renew || !isCertified(cluster, node)).toList();
    try {
      if (!Files.exists(cluster.authority())) {
        KeyPair keys = newKeys();
        write(authorityKey(cluster), new JcaPKCS8Generator(keys.getPrivate(), null));
        certifyAuthority(cluster, keys, AUTHORITY_LIFETIME);
      } else if (renew
          && authorityExpiry(cluster.authority()).isBefore(Instant.now().plus(lifetime))) {
        extendAuthority(cluster, AUTHORITY_LIFETIME);
      }
      for (NodeSpec node : nodes) {
        issue(cluster, node, lifetime);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalArgumentException("The certificates cannot be made: " + e.getMessage(), e);
    }
    return nodes.stream().map(NodeSpec::name).toList();
  }

  /** Whether the node has a certificate that clients will take for its host. */
  public static boolean isCertified(Cluster cluster, NodeSpec node) {
    Path file = cluster.tlsFiles(node).certificate();
    if (!Files.exists(file)) {
      return false;
    }
    try {
      GeneralNames names =
          GeneralNames.fromExtensions(
              read(file, X509CertificateHolder.class).getExtensions(),
              Extension.subjectAlternativeName);
      // One with no such names, or with a wildcard, is another authority's, and is left alone.
      return names == null
          || Stream.of(names.getNames())
              .anyMatch(
                  name ->
                      name.toString().equalsIgnoreCase(addressOf(node).toString())
                          || name.toString().contains("*"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static GeneralName addressOf(NodeSpec node) {
    return new GeneralName(
        IPAddress.isValid(node.host()) ? GeneralName.iPAddress : GeneralName.dNSName, node.host());
  }

  /** Only whoever issues certificates needs this file. No node does. */
  public static Path authorityKey(Cluster cluster) {
    return cluster.authority().resolveSibling("authority.key");
  }

  /** When the last certificate in an authority's file ends. */
  public static Instant authorityExpiry(Path file) throws IOException {
    try (InputStream pem = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(pem).stream()
          .map(certificate -> ((X509Certificate) certificate).getNotAfter().toInstant())
          .max(Comparator.naturalOrder())
          .orElseThrow(() -> new IOException(file + " holds no certificate"));
    } catch (CertificateException e) {
      throw new IOException(file + " cannot be read: " + e.getMessage(), e);
    }
  }

  /** What it has signed stays valid. Another's authority, or one without its key, is left alone. */
  public static void extendAuthority(Cluster cluster, Duration lifetime)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    var old = read(cluster.authority(), X509CertificateHolder.class);
    if (Files.exists(authorityKey(cluster)) && old.getSubject().equals(authorityName(cluster))) {
      PublicKey key = new JcaPEMKeyConverter().getPublicKey(old.getSubjectPublicKeyInfo());
      certifyAuthority(cluster, new KeyPair(key, signer(cluster)), lifetime);
    }
  }

  private static void certifyAuthority(Cluster cluster, KeyPair keys, Duration lifetime)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X500Name name = authorityName(cluster);
    var certificate =
        certificate(name, name, keys.getPublic(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    write(cluster.authority(), sign(certificate, keys.getPrivate()));
  }

  private static X500Name authorityName(Cluster cluster) {
    return name("Unpick " + cluster.name());
  }

  private static PrivateKey signer(Cluster cluster) throws IOException {
    return new JcaPEMKeyConverter()
        .getPrivateKey(read(authorityKey(cluster), PrivateKeyInfo.class));
  }

  private static void issue(Cluster cluster, NodeSpec node, Duration lifetime)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    if (!Files.exists(authorityKey(cluster))) {
      throw new IllegalArgumentException(
          "%s needs a certificate for %s, but %s is not on this machine. Run `unpick secrets create` where it is"
              .formatted(node.name(), node.host(), authorityKey(cluster)));
    }
    var authority = read(cluster.authority(), X509CertificateHolder.class);
    KeyPair keys = newKeys();
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var certificate =
        certificate(authority.getSubject(), name(node.name()), keys.getPublic(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
            .addExtension(
                Extension.subjectAlternativeName, false, new GeneralNames(addressOf(node)));

    TlsFiles files = cluster.tlsFiles(node);
    write(files.key(), new JcaPKCS8Generator(keys.getPrivate(), null));
    write(files.certificate(), sign(certificate, signer(cluster)));
  }

  private static X509v3CertificateBuilder certificate(
      X500Name issuer, X500Name subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, new SecureRandom()).add(BigInteger.ONE),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder certificate, PrivateKey key)
      throws OperatorCreationException {
    return certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
  }

  private static X500Name name(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static <T> T read(Path file, Class<T> type) throws IOException {
    try (var pem = new PEMParser(Files.newBufferedReader(file))) {
      Object content = pem.readObject();
      if (!type.isInstance(content)) {
        throw new IllegalArgumentException(
            file + " is not what `unpick secrets create` wrote there");
      }
      return type.cast(content);
    }
  }

  private static void write(Path file, Object content) throws IOException {
    var text = new StringWriter();
    try (var pem = new JcaPEMWriter(text)) {
      pem.writeObject(content);
    }
    SecretFiles.replace(file, text.toString());
  }
}

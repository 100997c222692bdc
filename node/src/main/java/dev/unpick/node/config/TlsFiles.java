package dev.unpick.node.config;

import java.nio.file.Path;

/**
 * A node's TLS material, as PEM. Its certificate serves both as a server's and as a client's.
 *
 * @param authority the certificate that signed every node's
 * @param key unencrypted PKCS #8
 */
public record TlsFiles(Path authority, Path certificate, Path key) {
  public static TlsFiles of(Path secrets, String node) {
    Path folder = secrets.resolve("tls/nodes");
    return new TlsFiles(
        authorityIn(secrets), folder.resolve(node + ".pem"), folder.resolve(node + ".key"));
  }

  static Path authorityIn(Path secrets) {
    return secrets.resolve("tls/authority.pem");
  }
}

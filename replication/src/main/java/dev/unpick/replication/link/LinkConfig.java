package dev.unpick.replication.link;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one node reaches the others.
 *
 * @param listen the only address that is bound
 * @param peers where to dial each node, which may be a proxy in front of it
 * @param secret what both ends of every connection prove that they know, with or without TLS
 * @param tls null for connections that are authenticated but not encrypted
 * @param suffix a public end of the secret, which keeps the nodes of different restores apart
 */
public record LinkConfig(
    String self,
    Address listen,
    Map<String, Address> peers,
    String secret,
    @Nullable Tls tls,
    String suffix) {

  public LinkConfig {
    peers = Map.copyOf(peers);
    if (secret.isEmpty()) {
      throw new IllegalArgumentException("The cluster secret is empty");
    }
  }

  public LinkConfig(
      String self, Address listen, Map<String, Address> peers, String secret, @Nullable Tls tls) {
    this(self, listen, peers, secret, tls, "");
  }

  public LinkConfig withSuffix(String other) {
    return new LinkConfig(self, listen, peers, secret, tls, other);
  }

  /** PEM files for mutual TLS. A peer needs a certificate that the authority has signed. */
  public record Tls(Path certificate, Path key, Path authority) {}

  @Override
  public String toString() {
    return self + " on " + listen;
  }
}

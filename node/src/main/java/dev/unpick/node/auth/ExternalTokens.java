package dev.unpick.node.auth;

import java.time.Instant;

/** Tokens that somebody else has signed with a private key. */
@FunctionalInterface
public interface ExternalTokens {
  record Claims(Identity identity, Instant notBefore) {}

  /** Checks all but the token's times, and throws a refusal if it is not good. It never waits. */
  Claims read(String token);

  /** The cluster's own signatures have 43 characters, and those of private keys 86 or more. */
  static boolean mayInclude(String token) {
    int signature = token.lastIndexOf('.');
    return signature > 0 && token.length() - signature > 86;
  }
}

package dev.unpick.node.auth;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;

/** Tokens that somebody else has signed with a private key. */
public interface ExternalTokens {
  /** The signer is its key's thumbprint. */
  record Claims(Identity identity, Instant notBefore, String signer) {}

  /** Checks all but the token's times, and throws a refusal if it is not good. It never waits. */
  Claims read(String token);

  /** Whether a key is still in use. It never waits, and throws a refusal if it cannot tell yet. */
  boolean hasKey(String thumbprint);

  /** The cluster's own signatures have 43 characters, and those of private keys 86 or more. */
  static boolean mayInclude(String token) {
    int signature = token.lastIndexOf('.');
    return signature > 0 && token.length() - signature > 86;
  }

  static byte[] digest(String text) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}

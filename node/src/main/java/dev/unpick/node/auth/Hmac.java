package dev.unpick.node.auth;

import com.nimbusds.jose.jwk.OctetSequenceKey;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA-256 under one key. Thread-safe. */
final class Hmac {
  private static final String ALGORITHM = "HmacSHA256";

  /** Keyed and never used. Cloning it costs less than keying a new one. */
  private final Mac prototype;

  Hmac(byte[] key) {
    try {
      prototype = Mac.getInstance(ALGORITHM);
      prototype.init(new SecretKeySpec(key, ALGORITHM));
      prototype.update(new byte[0]); // Hashes the key's block once, for every clone.
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A key for one purpose, so that its tags can never pass as a token's signature. */
  static Hmac derived(OctetSequenceKey key, String purpose) {
    return new Hmac(new Hmac(key.toByteArray()).of(purpose.getBytes(StandardCharsets.UTF_8)));
  }

  byte[] of(byte[] message) {
    try {
      return ((Mac) prototype.clone()).doFinal(message);
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}

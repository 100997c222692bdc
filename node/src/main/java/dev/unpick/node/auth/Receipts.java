package dev.unpick.node.auth;

import com.nimbusds.jose.jwk.OctetSequenceKey;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs and verifies receipts. The text is URL-safe Base64 of the receipt's bytes and the first 128
 * bits of their HMAC-SHA-256. Thread-safe.
 */
public final class Receipts {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TAG_BYTES = 16;
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  /** Keyed and never used, oldest first. Cloning one costs less than keying a new one. */
  private final List<Mac> prototypes;

  public Receipts(String cluster, KeyRing ring) {
    prototypes = ring.keys().stream().map(key -> derive(cluster, key)).toList();
  }

  /** A key of its own, so that no receipt's tag can ever pass as a token's signature. */
  private static Mac derive(String cluster, OctetSequenceKey key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
      byte[] derived = mac.doFinal(("receipts of " + cluster).getBytes(StandardCharsets.UTF_8));
      mac.init(new SecretKeySpec(derived, ALGORITHM));
      mac.update(new byte[0]); // Hashes the key's block once, for every clone.
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public String sign(Receipt receipt) {
    byte[] body = receipt.toBytes();
    byte[] signed = Arrays.copyOf(body, body.length + TAG_BYTES);
    System.arraycopy(tag(prototypes.getFirst(), body), 0, signed, body.length, TAG_BYTES);
    return TEXT.encodeToString(signed);
  }

  /** Throws a {@link RefusedException} unless this cluster signed it. */
  public Receipt verify(String text) {
    byte[] signed;
    try {
      signed = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException _) {
      signed = new byte[0];
    }
    if (signed.length <= TAG_BYTES) {
      throw new RefusedException(Problem.BAD_REQUEST, "\"%.40s\" is not a receipt".formatted(text));
    }
    byte[] body = Arrays.copyOf(signed, signed.length - TAG_BYTES);
    byte[] claimed = Arrays.copyOfRange(signed, body.length, signed.length);
    for (Mac prototype : prototypes) {
      if (MessageDigest.isEqual(claimed, tag(prototype, body))) {
        return Receipt.fromBytes(body);
      }
    }
    throw new RefusedException(Problem.STALE_RECEIPT, Receipt.WHY_UNVERIFIED);
  }

  private static byte[] tag(Mac prototype, byte[] body) {
    try {
      return Arrays.copyOf(((Mac) prototype.clone()).doFinal(body), TAG_BYTES);
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}

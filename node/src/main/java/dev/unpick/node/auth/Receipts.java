package dev.unpick.node.auth;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * Signs and verifies receipts. The text is URL-safe Base64 of the receipt's bytes and the first 128
 * bits of their HMAC-SHA-256. Thread-safe.
 */
public final class Receipts {
  private static final int TAG_BYTES = 16;
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  /** Oldest first. */
  private final List<Hmac> keys;

  public Receipts(String cluster, KeyRing ring) {
    keys = ring.keys().stream().map(key -> Hmac.derived(key, "receipts of " + cluster)).toList();
  }

  public String sign(Receipt receipt) {
    byte[] body = receipt.toBytes();
    byte[] signed = Arrays.copyOf(body, body.length + TAG_BYTES);
    System.arraycopy(tag(keys.getFirst(), body), 0, signed, body.length, TAG_BYTES);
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
    for (Hmac key : keys) {
      if (MessageDigest.isEqual(claimed, tag(key, body))) {
        return Receipt.fromBytes(body);
      }
    }
    throw new RefusedException(Problem.STALE_RECEIPT, Receipt.WHY_UNVERIFIED);
  }

  private static byte[] tag(Hmac key, byte[] body) {
    return Arrays.copyOf(key.of(body), TAG_BYTES);
  }
}

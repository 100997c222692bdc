package dev.unpick.model.history;

import dev.unpick.model.codec.Encoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/**
 * An action that only cites reads, so that its answer's receipt can stand for them all. A repair
 * that changes one of them changes that answer, and so asks about whoever cited it.
 */
public record Bundle(String key) {
  /** The answer while all of its reads are right. */
  public static final String INTACT = "{\"wrongReads\":0}";

  /**
   * It differs just when the right values do. Its readers may lack the right to see those, and
   * cannot try guesses without the exact points of all the reads, which are never shown.
   */
  public static String spoilt(long wrongReads, List<Reads.Remote> right) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      for (Reads.Remote read : right) {
        digest.update(new Encoder().position(read.point()).cells(read.values()).toBytes());
      }
      return "{\"wrongReads\":%d,\"digest\":\"%s\"}"
          .formatted(wrongReads, HexFormat.of().formatHex(digest.digest(), 0, Long.BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}

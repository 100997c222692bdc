package dev.unpick.lab.standin;

import dev.unpick.model.Hashes;
import java.time.Duration;

/**
 * How awkward a stand-in is. Each quirk is one that real providers have.
 *
 * @param lostReplyPercent of requests, carried out and then answered by hanging up
 * @param busyPercent of requests, turned away for now
 * @param refusedVoidPercent of references, whose parcels have been collected and cannot be voided
 * @param voidMillis how long a void stays pending
 * @param searchLagMillis how long a look-up misses a new key
 * @param keyLifetimeMillis after this, a repeated key is carried out again
 */
public record Quirks(
    int lostReplyPercent,
    int busyPercent,
    int refusedVoidPercent,
    long voidMillis,
    long searchLagMillis,
    long keyLifetimeMillis) {
  public static final Quirks NONE = new Quirks(0, 0, 0, 0, 0, Duration.ofHours(24).toMillis());

  public Quirks refusingVoids(int percent) {
    return new Quirks(
        lostReplyPercent, busyPercent, percent, voidMillis, searchLagMillis, keyLifetimeMillis);
  }

  public Quirks losingReplies(int percent) {
    return new Quirks(
        percent, busyPercent, refusedVoidPercent, voidMillis, searchLagMillis, keyLifetimeMillis);
  }

  /** Voids stay pending for this long, and look-ups miss new keys for as long. */
  public Quirks lagging(Duration lag) {
    return new Quirks(
        lostReplyPercent,
        busyPercent,
        refusedVoidPercent,
        lag.toMillis(),
        lag.toMillis(),
        keyLifetimeMillis);
  }

  /** Whether the carrier refuses to void bookings with this reference. */
  public boolean isCollected(String reference) {
    return Math.floorMod(Hashes.of(0, reference), 100) < refusedVoidPercent;
  }

  /** Each 100 requests in a row hold the stated share, so that a short run meets it too. */
  boolean losesReply(long request) {
    return (request * 37 + 11) % 100 < lostReplyPercent;
  }

  boolean isBusy(long request) {
    return (request * 61 + 50) % 100 < busyPercent;
  }
}

package dev.unpick.core.recovery;

import dev.unpick.core.history.Listings;
import dev.unpick.core.history.RevisionStore;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import java.util.concurrent.TimeUnit;

/**
 * Keeps what repairs have lately changed here from expiring. A replica that lags may lack them, and
 * after a resume from that one they have to be done again.
 */
final class RedoWindow {
  private static final long MICROS = TimeUnit.HOURS.toMicros(1);

  /** How often the repairs that have left the window are let go. */
  private static final long STEP_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final RevisionStore revisions;
  private final Listings listings;
  private Position pin = Position.END;
  private long beganAt;
  private long searchedUpTo;
  private long lastDone = -1;

  RedoWindow(RevisionStore revisions, Listings listings) {
    this.revisions = revisions;
    this.listings = listings;
  }

  /** The oldest action that it keeps at a time, when the epochs up to one are done. */
  Position pin(long done, long now) {
    if (Math.abs(now - beganAt) >= STEP_MICROS) {
      beganAt = now;
      searchedUpTo = Math.max(0, now - MICROS);
      pin = Position.END;
    } else if (done == lastDone) {
      return pin;
    }
    // An epoch that a wrong clock has dated far ahead may be of any age.
    for (long epoch : revisions.closedBetween(searchedUpTo, now + MICROS)) {
      Position first = listings.nextOfEpoch(epoch, Position.START, Cells.ALL);
      pin = first == null ? pin : Position.min(pin, first);
    }
    searchedUpTo = Math.max(0, now - STEP_MICROS);
    lastDone = done;
    return pin;
  }
}

package dev.unpick.lab.faults;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** One direction between two nodes, over TCP: a cut holds bytes back, and a loss delays them. */
final class Wire {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final Duration RETRANSMISSION = Duration.ofMillis(200);

  /** One loss in this many is so bad that the connection breaks. */
  private static final int LOSSES_PER_RESET = 10;

  /** The loss is that of one read's bytes. */
  record Quality(Duration delay, int lossPercent) {
    static final Quality GOOD = new Quality(Duration.ZERO, 0);
  }

  private volatile boolean cut;
  private volatile Quality quality = Quality.GOOD;

  void setCut(boolean isCut) {
    cut = isCut;
  }

  void setQuality(Quality other) {
    quality = other;
  }

  /** Copies until either side ends, and closes both. Not even the end crosses a cut. */
  void carry(Socket from, Socket to) {
    try (from;
        to) {
      var buffer = new byte[BUFFER_BYTES];
      for (int count = read(from, buffer);
          isDelivered() && count >= 0;
          count = read(from, buffer)) {
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // The receiver has gone, which the sender now learns.
    }
  }

  private static int read(Socket from, byte[] buffer) {
    try {
      return from.getInputStream().read(buffer);
    } catch (IOException reset) {
      return -1;
    }
  }

  private boolean isDelivered() {
    Loops.await(() -> !cut, Duration.ofDays(1));
    Quality now = quality;
    boolean lost = ThreadLocalRandom.current().nextInt(100) < now.lossPercent();
    Loops.sleep(lost ? now.delay().plus(RETRANSMISSION) : now.delay());
    return !lost || ThreadLocalRandom.current().nextInt(LOSSES_PER_RESET) > 0;
  }
}

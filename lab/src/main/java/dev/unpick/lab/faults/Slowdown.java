package dev.unpick.lab.faults;

import dev.unpick.node.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/**
 * Slows a node down until it has given up its group's lead. On a busy machine its fellows are slow
 * too, so after a while it gets worse.
 */
final class Slowdown {
  private static final Duration MILD = Duration.ofSeconds(10);
  private static final int WORSE_TIMES = 4;
  private static final Duration HALF_BEAT = Duration.ofMillis(100);
  private static final long SYNC_MICROS = 50_000;

  private final Strike strike;
  private final long startNanos = System.nanoTime();

  Slowdown(Strike strike) {
    this.strike = strike;
  }

  /** It runs half the time. */
  void process() {
    LocalNode node = strike.machines().process(strike.victim());
    var stutter = new Loops();
    stutter.start(
        HALF_BEAT,
        () -> {
          node.pause();
          Loops.sleep(HALF_BEAT.multipliedBy(severity()));
          node.resume();
        });
    awaitSuccessor(() -> {});
    stutter.stop();
  }

  /** The delay is set again and again, since the weather may clear it. */
  void disk() {
    awaitSuccessor(() -> delaySyncs(SYNC_MICROS * severity()));
    delaySyncs(0);
  }

  private void awaitSuccessor(Runnable step) {
    if (strike.health().awaitSuccessor(strike.group(), strike.victim(), step)) {
      strike
          .logbook()
          .note(
              "Another led after %d ms of %s's slowness"
                  .formatted(elapsed().toMillis(), strike.victim().name()));
    }
  }

  private void delaySyncs(long micros) {
    try {
      strike.machines().set(strike.victim(), Shim.Setting.SYNC_DELAY_MICROS, micros);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int severity() {
    return elapsed().compareTo(MILD) < 0 ? 1 : WORSE_TIMES;
  }

  private Duration elapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}

package dev.unpick.cli.access;

import dev.unpick.client.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A person's token, which is renewed for as long as a command runs. Thread-safe. */
final class LastingToken implements Connection.Token {
  private static final long LEAST_PAUSE_MILLIS = 500;

  private final CountDownLatch closing = new CountDownLatch(1);
  private final Thread renewer;
  private volatile SavedLogin login;

  LastingToken(SavedLogin first) {
    login = first;
    renewer = Thread.ofVirtual().name("renewer").start(this::renewAtHalfLife);
  }

  @Override
  public String current() {
    return login.token();
  }

  /**
   * Waits for a renewal that is under way, since its answer has the only copy of the next secret.
   */
  @Override
  public void close() {
    closing.countDown();
    try {
      renewer.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void renewAtHalfLife() {
    try {
      while (!closing.await(pauseMillis(), TimeUnit.MILLISECONDS) && renew()) {}
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private long pauseMillis() {
    Duration left = Duration.between(Instant.now(), Instant.parse(login.expires()));
    return Math.max(LEAST_PAUSE_MILLIS, left.abs().toMillis() / 2);
  }

  /** Returns whether to go on. If not, the command ends when its token does. */
  private boolean renew() {
    try {
      Optional<SavedLogin> next = login.renewedIfStillSaved();
      login = next.orElse(login);
      return next.isPresent();
    } catch (RefusedException e) {
      return e.problem().retryable();
    } catch (IOException _) {
      return true;
    }
  }
}

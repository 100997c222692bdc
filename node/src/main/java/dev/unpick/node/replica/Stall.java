package dev.unpick.node.replica;

import dev.unpick.node.services.Fuel;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a replica's thread is stuck in a service's code, as in a deadlock, which no meter
 * can end. It counts its own looks and not time, so a pause of the whole process accuses nobody.
 */
final class Stall {
  private static final int LOOKS = 3;
  private static final Set<String> OWN_LOADERS = Set.of("app", "platform");

  private final Thread thread;
  private long lastProgress = -1;
  private int looks;
  private volatile @Nullable String problem;

  Stall(Thread thread) {
    this.thread = thread;
  }

  /** Null unless the thread is stuck. Any thread may ask. */
  @Nullable String problem() {
    return problem;
  }

  /** About once a second, with how many turns the thread has finished. */
  void look(long turns) {
    // One turn may run thousands of handlers.
    long progress = turns + Fuel.refillsOf(thread);
    Optional<StackTraceElement> inService =
        progress != lastProgress
            ? Optional.empty()
            : Arrays.stream(thread.getStackTrace()).filter(Stall::isServices).findFirst();
    lastProgress = progress;
    looks = inService.isPresent() ? looks + 1 : 0;
    problem = looks < LOOKS ? null : "It is stuck in " + inService.orElseThrow();
  }

  private static boolean isServices(StackTraceElement frame) {
    return frame.getClassLoaderName() != null && !OWN_LOADERS.contains(frame.getClassLoaderName());
  }
}

package dev.unpick.node.replica;

import dev.unpick.core.CodeInvocation;
import dev.unpick.node.services.Fuel;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a thread is stuck in a service's code, as in a deadlock, which no meter can end. It
 * counts its own looks and not time, so a pause of the whole process accuses nobody.
 */
final class StallDetector {
  private static final int LOOKS = 3;
  private static final Duration BUSY = Duration.ofSeconds(1);
  private static final String NODES_LOADER = "app";
  private static final Set<String> OWN_LOADERS = Set.of(NODES_LOADER, "platform");

  /** What a thread was running, and the line that it has not left. */
  record Culprit(CodeInvocation piece, String line) {}

  private final Supplier<@Nullable Thread> watched;
  private final int patience;
  private long lastProgress = -1;
  private long cpuNanosAtProgress;
  private int looks;
  private volatile @Nullable String problem;
  private volatile @Nullable Culprit culprit;

  /** It watches whichever thread is at work, if any is. */
  StallDetector(Supplier<@Nullable Thread> watched) {
    this(watched, LOOKS);
  }

  StallDetector(Supplier<@Nullable Thread> watched, int looks) {
    this.watched = watched;
    patience = looks;
  }

  /** Null unless the thread is stuck. Any thread may ask. */
  @Nullable String problem() {
    return problem;
  }

  /** Null also if it only waits for the engine or for a core. Any thread may ask. */
  @Nullable Culprit culprit() {
    return culprit;
  }

  /** About once a second, with how many turns the thread has finished. */
  void look(long turns) {
    Thread thread = Objects.requireNonNullElse(watched.get(), Thread.currentThread());
    // One turn may run thousands of handlers.
    long progress = turns + Fuel.refillsOf(thread);
    CodeInvocation piece = Fuel.pieceOf(thread);
    StackTraceElement[] stack =
        progress == lastProgress && !thread.equals(Thread.currentThread())
            ? thread.getStackTrace()
            : new StackTraceElement[0];
    Optional<StackTraceElement> line =
        Arrays.stream(stack).filter(StallDetector::isServices).findFirst();
    lastProgress = progress;
    looks = line.isPresent() ? looks + 1 : 0;
    cpuNanosAtProgress = looks == 1 ? cpuNanos(thread) : cpuNanosAtProgress;
    if (looks < patience) {
      problem = null;
      culprit = null;
      return;
    }
    if (culprit == null && piece != null && isItsOwnDoing(thread, stack)) {
      culprit = new Culprit(piece, line.orElseThrow().toString());
    }
    problem = "It is stuck in " + line.orElseThrow();
  }

  private boolean isItsOwnDoing(Thread thread, StackTraceElement[] stack) {
    return Arrays.stream(stack)
            .takeWhile(frame -> !isServices(frame))
            .noneMatch(frame -> NODES_LOADER.equals(frame.getClassLoaderName()))
        && (stack[0].isNativeMethod()
            || thread.getState() != Thread.State.RUNNABLE
            || cpuNanos(thread) - cpuNanosAtProgress >= BUSY.toNanos());
  }

  private static long cpuNanos(Thread thread) {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  private static boolean isServices(StackTraceElement frame) {
    return frame.getClassLoaderName() != null && !OWN_LOADERS.contains(frame.getClassLoaderName());
  }
}

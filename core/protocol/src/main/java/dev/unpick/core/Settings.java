package dev.unpick.core;

import dev.unpick.model.HeapShare;
import dev.unpick.model.api.ApprovalPolicy;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a host chooses for its machines.
 *
 * @param cluster a name unique to this cluster, which makes its effects' keys unique at a receiver
 * @param retention how long history stays repairable
 * @param cacheEntries how many decoded entries each cache keeps. The store has a cache of bytes
 *     below them, and decoded entries that outlive a young collection lengthen its pause.
 * @param sliceSteps the unit in which a repair's slices and jobs are sized, in actions
 * @param beforeHandler run before each piece of a service's code, so that a host that meters loops
 *     can reset its count
 * @param actionBytes the most that one action may add to a batch
 * @param largeTurn claims the host's room for a large action until the open batch is applied, and
 *     says whether it was free
 * @param overtime which live actions must wait for the next drain, since the host has waited long
 * @param watch hears of each piece of a service's code that is about to run. It throws an {@link
 *     IllegalArgumentException} for one that must not
 */
public record Settings(
    String cluster,
    Duration retention,
    int cacheEntries,
    int sliceSteps,
    Runnable beforeHandler,
    long actionBytes,
    BooleanSupplier largeTurn,
    Supplier<Overtime> overtime,
    Consumer<CodeInvocation> watch,
    ApprovalPolicy approvals) {
  /** How long corrections wait for results that could change them. Then a second may follow. */
  public static final long RESULT_PATIENCE_MICROS = 600_000_000;

  private static final long USUAL_HEAP_BYTES = 512 << 20;

  /** Less than the largest entry of the log, by what shares a batch with such an action. */
  private static final long MOST_ACTION_BYTES = 48 << 20;

  /** For a host with a node's usual heap. */
  public Settings(
      String cluster,
      Duration retention,
      int cacheEntries,
      int sliceSteps,
      Runnable beforeHandler) {
    this(
        cluster,
        retention,
        cacheEntries,
        sliceSteps,
        beforeHandler,
        actionBytesFor(USUAL_HEAP_BYTES),
        () -> true,
        () -> Overtime.NONE,
        _ -> {},
        ApprovalPolicy.NONE);
  }

  public Settings withOvertime(Supplier<Overtime> late) {
    return new Settings(
        cluster,
        retention,
        cacheEntries,
        sliceSteps,
        beforeHandler,
        actionBytes,
        largeTurn,
        late,
        watch,
        approvals);
  }

  public Settings withLargeTurn(BooleanSupplier turn) {
    return new Settings(
        cluster,
        retention,
        cacheEntries,
        sliceSteps,
        beforeHandler,
        actionBytes,
        turn,
        overtime,
        watch,
        approvals);
  }

  public Settings withWatch(Consumer<CodeInvocation> other) {
    return new Settings(
        cluster,
        retention,
        cacheEntries,
        sliceSteps,
        beforeHandler,
        actionBytes,
        largeTurn,
        overtime,
        other,
        approvals);
  }

  public Settings withApprovals(ApprovalPolicy policy) {
    return new Settings(
        cluster,
        retention,
        cacheEntries,
        sliceSteps,
        beforeHandler,
        actionBytes,
        largeTurn,
        overtime,
        watch,
        policy);
  }

  /** Call it before each piece of a service's code. */
  public void begin(CodeInvocation piece) {
    beforeHandler.run();
    watch.accept(piece);
  }

  public static long actionBytesFor(long heapBytes) {
    return Math.min(HeapShare.LARGEST_ACTION.of(heapBytes), MOST_ACTION_BYTES);
  }

  public static Settings defaults(String cluster) {
    return new Settings(cluster, Duration.ofDays(30), 2048, 32, () -> {});
  }
}

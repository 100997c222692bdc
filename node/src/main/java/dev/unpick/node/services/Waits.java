package dev.unpick.node.services;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that a service's code waits inside the JDK. Each such call is interrupted when
 * the thread's {@link Fuel} has no time left, and only such a call is: an interrupt that reached
 * the engine would close the store's files.
 */
public final class Waits {
  private static final List<String> OWNERS =
      List.of("java/util/concurrent/", "java/lang/Object", "java/lang/Thread", "java/lang/ref/");

  /** Waits that ignore interrupts, and their twins that do not. */
  private static final Map<String, String> TWINS =
      Map.of(
          "lock", "lockInterruptibly",
          "readLock", "readLockInterruptibly",
          "writeLock", "writeLockInterruptibly",
          "acquireUninterruptibly", "acquire",
          "awaitUninterruptibly", "await");

  private static final ScheduledThreadPoolExecutor ALARMS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("handler-alarm").daemon().factory());

  static {
    ALARMS.setRemoveOnCancelPolicy(true);
  }

  private Waits() {}

  /**
   * The name of the method to call under an alarm in this call's place, or null if it never waits.
   */
  static @Nullable String interruptibleFor(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    if (OWNERS.stream().noneMatch(owner::startsWith)) {
      return null;
    }
    if (owner.endsWith("/LockSupport")) {
      return name.startsWith("park") ? name : null;
    }
    String wanted = TWINS.getOrDefault(name, name);
    try {
      return Arrays.stream(Class.forName(owner.replace('/', '.'), false, null).getMethods())
              .filter(method -> method.getName().equals(wanted))
              .filter(
                  method ->
                      List.of(method.getExceptionTypes()).contains(InterruptedException.class))
              .map(
                  method ->
                      MethodType.methodType(method.getReturnType(), method.getParameterTypes()))
              .anyMatch(type -> call.type().equalsString(type.descriptorString()))
          ? wanted
          : null;
    } catch (ClassNotFoundException _) {
      return null;
    }
  }

  /** Links a rewritten call. */
  public static CallSite bootstrap(
      MethodHandles.Lookup caller, String name, MethodType type, MethodHandle wait)
      throws ReflectiveOperationException {
    MethodHandle call =
        MethodHandles.lookup()
            .findStatic(
                Waits.class,
                "call",
                MethodType.methodType(Object.class, MethodHandle.class, Object[].class));
    return new ConstantCallSite(
        call.bindTo(wait).asCollector(Object[].class, type.parameterCount()).asType(type));
  }

  /** Rewritten code reaches this through {@link #bootstrap}. */
  static @Nullable Object call(MethodHandle wait, Object[] arguments) throws Throwable {
    Alarm alarm = Alarm.set();
    try {
      return wait.invokeWithArguments(arguments);
    } finally {
      alarm.clear();
    }
  }

  /** For a stand-in that goes on to ask again, without waiting, for the outcome. */
  static void awaitQuietly(Callable<?> wait) {
    Alarm alarm = Alarm.set();
    try {
      wait.call();
    } catch (Exception _) {
      // The caller's second call throws it in its usual form.
    } finally {
      alarm.clear();
    }
  }

  /**
   * It counts the looks at which the thread was waiting, and not time. Otherwise a pause of the
   * process would fail a handler that was only taking a free lock.
   */
  private static final class Alarm {
    private static final long LOOK_NANOS = 20_000_000;

    private final long allowedNanos = Fuel.waitingNanosLeft();
    private final Thread thread = Thread.currentThread();
    private final long startNanos = System.nanoTime();
    private @Nullable ScheduledFuture<?> timer;
    private long waitedNanos;
    private boolean rang;
    private boolean cleared;

    static Alarm set() {
      var alarm = new Alarm();
      alarm.timer =
          ALARMS.scheduleWithFixedDelay(alarm::look, LOOK_NANOS, LOOK_NANOS, TimeUnit.NANOSECONDS);
      return alarm;
    }

    private synchronized void look() {
      if (cleared || thread.getState() == Thread.State.RUNNABLE) {
        return;
      }
      waitedNanos += LOOK_NANOS;
      if (waitedNanos >= allowedNanos) {
        rang = true;
        thread.interrupt();
      }
    }

    synchronized void clear() {
      cleared = true;
      if (timer != null) {
        timer.cancel(false);
      }
      if (rang) {
        var _ = Thread.interrupted();
      }
      Fuel.spendWaiting(Math.min(System.nanoTime() - startNanos, waitedNanos + LOOK_NANOS));
    }
  }
}

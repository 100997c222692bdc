package dev.unpick.replication.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that reads a node's links and runs their timers. It is a bare selector, since a
 * node wakes for each message with cold caches, and pays for every layer that it passes through.
 */
final class EventLoop {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
  private static final int READ_BYTES = 256 << 10;
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

  private record Timer(long dueNanos, Runnable task) {}

  final Buffers buffers = new Buffers();

  private final long originNanos = System.nanoTime();
  private final Selector selector = Selector.open();
  private final Thread thread = Thread.ofPlatform().name("links").daemon().unstarted(this::run);
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(READ_BYTES);

  private volatile boolean stopped;

  EventLoop() throws IOException {}

  void start() {
    thread.start();
  }

  /** Any thread may. The task runs later, unless the loop has stopped and this returns false. */
  boolean execute(Runnable task) {
    if (stopped) {
      return false;
    }
    tasks.add(task);
    wake();
    return true;
  }

  /** Any thread may. */
  void schedule(long delayMillis, Runnable task) {
    var timer = new Timer(elapsedNanos() + delayMillis * MILLISECOND, task);
    if (isCurrent()) {
      timers.add(timer);
    } else {
      execute(() -> timers.add(timer));
    }
  }

  /** Has the loop take up a change of what a key waits for. */
  void wake() {
    if (!isCurrent()) {
      selector.wakeup();
    }
  }

  /** The task runs whenever the channel is ready. */
  SelectionKey register(SelectableChannel channel, int operations, Runnable task)
      throws IOException {
    return channel.configureBlocking(false).register(selector, operations, task);
  }

  /** An empty buffer, for the loop's thread until its task returns. */
  ByteBuffer scratch() {
    return scratch.clear();
  }

  /** Runs a last task, closes every channel, and returns when that is done. */
  void stop(Runnable last) {
    execute(
        () -> {
          stopped = true;
          last.run();
        });
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isCurrent() {
    return Thread.currentThread().equals(thread);
  }

  private long elapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  private void run() {
    try (selector) {
      while (!stopped) {
        Timer next = timers.peek();
        long waitNanos = next == null ? Long.MAX_VALUE : next.dueNanos() - elapsedNanos();
        if (waitNanos > 0 && tasks.isEmpty()) {
          selector.select(EventLoop::runAttached, Math.ceilDiv(waitNanos, MILLISECOND));
        } else {
          // What has arrived goes first, so that no timer takes a peer for silent after a pause.
          selector.selectNow(EventLoop::runAttached);
          runDue();
        }
      }
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runDue() {
    for (int left = tasks.size(); left > 0; left--) {
      guard(tasks.remove());
    }
    long now = elapsedNanos();
    for (Timer next; !stopped && (next = timers.peek()) != null && next.dueNanos() <= now; ) {
      guard(timers.remove().task());
    }
  }

  private static void runAttached(SelectionKey key) {
    guard((Runnable) key.attachment());
  }

  private static void guard(Runnable task) {
    try {
      Cork.around(task);
    } catch (RuntimeException e) {
      LOG.error("A task of the links failed", e);
    }
  }
}

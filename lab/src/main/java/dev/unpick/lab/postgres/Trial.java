package dev.unpick.lab.postgres;

import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Hashes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Sends requests at one rate on a fixed schedule. Latency runs from when each was due. All requests
 * for one row go through one session, as they go through one partition in Unpick, so no transaction
 * ever waits for another's row lock.
 */
final class Trial {
  /** Backends plan their statements, and pages get their first full image in the log. */
  private static final Duration WARM_UP = Duration.ofSeconds(1);

  private static final int MAX_BATCH = 500;

  /** A session this far behind has lost the trial, which then ends early. */
  private static final int MAX_QUEUED = 16_384;

  private static final long TICK_NANOS = 1_000_000;

  /**
   * @param p99Ms infinite if PostgreSQL fell hopelessly behind
   */
  record Result(double p99Ms, List<Served> sessions) {}

  /**
   * What one session did.
   *
   * @param added to the sum of all counters
   */
  record Served(Histogram micros, long writes, long added) {}

  private record Due(long nanos, Request request) {}

  private final List<Session> sessions;
  private final List<BlockingQueue<Due>> queues;
  private final long startNanos = System.nanoTime();
  private volatile boolean sending = true;

  Trial(List<Session> sessions) {
    this.sessions = sessions;
    this.queues =
        Stream.<BlockingQueue<Due>>generate(() -> new ArrayBlockingQueue<>(MAX_QUEUED))
            .limit(sessions.size())
            .toList();
  }

  Result run(long rate, Duration length, Firm.Size size)
      throws InterruptedException, ExecutionException {
    var served = new ArrayList<Future<Served>>();
    boolean keptUp;
    try (var threads = Executors.newFixedThreadPool(sessions.size())) {
      for (int index = 0; index < sessions.size(); index++) {
        Session session = sessions.get(index);
        BlockingQueue<Due> queue = queues.get(index);
        served.add(threads.submit(() -> serve(session, queue)));
      }
      try {
        keptUp = send(rate, WARM_UP.plus(length), size);
      } finally {
        sending = false;
      }
    }
    var micros = new Histogram(2);
    var results = new ArrayList<Served>();
    for (Future<Served> session : served) {
      results.add(session.get());
      micros.add(results.getLast().micros());
    }
    double p99Ms = keptUp ? micros.getValueAtPercentile(99) / 1e3 : Double.POSITIVE_INFINITY;
    return new Result(p99Ms, results);
  }

  private boolean send(long rate, Duration length, Firm.Size size) {
    var random = new SplittableRandom();
    long count = rate * length.toMillis() / 1000;
    for (long number = 0; number < count; number++) {
      long due = startNanos + (long) (number * 1e9 / rate);
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(TICK_NANOS);
      }
      Request request = Request.draw(size, "live." + Long.toString(number, 36), random);
      int session = Math.floorMod(Hashes.of(0, request.key()), queues.size());
      if (!queues.get(session).offer(new Due(due, request))) {
        queues.forEach(BlockingQueue::clear);
        return false;
      }
    }
    return true;
  }

  private Served serve(Session session, BlockingQueue<Due> queue)
      throws InterruptedException, SQLException {
    var micros = new Histogram(2);
    var batch = new ArrayList<Due>();
    long writes = 0;
    long added = 0;
    while (sending || !queue.isEmpty()) {
      Due first = queue.poll(10 * TICK_NANOS, TimeUnit.NANOSECONDS);
      if (first == null) {
        continue;
      }
      batch.clear();
      batch.add(first);
      queue.drainTo(batch, MAX_BATCH - 1);
      if (!session.perform(batch.stream().map(Due::request).toList()).isEmpty()) {
        throw new IllegalStateException("PostgreSQL rejected a request that was valid");
      }
      long now = System.nanoTime();
      for (Due due : batch) {
        added += due.request().added();
        if (due.nanos() - startNanos >= WARM_UP.toNanos()) {
          micros.recordValue((now - due.nanos()) / 1000);
        }
      }
      writes += batch.size();
    }
    return new Served(micros, writes, added);
  }
}

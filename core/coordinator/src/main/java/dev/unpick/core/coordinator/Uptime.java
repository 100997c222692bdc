package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The time for which the cluster has run, by which history ages. A clock is steady within a term,
 * but may be anything at its start, and a wrong one cannot be told from a long outage. So neither
 * counts: expiry lags behind the clock by each such jump, until the history before it has gone.
 */
final class Uptime {
  /** A shorter gap between terms counts, so that restarts and elections do not slow expiry. */
  private static final long JUMP_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final long SAVE_MICROS = TimeUnit.MINUTES.toMicros(1);

  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  private static final class Log {
    /** The last reading of the clock, or 0 if there has been none. */
    long clockMicros;

    long uptimeMicros;

    /** The sum of the jumps in each hour of uptime, by its end. Backward ones are negative. */
    TreeMap<Long, Long> jumps = new TreeMap<>();

    void runTo(long clock) {
      uptimeMicros += clock - clockMicros;
      clockMicros = clock;
    }

    void resumeAt(long clock) {
      if (Math.abs(clock - clockMicros) > JUMP_MICROS) {
        long hourEnd = (Math.floorDiv(uptimeMicros, JUMP_MICROS) + 1) * JUMP_MICROS;
        jumps.merge(hourEnd, clock - clockMicros, Long::sum);
        clockMicros = clock;
      }
    }

    /** A jump back cancels the jumps before it, but is no credit against later ones. */
    long lagMicros() {
      long lag = 0;
      for (long jump : jumps.values()) {
        lag = Math.max(0, lag + jump);
      }
      return lag;
    }
  }

  private final Register<Log> stored;
  private final long termStart;
  private boolean resumed;

  Uptime(Staging staging, long termStart) {
    stored = staging.register(Spaces.META, Tables.Meta.UPTIME, Codec.json(Log.class), new Log());
    this.termStart = termStart;
  }

  /**
   * The clock value before which history has lasted for the period of retention.
   *
   * @param horizon 0 if nothing has expired yet
   * @param firstClock of the cluster's first action, or the greatest long if there has been none
   */
  long dueBefore(long now, long retentionMicros, long horizon, long firstClock) {
    Log log = stored.get();
    long savedAt = log.clockMicros;
    if (!resumed) {
      resumed = true;
      resume(log, retentionMicros, horizon, firstClock);
    }
    if (Math.abs(now - savedAt) >= SAVE_MICROS) {
      log.runTo(now);
      log.jumps.headMap(log.uptimeMicros - retentionMicros).clear();
      stored.set(log);
    }
    return now - retentionMicros - log.lagMicros();
  }

  /** Releases up to 0.2.0 keep no log, so the history that they left says how far they ran. */
  private void resume(Log log, long retentionMicros, long horizon, long firstClock) {
    long latestDue = termStart - retentionMicros;
    if (log.clockMicros == 0) {
      log.clockMicros = Math.min(latestDue, Math.max(horizon, firstClock)) + retentionMicros;
    }
    log.resumeAt(termStart);
  }
}

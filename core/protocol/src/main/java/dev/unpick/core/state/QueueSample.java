package dev.unpick.core.state;

import dev.unpick.model.Position;
import dev.unpick.model.api.Query;
import dev.unpick.model.view.Backlogs;
import java.util.concurrent.TimeUnit;

/** Gathers how many items wait, and for how long those that were looked at have. */
public final class QueueSample {
  private final long now;
  private long count;
  private long since;
  private long firstRepair;

  public QueueSample(long now) {
    this.now = now;
    since = now;
  }

  public void count(long items) {
    count += items;
  }

  /** Returns whether that is the longest wait so far. */
  public boolean since(long micros) {
    boolean longest = micros < since;
    since = Math.min(since, micros);
    return longest;
  }

  /** What a repair made is younger than its action. Only the coordinator knows by how much. */
  public void madeBy(long repair, Position action) {
    if (repair == 0) {
      since(action.clock());
    } else if (firstRepair == 0 || repair < firstRepair) {
      firstRepair = repair;
    }
  }

  public Query.Waiting result() {
    return new Query.Waiting(
        Math.min(count, Backlogs.MOST_COUNTED),
        TimeUnit.MICROSECONDS.toSeconds(now - since),
        firstRepair);
  }
}

package dev.unpick.core.machine;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StoredQueue;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;

/** The verdicts that a partition asks the coordinator for, until that has put them in a repair. */
final class FollowUps {
  private static final int PER_REPORT = 2000;

  /** While a repair is applied, reports are many. */
  private static final int PER_BUSY_REPORT = 64;

  private static final int BYTES_PER_BUSY_REPORT = 32 << 10;

  private final StoredQueue<Ruling.Verdict> verdicts;

  FollowUps(Staging staging) {
    verdicts =
        new StoredQueue<>(
            staging,
            Spaces.META,
            Tables.Meta.FOLLOW_UPS,
            Tables.Meta.FOLLOW_UPS_TAKEN,
            Tables.Meta.FOLLOW_UPS_MADE,
            HistoryCodec.VERDICT);
  }

  void add(Ruling.Verdict verdict) {
    verdicts.add(verdict);
  }

  /** The number of the first that is left. */
  long first() {
    return verdicts.first();
  }

  long size() {
    return verdicts.end() - verdicts.first();
  }

  boolean isEmpty() {
    return verdicts.isEmpty();
  }

  void dropBefore(long number) {
    while (verdicts.first() < number) {
      verdicts.removeFirst();
    }
  }

  /** The first few, for a report. */
  List<Ruling.Verdict> page(boolean isApplying) {
    var page = new ArrayList<Ruling.Verdict>();
    Quota room =
        isApplying ? new Quota(PER_BUSY_REPORT, BYTES_PER_BUSY_REPORT) : Quota.page(PER_REPORT);
    for (long next = verdicts.first(); next < verdicts.end() && !room.isSpent(); next++) {
      page.add(verdicts.get(next));
      room.spend(page.getLast().chars());
    }
    return page;
  }
}

package dev.unpick.core.machine;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The verdicts that a partition asks the coordinator for, until that has put them in a repair. */
final class FollowUps {
  private static final int PER_REPORT = 2000;

  /** While a repair is applied, reports are many. */
  private static final int PER_BUSY_REPORT = 64;

  private static final int BYTES_PER_BUSY_REPORT = 32 << 10;

  private final StateTable<Long, Ruling.Verdict> verdicts;
  private final Register<Long> made;
  private final Register<Long> taken;

  FollowUps(Staging staging) {
    verdicts =
        staging.table(
            Spaces.META,
            Tables.Meta.FOLLOW_UPS,
            number -> Keys.of(number.longValue()),
            HistoryCodec.VERDICT);
    made = staging.register(Spaces.META, Tables.Meta.FOLLOW_UPS_MADE, Codec.NUMBER, 0L);
    taken = staging.register(Spaces.META, Tables.Meta.FOLLOW_UPS_TAKEN, Codec.NUMBER, 0L);
  }

  void add(Ruling.Verdict verdict) {
    verdicts.put(made.get(), verdict);
    made.set(made.get() + 1);
  }

  /** The number of the first that is left. */
  long first() {
    return taken.get();
  }

  boolean isEmpty() {
    return taken.get() >= made.get();
  }

  void dropBefore(long number) {
    while (taken.get() < number) {
      verdicts.put(taken.get(), null);
      taken.set(taken.get() + 1);
    }
  }

  /** The first few, for a report. */
  List<Ruling.Verdict> page(boolean isApplying) {
    var page = new ArrayList<Ruling.Verdict>();
    Quota room =
        isApplying ? new Quota(PER_BUSY_REPORT, BYTES_PER_BUSY_REPORT) : Quota.page(PER_REPORT);
    for (long next = taken.get(); next < made.get() && !room.isSpent(); next++) {
      page.add(Objects.requireNonNull(verdicts.get(next)));
      room.spend(page.getLast().chars());
    }
    return page;
  }
}

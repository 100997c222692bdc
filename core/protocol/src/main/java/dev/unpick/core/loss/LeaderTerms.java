package dev.unpick.core.loss;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's leaders so far, and how much of each one's work is in this history. */
public final class LeaderTerms {
  /** Stands for the time before the first leader. */
  private static final long NOBODY = Stamp.NONE.tenure();

  /**
   * How far a group's numbers had got when a leader took over: the coordinator's epochs and
   * repairs, or a partition's clock.
   *
   * @param clock the leader before did nothing up to here that the log lacks
   * @param sharedClock nor did any leader that had replaced it unnoticed
   */
  public record Issued(long lastEpoch, long lastRepair, long clock, long sharedClock) {
    public Issued(long lastEpoch, long lastRepair, long clock) {
      this(lastEpoch, lastRepair, clock, clock);
    }
  }

  /** Earlier formats have no clock, and do not name the leader before. */
  private record End(long batch, Issued issued, long previous) {
    static final End UNKNOWN = new End(-1, new Issued(0, 0, 0), NOBODY);

    static final Codec<End> CODEC = new Codec<>(End::write, End::read);

    private static void write(Encoder out, End end) {
      out.number(end.batch).number(end.issued.lastEpoch).number(end.issued.lastRepair);
      out.number(end.issued.clock).signed(end.previous).number(end.issued.sharedClock);
    }

    private static End read(Decoder in) {
      long batch = in.number();
      long lastEpoch = in.number();
      long lastRepair = in.hasMore() ? in.number() : 0;
      long clock = in.hasMore() ? in.number() : 0;
      long previous = in.hasMore() ? in.signed() : NOBODY;
      long sharedClock = in.hasMore() ? in.number() : clock;
      return new End(batch, new Issued(lastEpoch, lastRepair, clock, sharedClock), previous);
    }
  }

  private record Leader(long tenure, @Nullable Long previous) {
    static final Codec<Leader> CODEC =
        new Codec<>(
            (out, it) -> out.signed(it.tenure).signed(Objects.requireNonNull(it.previous)),
            in -> new Leader(in.signed(), in.hasMore() ? in.signed() : null));
  }

  private final Staging staging;
  private final StateTable<Long, End> ended;
  private final Register<Leader> latest;
  private final Leader predecessor;
  private final long own;
  private boolean stamped;

  public LeaderTerms(Staging staging, int space, long term, Issued issued, long now) {
    this.staging = staging;
    ended =
        staging.table(space, Tables.Terms.ENDED, tenure -> Keys.of(tenure.longValue()), End.CODEC);
    latest = staging.register(space, Tables.Terms.LATEST, Leader.CODEC, new Leader(NOBODY, null));
    predecessor = latest.get();
    long previous = Objects.requireNonNullElse(predecessor.previous, NOBODY);
    ended.putLazily(
        predecessor.tenure,
        new End(ValueFormat.lastLeadersBatch(staging.store()), issued, previous));
    own = Hashes.of(Hashes.of(0, term), now);
    latest.setLazily(new Leader(own, predecessor.tenure));
  }

  /** The first one causes a batch, so that the next leader knows of this one. */
  public Stamp stamp(long mark) {
    if (!stamped) {
      stamped = true;
      latest.set(latest.get());
    }
    return new Stamp(own, staging.reliedBatch(), mark);
  }

  /** Tells this leader from all others. */
  public long own() {
    return own;
  }

  public boolean includes(Stamp stamp) {
    return stamp.tenure() == own || stamp.batch() <= endOf(stamp.tenure()).batch;
  }

  /** Some of the latest leaders before this one, each with its last batch. */
  List<Stamp> earlier(int most) {
    return ancestors()
        .limit(most)
        .map(tenure -> new Stamp(tenure, endOf(tenure).batch, 0))
        .toList();
  }

  private Stream<Long> ancestors() {
    return Stream.iterate(
        predecessor.tenure, tenure -> tenure != NOBODY, tenure -> endOf(tenure).previous);
  }

  /** Whether the leader before ran a release that sent calls without a stamp. */
  public boolean followsUnstamped() {
    return predecessor.previous == null && endOf(predecessor.tenure).batch > 0;
  }

  /** What is lost if the log was longer than this leader found it. */
  public HistoryLost lostBefore(long now) {
    return lostAfter(endOf(predecessor.tenure), false, now);
  }

  /** The same if its end may never have been committed, and another leader have gone on instead. */
  public HistoryLost lostInResume(long now) {
    return lostAfter(endOf(predecessor.tenure), true, now);
  }

  /**
   * What is lost if a stamp is. Its whole leader may be, and then the histories parted at the last
   * election that does not come after it.
   */
  public HistoryLost lostWith(Stamp stamp) {
    End parting = ended.get(stamp.tenure());
    if (parting != null) {
      return lostAfter(parting, false, stamp.mark());
    }
    // What the replaced leader did alone is in no other history. It begins after the batch that had
    // the last committed ceiling, which was sealed up to a lease below that.
    HistoryLost lost = lostAfter(partingBefore(stamp), true, stamp.mark());
    long shared =
        Math.max(Math.min(1, lost.afterClock()), lost.afterClock() - Clock.LEASE_MICROS - 1);
    return lost.since(shared);
  }

  /** Up to which batch a leader may have gone on alone, beside a stamp's. Or else 0. */
  public long lastStrayBatch(Stamp stamp) {
    return ended.get(stamp.tenure()) == null ? partingBefore(stamp).batch : 0;
  }

  private End partingBefore(Stamp stamp) {
    return ancestors()
        .map(this::endOf)
        .filter(end -> end.batch < stamp.batch() && end.issued.sharedClock <= stamp.mark())
        .findFirst()
        .orElse(endOf(NOBODY));
  }

  private HistoryLost lostAfter(End end, boolean byAnother, long untilClock) {
    // Leaders are on record from the same release on as copies of postings.
    boolean unrecorded = end.batch > 0 && end.equals(endOf(NOBODY));
    long afterClock = byAnother ? end.issued.sharedClock : end.issued.clock;
    return new HistoryLost(afterClock, untilClock, end.batch == 0, unrecorded);
  }

  /** The epochs and repairs up to these are the same here as in the history of a stamp. */
  public Issued shared(Stamp stamp) {
    return endOf(stamp.tenure()).issued;
  }

  /** All that is left of a lost stamp's history has been taken over. */
  public void adopt(Stamp stamp) {
    if (!includes(stamp)) {
      End end = endOf(stamp.tenure());
      ended.put(stamp.tenure(), new End(stamp.batch(), end.issued, end.previous));
    }
  }

  private End endOf(long tenure) {
    return Objects.requireNonNullElse(ended.get(tenure), End.UNKNOWN);
  }
}

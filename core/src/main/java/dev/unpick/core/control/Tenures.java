package dev.unpick.core.control;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.util.Objects;

/** A group's leaders so far, and how much of each one's work is in this history. */
public final class Tenures {
  /** How far the coordinator's numbers have got. A partition has none. */
  public record Issued(long lastEpoch, long lastRepair) {
    public static final Issued NONE = new Issued(0, 0);
  }

  private record End(long batch, Issued issued) {
    static final End UNKNOWN = new End(-1, Issued.NONE);
  }

  private final Staging staging;
  private final Shelf<Long, End> ended;
  private final Register<Long> latest;
  private final long own;
  private boolean stamped;

  public Tenures(Staging staging, int space, long term, Issued issued, long now) {
    this.staging = staging;
    ended =
        staging.shelf(
            space,
            '<',
            tenure -> Keys.of(tenure.longValue()),
            new Codec<>(
                (out, end) ->
                    out.number(end.batch)
                        .number(end.issued.lastEpoch)
                        .number(end.issued.lastRepair),
                in ->
                    new End(in.number(), new Issued(in.number(), in.hasMore() ? in.number() : 0))));
    latest =
        staging.register(
            space, '>', new Codec<>(Encoder::signed, Decoder::signed), Stamp.NONE.tenure());
    ended.putLazily(latest.get(), new End(staging.store().lastBatch(), issued));
    own = Hashes.of(Hashes.of(0, term), now);
    latest.setLazily(own);
  }

  /** The first one causes a batch, so that the next leader knows of this one. */
  public Stamp stamp(long mark) {
    if (!stamped) {
      stamped = true;
      latest.set(own);
    }
    return new Stamp(own, staging.coveringBatch(), mark);
  }

  public long own() {
    return own;
  }

  public boolean includes(Stamp stamp) {
    return stamp.tenure() == own || stamp.batch() <= endOf(stamp).batch;
  }

  /** The epochs and repairs up to these are the same here as in the history of a stamp. */
  public Issued shared(Stamp stamp) {
    return endOf(stamp).issued;
  }

  /** All that is left of a lost stamp's history has been taken over. */
  public void adopt(Stamp stamp) {
    if (!includes(stamp)) {
      ended.put(stamp.tenure(), new End(stamp.batch(), shared(stamp)));
    }
  }

  private End endOf(Stamp stamp) {
    return Objects.requireNonNullElse(ended.get(stamp.tenure()), End.UNKNOWN);
  }
}

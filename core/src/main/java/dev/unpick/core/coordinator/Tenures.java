package dev.unpick.core.coordinator;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import java.util.Objects;

/** The coordinator's leaders so far, and how much of each one's work is in this history. */
final class Tenures {
  private record End(long batch, long lastEpoch) {
    static final End UNKNOWN = new End(-1, 0);
  }

  private final Staging staging;
  private final Shelf<Long, End> ended;
  private final long own;

  Tenures(Staging staging, long term, long lastEpoch, long now) {
    this.staging = staging;
    ended =
        staging.shelf(
            Spaces.CONTROL,
            '<',
            tenure -> Keys.of(tenure.longValue()),
            new Codec<>(
                (out, end) -> out.number(end.batch).number(end.lastEpoch),
                in -> new End(in.number(), in.number())));
    Register<Long> latest =
        staging.register(
            Spaces.CONTROL,
            '>',
            new Codec<>(Encoder::signed, Decoder::signed),
            Stamp.NONE.tenure());
    ended.put(latest.get(), new End(staging.store().lastBatch(), lastEpoch));
    own = Hashes.of(Hashes.of(0, term), now);
    latest.set(own);
  }

  Stamp stamp(long lastRepair) {
    return new Stamp(own, staging.coveringBatch(), lastRepair);
  }

  boolean includes(Stamp stamp) {
    return stamp.tenure() == own || stamp.batch() <= endOf(stamp).batch;
  }

  /** The epochs up to this are the same here as in the history of a stamp. */
  long sharedEpochs(Stamp stamp) {
    return endOf(stamp).lastEpoch;
  }

  /** All that is left of a lost stamp's history has been taken over. */
  void adopt(Stamp stamp) {
    if (!includes(stamp)) {
      ended.put(stamp.tenure(), new End(stamp.batch(), sharedEpochs(stamp)));
    }
  }

  private End endOf(Stamp stamp) {
    return Objects.requireNonNullElse(ended.get(stamp.tenure()), End.UNKNOWN);
  }
}

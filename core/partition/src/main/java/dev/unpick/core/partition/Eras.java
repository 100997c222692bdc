package dev.unpick.core.partition;

import dev.unpick.core.control.Lineage;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Era;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a partition has heard of the orders to erase, and so the {@link Era} of each new request.
 * See journal/erasure-eras.md.
 */
public final class Eras {
  /** After a pause or a cut, what arrives first may have been sent before an order. */
  private static final long STALE_NEWS_MICROS = 2_000_000;

  private final UnnamedErasures unnamed;
  private final BooleanSupplier mayHaveLostOrders;
  private final Register<Long> taken;
  private final Register<Long> witnessed;
  private long directedAt;
  private long inTouchFrom;

  Eras(Staging staging, UnnamedErasures unnamed, BooleanSupplier mayHaveLostOrders) {
    this.unnamed = unnamed;
    this.mayHaveLostOrders = mayHaveLostOrders;
    taken = staging.register(Spaces.META, Tables.Meta.ERASURES_TAKEN, Codec.NUMBER, 0L);
    witnessed = staging.register(Spaces.META, Tables.Meta.ERASURES_HEARD, Codec.NUMBER, 0L);
  }

  void take(long stamp) {
    taken.set(stamp);
  }

  /** The stamp of the last order that it was shown, or 0. */
  public long taken() {
    return taken.get();
  }

  /** The latest stamp that it has heard of, whoever the order was for. */
  public long witnessed() {
    return witnessed.get();
  }

  /** Call it only once the coordinator has seen the last, in case it has lost that one. */
  public void witness(Lineage.Mandate mandate) {
    // A mandate that answers a report from before a loss may leave out an order for this partition.
    if (mandate.lastErasure() > witnessed.get() && mandate.erasureAfter() == taken.get()) {
      witnessed.set(mandate.lastErasure());
    }
  }

  /** The coordinator has spoken, and has no order for this partition that it lacks. */
  public void directed(long now) {
    if (directedAt != 0 && Math.abs(now - directedAt) > Lineage.IN_TOUCH_MICROS) {
      inTouchFrom = now + STALE_NEWS_MICROS;
    }
    directedAt = now;
  }

  /** The era of a request that runs here now. {@link ErasedKeys#placed} completes it. */
  public Era current() {
    return Era.after(heard());
  }

  Era of(Action request, boolean reusesKey) {
    return new Era(
        heard(), isInTouch(request.wallMicros()) ? 0 : request.position().clock(), reusesKey);
  }

  /**
   * The era of a database's transaction that is recorded now. It is before each order that still
   * waits for the database. One that is read again keeps its first era.
   */
  public Era ofTransaction(Sync.Entry entry, Stream<String> sent, long now) {
    List<Long> pending = unnamed.concerning(sent);
    if (entry.heard() != null && entry.heard() <= heard()) {
      return new Era(entry.heard(), 0, false, pending);
    }
    return new Era(heard(), isInTouch(now) ? 0 : Math.min(entry.micros(), now), false, pending);
  }

  /** The stamp of the last order, or null if a later one may have been given unheard. */
  public @Nullable Long heardOfAll(long now) {
    return isInTouch(now) ? heard() : null;
  }

  private boolean isInTouch(long now) {
    return Math.abs(now - directedAt) <= Lineage.IN_TOUCH_MICROS && now >= inTouchFrom;
  }

  private long heard() {
    return Math.max(Era.FIRST.heard(), Math.max(taken.get(), witnessed.get()));
  }

  /**
   * An order that has not arrived here holds up only an erased key's new requests, unless this
   * partition may have carried it out in a history that it has lost.
   */
  public boolean awaitsOrderOf(Era era) {
    return era.heard() > heard() && (era.reusesKey() || mayHaveLostOrders.getAsBoolean());
  }
}

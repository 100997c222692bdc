package dev.unpick.core.coordinator;

import dev.unpick.core.control.Purges;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.ErasureCommand.Ending;
import dev.unpick.model.api.ErasureCommand.Order;
import dev.unpick.model.api.ErasureCommand.Witness;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each erasure from deleted keys to {@code gone}. It has the replicas rewrite their files,
 * and goes on only on their word, and then on the backup's.
 */
final class ErasureEndings {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  /** By an order's stamp. An order has none until every group has deleted its keys. */
  private final StateTable<Long, Ending> endings;

  private final Register<Long> purges;

  /** The pages before this place may have the keys that the last purge was for. */
  private final Register<Long> purgedPages;

  private LongSupplier nextPlace = () -> 0;

  /** This leader's last. */
  private @Nullable Witness word;

  private long beatHour;

  ErasureEndings(Staging staging) {
    endings =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.ERASURE_ENDINGS,
            stamp -> Keys.of(stamp.longValue()),
            Codec.json(Ending.class));
    purges = staging.register(Spaces.META, Tables.Meta.PURGES, Codec.NUMBER, 0L);
    purgedPages = staging.register(Spaces.CONTROL, Tables.Control.PURGED_PAGES, Codec.NUMBER, 0L);
  }

  /** See {@link UncopiedPages#nextPlace}. */
  void placePagesWith(LongSupplier next) {
    nextPlace = next;
  }

  long purgedPages() {
    return purgedPages.get();
  }

  @Nullable Ending of(Order order) {
    return endings.get(order.stamp());
  }

  boolean isGone(Order order) {
    Ending ending = of(order);
    return ending != null && ending.goneMicros() != 0;
  }

  @Nullable Witness lastWord() {
    return word;
  }

  long purges() {
    return purges.get();
  }

  /** Whether a restore may still go back before an order, and so need its keys. */
  boolean mayBeRepeated(Order order) {
    return order.backupMicros() != 0
        && (word == null || word.backupFrom() < order.stamp() + HOUR_MICROS);
  }

  /** Takes the word for the orders that are not gone. */
  void take(Witness latest, List<Order> open, long now) {
    word = latest;
    boolean isPurgeDue = false;
    for (Order order : open) {
      Ending ending = of(order);
      if (ending == null
          && order.retiredMicros() != null
          && latest.cleared().contains(order.stamp())) {
        ending = new Ending(order.stamp(), Purges.roundOf(Purges.next(purges.get(), now)), 0, 0);
      } else if (ending != null
          && ending.purgedTime() == 0
          && latest.purgedRound() >= ending.round()) {
        ending = new Ending(order.stamp(), ending.round(), latest.time(), 0);
      }
      if (ending == null) {
        continue;
      }
      if (ending.purgedTime() != 0 && latest.backupFrom() > ending.purgedTime()) {
        ending = new Ending(order.stamp(), ending.round(), ending.purgedTime(), now);
      }
      if (!ending.equals(of(order))) {
        endings.put(order.stamp(), ending);
      }
      // A node that was away may have missed the round's hours, which an idle group needs.
      isPurgeDue |=
          ending.round() > Purges.roundOf(purges.get())
              || (ending.purgedTime() == 0
                  && latest.silent().isEmpty()
                  && Purges.hasEnded(purges.get()));
    }
    if (isPurgeDue && Math.abs(now - Purges.roundOf(purges.get()) * HOUR_MICROS) >= DAY_MICROS) {
      purges.set(Purges.next(purges.get(), now));
      purgedPages.set(nextPlace.getAsLong());
    }
  }

  /** Counts the hours of a round in which the cluster runs. */
  void tick(long now) {
    if (beatHour != 0 && now / HOUR_MICROS != beatHour && !Purges.hasEnded(purges.get())) {
      purges.set(purges.get() + 1);
    }
    beatHour = now / HOUR_MICROS;
  }
}

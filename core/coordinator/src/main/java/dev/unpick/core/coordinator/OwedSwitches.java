package dev.unpick.core.coordinator;

import dev.unpick.core.control.Outage;
import dev.unpick.core.flow.Reach;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sealed rounds that have been cleared, and the partitions that have yet to switch their parts.
 * They are stored: once one has switched, no fault may lift the seal of another that has not. A
 * round is kept after that for as long as partitions guard its reach.
 */
final class OwedSwitches {
  private static final Codec<List<Owed>> CODEC =
      new Codec<>((out, all) -> out.list(all, Owed::write), in -> in.list(Owed::read));

  private final Register<List<Owed>> stored;

  private record Owed(long epoch, List<Integer> partitions, Outage round) {
    static void write(Encoder out, Owed it) {
      Outage.CODEC
          .writer()
          .accept(out.number(it.epoch).list(it.partitions, Encoder::count), it.round);
    }

    Reach reach() {
      return Objects.requireNonNull(round.clearance()).reach();
    }

    static Owed read(Decoder in) {
      return new Owed(in.number(), in.list(Decoder::count), Outage.CODEC.reader().apply(in));
    }
  }

  OwedSwitches(Staging staging) {
    stored = staging.register(Spaces.CONTROL, Tables.Control.OWED_SWITCHES, CODEC, List.of());
  }

  void add(long epoch, List<Integer> partitions, Outage round) {
    var all = new ArrayList<>(stored.get());
    all.add(new Owed(epoch, partitions, round));
    stored.set(all);
  }

  /** Drops the partitions that have switched, and the rounds that nobody needs any more. */
  void settle(long epoch, BiPredicate<Integer, Outage> hasSwitched) {
    var left = new ArrayList<Owed>();
    for (Owed each : stored.get().reversed()) {
      List<Integer> partitions =
          each.partitions.stream().filter(it -> !hasSwitched.test(it, each.round)).toList();
      boolean isGuarded = left.stream().allMatch(later -> each.reach().outlasts(later.reach()));
      if (each.epoch == epoch && (isGuarded || !partitions.isEmpty())) {
        left.addFirst(new Owed(epoch, partitions, each.round));
      }
    }
    if (!left.equals(stored.get())) {
      stored.set(left);
    }
  }

  boolean isEmpty() {
    return stored.get().stream().allMatch(it -> it.partitions.isEmpty());
  }

  /** An epoch's rounds whose reach is guarded, oldest first. The latest is always among them. */
  List<Outage> cleared(long epoch) {
    return stored.get().stream().filter(it -> it.epoch == epoch).map(Owed::round).toList();
  }

  /** A partition owes at most one, since it takes part in no other round meanwhile. */
  @Nullable Outage of(long epoch, int partition) {
    return stored.get().stream()
        .filter(it -> it.epoch == epoch && it.partitions.contains(partition))
        .map(Owed::round)
        .findFirst()
        .orElse(null);
  }
}

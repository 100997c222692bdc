package dev.unpick.testkit;

import dev.unpick.core.flow.Flows;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Restarts a partition with its first open attempt as release 0.5.0 left it. */
final class HaltedStores {
  private HaltedStores() {}

  static void withVisitsBelowTheFrontier(Group group) {
    byte[] frontier = Codec.POSITION.encode(Position.before(group.wallClock()));
    restart(group, put(attemptOf(group), Tables.Epoch.FRONTIER, frontier));
  }

  static void withNoReadsLearned(Group group) {
    restart(group, put(Spaces.META, Tables.Meta.FLOWS, Flows.CODEC.encode(Flows.NONE)));
  }

  /** Release 0.5.0 let a repair pass one that had set a cell which it reads. */
  static void withNoSetsNoted(Group group) {
    apply(group, List.of(put(attemptOf(group), Tables.Epoch.USED_SET_SIZE, null)));
  }

  static void withAnEarlierOvertaker(Group group) {
    apply(group, List.of(put(attemptOf(group), Tables.Epoch.USED_WHOLE, null)));
  }

  static List<Long> openEpochs(Group group) {
    byte[] epochs = group.store().get(Spaces.META, new byte[] {Tables.Meta.OPEN_EPOCHS});
    return Codec.NUMBERS.decode(Objects.requireNonNull(epochs));
  }

  private static int attemptOf(Group group) {
    return Spaces.ofEpoch(openEpochs(group).getFirst());
  }

  private static Batch.Put put(int space, char register, byte @Nullable [] value) {
    return new Batch.Put(space, new byte[] {(byte) register}, value);
  }

  private static void restart(Group group, Batch.Put change) {
    apply(group, List.of(change, put(attemptOf(group), Tables.Epoch.USED_WHOLE, null)));
  }

  private static void apply(Group group, List<Batch.Put> puts) {
    group.stop(0);
    long last = group.store().lastBatch();
    group.store().apply(new Batch(last + 1, last, puts, List.of(), List.of(), 0));
    group.start();
  }
}

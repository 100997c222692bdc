package dev.unpick.core.replay;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.control.RedoneLosses;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.VerdictLog;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The rulings under which an epoch replays, at one moment.
 *
 * @param recoders the repairs whose patches it makes or ends. It is only asked, and has no order
 * @param losses by partition, what a resume or a restore may have lost, if it is a redo
 * @param mayHaveSeen whether this partition may have been shown a write that one of those has lost
 */
public record RulingSet(
    long repair,
    String service,
    Revocations revocations,
    boolean hasVerdicts,
    Set<Long> recoders,
    RelapseRulings relapses,
    Map<Integer, HistoryLost> losses,
    RedoneLosses redone,
    BiPredicate<Integer, HistoryLost> mayHaveSeen) {

  boolean revokes(Action action) {
    return revocations.revokes(service, action);
  }

  /**
   * What this repair has ruled about an action at any of its places, as far as the store has it.
   * Each verdict is followed by a visit that finds it. Only its own can be at several: those about
   * a place that a draft has given the call.
   */
  List<VerdictLog.Entry> given(StoreReader store, long epoch, List<Position> places) {
    if (!hasVerdicts || (places.size() == 1 && places.getFirst().isLive())) {
      return given(store, epoch, places.getFirst());
    }
    return places.stream()
        .flatMap(place -> Stream.of(place, place.name()))
        .distinct()
        .flatMap(place -> given(store, epoch, place).stream())
        .sorted(Comparator.comparingInt(entry -> entry.repair() == repair ? entry.order() : -1))
        .toList();
  }

  private List<VerdictLog.Entry> given(StoreReader store, long epoch, Position position) {
    byte[] stored =
        hasVerdicts
            ? store.get(
                Spaces.ofEpoch(epoch), Staging.tagged(Tables.Epoch.VERDICTS, Keys.of(position)))
            : null;
    if (stored == null) {
      return List.of();
    }
    // Value format 2 stored a verdict without its repair.
    return HistoryCodec.VERDICTS.decode(stored).entries().stream()
        .map(
            each ->
                each.repair() == 0
                    ? new VerdictLog.Entry(repair, each.order(), each.verdict())
                    : each)
        .toList();
  }

  /** Whether a look-up may have seen a write that its source has lost. */
  boolean isLost(Reads.Remote read) {
    return isLostIn(losses, read);
  }

  /** The same for the redos that passed its action over, since a repair had cancelled that. */
  boolean wasLostSince(long repair, Reads.Remote read) {
    return redone.byRepair().tailMap(repair).values().stream()
        .anyMatch(it -> isLostIn(it.byPartition(), read));
  }

  private boolean isLostIn(Map<Integer, HistoryLost> byPartition, Reads.Remote read) {
    HistoryLost lost = byPartition.get(read.partition());
    return lost != null
        && lost.mayHaveShown(read.point().clock())
        && mayHaveSeen.test(read.partition(), lost);
  }
}

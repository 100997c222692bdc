package dev.unpick.core.coordinator;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.Control;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Has repairs done again of which a partition may have lost a part, in a resume or a restore. One
 * repair does it for all of them: the one that was publishing, or else a new one. See
 * journal/going-back-in-time.md.
 */
final class Redos {
  private static final Control.Author AUTHOR =
      new Control.Author("$unpick", "A resume or a restore may have lost earlier work", "");

  private final RepairStore repairStore;
  private final Reversals reversals;
  private final StateTable<Long, Long> doneByEpoch;

  /**
   * What a repair does again, ahead of its own rulings.
   *
   * @param repairs those on record that were done from that epoch on, in the order of publishing
   * @param rulings how many they have together
   * @param principals those whose revocations were changed by repairs that are not on record
   * @param mayHaveLeft whether outside effects that they changed may have been sent
   * @param lostAfter by partition, the actions that it may have lost
   */
  record Redo(
      long fromEpoch,
      List<Long> repairs,
      int rulings,
      List<String> principals,
      boolean mayHaveLeft,
      @Nullable Map<Integer, HistoryLost> lostAfter) {
    Map<Integer, HistoryLost> losses() {
      return Objects.requireNonNullElse(lostAfter, Map.of());
    }
  }

  Redos(Staging staging, RepairStore repairStore, Reversals reversals) {
    this.reversals = reversals;
    this.repairStore = repairStore;
    doneByEpoch = doneByEpoch(staging);
  }

  static StateTable<Long, Long> doneByEpoch(Staging staging) {
    return staging.table(
        Spaces.CONTROL,
        Tables.Control.DONE_EPOCHS,
        epoch -> Keys.of(epoch.longValue()),
        Codec.NUMBER);
  }

  void noteDone(Repair repair) {
    doneByEpoch.put(repair.epoch(), repair.id);
  }

  /** Call it when a repair is done. A redo of format 3 left the lost actions to a second one. */
  void follow(Repair done, long now) {
    var unchecked =
        new TreeMap<Integer, HistoryLost>(done.redo == null ? Map.of() : done.redo.losses());
    unchecked.values().removeIf(HistoryLost::hasEnd);
    if (!unchecked.isEmpty()) {
      begin(done.epoch() + 1, List.of(), false, unchecked, now);
    }
  }

  /**
   * Has the open repairs of releases up to 0.4.0 drafted again from their orders, since their
   * drafts may be those of 0.3.0, which are not read. Only a store's first leader finds any.
   */
  void redraftEarlier(Staging staging, long now) {
    long last = staging.register(Spaces.META, Tables.Meta.PHASES_CONVERTED, Codec.NUMBER, 0L).get();
    Register<Long> redrafted =
        staging.register(Spaces.META, Tables.Meta.REDRAFTED_THROUGH, Codec.NUMBER, 0L);
    if (redrafted.get() < last) {
      redrafted.set(last);
      for (Repair repair : repairStore.open()) {
        if (repair.id <= last && repair.attempt != null) {
          draftAgain(repair, now);
        }
      }
    }
  }

  private void draftAgain(Repair repair, long now) {
    if (repair.phase().mayHavePublished()) {
      begin(repairStore.coordinatorState().lastDone + 1, List.of(), false, Map.of(), now);
      return;
    }
    boolean hadItsTurn = repair.phase().isApplying();
    repairStore.attempts().redraft(repair);
    if (hadItsTurn) {
      repairStore.attempts().start(repair);
    }
  }

  /** Partitions have lost some of their history, and all know the epochs up to one to be done. */
  Repair partitionsWentBack(Map<Integer, HistoryLost> losses, long lastDone, long now) {
    repairStore.attempts().keepDrafts(repair -> repair.phase().mayHavePublished());
    return begin(lastDone + 1, List.of(), false, losses, now);
  }

  /**
   * @param unrecorded whether some of the epochs from that one on were done in a lost history
   */
  Repair begin(
      long fromEpoch,
      Collection<String> principals,
      boolean unrecorded,
      Map<Integer, HistoryLost> losses,
      long now) {
    endOvertaker(now);
    Repair repair = carrier(now);
    Redo earlier =
        Objects.requireNonNullElse(
            repair.redo, new Redo(Long.MAX_VALUE, List.of(), 0, List.of(), false, null));
    long from = Math.min(fromEpoch, earlier.fromEpoch);
    from = repair.attempt == null ? from : Math.min(from, repair.epoch());
    var names = new TreeSet<>(principals);
    names.addAll(earlier.principals);
    boolean mayHaveLeft = unrecorded || earlier.mayHaveLeft;
    var lostAfter = new TreeMap<>(losses);
    earlier
        .losses()
        .forEach((partition, lost) -> lostAfter.merge(partition, lost, HistoryLost::plus));
    var ids = new ArrayList<Long>();
    int rulings = 0;
    for (long end = repairStore.coordinatorState().lastDone + 1; from < end; ) {
      List<Long> page = doneBetween(from, end);
      end = from;
      for (long id : page.reversed()) {
        Repair done = Objects.requireNonNull(repairStore.find(id));
        ids.add(id);
        rulings += done.rulings.size();
        mayHaveLeft |= !done.isWithheld();
        if (done.redo != null) {
          from = Math.min(from, done.redo.fromEpoch);
          names.addAll(done.redo.principals);
          mayHaveLeft |= done.redo.mayHaveLeft;
          done.redo
              .losses()
              .forEach((partition, lost) -> lostAfter.merge(partition, lost, HistoryLost::plus));
        }
      }
    }
    lostAfter.replaceAll(
        (_, lost) -> lost.hasEnd() ? lost : lost.until(Math.max(now, lost.afterClock() + 1)));
    repair.redo =
        new Redo(
            from, List.copyOf(ids.reversed()), rulings, List.copyOf(names), mayHaveLeft, lostAfter);
    if (redoesWithheld(repair)) {
      repair.approved.allowNoMore();
    }
    repairStore.attempts().publishAnew(repair);
    return repair;
  }

  private List<Long> doneBetween(long epoch, long end) {
    return doneByEpoch
        .scan(
            Staging.tagged(Tables.Control.DONE_EPOCHS, Keys.of(epoch)),
            Staging.tagged(Tables.Control.DONE_EPOCHS, Keys.of(end)),
            Integer.MAX_VALUE)
        .stream()
        .map(StateTable.Found::value)
        .toList();
  }

  /** Only one repair can go on. So one that overtakes counts as done, and is done again. */
  private void endOvertaker(long now) {
    Repair overtaker = repairStore.overtaker();
    if (overtaker != null && overtaker.phase().mayHavePublished()) {
      noteDone(overtaker);
      reversals.finish(overtaker, overtaker.shares, now);
    }
  }

  private Repair carrier(long now) {
    Repair next = repairStore.applying();
    if (next == null || !next.phase().mayHavePublished()) {
      Repair redo = repairStore.create(Repair.Kind.REDO, List.of(), AUTHOR, now);
      repairStore.approve(redo);
      return redo;
    }
    // The effects that it has published so far can no longer be counted, so a person must look.
    if (next.approved.isLimited() && !next.isAutomatic()) {
      repairStore.hold(next, Repair.Hold.UNCOUNTED);
    }
    return next;
  }

  /** A lost repair's record has no epoch. */
  private boolean redoesWithheld(Repair repair) {
    long from = Objects.requireNonNull(repair.redo).fromEpoch;
    return repairStore.inHand(other -> other.isWithheld() && other.id != repair.id).stream()
        .anyMatch(
            other ->
                other.attempt == null
                    || (other.epoch() >= from
                        && (!repair.phase().isPublished() || other.epoch() < repair.epoch())));
  }

  /**
   * An automatic one's effects wait only for as long as those of the repairs that it has redone.
   */
  void release() {
    for (Repair repair : repairStore.inHand(each -> each.phase() == Phase.WITHHELD)) {
      if (repair.redo != null
          && repair.isAutomatic()
          && !redoesWithheld(repair)
          && !Relapses.areHeld(repair, repair.shares)
          && !repair.awaitsRelapses
          && !repairStore.questions().hold(repair)) {

        repairStore.release(repair);
      }
    }
  }

  /** Whether a repair that was done is being done again. */
  boolean isUnderway(Repair done) {
    Repair next = repairStore.applying();
    return next != null && next.redo != null && next.redo.repairs.contains(done.id);
  }
}

package dev.unpick.core.outbox;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.Compensation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a repair's change to one effect does to its entry, or would do. It is given wall time. */
record Changes(
    int partition,
    OutboxStore store,
    Listings listings,
    Kinds kinds,
    Reconciler reconciler,
    DerivedEntries derivedEntries,
    LostSteps lostSteps,
    SteadyClock clock) {
  void revise(
      Action action,
      Run.@Nullable Effect before,
      Run.@Nullable Effect after,
      long repair,
      long epoch,
      long now) {
    Run.Effect subject = Objects.requireNonNull(before == null ? after : before);
    Entry entry = store.spelledOut(idOf(action, subject), before);
    boolean asksAnew = asksAnew(entry);
    lostSteps.beforeChange(entry, clock.read(now));
    listings.replaced(entry, Status.RE_EXECUTED);
    entry.key = action.key();
    entry.wanted = after;
    boolean isNewEpoch = entry.epoch != epoch;
    entry.epoch = epoch;
    entry.holder = 0;
    if (!Permits.hasBegun(entry)) {
      reconciler.permits.end(entry);
    }
    entry.words.askAgainIfLeft();
    entry.words.remark("");
    if (before == null) {
      entry.newAsOfMicros = action.wallMicros();
      if (isLate(action, subject, now) && !entry.words.isLeftAlone()) {
        entry.words.ask(Cause.LATE);
      }
    }
    if (asksAnew && entry.words.question() == null) {
      entry.words.ask(Cause.ASKED_BEFORE);
    }
    listings.openLast(entry, repair, isNewEpoch, subject);
    derivedEntries.reopen(entry, repair, clock.read(now));
    reconciler.reconcile(entry, clock.read(now));
  }

  /**
   * Whether money of an effect's is with a person, who may have settled it by hand. An adjustment
   * also rests on the earlier ones, so it cannot follow one that has failed.
   */
  private boolean asksAnew(Entry entry) {
    if (entry.stage() == Stage.PARKED
        && entry.operation != null
        && !entry.operation.mayHaveArrived()
        && !reconciler.isPosting(entry)
        && kinds.amountOf(entry.position(), entry.subject()) != null) {
      return true;
    }
    return reconciler.family.offshootsOf(entry).stream()
        .filter(
            it ->
                it.isOfFailure()
                    && !it.isRight()
                    && (it.stage() == Stage.PARKED || it.words.isLeft()))
        .anyMatch(reconciler::isAdjustable);
  }

  void drafted(EffectId id, long repair) {
    Entry entry = store.find(id);
    if (entry != null && entry.stage() != Stage.SETTLED && !entry.plans.contains(repair)) {
      entry.plans = Entry.plus(entry.plans, repair);
      store.save(entry);
    }
  }

  private boolean isLate(Action action, Run.Effect effect, long now) {
    return kinds.isLate(action.position(), effect, now - action.wallMicros());
  }

  /** What an effect's receiver holds once the step that is under way, if any, has arrived. */
  Run.@Nullable Effect heldNext(
      EffectId id, Run.@Nullable Effect recorded, Run.@Nullable Effect after) {
    Run.Effect held = onRecord(id, recorded);
    Entry unheard = unheard(id, store.find(id), held, after);
    List<Holding> stated = unheard == null ? null : reconciler.lostHoldings.stated(unheard);
    if (unheard == null || stated == null) {
      return held;
    }
    return stated.isEmpty() ? null : stated.getFirst().as(unheard);
  }

  private Run.@Nullable Effect onRecord(EffectId id, Run.@Nullable Effect recorded) {
    Entry entry = store.find(id);
    if (entry == null) {
      return recorded;
    }
    if (entry.operation != null && reconciler.carrierOf(entry).isUnderWay()) {
      return entry.operation.target;
    }
    return entry.implied ? recorded : entry.held;
  }

  /** Changes nothing. */
  Tally.Outside forecast(
      Action action, Run.@Nullable Effect before, Run.@Nullable Effect after, long now) {
    Run.Effect subject = Objects.requireNonNull(before == null ? after : before);
    EffectId id = idOf(action, subject);
    Entry entry = store.find(id);
    if (entry != null && entry.operation != null) {
      Operation carried = Objects.requireNonNull(reconciler.carrierOf(entry).operation);
      if (carried.mayHaveArrived() && carried.cause != null) {
        return new Tally.Outside(0, 0, 0, 1);
      }
    }
    if (reconciler.isErased(action, subject)) {
      return new Tally.Outside(1, 0, 0, 0);
    }
    Entry unheard = unheard(id, entry, onRecord(id, before), after);
    if (unheard != null
        && (unheard.doubts.isUnsure() || reconciler.lostHoldings.stated(unheard) == null)) {
      return new Tally.Outside(0, 0, 0, 1);
    }
    Run.Effect held = heldNext(id, before, after);
    if (Objects.equals(held, after)) {
      return new Tally.Outside(1, 0, 0, 0);
    }
    if (entry != null
        && (entry.words.isLeftAlone()
            || entry.words.question() == Cause.ASKED_BEFORE
            || asksAnew(entry))) {
      return new Tally.Outside(0, 0, 0, 1);
    }
    if (held == null) {
      boolean late =
          before == null
              ? isLate(action, subject, now)
              : entry != null && entry.words.question() != null;
      return late ? new Tally.Outside(0, 0, 0, 1) : new Tally.Outside(0, 1, 0, 0);
    }
    Entry holder = entry == null ? new Entry(id) : entry;
    Compensation<?> compensation = kinds.compensationOf(holder.holding(held));
    return compensation == null || compensation instanceof Compensation.None
        ? new Tally.Outside(0, 0, 0, 1)
        : new Tally.Outside(0, 0, 1, 0);
  }

  /** A stand-in for an entry as a change would leave it, if that would need a word after a loss. */
  private @Nullable Entry unheard(
      EffectId id, @Nullable Entry entry, Run.@Nullable Effect held, Run.@Nullable Effect after) {
    Entry changed;
    if (entry == null || entry.implied) {
      changed = new Entry(id);
      changed.doubts.doubt(store.unheardOf(id));
    } else if (entry.doubts.unheard() == null && !entry.doubts.isKeyGuessed()) {
      return null;
    } else {
      changed = EntryCodec.ENTRY.decode(EntryCodec.ENTRY.encode(entry));
      changed.doubts.turnedIf(entry.doubts.isUnheard() && !entry.isRight());
      changed.operation = null;
    }
    changed.held = held;
    changed.wanted = after;
    boolean asks =
        changed.doubts.isUnheard() && (changed.doubts.hadOtherGoal() || !changed.isRight());
    return asks || reconciler.lostHoldings.lacksKey(changed) ? changed : null;
  }

  private EffectId idOf(Action action, Run.Effect effect) {
    return new EffectId(new ActionId(partition, action.position()), effect.name());
  }
}

package dev.unpick.core.outbox;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Links;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.review.Review;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's outside effects. Actions and repairs only say what is wanted. The outbox knows
 * what each receiver holds, and closes the gap one committed operation at a time. It is given wall
 * time, and its parts work in that of the {@link SteadyClock}.
 */
public final class Outbox {
  /** Stands for the epoch in the packets that outboxes send to each other. */
  public static final long LINK = Long.MAX_VALUE;

  /** Stands for the plans that an earlier release did not note in the effects which they held. */
  public static final long ANY_PLAN = Long.MAX_VALUE - 1;

  /** Stands for any plan that may have withdrawn an action, unknown to this partition so far. */
  public static final long UNHEARD = Long.MAX_VALUE - 2;

  /**
   * The actions that a lost history may have changed, by their clock values.
   *
   * @param through those that it had itself
   * @param rerunThrough also those that may have run again in the place of lost ones
   */
  public record LostTime(long through, long rerunThrough) {
    public static final LostTime NONE = new LostTime(0, 0);
  }

  private final OutboxParts parts;
  private final OutboxStore store;
  private final SteadyClock clock;
  private final Reconciler reconciler;
  private final Changes changes;
  private final Dispatcher dispatcher;
  private final Resolver resolver;
  private final Netting netting;
  private final EffectViews views;

  public Outbox(
      Staging staging,
      Outputs outputs,
      Catalog catalog,
      int partition,
      Settings settings,
      OutboxHost host) {
    parts = new OutboxParts(staging, outputs, catalog, partition, settings, host);
    store = parts.store;
    clock = parts.clock;
    reconciler = parts.reconciler;
    changes =
        new Changes(
            partition,
            store,
            parts.listings,
            parts.kinds,
            reconciler,
            parts.derivedEntries,
            parts.lostSteps,
            clock);
    dispatcher = new Dispatcher(parts);
    resolver = new Resolver(parts);
    netting = new Netting(parts);
    views = new EffectViews(parts);
  }

  /**
   * Notes that the effects so far were sent by a release that kept neither their receivers nor who
   * shared a correction.
   */
  public static void upgraded(Staging staging) {
    OutboxParts.unrecordedReleases(staging)
        .set((long) OutboxParts.releasesIn(staging).activations().size());
    EarlierCorrections.begin(staging);
  }

  /** The outbox in a store that nothing else is using, for its listings and counts alone. */
  public static Outbox reading(Store store, Catalog catalog, int partition) {
    var settings = Settings.defaults("");
    var staging = new Staging(store, 0, settings.cacheEntries());
    var host = new NoHost(OutboxParts.releasesIn(staging));
    return new Outbox(staging, new Outputs(partition), catalog, partition, settings, host);
  }

  /**
   * A live action has requested effects.
   *
   * @param payer the repair that has caused it, or 0
   * @param isLate it comes of a call that has waited
   */
  public void requested(Action action, long payer, boolean isLate, long now) {
    for (Run.Effect effect : action.run().effects()) {
      var entry = new Entry(id(action.position(), effect.name()));
      entry.key = action.key();
      entry.wanted = effect;
      entry.causedBy = payer;
      entry.holder = isLate ? UNHEARD : 0;
      if (store.losses() > 0) {
        // A lost action may have had this position, and a receiver its key.
        entry.bind(parts.cluster, 0, parts.operations.tenure);
      }
      reconciler.reconcile(entry, clock.read(now));
    }
  }

  /**
   * The partition may have lost what it did from some time on, so its open effects may have left.
   */
  public void resumed(long lostSinceMicros) {
    store.resumed(Math.max(1, Math.min(lostSinceMicros, clock.last())));
  }

  /** Takes a number that no other leader has, in any history. */
  public void leadAs(long tenure) {
    parts.operations.tenure = tenure;
  }

  /** Tell each new leader before it pumps. */
  public void guardWith(Gate gate) {
    parts.lanes.gate = gate;
  }

  public Gate gate() {
    return parts.lanes.gate;
  }

  /** Any time may have passed since the last batch, so no earlier key is known to be alive. */
  public void rebooted() {
    clock.rebooted();
  }

  /** The outside effects that may have left in a history that is lost. */
  public Page<RestoreStatus.OpenEffect> unsure(@Nullable EffectId after, int limit) {
    return new UnsureEffects(parts.cluster, store, parts.lanes, parts.kinds).page(after, limit);
  }

  /** An action whose effects have yet to leave may also have run elsewhere, under other keys. */
  public void mayHaveLeft(Action action, long now) {
    for (Run.Effect effect : action.run().effects()) {
      Entry entry = store.find(id(action.position(), effect.name()));
      if (entry != null
          && entry.stage() != Stage.SETTLED
          && entry.words.decisions().isEmpty()
          && entry.listings.isEmpty()) {
        reconciler.land(entry);
        parts.lostSteps.askIfSentBefore(entry, clock.read(now));
      }
    }
  }

  /**
   * A repair has published an action whose effects differ from those that counted before. Actions
   * may come in any order: nothing leaves for them until their epoch is {@link #done}.
   */
  public void revised(
      Action action,
      List<Run.Effect> before,
      List<Run.Effect> after,
      long repair,
      long epoch,
      long now) {
    parts.rounds.changed(epoch, repair);
    var fresh = LinkedHashMap.<String, Run.Effect>newLinkedHashMap(after.size());
    after.forEach(effect -> fresh.put(effect.name(), effect));
    for (Run.Effect old : before) {
      Run.Effect right = fresh.remove(old.name());
      if (!old.equals(right)) {
        changes.revise(action, old, right, repair, epoch, now);
      }
    }
    fresh.values().forEach(right -> changes.revise(action, null, right, repair, epoch, now));
  }

  /** For a job's thread: reads the entries of the effects that a draft changes. */
  public void prefetch(
      StoreReader reader, Position action, List<Run.Effect> before, List<Run.Effect> after) {
    if (!before.equals(after)) {
      Stream.concat(before.stream(), after.stream())
          .map(Run.Effect::name)
          .distinct()
          .forEach(name -> reader.get(OutboxStore.ENTRIES, OutboxStore.key(id(action, name))));
    }
  }

  /** A draft changes an effect. If that is open, the hold outlives the draft. */
  public void drafted(Position action, String effect, long repair) {
    changes.drafted(id(action, effect), repair);
  }

  /** What publishing one changed, new or vanished effect would mean now. Changes nothing. */
  public Tally.Outside forecast(
      Action action, Run.@Nullable Effect before, Run.@Nullable Effect after, long now) {
    return changes.forecast(action, before, after, now);
  }

  /** The actions whose forecasts may have changed since this was last asked. Ask in each batch. */
  public List<Position> takeRefiled() {
    List<Position> actions = List.copyOf(store.refiled);
    store.refiled.clear();
    return actions;
  }

  /** It rises with each statement about a whole kind, which may change any forecast. */
  public long statementsMade() {
    return parts.statements.made();
  }

  /** Where a change to an effect would start from. Changes nothing. */
  public Run.@Nullable Effect heldNext(
      Position action, String name, Run.@Nullable Effect recorded, Run.@Nullable Effect after) {
    return changes.heldNext(id(action, name), recorded, after);
  }

  /** See {@link Entry#pursuerOf}. */
  public long pursuerOf(Position action, String name, Run.@Nullable Effect goal) {
    Entry entry = store.find(id(action, name));
    return entry == null ? 0 : entry.pursuerOf(goal);
  }

  /**
   * The input of a result that {@link OutboxHost#runResult} asked for, as the code that has become
   * active since takes it. Null if its answer is no longer the effect's.
   */
  public @Nullable String resultInput(Origin.Result origin) {
    Entry entry = store.find(id(origin.action(), origin.effect()));
    return entry == null ? null : parts.results.inputNow(entry);
  }

  /** The handler that {@link OutboxHost#runResult} asked for has run, with whatever outcome. */
  public void resultRan(Origin.Result origin, Position position, long now) {
    Entry entry = store.find(id(origin.action(), origin.effect()));
    if (entry != null && entry.result != null) {
      entry.result = new Entry.Result(position, entry.result.handler(), entry.result.operation());
      store.save(entry);
      if (!entry.implied) {
        reconciler.reconcile(entry, clock.read(now));
      }
    }
  }

  public Reply submit(OutboxCommand command, long now) {
    if (!parts.kinds.areKnown()) {
      return Reply.refuse(Problem.UNAVAILABLE, "This node lacks the code that is active here");
    }
    return switch (command) {
      case OutboxCommand.Attempted report -> {
        dispatcher.attempted(report, clock.read(now));
        yield new Reply.Accepted();
      }
      case OutboxCommand.Release release -> resolver.release(release);
      case OutboxCommand.RefuseForGood refusal -> resolver.refuse(refusal);
      case OutboxCommand.State statement -> state(statement, now);
      case OutboxCommand.Check check -> resolver.check(check.order(), clock.read(now));
      case OutboxCommand.Resolve resolve -> resolver.resolve(resolve, now, clock.read(now));
    };
  }

  private Reply state(OutboxCommand.State statement, long now) {
    Reply reply = resolver.state(statement, now);
    dispatcher.wake(Stage.PARKED);
    return reply;
  }

  /**
   * The epochs up to this one are published in full. It may be said again.
   *
   * @param changed by epoch, the partitions in which it changed effects, if they are several
   */
  public void done(long epoch, Map<Long, List<Integer>> changed) {
    changed.forEach(
        (each, partitions) -> {
          int first = parts.service.firstPartition();
          List<Integer> peers =
              partitions.stream()
                  .filter(peer -> peer >= first && peer < first + parts.service.partitions())
                  .toList();
          if (peers.size() > 1 && peers.contains(parts.partition)) {
            parts.rounds.shared(each, peers);
          }
        });
    parts.rounds.done(epoch);
  }

  /** A partition of the service may have lost its part of the netting of the epochs up to one. */
  public void abandonNetting(long epoch) {
    netting.abandonThrough(epoch);
  }

  /** The money that an action's effect moves, if its kind declares any. */
  public @Nullable Amount amountOf(Position action, Run.@Nullable Effect effect) {
    return effect == null ? null : parts.kinds.amountOf(action, effect);
  }

  public Balances balances() {
    return new Balances(store, parts.kinds, reconciler);
  }

  public EffectViews views() {
    return views;
  }

  public Permits permits() {
    return reconciler.permits;
  }

  public Holds holds() {
    return reconciler.holds;
  }

  /** Where the action is that took an effect's answer, if there is one. */
  public @Nullable Position resultOf(EffectId id) {
    Entry entry = store.find(id);
    return entry == null || entry.result == null ? null : entry.result.position();
  }

  /** For the frames whose epoch is {@link #LINK}. */
  public Links<?> links() {
    return parts.mailboxes.links();
  }

  /**
   * From now on, the effects that these repairs have changed start nothing new, and count neither
   * as unanswered nor as awaited. It is not stored, so tell each new leader before it pumps.
   */
  public void withhold(List<Long> repairs) {
    if (!repairs.containsAll(reconciler.stages.withheld)) {
      dispatcher.wake(Stage.WITHHELD);
    }
    dispatcher.wake(Stage.AWAITING_GRANT);
    reconciler.stages.withheld = List.copyOf(repairs);
    parts.rounds.withhold(reconciler.stages.withheld);
  }

  /** Every follow-up to the repairs up to this epoch is done, so their corrections may leave. */
  public void releaseCorrections(long epoch) {
    if (epoch > parts.releasedEpoch.get()) {
      parts.releasedEpoch.set(epoch);
      dispatcher.wake(Stage.GATHERING);
    }
  }

  /** Whatever epoch is released, these repairs' corrections wait for results that are to come. */
  public void holdCorrections(List<Long> repairs) {
    if (!repairs.equals(parts.awaitingResults.get())) {
      parts.awaitingResults.set(List.copyOf(repairs));
      dispatcher.wake(Stage.GATHERING);
    }
  }

  /** The repairs with a compensation that will change a result, and that may yet be done soon. */
  public List<Long> repairsAwaitingResults() {
    return store.queues.slowRepairs();
  }

  /** Starts a bounded number of the attempts that are due. Called before each drain. */
  public void pump(long now) {
    if (parts.kinds.areKnown()) {
      if (netting.pump(clock.read(now))) {
        dispatcher.wake(Stage.AWAITING_TWINS);
      }
      if (netting.takeAbandoned()) {
        dispatcher.wake(Stage.WAITING);
      }
      dispatcher.pump(clock.read(now));
      parts.earlierCorrections.advance();
    }
    parts.mailboxes.links().flush(now);
  }

  /** Whether the last pump has left work that the next could do at once. */
  public boolean isPumpDue() {
    return netting.isCutShort() || dispatcher.isPumpDue();
  }

  /** Whether effects wait only for the outcomes of those in flight. */
  public boolean awaitsRoom() {
    return dispatcher.awaitsRoom();
  }

  /** A repair's postings, and its steps that will change a result, that have yet to be answered. */
  public long awaitedResults() {
    return store.queues.awaited() + (mayFreeSome() ? 1 : 0);
  }

  /** The last epoch whose results have all come, or 0. A later one may have a review to come. */
  public long resultsThrough() {
    return store.queues.awaited() > 0 || isFreeingSome()
        ? 0
        : holds().reviewedThrough(Review.Kind.DECISIONS);
  }

  private boolean isFreeingSome() {
    return dispatcher.isWaking(Stage.WITHHELD) || dispatcher.isWaking(Stage.WAITING);
  }

  private boolean mayFreeSome() {
    return isFreeingSome() || holds().isOutdated(Review.Kind.DECISIONS);
  }

  /** Effects of repairs that are neither settled, nor pending at a receiver, nor with a person. */
  public long unanswered() {
    boolean mayRise =
        parts.rounds.due() != null
            || netting.isRecalling()
            || parts.mailboxes.hasUndelivered()
            || mayFreeSome()
            || holds().isOutdated(Review.Kind.STEPS);
    return store.queues.unanswered() + (mayRise ? 1 : 0);
  }

  /** How often an effect has been put to a person. */
  public long everParked() {
    return store.queues.everParked();
  }

  /** The first effect of each queue that needs no person. With none, nothing more will be sent. */
  public List<EffectId> onTheirWay() {
    return store.queues.heads(
        parts.lanes.count(), stage -> stage != Stage.PARKED && stage != Stage.WAITING);
  }

  /** The oldest action whose history an open effect still needs, or {@link Position#END}. */
  public Position pin() {
    if (!parts.rounds.isEmpty()
        || parts.mailboxes.hasUndelivered()
        || !parts.earlierCorrections.isDone()) {
      return Position.START;
    }
    return store.queues.heads(parts.lanes.count(), _ -> true).stream()
        .map(id -> id.action().position())
        .reduce(Position.END, Position::min);
  }

  /** No repair will touch actions before this clock value again. */
  public void expire(long clock) {
    long before = store.expiredBefore();
    store.expire(Math.min(clock, pin().clock()));
    if (store.expiredBefore() > before) {
      parts.statements.expire();
    }
  }

  private EffectId id(Position action, String name) {
    return new EffectId(new ActionId(parts.partition, action), name);
  }
}

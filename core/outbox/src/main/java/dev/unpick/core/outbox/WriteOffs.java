package dev.unpick.core.outbox;

import dev.unpick.model.Hashes;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Operations that were dropped after a person had called them lost. A sender that was only paused
 * may yet carry one out, and say so. Until then each waits in an entry that no queue has.
 */
record WriteOffs(String cluster, OutboxStore store, Listings listings) {
  private static final String KEPT = "#written-off-";
  private static final String ASKED = "#not-lost-";

  /** Called before a carrier's operation is dropped. */
  void keep(Entry carrier, List<Entry> group) {
    if (carrier.operation == null
        || carrier.words.decisions().stream()
            .noneMatch(word -> word.resolution() == OutboxCommand.Resolution.LOST)) {
      return;
    }
    int number = carrier.operation.number;
    for (Entry member : group) {
      Operation dropped = Objects.requireNonNull(member.operation);
      var kept = new Entry(idOf(member.id, KEPT, carrier.id, number));
      kept.release = member.release;
      kept.operation = dropped;
      kept.inherit(
          dropped.step == Operation.Step.SEND
              ? member.key(cluster, number)
              : member.sendKey(cluster, member.heldOperation));
      store.save(kept);
    }
  }

  /**
   * Ends the wait for a carrier's operation, if it was written off.
   *
   * @return under the id of each effect that it was for, the operation and the key of its subject
   */
  List<Entry> take(Entry carrier, int number) {
    Entry first = store.find(idOf(carrier.id, KEPT, carrier.id, number));
    if (first == null || first.operation == null) {
      return List.of();
    }
    List<EffectId> members = first.operation.members;
    var all = new ArrayList<Entry>();
    for (Entry member : members.isEmpty() ? List.of(carrier) : store.retained(members)) {
      Entry kept = store.get(idOf(member.id, KEPT, carrier.id, number));
      var done = new Entry(member.id);
      done.release = kept.release;
      done.operation = kept.operation;
      done.inherit(kept.key(cluster, 0));
      done.inherit(carrier.key(cluster, number));
      all.add(done);
      kept.operation = null;
      store.save(kept);
    }
    return all;
  }

  /** Asks a person about what {@link #take} has returned, at the effect that has its subject. */
  void ask(Entry origin, Entry taken, Reconciler reconciler, long now) {
    Operation done = Objects.requireNonNull(taken.operation);
    String key = taken.key(cluster, 0);
    String own = taken.key(cluster, 1);
    Entry holder =
        done.step == Operation.Step.SEND ? null : reconciler.family.holderOf(origin, key);
    if (done.step == Operation.Step.CORRECT) {
      origin.told =
          Entry.plus(
              origin.told, new ConfirmedCorrection(key, own, done.subject, done.target, false));
      store.save(origin);
    }
    if (holder != null && !reconciler.family.isUnderWay(reconciler.family.actorFor(holder))) {
      for (Entry rival : reconciler.family.rivalsOf(holder)) {
        reconciler.giveUp(rival, "A later correction has made up for it", now);
      }
      reconciler.abandon(reconciler.carrierOf(holder), now);
      holder.held = done.target == null ? null : holder.named(done.target);
      holder.words.takeUp();
      holder.words.forgetOld();
      holder.words.ask(Cause.NOT_LOST);
      reconciler.reconcile(holder, now);
    } else if (done.step != Operation.Step.VOID) {
      var linked = new Entry(idOf(origin.id, ASKED, taken.id, own.hashCode()));
      linked.release = taken.release;
      linked.heldOperation = linked.inherit(key);
      // It is a send that nobody wants, a second reversal, or a correction that may have come last.
      Run.Effect has =
          holder != null && done.step == Operation.Step.CORRECT && done.target == null
              ? done.subject
              : done.target;
      linked.held = has == null ? null : origin.named(has);
      linked.wanted =
          switch (done.step) {
            case SEND, VOID -> null;
            case REVERSE -> origin.named(done.subject);
            case CORRECT -> holder == null ? null : holder.corrected();
          };
      linked.words.ask(Cause.NOT_LOST);
      reconciler.family.adopt(origin, linked);
      if (!origin.listings.isEmpty() && !linked.isRight()) {
        listings.open(linked, origin.listings.getLast().repair(), done.subject);
      }
      reconciler.reconcile(linked, now);
    }
  }

  /**
   * Whether an offshoot stands for a step that was written off and carried out, and has not made up
   * for it yet. That step may have arrived after others that were confirmed later.
   */
  static boolean mayHaveComeLast(Entry entry) {
    return entry.isOffshoot(ASKED)
        && entry.listings.stream().allMatch(listing -> listing.takenBack() == null);
  }

  private static EffectId idOf(EffectId member, String role, EffectId carrier, int operation) {
    int mark = (int) Hashes.of(operation, carrier.toString());
    return new EffectId(member.action(), member.name() + role + Integer.toHexString(mark));
  }
}

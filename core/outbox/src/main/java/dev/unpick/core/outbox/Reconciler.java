package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes each effect from one operation to the next, and files it under what it waits for. Whoever
 * changes an entry calls {@link #reconcile}, which is safe to repeat.
 */
final class Reconciler {
  private final String cluster;
  private final Kinds kinds;
  private final OutboxHost host;
  private final OutboxStore store;
  private final Listings listings;
  private final Lanes lanes;
  private final Results results;
  private final WriteOffs writeOffs;
  private final Filing filing;

  final Stages stages;
  final HandoverRecall recall;
  final Holds holds;
  final Permits permits;
  final ReplacedEffects replacedEffects;
  final Family family;
  final Corrections corrections;
  final LostHoldings lostHoldings;
  final Loans loans;
  final Repeats repeats;

  Reconciler(OutboxParts parts) {
    boolean isAttached = Attached.is(parts.service.service());
    stages = new Stages(parts, this);
    recall = parts.recall;
    loans = new Loans(parts);
    repeats = new Repeats(parts);
    holds =
        new Holds(
            parts.staging,
            parts.partition,
            parts.store,
            parts.kinds,
            parts.rounds,
            parts.lanes,
            isAttached);
    permits = new Permits(parts.staging, parts.kinds, parts.store, isAttached);
    replacedEffects = new ReplacedEffects(parts.rounds, parts.mailboxes);
    cluster = parts.cluster;
    kinds = parts.kinds;
    host = parts.host;
    store = parts.store;
    listings = parts.listings;
    lanes = parts.lanes;
    results = parts.results;
    writeOffs = parts.writeOffs;
    var leftEffects = new LeftEffects(parts.staging, kinds, results);
    filing = new Filing(store, listings, results, leftEffects, parts.causedEffects, this);
    family = new Family(store, this);
    corrections = new Corrections(store, this, family);
    lostHoldings = new LostHoldings(store, kinds, parts.statements, this, () -> parts.operations);
  }

  /** The entry whose operation acts for this one: itself, unless it shares a correction. */
  Entry carrierOf(Entry entry) {
    Operation operation = entry.operation;
    if (operation == null || operation.carrier == null) {
      return entry;
    }
    // A correction that a person has left holds no history, so its older effects expire first.
    Entry carrier = store.find(operation.carrier);
    if (carrier == null) {
      operation.orphan(entry.id);
    }
    return carrier == null ? entry : carrier;
  }

  /** Every entry that a carrier's operation acts for. */
  List<Entry> groupOf(Entry carrier) {
    return carrier.operation == null || carrier.operation.members.size() < 2
        ? List.of(carrier)
        : store.retained(carrier.operation.members);
  }

  /** The key under which what an entry holds was sent. */
  String heldKey(Entry entry) {
    return entry.sendKey(cluster, entry.heldOperation);
  }

  /** The key under which what a listing took back was sent. */
  String takenBackKey(Entry entry, Entry.Listing listing) {
    return entry.sendKey(cluster, listing.takenBackOperation());
  }

  /** See {@link Entry#compensated}. The caller reconciles the entry. */
  void compensated(
      Entry entry, Run.@Nullable Effect held, String key, Predicate<Entry.Listing> credited) {
    entry.compensated(held, key, results.keepsAnswer(entry) ? results.answer(entry) : "", credited);
    replacedEffects.takenBack(entry);
  }

  /** The same, by a step that is not on record: a person's own, or a lost history's. */
  void compensatedUnseen(Entry entry, Run.@Nullable Effect after, long now) {
    String key = entry.id.name() + " by hand " + entry.words.decisions().size();
    ConfirmedCorrection told = isCorrected(entry) ? corrections.note(entry, key, after) : null;
    Run.Effect before = Objects.requireNonNull(entry.held);
    compensated(entry, told == null ? null : after, key, _ -> true);
    if (entry.held == null) {
      repeats.takenBack(entry.id, before, now);
    }
    if (told != null) {
      corrections.makeUp(entry, told, now);
    }
  }

  /** Whether a person has said that a carrier's operation is not to be tried again. */
  boolean isLeft(Entry carrier) {
    return groupOf(carrier).stream().anyMatch(it -> it.words.isLeftAlone());
  }

  /** The entry must have been saved before, if it is part of a group. */
  void reconcile(Entry entry, long now) {
    Entry carrier = carrierOf(entry);
    if (carrier.stage() == Stage.IN_FLIGHT) {
      filing.file(entry, entry.stage(), entry.place.lane(), carrier);
      return;
    }
    List<Entry> group = groupOf(carrier);
    if (LostHoldings.supersedesStep(carrier)) {
      group.forEach(it -> it.doubts.turnedIf(it.hasOutgrown(Objects.requireNonNull(it.operation))));
      abandon(carrier, now);
    } else if (carrier.operation != null
        && !carrier.operation.mayHaveArrived()
        && (isOutgrown(group) || group.stream().anyMatch(this::isErased))) {
      abandon(carrier, now);
    } else {
      place(carrier, group, now);
    }
  }

  private static boolean isOutgrown(List<Entry> group) {
    for (Entry member : group) {
      if (member.hasOutgrown(Objects.requireNonNull(member.operation))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a repair or a person wants a step for it that may not leave, since its key is erased.
   */
  boolean isErased(Entry entry) {
    return isOrdered(entry) && isOfErasedAction(entry) && !entry.holdsALoan() && !isPosting(entry);
  }

  /** Whether its next step is a repair's or a person's, and not a live request's own. */
  boolean isOrdered(Entry entry) {
    return !entry.listings.isEmpty() || !entry.words.decisions().isEmpty() || entry.causedBy != 0;
  }

  boolean isOfErasedAction(Entry entry) {
    return host.isErased(entry.key, entry.position());
  }

  /** The same for a change that is only drafted. */
  boolean isErased(Action action, Run.Effect effect) {
    if (!action.erased() && !host.isErased(action.key(), action.position())) {
      return false;
    }
    Kinds.Declared declared = kinds.toSend(action.position(), effect);
    return declared == null || !declared.isInside();
  }

  /** Takes an attempt out of flight. The caller then reconciles its entry. */
  void land(Entry carrier) {
    if (carrier.stage() == Stage.IN_FLIGHT) {
      lanes.get(carrier.place.lane()).landed(carrier.id);
      store.queues.file(carrier, Stage.SETTLED, 0, 0);
    }
  }

  /** Drops an operation that certainly had no effect. The next one gets a new key. */
  void abandon(Entry carrier, long now) {
    List<Entry> group = groupOf(carrier);
    writeOffs.keep(carrier, group);
    var moot = new ArrayList<EffectId>();
    for (Entry member : group) {
      member.operation = null;
      if (family.isWithdrawn(member) && !WriteOffs.mayHaveComeLast(member)) {
        // A withdrawal that was called lost has arrived meanwhile, and is the last word after all.
        family.rivalsOf(member).forEach(rival -> moot.add(rival.id));
        member.held = null;
      }
      place(member, List.of(member), now);
    }
    store.retained(moot).stream()
        .filter(rival -> rival.linkedTo != null && family.isIdle(rival))
        .forEach(rival -> giveUp(rival, "The message has been withdrawn", now));
  }

  /** The receiver has carried the operation out. */
  void complete(Entry carrier, String answer, long now) {
    land(carrier);
    List<Entry> group = groupOf(carrier);
    int number = Objects.requireNonNull(carrier.operation).number;
    String key = carrier.key(cluster, number);
    if (group.size() > 1) {
      store.corrected(group, key);
    }
    Run.Effect before = carrier.held;
    var told = new HashMap<EffectId, ConfirmedCorrection>();
    for (Entry member : group) {
      Operation operation = Objects.requireNonNull(member.operation);
      if (operation.step == Operation.Step.CORRECT) {
        told.put(member.id, corrections.note(member, key, operation.target));
      }
      listings.learn(
          member,
          () -> {
            if (operation.step == Operation.Step.SEND) {
              member.received(operation.subject, operation.number, answer);
            } else if (operation.isAdjustment()) {
              member.held = operation.subject;
              compensated(member, null, key, creditedBy(member));
              member.received(Objects.requireNonNull(operation.target), operation.number, answer);
            } else {
              compensated(member, operation.target, key, creditedBy(member));
            }
          });
      member.operation = null;
      member.doubts.stepTaken();
      store.save(member);
    }
    // Only now, since what follows for one member's family may reach another member.
    for (Entry member : group) {
      ConfirmedCorrection correction = told.get(member.id);
      if (correction != null) {
        corrections.makeUp(member, correction, now);
      }
      // Whoever left it may have made up for it by hand, so no further step follows unasked.
      member.takeUpIfRight();
      place(member, List.of(member), now);
    }
    if (before != null && carrier.held == null) {
      repeats.takenBack(carrier.id, before, now);
    }
  }

  /** Ends an offshoot whose work is another's. */
  void giveUp(Entry offshoot, String note, long now) {
    if (offshoot.operation != null) {
      abandon(carrierOf(offshoot), now);
    }
    offshoot.held = null;
    offshoot.wanted = null;
    offshoot.words.takeUp();
    offshoot.words.remark(note);
    reconcile(offshoot, now);
  }

  /** The only attempt of a carrier that was in doubt has not been carried out so far. */
  void learnLate(Entry carrier, Outcome outcome, long now) {
    land(carrier);
    Operation operation = Objects.requireNonNull(carrier.operation);
    listings.learn(carrier, () -> Retries.learnLate(operation, outcome, now));
  }

  /**
   * A compensation counts for the repairs that it left for, and not for one that found it under
   * way. If those have all closed, it counts for any that could have sent it.
   */
  private Predicate<Entry.Listing> creditedBy(Entry entry) {
    List<Entry.Listing> served = entry.listings.stream().limit(entry.listingsServed).toList();
    return served.stream().anyMatch(Entry.Listing::mayBeCompensated)
        ? served::contains
        : listing -> !stages.withheld.contains(listing.repair());
  }

  /** An attempt of the carrier's operation has been dispatched. */
  void launch(Entry carrier, long clock) {
    boolean isFresh = !Objects.requireNonNull(carrier.operation).mayHaveArrived();
    for (Entry member : groupOf(carrier)) {
      member.listingsServed = isFresh ? member.listings.size() : member.listingsServed;
      member.attemptedClock = member.listings.isEmpty() ? 0 : clock;
      Permits.begin(member);
      boolean carries = member.id.equals(carrier.id);
      filing.file(member, carries ? Stage.IN_FLIGHT : Stage.MERGED, carrier.place.lane(), carrier);
    }
  }

  private void place(Entry carrier, List<Entry> group, long now) {
    lostHoldings.consult(carrier, now);
    lostHoldings.dropIfHandedOver(carrier);
    Stage stage = stages.of(carrier, now);
    int lane = 0;
    if (stage.isInLane()) {
      Lane chosen = lanes.of(kindOrThrow(carrier), carrier.subject());
      chosen.mayHaveWork = true;
      lane = chosen.number;
    }
    for (Entry member : group) {
      if (stage == Stage.PARKED) {
        filing.file(member, member.words.isLeft() ? Stage.SETTLED : Stage.PARKED, 0, carrier);
      } else {
        filing.file(member, member.id.equals(carrier.id) ? stage : Stage.MERGED, lane, carrier);
      }
    }
  }

  boolean isPosting(Entry entry) {
    Kinds.Declared declared = kinds.of(entry);
    return declared != null && declared.isInside();
  }

  /** Whether what an entry holds is taken back by a correction. */
  boolean isCorrected(Entry entry) {
    return kinds.compensationOf(entry) instanceof Compensation.Correction;
  }

  boolean isAdjustable(Entry entry) {
    Kinds.Declared declared = kinds.of(entry);
    return declared != null && declared.kind().difference().isPresent();
  }

  EffectKind<?> kindOrThrow(Entry entry) {
    return Objects.requireNonNull(kinds.of(entry)).kind();
  }
}

package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.Handover;
import dev.unpick.core.outbox.NettingMessage.Match;
import dev.unpick.core.outbox.Rounds.Round;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves what a receiver holds from one entry to another, with its key, its answer and any operation
 * in doubt. If the payload is the one that the taker wants, nothing is left to do. If it is not,
 * the taker takes it back before it sends its own, as with any effect that has changed.
 */
final class Handovers {
  private final String cluster;
  private final Kinds kinds;
  private final OutboxStore store;
  private final Listings listings;
  private final Reconciler reconciler;
  private final DerivedEntries derivedEntries;
  private final Results results;

  Handovers(OutboxParts parts) {
    derivedEntries = parts.derivedEntries;
    cluster = parts.cluster;
    kinds = parts.kinds;
    store = parts.store;
    listings = parts.listings;
    reconciler = parts.reconciler;
    results = parts.results;
  }

  /**
   * Whether another repair's question may be answered by a twin from this round. One that this
   * repair lists, from any epoch, has been offered already.
   */
  static boolean isLeftOver(Entry parked, Round round) {
    return round.repair != 0
        && parked.epoch < round.epoch
        && parked.listing(round.repair) == null
        && !parked.listings.isEmpty()
        && parked.words.question() != Cause.FAILED_LATER;
  }

  /** What an entry has and does not want, if anything. */
  Run.@Nullable Effect surplus(Entry entry, Round round, boolean byPayload) {
    // What a person is asked about goes only to a twin that keeps it, not to one that takes it
    // back.
    boolean isOnlyAsked = entry.words.question() != null && !reconciler.family.isUnderWay(entry);
    if ((!byPayload && entry.linkedTo != null && isOnlyAsked)
        || entry.words.question() == Cause.MAYBE_FAILED
        || isNobodysTwin(entry)
        || reconciler.family.isWithdrawn(entry)
        || reconciler.family.isOneMessage(reconciler.family.originOf(entry), entry)) {
      return null;
    }
    Run.Effect had = had(entry, byPayload);
    return (entry.words.isLeft() && !byPayload) || fits(had, round.wanted(entry), byPayload)
        ? null
        : had;
  }

  /** What an entry once wanted, and has only a person's word against sending, if anything. */
  Run.@Nullable Effect word(Entry entry, Round round) {
    if (entry.held != null
        || entry.operation != null
        || reconciler.isOfErasedAction(entry)
        || entry.words.question() != Cause.LEFT_BEFORE) {
      return null;
    }
    Run.Effect left = entry.listings.getLast().subject();
    return fits(left, round.wanted(entry), false) ? null : left;
  }

  /** What an entry wants and does not have, if anything. */
  Run.@Nullable Effect need(Entry entry, Round round, boolean byPayload) {
    Run.Effect wanted = round.wanted(entry);
    boolean takesNoTwin =
        entry.linkedTo != null
            && (entry.held != null || entry.words.question() == Cause.TAKEN_BACK_TWICE);
    // Neither a repair's limit nor its stop would reach an effect that it does not list.
    boolean wouldEscape =
        round.withheld.contains(round.repair) && entry.listing(round.repair) == null;
    return entry.words.isLeft()
            || wouldEscape
            || takesNoTwin
            || isNobodysTwin(entry)
            || fits(had(entry, byPayload), wanted, byPayload)
        ? null
        : wanted;
  }

  /**
   * A lost history may have taken an entry's next steps, and a twin would take the entry at its
   * word. An erased action takes no steps, so a twin's would be dropped with them, or make them.
   */
  private boolean isNobodysTwin(Entry entry) {
    return entry.doubts.isUnheard() || reconciler.isOfErasedAction(entry);
  }

  /** What is being taken back can be nobody's twin, but it must go before another is sent. */
  private Run.@Nullable Effect had(Entry entry, boolean byPayload) {
    Entry actor = reconciler.family.actorFor(entry);
    Operation operation = actor.operation;
    if (operation == null || !reconciler.carrierOf(actor).isUnderWay()) {
      return entry.held;
    }
    return byPayload || operation.target != null ? operation.target : entry.held;
  }

  private static boolean fits(
      Run.@Nullable Effect had, Run.@Nullable Effect wanted, boolean byPayload) {
    return had != null
        && wanted != null
        && had.kind().equals(wanted.kind())
        && had.reference().equals(wanted.reference())
        && (!byPayload || had.payload().equals(wanted.payload()));
  }

  /** Whether the outcome of an attempt, or the run of a result, is still to be reported to it. */
  boolean isBusy(EffectId id) {
    Entry entry = store.findOrDelivered(id);
    return reconciler.carrierOf(reconciler.family.actorFor(entry)).stage() == Stage.IN_FLIGHT
        || (entry.result != null && entry.result.position() == null);
  }

  /** Null if there is nothing to give any more. */
  @Nullable Entry give(Match match, Round round, long now) {
    Entry giver = store.findOrDelivered(match.giver());
    if (!hasToGive(giver, round)) {
      return null;
    }
    if (!detach(giver, now) || !hasToGive(giver, round)) {
      reconciler.reconcile(giver, now);
      return null;
    }
    Entry taker = store.find(match.taker());
    boolean withResult = taker != null && Results.servesBoth(giver, taker);
    List<ConfirmedCorrection> told =
        EarlierCorrections.told(reconciler.family.originOf(giver), reconciler);
    if (!round.byPayload) {
      noteWithheld(giver, round);
    }
    Operation unconfirmed = giver.held == null ? giver.operation : null;
    Entry holding = strip(giver);
    holding.told =
        ConfirmedCorrection.about(told, holding.held == null ? "" : reconciler.heldKey(holding));
    noteMove(giver, told, holding, new Entry.Move(match.taker(), round.pass(), round.repair));
    boolean isOnlyAWord = holding.held == null && holding.operation == null;
    if (isOnlyAWord && giver.wanted == null) {
      giver.words.dropQuestion();
    }
    giver.takeUpIfRight();
    if (withResult) {
      holding.result = giver.result;
      giver.result = null;
    }
    giver.words.remark(
        (isOnlyAWord ? "The word to leave it" : "What was sent")
            + " has passed to "
            + match.taker());
    giver.transfers.madeIn(round.repair);
    // It may yet be handed what it wants in this round, or in a later one that is done already.
    boolean mayTake = giver.listingsFrom(round.repair).stream().anyMatch(it -> it.right() != null);
    if (!round.byPayload && !isOnlyAWord && giver.isRight() && !mayTake) {
      giver.transfers.awaitTaker(
          match.taker(), Objects.requireNonNullElse(holding.held, holding.subject()));
      giver.heldOperation = unconfirmed == null ? giver.heldOperation : unconfirmed.number;
      holding.transfers.addGiver(new Entry.Move(holding.id, round.pass(), round.repair));
    }
    reconciler.reconcile(giver, now);
    return holding;
  }

  private boolean hasToGive(Entry giver, Round round) {
    return surplus(giver, round, round.byPayload) != null
        || (!round.byPayload && word(giver, round) != null);
  }

  void take(Handover handover, Round round, long now) {
    Entry holding = handover.holding();
    holding.causedBy = round.repair;
    Entry taker = store.findOrDelivered(handover.taker());
    if (holding.held == null && holding.operation == null) {
      if (taker.stage() != Stage.SETTLED) {
        taker.words.ask(Cause.LEFT_BEFORE);
        taker.transfers.madeIn(round.repair);
        reconciler.reconcile(taker, now);
      }
      return;
    }
    holding.inherited.values().forEach(reconciler.recall::forget);
    noteArrival(taker, holding);
    // A person may have settled the taker's question since it was offered.
    boolean isWanted =
        need(taker, round, round.byPayload) != null && taker.stage() != Stage.SETTLED;
    if (!isWanted || !detach(taker, now)) {
      if (isWanted) {
        reconciler.reconcile(taker, now);
      }
      results.disown(holding);
      setAside(holding, taker, round, now);
      return;
    }
    if (taker.held != null || taker.operation != null) {
      noteWithheld(taker, round);
      setAside(strip(taker), taker, round, now);
    }
    install(holding, taker);
    if (taker.result == null && holding.result != null) {
      taker.result = holding.result.of(taker.heldOperation);
    } else {
      results.disown(holding);
    }
    taker.words.remark("It has taken over what was sent for " + holding.id);
    taker.transfers.madeIn(round.repair);
    reconciler.reconcile(taker, now);
  }

  /**
   * Takes a handover of an abandoned round, unless that is on record here. A lost history may have
   * gone on with it, so what stands of it is asked.
   */
  void takeRecalled(HandoverLog.Item item, long now) {
    Entry holding = item.holding();
    Entry taker = store.findOrDelivered(item.taker());
    String suffix = "#recalled-" + item.move().pass();
    if (taker.position().clock() < store.expiredBefore()
        || store.find(offshootId(taker, suffix)) != null
        || holding.inherited.values().stream().anyMatch(key -> hasHad(taker, key, item.move()))) {
      return;
    }
    noteArrival(taker, holding);
    results.disown(holding);
    Entry holder = taker;
    if (taker.stage() != Stage.SETTLED
        && taker.held == null
        && taker.operation == null
        && fits(holding.subject(), taker.wanted, false)) {
      install(holding, taker);
      taker.doubts.turnedIf(true);
      taker.words.remark("It has taken over what was sent for " + holding.id);
    } else {
      holder = spare(holding, taker, suffix, item.move().repair());
    }
    holder.doubts.mayHaveAnyKey();
    reconciler.reconcile(holder, now);
  }

  /** Whether an entry's family has a key, or has passed it on since a move. */
  private boolean hasHad(Entry entry, String key, Entry.Move since) {
    Entry.Move last = reconciler.family.originOf(entry).transfers.moveOf(key);
    return last != null
        ? last.pass() > since.pass()
        : reconciler.family.of(entry).stream()
            .anyMatch(
                it ->
                    reconciler.family.holds(it, key)
                        || it.inherited.containsValue(key)
                        || (it.operation != null
                            && it.key(cluster, it.operation.number).equals(key)));
  }

  /** Whoever takes back what an entry holds has to wait for the same repairs. */
  private void noteWithheld(Entry entry, Round round) {
    for (Entry.Listing listing : entry.listings) {
      if (listing.isOpen() && reconciler.stages.withheld.contains(listing.repair())) {
        entry.transfers.addGiver(new Entry.Move(entry.id, round.pass(), listing.repair()));
      }
    }
  }

  /** What is heard of a holding's keys from now on follows them. */
  private void noteMove(
      Entry giver, List<ConfirmedCorrection> told, Entry holding, Entry.Move move) {
    Entry origin = reconciler.family.originOf(giver);
    origin.told = told;
    holding.inherited.values().forEach(key -> origin.transfers.gone(key, move));
    store.save(origin);
  }

  /** A message brings its corrections along. It may have been here before. */
  private void noteArrival(Entry taker, Entry holding) {
    Entry origin = reconciler.family.originOf(taker);
    Collection<String> keys = holding.inherited.values();
    keys.forEach(origin.transfers::back);
    origin.told =
        Stream.concat(
                origin.told.stream().filter(it -> !keys.contains(it.message())),
                holding.told.stream())
            .toList();
    store.save(origin);
  }

  /**
   * Leaves all work on an entry's message with that entry alone. Returns false if that cannot be.
   */
  private boolean detach(Entry entry, long now) {
    Entry actor = reconciler.family.actorFor(entry);
    if (!dropIdle(entry, now) || !dropIdle(actor, now)) {
      return false;
    }
    if (!actor.id.equals(entry.id)) {
      install(strip(actor), entry);
      reconciler.reconcile(entry, now);
      reconciler.giveUp(actor, "What was sent has passed to " + entry.id, now);
    }
    derivedEntries.unite(entry, now);
    return reconciler.family.rivalsOf(entry).isEmpty();
  }

  /**
   * Drops an operation that certainly had no effect. Returns false if the entry shares a correction
   * that is in doubt, which cannot be split.
   */
  private boolean dropIdle(Entry entry, long now) {
    Entry carrier = reconciler.carrierOf(entry);
    if (carrier.operation != null && !carrier.isUnderWay()) {
      reconciler.abandon(carrier, now);
    }
    return entry.operation == null || reconciler.groupOf(carrier).size() == 1;
  }

  /** Takes all that the receiver has, or may have, out of an entry. */
  private Entry strip(Entry entry) {
    var holding = new Entry(entry.id);
    holding.key = entry.key;
    holding.transfers.lend(
        entry.holdsALoan() ? entry.transfers.loan() : reconciler.loans.from(entry));
    holding.answer = results.answer(entry);
    if (entry.words.isLeftAlone()) {
      holding.words.ask(Cause.LEFT_BEFORE);
    }
    copy(entry, holding);
    if (entry.held != null || entry.operation != null) {
      holding.release = kinds.releaseOf(entry, entry.subject());
    }
    entry.words.forgetOld();
    entry.transfers.dropGivers();
    entry.held = null;
    entry.answer = "";
    entry.operation = null;
    return holding;
  }

  private void install(Entry holding, Entry taker) {
    taker.answer = holding.answer;
    taker.release = holding.release;
    taker.words.askAs(holding.words);
    copy(holding, taker);
    Transfers.Loan loan = holding.transfers.loan();
    if (loan == null && !holding.key.isEmpty()) {
      loan = new Transfers.Loan(holding.id.action(), holding.key, 0); // Of an earlier format.
    }
    boolean isOwn =
        loan != null && loan.lender().equals(holding.id.action()) && holding.key.equals(taker.key);
    taker.transfers.lend(taker.isRight() || isOwn ? null : loan);
    reconciler.replacedEffects.takenOver(taker);
  }

  /** The keys stay as the receiver knows them, under numbers that the target has not used. */
  private void copy(Entry from, Entry to) {
    to.transfers.takeGiversOf(from.transfers);
    if (from.held != null) {
      to.held = to.named(from.held);
      to.heldOperation = to.inherit(from.sendKey(cluster, from.heldOperation));
      to.doubts.takeKeyOf(from.doubts);
    }
    Operation open = from.operation;
    if (open != null) {
      int number = to.inherit(from.key(cluster, open.number));
      to.operation =
          new Operation(
              open.step,
              number,
              to.named(open.subject),
              open.target == null ? null : to.named(open.target));
      to.operation.carryOn(open);
      to.listingsServed = 0;
      to.operation.members = open.members.isEmpty() ? List.of() : List.of(to.id);
    }
  }

  /** What nobody wants becomes an effect of its own, which is listed and taken back. */
  private void setAside(Entry holding, Entry origin, Round round, long now) {

    Entry spare = spare(holding, origin, "#replaced-" + round.pass(), round.repair);
    // A later repair may want it back.
    origin
        .listingsFrom(round.repair)
        .forEach(it -> listings.open(spare, it.repair(), spare.subject()));
    spare.epoch = Math.max(round.epoch, origin.epoch);
    spare.doubts.doubt(origin.doubts.unheard());
    reconciler.reconcile(spare, now);
  }

  /**
   * What a person has left standing becomes an effect of its own, to make way for the right one.
   */
  void leaveAside(Entry entry, long now) {
    Entry spare =
        spare(
            strip(entry),
            entry,
            "#left-" + entry.words.decisions().size(),
            entry.listings.getLast().repair());
    spare.words.leaveBy(entry.words);
    spare.doubts.doubt(entry.doubts.unheard());
    reconciler.reconcile(spare, now);
  }

  /** So does what an erased key's action has lent, unless its taking back may have begun. */
  void leaveErased(Entry entry, long now) {
    if (!dropIdle(entry, now) || entry.operation != null) {
      return;
    }
    if (entry.linkedTo == null) {
      String suffix = "#erased-" + entry.spares.size();
      long repair =
          entry.listings.isEmpty() ? entry.transfers.repair() : entry.listings.getLast().repair();
      Entry spare = spare(strip(entry), entry, suffix, repair);
      spare.words.leaveUnasked();
      reconciler.reconcile(spare, now);
    } else {
      entry.words.leaveUnasked();
    }
    reconciler.reconcile(entry, now);
  }

  /** So does what a lost history has sent, beside what its entry holds. */
  void setAsideFound(Entry holding, Entry origin, long now) {
    String suffix = "#found-" + origin.spares.size();
    reconciler.reconcile(spare(holding, origin, suffix, origin.listings.getLast().repair()), now);
  }

  private static EffectId offshootId(Entry origin, String suffix) {
    return new EffectId(origin.id.action(), origin.id.name() + suffix);
  }

  private Entry spare(Entry holding, Entry origin, String suffix, long repair) {
    var spare = new Entry(offshootId(origin, suffix));
    reconciler.family.adopt(origin, spare);
    install(holding, spare);
    listings.open(spare, repair, spare.subject());
    return spare;
  }
}

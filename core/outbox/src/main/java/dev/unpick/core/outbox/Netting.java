package dev.unpick.core.outbox;

import dev.unpick.core.outbox.NettingMessage.Begin;
import dev.unpick.core.outbox.NettingMessage.End;
import dev.unpick.core.outbox.NettingMessage.Handover;
import dev.unpick.core.outbox.NettingMessage.Match;
import dev.unpick.core.outbox.NettingMessage.News;
import dev.unpick.core.outbox.NettingMessage.Offer;
import dev.unpick.core.outbox.NettingMessage.Recall;
import dev.unpick.core.outbox.NettingMessage.Recalled;
import dev.unpick.core.outbox.NettingMessage.Undone;
import dev.unpick.core.outbox.Rounds.Round;
import dev.unpick.core.outbox.Rounds.Step;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the effects that a repair has only moved to another action, so that their receivers hear
 * nothing of it. Once an epoch is done, the partitions of a service that changed effects in it go
 * through a round together. Each offers its surpluses and needs to the partition that matches that
 * reference, and for each match the surplus is handed over. A step ends when every peer has said
 * so.
 */
final class Netting {
  /** Offers and messages in one pump, which keeps it to about a millisecond. */
  private static final int MAX_PER_PUMP = 1024;

  private static final int PAGE = 128;

  private final Deployment service;
  private final Kinds kinds;
  private final OutboxStore store;
  private final Listings listings;
  private final Rounds rounds;
  private final Mailboxes mailboxes;
  private final Matcher matcher;
  private final Handovers handovers;
  private final LateNews lateNews;
  private final HandoverLog log;
  private final HandoverRecall recall;
  private final UnloggedHandovers unlogged;
  private final QuotaMeter growth = new QuotaMeter();
  private int budget = MAX_PER_PUMP;
  private boolean hasAbandoned;

  Netting(OutboxParts parts) {
    log = new HandoverLog(parts.staging, parts.partition);
    recall = parts.recall;
    unlogged = new UnloggedHandovers(parts);
    lateNews = parts.lateNews;
    service = parts.service;
    kinds = parts.kinds;
    store = parts.store;
    listings = parts.listings;
    rounds = parts.rounds;
    mailboxes = parts.mailboxes;
    matcher = new Matcher(parts.staging);
    handovers = parts.handovers;
  }

  /** A partition of the service may have lost its part of the rounds up to an epoch. */
  void abandonThrough(long epoch) {
    if (!rounds.isAbandoned(epoch)) {
      recall.begin(Math.min(rounds.firstEpoch(), rounds.lastDone() + 1), epoch);
      rounds.abandonThrough(epoch);
      hasAbandoned = true;
    }
  }

  /** Whether rounds have been abandoned since this was last asked. */
  boolean takeAbandoned() {
    boolean had = hasAbandoned;
    hasAbandoned = false;
    return had;
  }

  /** Does a bounded amount of work, and returns whether a round or a recall has ended. */
  boolean pump(long now) {
    mailboxes.collect();
    budget = MAX_PER_PUMP;
    growth.drained();
    log.expire(store.expiredBefore());
    boolean ended = recall(now);
    for (Round round;
        !recall.isOpen() && (round = rounds.due()) != null && mayGoOn() && advance(round, now); ) {
      mailboxes.seal();
      ended |= rounds.due() != round;
    }
    // News follows its handover, which is certain to have been taken once no round is under way.
    if (rounds.due() == null) {
      mailboxes.read(Mailboxes.NEWS, message -> mayGoOn() && hear(message, now));
      lateNews.askTakers(now);
    }
    mailboxes.seal();
    return ended;
  }

  /** Whether the handovers that may be lost are to be read now: once the redo has had its say. */
  boolean isRecalling() {
    return recall.isOpen()
        && (rounds.isEmpty()
            ? rounds.lastDone() > recall.through()
                || store.queues.first(Stage.AWAITING_TWINS, 0) != null
            : rounds.due() != null);
  }

  /** Returns whether that has ended. */
  private boolean recall(long now) {
    long lost = unlogged.takeLostEpoch();
    if (lost != 0) {
      recall.begin(lost, rounds.abandonedThrough());
    }
    boolean wasOpen = recall.isOpen();
    if (isRecalling()) {
      recall.ask(now);
      mailboxes.seal();
    }
    mailboxes.read(Mailboxes.RECALLS, message -> mayGoOn() && recall(message, now));
    return wasOpen && !recall.isOpen();
  }

  private boolean recall(NettingMessage message, long now) {
    budget -= MAX_PER_PUMP / 2;
    if (message instanceof Recall question) {
      // So that no handover of those rounds comes after the answer.
      abandonThrough(question.through());
      if (unlogged.areMissing(question.since())) {
        unlogged.findSome(log::add);
        budget = 0;
        return false;
      }
      mailboxes.send(question.asker(), log.answer(question));
    } else if (message instanceof Recalled page) {
      recall.take(page, item -> handovers.takeRecalled(item, now));
    }
    return true;
  }

  private boolean hear(NettingMessage message, long now) {
    budget--;
    if (message instanceof News news) {
      growth.add(news.about().answer.length() + store.findOrDelivered(news.move().to()).chars());
      lateNews.hear(news, now);
    }
    return true;
  }

  /** Whether the last pump has used up its share. */
  boolean isCutShort() {
    return !mayGoOn();
  }

  private boolean mayGoOn() {
    return budget > 0 && !growth.isFull();
  }

  /** Returns false if the round has to wait. */
  private boolean advance(Round round, long now) {
    boolean moved =
        switch (round.step) {
          case OFFER_CHANGED, OFFER_PARKED -> offer(round);
          case MATCH, GIVE, TAKE -> read(round, now);
        };
    if (moved) {
      rounds.save();
    }
    return moved;
  }

  private boolean offer(Round round) {
    boolean parked = round.step == Step.OFFER_PARKED;
    boolean abandoned = rounds.isAbandoned(round);
    if (!round.hasBegun && !abandoned && rounds.hasLeftovers()) {
      round.hasBegun = true;
      round.peers.forEach(peer -> mailboxes.send(peer, new Begin(round.epoch)));
    }
    List<EffectId> page =
        parked
            ? store.withPeople(round.cursor, PAGE)
            : listings.page(round.repair, round.cursor, PAGE);
    for (EffectId id : page) {
      Entry entry = store.findOrDelivered(id);
      if (!parked && round.byPayload && listings.dropIfChangedBack(entry, round)) {
        store.save(entry);
      }
      if (!parked && abandoned && entry.stage() != Stage.SETTLED) {
        entry.doubts.doubt(Unheard.HANDED_OVER);
        store.save(entry);
      }
      if (!abandoned && (!parked || Handovers.isLeftOver(entry, round))) {
        offer(round, entry, false);
        if (round.byPayload) {
          offer(round, entry, true);
        }
        // A word must not take the place of a twin that was sent, so it waits for the second pass.
        Run.Effect word = handovers.word(entry, round);
        round.hasMatches |= word != null;
        if (!round.byPayload) {
          offer(round, entry, word, true, false);
        }
      }
      round.cursor = id;
      budget--;
      growth.add(entry.chars());
      if (growth.isFull()) {
        return true;
      }
    }
    if (page.size() < PAGE) {
      round.cursor = null;
      if (abandoned) {
        close(round);
      } else if (parked) {
        endStep(round, Step.MATCH);
      } else {
        round.step = Step.OFFER_PARKED;
      }
    }
    return true;
  }

  private void offer(Round round, Entry entry, boolean byPayload) {
    offer(round, entry, handovers.surplus(entry, round, byPayload), true, byPayload);
    offer(round, entry, handovers.need(entry, round, byPayload), false, byPayload);
  }

  private void offer(
      Round round, Entry entry, Run.@Nullable Effect effect, boolean isSurplus, boolean byPayload) {
    if (effect == null) {
      return;
    }
    // In the second pass a message that is needed can only meet a word against that very message.
    boolean isMessage = !byPayload && isCorrected(entry, effect);
    if (isMessage && (round.byPayload || (isSurplus && handovers.word(entry, round) == null))) {
      return;
    }
    long digest = Hashes.of(Hashes.of(0, effect.kind()), effect.reference());
    // A reference is often its action's key, and then the offer stays where it is.
    int home = service.partitionOf(effect.reference());
    if (!round.peers.contains(home)) {
      home = round.peers.get(Math.floorMod(digest, round.peers.size()));
    }
    digest = byPayload || isMessage ? Hashes.of(digest, effect.payload()) : digest;
    send(round, home, new Offer(digest, isSurplus, byPayload, entry.id));
  }

  /** Its reference is only a recipient, so another action's message is no new version of it. */
  private boolean isCorrected(Entry entry, Run.Effect effect) {
    Kinds.Declared declared = kinds.toSend(entry.position(), effect);
    return declared != null && declared.kind().compensation() instanceof Compensation.Correction;
  }

  /** Reads one peer's messages of the step before. */
  private boolean read(Round round, long now) {
    int before = budget;
    int peer = round.peersRead;
    mailboxes.read(
        round.peers.get(peer),
        message -> {
          boolean taken = round.peersRead == peer && mayGoOn() && take(round, message, now);
          budget -= taken ? 1 : 0;
          return taken;
        });
    if (round.peersRead == round.peers.size()) {
      finishStep(round);
    }
    return budget < before;
  }

  /** Returns false if the message has to wait for an attempt that is in flight. */
  private boolean take(Round round, NettingMessage message, long now) {
    if (round.hasBegun && round.peersBegun == round.peersRead) {
      round.peersBegun += message.equals(new Begin(round.epoch)) ? 1 : 0;
      return true;
    }
    switch (message) {
      case Begin _ -> {}
      case News _, Undone _, Recall _, Recalled _ ->
          throw new IllegalStateException("It has a queue of its own");
      case Offer offer -> {
        round.hasStoredOffers = true;
        Match match = matcher.add(round.pass(), offer);
        // The first pass also tries the second's offers, to learn whether that is needed.
        round.hasMatches |= match != null;
        if (match != null && offer.byPayload() == round.byPayload) {
          send(round, match.giver().action().partition(), match);
        }
      }
      case Match match -> {
        if (handovers.isBusy(match.giver())) {
          return false;
        }
        Entry holding = handovers.give(match, round, now);
        if (holding != null) {
          growth.add(holding.chars() + holding.answer.length());
          // One that awaits its taker's word asks for that itself.
          if (store.findOrDelivered(match.giver()).transfers.taker() == null) {
            log.add(round, match.taker(), holding);
          }
          send(round, match.taker().action().partition(), new Handover(match.taker(), holding));
        }
      }
      case Handover handover -> {
        if (handovers.isBusy(handover.taker())) {
          return false;
        }
        growth.add(handover.holding().chars() + store.findOrDelivered(handover.taker()).chars());
        log.add(round, handover.taker(), handover.holding());
        handovers.take(handover, round, now);
      }
      case End end -> {
        round.peersRead++;
        round.peersSentAny |= end.sentAny();
        round.hasMatches |= end.hasMatches();
      }
    }
    return true;
  }

  /** Every peer has read the same ends, so all skip the same steps. */
  private void finishStep(Round round) {
    boolean isPassOver = round.step == Step.TAKE || !round.peersSentAny;
    round.peersRead = 0;
    round.peersSentAny = false;
    if (!isPassOver) {
      endStep(round, round.step == Step.MATCH ? Step.GIVE : Step.TAKE);
    } else if (round.byPayload && round.hasMatches) {
      round.byPayload = false;
      round.step = Step.OFFER_CHANGED;
    } else {
      close(round);
    }
  }

  private void close(Round round) {
    if (round.hasStoredOffers) {
      matcher.forgetBefore(round.pass() + 1);
    }
    rounds.close(round);
  }

  private void send(Round round, int to, NettingMessage message) {
    round.sentAny = true;
    mailboxes.send(to, message);
  }

  private void endStep(Round round, Step next) {
    round.peers.forEach(peer -> mailboxes.send(peer, new End(round.sentAny, round.hasMatches)));
    round.sentAny = false;
    round.step = next;
  }
}

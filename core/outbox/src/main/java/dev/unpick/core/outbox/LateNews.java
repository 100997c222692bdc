package dev.unpick.core.outbox;

import dev.unpick.core.outbox.Entry.Move;
import dev.unpick.core.outbox.NettingMessage.News;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Status;
import java.util.List;
import java.util.Objects;

/**
 * Brings what is heard of an old step to the effect that it concerns now. A sender or a person
 * names the effect that took the step, but a repair may have moved what that sent to another
 * action, in any partition of the service. So news goes by the receiver's key, and follows that
 * key's moves.
 */
record LateNews(
    String cluster,
    OutboxStore store,
    Listings listings,
    Mailboxes mailboxes,
    Reconciler reconciler,
    DerivedEntries derivedEntries,
    WriteOffs writeOffs) {
  private static final long NO_MOVE_YET = -1;
  private static final long RETURNED = Long.MAX_VALUE;

  enum Kind {
    /** The request with the key has been carried out. */
    CARRIED_OUT,

    /** What was sent under the key has been taken back, in a step that was written off. */
    NOT_LOST,

    /** A compensation of what was sent under the key has failed. */
    FAILED,
    /** The effect that replaces this one has taken back what it sent. */
    TAKEN_BACK,
    /** That effect has found that nothing had arrived. */
    NEVER_ARRIVED,
    /** A person has left it with that effect. */
    STANDS,
    /** That effect is the one that sends this news. */
    TAKEN_OVER,
    /** That effect awaits a decision. */
    ASKED,
    /** A giver asks whether anybody still holds what it sent under the key. */
    WHO_HOLDS,
    NOBODY_HOLDS,
    /** That effect wants it after all, or has handed it on. */
    MOVED,
    /** The question of {@link Loans}, and its answers. */
    IS_LENDER_ERASED,
    LENDER_ERASED,
    LENDER_STANDS;

    /** What an effect that holds a giver's, and takes no step for it, tells the giver. */
    static Kind ofHolder(Entry holder) {
      return holder.isRight() ? MOVED : STANDS;
    }
  }

  /** The receiver has carried out an attempt at an operation that its entry no longer has. */
  void carriedOut(Entry entry, int attempt, String answer, long now) {
    int number = attempt >> Attempt.COUNT_BITS;
    recover(entry, number, now);
    var about = new Entry(entry.id);
    about.answer = answer;
    start(Kind.CARRIED_OUT, entry.key(cluster, number), about, 0, now);
  }

  /** A person says that a listing's compensation has failed, or may have. */
  void failed(Entry entry, Entry.Listing listing, Cause question, long now) {
    var about = new Entry(entry.id);
    about.listings = List.of(listing);
    about.words.ask(question);
    about.doubts.doubt(store.unheardOf(entry.id));
    String key = reconciler.takenBackKey(entry, listing);
    Move move = reconciler.family.originOf(entry).transfers.moveOf(key);
    if (move != null) {
      derivedEntries.passedOn(entry, listing, move.to(), now);
    }
    start(Kind.FAILED, key, about, listing.repair(), now);
  }

  /** Has the givers ask whose takers may have lost what they were handed, and takers too. */
  void askTakers(long now) {
    reconciler.loans.ask(now);
    for (EffectId id : reconciler.replacedEffects.toAsk(now)) {
      Entry giver = store.findOrDelivered(id);
      if (giver.transfers.taker() == null) {
        reconciler.replacedEffects.heard(id);
      } else {
        var about = new Entry(id);
        about.transfers.madeIn(giver.transfers.repair());
        start(Kind.WHO_HOLDS, reconciler.heldKey(giver), about, giver.transfers.repair(), now);
      }
    }
  }

  private void answerGiver(News question, Kind answer, EffectId holder) {
    Entry giver = question.about();
    var move = new Move(giver.id, RETURNED, giver.transfers.repair());
    passOn(new News(answer, question.key(), move, new Entry(holder)), move);
  }

  private void sayWhoHolds(Entry origin, News question) {
    for (Entry member : reconciler.family.of(origin)) {
      if (member.transfers.givers().stream().anyMatch(it -> it.to().equals(question.about().id))) {
        answerGiver(
            question, member.stage() == Stage.PARKED ? Kind.ASKED : Kind.TAKEN_OVER, member.id);
        return;
      }
    }
    for (Entry member : reconciler.family.of(origin)) {
      if (member.held != null && reconciler.heldKey(member).equals(question.key())) {
        answerGiver(question, Kind.ofHolder(member), member.id);
        return;
      }
    }
    boolean isTakenBack =
        reconciler.family.of(origin).stream()
            .anyMatch(
                member ->
                    member.listings.stream()
                        .anyMatch(
                            it ->
                                it.takenBack() != null
                                    && reconciler.takenBackKey(member, it).equals(question.key())));
    answerGiver(question, isTakenBack ? Kind.TAKEN_BACK : Kind.NOBODY_HOLDS, origin.id);
  }

  /** Of those that have handed one key on, only the last takes it back. */
  private boolean isLaterGiver(Entry entry, News question) {
    return !entry.id.equals(question.about().id)
        && entry.transfers.taker() != null
        && reconciler.heldKey(entry).equals(question.key());
  }

  private void reclaim(Entry giver, News news, long now) {
    if (giver.transfers.taker() == null || giver.transfers.repair() != news.move().repair()) {
      return;
    }
    giver.held =
        Objects.requireNonNullElse(giver.transfers.given(), giver.listings.getLast().subject());
    giver.transfers.endWait();
    giver.doubts.doubt(Unheard.HANDED_OVER);
    giver.words.remark("");
    Entry origin = reconciler.family.originOf(giver);
    origin.transfers.back(news.key());
    reconciler.recall.forget(news.key());
    store.save(origin);
    reconciler.reconcile(giver, now);
  }

  private void start(Kind kind, String key, Entry about, long repair, long now) {
    hear(new News(kind, key, new Move(about.id, NO_MOVE_YET, repair), about), now);
    mailboxes.seal();
  }

  void hear(News news, long now) {
    switch (news.kind()) {
      case IS_LENDER_ERASED -> reconciler.loans.answer(news);
      case LENDER_ERASED, LENDER_STANDS -> reconciler.loans.hear(news, now);
      default -> follow(news, now);
    }
  }

  private void follow(News news, long now) {
    Entry entry = store.find(news.move().to());
    if (entry == null || entry.implied) {
      // It has expired. The effect that heard the news still knows enough to ask a person.
      boolean asks = news.kind() == Kind.NOT_LOST || news.kind() == Kind.FAILED;
      if (news.move().pass() != RETURNED && asks) {
        passOn(news, new Move(news.about().id, RETURNED, 0));
      } else if (news.kind() == Kind.WHO_HOLDS) {
        answerGiver(news, Kind.NOBODY_HOLDS, news.move().to());
      }
      return;
    }
    Entry origin = reconciler.family.originOf(entry);
    if (news.kind() == Kind.WHO_HOLDS
        && reconciler.family.of(origin).stream().anyMatch(it -> isLaterGiver(it, news))) {
      answerGiver(news, Kind.MOVED, entry.id);
      return;
    }
    Move next = origin.transfers.moveOf(news.key());
    if (next != null && next.pass() > news.move().pass()) {
      passOn(news, next);
      return;
    }
    switch (news.kind()) {
      case CARRIED_OUT -> complete(origin, news, now);
      case NOT_LOST -> writeOffs.ask(origin, news.about(), reconciler, now);
      case TAKEN_BACK -> followTaker(entry, news, Status.COMPENSATED, now);
      case NEVER_ARRIVED, MOVED -> followTaker(entry, news, Status.UNDONE, now);
      case STANDS -> followTaker(entry, news, Status.KEPT, now);
      case TAKEN_OVER -> followTaker(entry, news, Status.PENDING, now);
      case ASKED -> followTaker(entry, news, Status.AWAITING_DECISION, now);
      case WHO_HOLDS -> sayWhoHolds(origin, news);
      case NOBODY_HOLDS -> reclaim(entry, news, now);
      case FAILED -> {
        Entry.Listing listing = news.about().listings.getFirst();
        long repair = news.move().pass() == RETURNED ? listing.repair() : news.move().repair();
        derivedEntries.openFailed(entry, news.key(), news.about(), repair, now);
      }
      default -> throw new IllegalStateException(news.kind() + " follows no key");
    }
  }

  private void followTaker(Entry giver, News news, Status status, long now) {
    if (giver.transfers.taker() != null && giver.transfers.repair() == news.move().repair()) {
      giver.transfers.awaitTaker(news.about().id, giver.transfers.given());
      listings.replaced(giver, status);
      reconciler.reconcile(giver, now);
      if (news.move().pass() == RETURNED) {
        reconciler.replacedEffects.heard(giver.id);
      }
    }
  }

  private void passOn(News news, Move move) {
    mailboxes.send(
        move.to().action().partition(), new News(news.kind(), news.key(), move, news.about()));
  }

  private void complete(Entry origin, News news, long now) {
    for (Entry member : reconciler.family.of(origin)) {
      for (var known : member.inherited.entrySet()) {
        if (known.getValue().equals(news.key())) {
          Operation open = member.operation;
          if (open != null && open.carrier == null && open.number == known.getKey()) {
            reconciler.complete(member, news.about().answer, now);
          } else {
            recover(member, known.getKey(), now);
          }
        }
      }
    }
  }

  private void recover(Entry carrier, int number, long now) {
    for (Entry kept : writeOffs.take(carrier, number)) {
      start(Kind.NOT_LOST, kept.key(cluster, 0), kept, 0, now);
    }
  }
}

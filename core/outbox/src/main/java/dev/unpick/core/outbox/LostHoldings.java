package dev.unpick.core.outbox;

import dev.unpick.core.review.Review;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A lost history may have taken any steps for an effect. So no repair's step is planned for one
 * from before a loss until a person has said what its receiver holds, or a {@link Statements
 * statement} shows it. Steps are then planned from that, under keys that no other history has.
 */
record LostHoldings(
    OutboxStore store,
    Kinds kinds,
    Statements statements,
    Reconciler reconciler,
    Supplier<Operations> operations) {
  /** Whether its next step waits to hear what its receiver holds. */
  static boolean isAsked(Entry entry) {
    return entry.doubts.isUnheard()
        && entry.operation == null
        && !entry.listings.isEmpty()
        && (entry.doubts.hadOtherGoal() || !entry.isRight());
  }

  /**
   * Whether that question takes the place of an open step, which a lost history may have dropped
   * and then taken under another key. One that a person or the receiver has in hand goes on. So
   * does a send that was handed over in doubt, since nobody could tell that its key is now this
   * effect's.
   */
  static boolean supersedesStep(Entry carrier) {
    Operation step = carrier.operation;
    return step != null
        && carrier.doubts.isUnheard()
        && !carrier.listings.isEmpty()
        && step.cause == null
        && !step.pending
        && !step.mayResend
        && !(carrier.held == null && step.mayHaveArrived() && carrier.isAnothers(step.number));
  }

  /** A void or a reversal names the key of what it takes back. */
  boolean lacksKey(Entry entry) {
    return entry.doubts.isKeyGuessed()
        && entry.held != null
        && (entry.operation != null || !entry.isRight())
        && !reconciler.isPosting(entry)
        && !reconciler.isCorrected(entry);
  }

  private boolean needsWord(Entry entry) {
    return isAsked(entry) || (entry.operation == null && lacksKey(entry));
  }

  /** Whether the statements answer what an entry asks. */
  boolean isStated(Entry entry) {
    return needsWord(entry) && stated(entry) != null;
  }

  /** Takes what the statements show of an entry that needs it. The caller files the entry. */
  void consult(Entry entry, long now) {
    List<Holding> stated = needsWord(entry) ? stated(entry) : null;
    if (stated != null) {
      Run.Effect before = entry.held;
      Statements.Word word = Objects.requireNonNull(statements.wordOn(entry.subject().kind()));
      learn(entry, stated.isEmpty() ? null : stated.getFirst(), now);
      if (!Objects.equals(before, entry.held)) {
        entry.words.add(word.decision());
      }
    }
  }

  /** What the statements show to stand of an entry, or null if they do not. Changes nothing. */
  @Nullable List<Holding> stated(Entry entry) {
    List<Run.Effect> forms = formsOf(entry);
    Statements.Found found =
        entry.doubts.unheard() == Unheard.HANDED_OVER ? null : statements.find(entry.id, forms);
    if (found == null) {
      return null;
    }
    List<Holding> recorded =
        entry.held == null ? List.of() : List.of(new Holding(entry.held, null, ""));
    if (found.changed().isEmpty()) {
      return entry.doubts.isKeyGuessed() && entry.held != null ? null : recorded;
    }
    if (forms.stream().anyMatch(it -> isMessage(entry, it))
        || found.standing().stream().anyMatch(it -> it.key() == null)
        || entry.transfers.hasGivenAny()
        || reconciler.family.of(entry).size() > 1) {
      return null;
    }
    List<Holding> standing = found.standing();
    if (entry.doubts.unheard() != Unheard.OWN_KEYS || entry.doubts.isKeyGuessed()) {
      return standing.size() == 1 && confirms(standing.getFirst(), entry) ? standing : null;
    }
    boolean stays = entry.held != null && !found.changed().contains(Review.addresseeOf(entry.held));
    List<Holding> own =
        Stream.concat(
                stays ? recorded.stream() : Stream.of(),
                standing.stream().filter(it -> isOwn(entry, Objects.requireNonNull(it.key()))))
            .toList();
    // Several are more likely a log of requests than what stands.
    return own.size() > 1 ? null : own;
  }

  /** Only an action that ran again after the loss can have taken over another's key unseen. */
  private boolean confirms(Holding found, Entry entry) {
    String key = Objects.requireNonNull(found.key());
    boolean ranAgain = entry.position().clock() > store.lostTime().through();
    return found.is(entry.held)
        && (entry.doubts.isKeyGuessed()
            ? ranAgain || isOwn(entry, key)
            : reconciler.family.holds(entry, key));
  }

  private static List<Run.Effect> formsOf(Entry entry) {
    Stream<Run.Effect> earlier =
        entry.listings.stream()
            .filter(_ -> entry.doubts.hadOtherGoal())
            .flatMap(it -> Stream.concat(Stream.of(it.subject()), Stream.ofNullable(it.right())));
    return Stream.of(Stream.ofNullable(entry.held), Stream.ofNullable(entry.wanted), earlier)
        .flatMap(each -> each)
        .toList();
  }

  /** No list of messages shows what their recipient has been led to believe. */
  private boolean isMessage(Entry entry, Run.Effect form) {
    Kinds.Declared declared = kinds.toSend(entry.position(), form);
    return declared == null || declared.compensation() instanceof Compensation.Correction;
  }

  private boolean isOwn(Entry entry, String key) {
    return EffectId.tokenOf(key).equals(entry.id.token()) || reconciler.family.holds(entry, key);
  }

  /** An entry's receiver holds this of it, or nothing. The caller reconciles the entry. */
  void learn(Entry entry, @Nullable Holding found, long now) {
    entry.doubts.heard();
    if (found != null && found.is(entry.held)) {
      confirm(entry, found);
      return;
    }
    Run.Effect has = found == null ? null : found.as(entry);
    if (entry.held != null && has != null && !reconciler.isCorrected(entry)) {
      replacedUnseen(entry, has, now);
    } else if (entry.held != null) {
      boolean isCorrection =
          found != null
              && reconciler.isCorrected(entry)
              && !Review.haveTwoAddressees(entry.held, has)
              && (found.key() == null || found.key().equals(reconciler.heldKey(entry)));
      reconciler.compensatedUnseen(entry, isCorrection ? has : null, now);
    }
    if (found != null && entry.held == null) {
      receive(entry, Objects.requireNonNull(has), found);
    }
  }

  /**
   * A repair records one step back, and a later report of a failure is about that. So a lost one
   * counts only if no other has to follow, and a lost adjustment only for its difference.
   */
  private void replacedUnseen(Entry entry, Run.Effect found, long now) {
    if (!found.equals(entry.wanted)) {
      reconciler.compensated(entry, null, "", _ -> false);
      return;
    }
    if (operations.get().adjusts(entry)) {
      entry.held = operations.get().excessOf(entry);
    }
    reconciler.compensatedUnseen(entry, null, now);
  }

  /**
   * What stands at a receiver may be another effect's by now, through a handover that is lost here.
   * The entry is still asked first, since it may have sent something else after that.
   */
  void dropIfHandedOver(Entry entry) {
    if (entry.held == null
        || entry.operation != null
        || entry.listings.isEmpty()
        || entry.doubts.isUnheard()
        || entry.isOfFailure()
        || reconciler.recall.through() == 0) {
      return;
    }
    String key = reconciler.heldKey(entry);
    Entry.Move move = reconciler.recall.awayFrom(entry, key);
    if (move != null) {
      entry.held = null;
      entry.answer = "";
      entry.doubts.knowKey();
      entry.words.remark("What was sent has passed to " + move.to());
      Entry origin = reconciler.family.originOf(entry);
      origin.transfers.gone(key, move);
      store.save(origin);
    }
  }

  /** Lost repairs may have taken it back, and sent the same again. Its result then changes. */
  private void confirm(Entry entry, Holding found) {
    if (found.key() == null) {
      return;
    }
    if (found.answer().isEmpty() || found.key().equals(reconciler.heldKey(entry))) {
      entry.rekey(found.key());
    } else {
      receive(entry, Objects.requireNonNull(entry.held), found);
    }
  }

  /** Notes what a lost history has sent. */
  void receive(Entry entry, Run.Effect sent, Holding found) {
    Kinds.Declared declared = entry.held == null ? kinds.toSend(entry.position(), sent) : null;
    if (declared != null) {
      kinds.stamp(entry, declared);
    }
    int number = found.key() == null ? entry.operations++ : entry.inherit(found.key());
    entry.received(sent, number, found.answer());
    entry.doubts.sentInLoss(found.key() == null);
  }
}

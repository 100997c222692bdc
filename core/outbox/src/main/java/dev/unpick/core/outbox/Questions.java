package dev.unpick.core.outbox;

import static dev.unpick.model.api.OutboxCommand.Resolution.FAILED;
import static dev.unpick.model.api.OutboxCommand.Resolution.HAPPENED;
import static dev.unpick.model.api.OutboxCommand.Resolution.HOLDS;
import static dev.unpick.model.api.OutboxCommand.Resolution.LEAVE;
import static dev.unpick.model.api.OutboxCommand.Resolution.LOST;
import static dev.unpick.model.api.OutboxCommand.Resolution.SEND;

import dev.unpick.core.review.Review;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.EffectKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What people are shown of an effect, and which words they may answer with. Changes nothing. */
final class Questions {
  private final Reconciler reconciler;
  private final Kinds kinds;
  private final Operations operations;

  Questions(OutboxParts parts) {
    operations = parts.operations;
    kinds = parts.kinds;
    reconciler = parts.reconciler;
  }

  /**
   * Shows an entry that waits for a person, under its latest repair if that is not over. It has the
   * kind and reference of the step in question, whatever that repair has made of the effect.
   */
  EffectView view(Entry entry) {
    Entry.Listing last = entry.listings.isEmpty() ? null : entry.listings.getLast();
    return view(entry, last != null && last.isOpen() ? last : null, entry.subject());
  }

  /** Shows an entry as one repair lists it. */
  EffectView view(Entry entry, Entry.Listing listing) {
    return view(entry, listing, listing.subject());
  }

  private EffectView view(Entry entry, Entry.@Nullable Listing listing, Run.Effect subject) {
    boolean open = listing == null || listing.isOpen();
    Entry carrier = reconciler.carrierOf(entry);
    Run.Effect sent = listing == null ? null : takenBack(listing);
    if (sent != null
        && open
        && (entry.words.question() == Cause.LATE
            || !Review.addresseeOf(sent).equals(Review.addresseeOf(subject)))) {
      sent = null; // The question is about a new message, not the one that was taken back.
    }
    if (open && isAboutAWrongOne(entry)) {
      sent = null; // After a loss, that need not be the first that this repair has taken back.
    }
    if (sent == null && (open || entry.words.isLeft())) {
      sent =
          carrier.operation != null
                  && carrier.operation.mayHaveArrived()
                  && !carrier.operation.isAdjustment()
              ? entry.subject()
              : entry.held;
    }
    Run.Effect right = listing == null || listing.isOpen() ? entry.wanted : listing.right();
    Cause cause = open && entry.stage() == Stage.PARKED ? asked(carrier) : null;
    return new EffectView(
        entry.id,
        listing == null ? 0 : listing.repair(),
        subject.kind(),
        subject.reference(),
        listing == null ? Status.AWAITING_DECISION : listing.status(),
        payloadOf(sent),
        payloadOf(right),
        open ? note(entry, carrier, cause) : closingNote(entry, listing),
        cause == null || cause == Cause.HOLDING_UNKNOWN ? "" : steps(entry),
        cause,
        open || entry.listings.getLast().equals(listing) ? resolutions(entry) : List.of(),
        entry.words.decisions(),
        entry.linkedTo == null ? null : new EffectId(entry.id.action(), entry.linkedTo),
        cause != null && doubtsCorrection(entry)
            ? payloadOf(Objects.requireNonNull(entry.operation).target)
            : null);
  }

  private static boolean isAboutAWrongOne(Entry entry) {
    Operation step = entry.operation;
    return step == null
        ? entry.held != null && (!entry.isRight() || entry.doubts.hadOtherGoal())
        : entry.held != null || !Objects.equals(step.target, entry.wanted);
  }

  /**
   * Whether the step in question is about a wrong effect, and the right one is to be sent after it.
   */
  boolean holdsUpAnother(Entry entry) {
    if (entry.words.isOldLeft() || entry.wanted == null || entry.isRight()) {
      return false;
    }
    Operation open = entry.operation;
    if (entry.held == null) {
      return open != null && entry.hasOutgrown(open);
    }
    if (Review.haveTwoAddressees(entry.held, entry.wanted)) {
      return true;
    }
    if (open != null) {
      return open.step != Operation.Step.CORRECT && !open.isAdjustment();
    }
    return entry.linkedTo == null && entry.holdsAnothers();
  }

  /** Which step a question is about, and which would follow it. */
  private String steps(Entry entry) {
    if (entry.operation == null && entry.isRight()) {
      return "";
    }
    Run.Effect right = entry.wanted;
    if (entry.words.isOldLeft() && right != null) {
      return "This is about sending " + name(right);
    }
    Operation open = entry.operation;
    String step;
    Run.Effect after;
    if (entry.held == null) {
      step = "sending %s";
      after = entry.subject();
    } else if (open == null ? operations.adjusts(entry) : open.isAdjustment()) {
      step = "adjusting %s";
      after = right;
    } else if (reconciler.isCorrected(entry)) {
      step = "correcting %s";
      after = entry.corrected();
    } else {
      step = "taking back %s in full";
      after = null;
    }
    boolean isLast = Objects.equals(right, open == null ? after : open.target);
    return "This is about "
        + step.formatted(name(entry.subject()))
        + (open != null && !isLast && doubtsCorrection(entry)
            ? ". That correction says: "
                + (open.target == null ? "withdrawn" : open.target.payload())
            : "")
        + (open != null && !isLast && open.isAdjustment()
            ? ". That adjustment is: " + open.payload()
            : "")
        + (right == null || isLast ? "" : ". The right one follows: " + name(right))
        + (Repeats.news(entry).isEmpty() ? "" : ". " + Repeats.news(entry));
  }

  private boolean doubtsCorrection(Entry entry) {
    return entry.operation != null
        && entry.operation.step == Operation.Step.CORRECT
        && reconciler.carrierOf(entry).isUnderWay();
  }

  private static @Nullable String payloadOf(Run.@Nullable Effect effect) {
    return effect == null ? null : effect.payload();
  }

  static String name(Run.Effect effect) {
    return "the %s for %s".formatted(effect.kind(), effect.reference());
  }

  /** An adjustment takes back only a part of what was sent. */
  private Run.@Nullable Effect takenBack(Entry.Listing listing) {
    EffectKind<?> kind =
        listing.takenBack() == null ? null : kinds.latest(listing.subject().kind());
    return kind != null && kind.difference().isPresent() && listing.right() != null
        ? listing.subject()
        : listing.takenBack();
  }

  /** A release may have just brought what it lacked, and it has yet to go on. */
  private Cause asked(Entry parked) {
    return Objects.requireNonNullElse(
        reconciler.stages.causeOf(parked),
        parked.held == null || parked.operation != null
            ? Cause.KIND_MISSING
            : Cause.NO_COMPENSATION);
  }

  private static String closingNote(Entry entry, Entry.@Nullable Listing listing) {
    if (entry.words.isLeft()) {
      return "A person left it as it is";
    }
    if (entry.listings.getLast().equals(listing)) {
      return entry.words.remark();
    }
    return listing != null && listing.status() == Status.UNDONE
        ? "Nothing went out for this repair, and a later one has changed the effect again"
        : "";
  }

  private String note(Entry entry, Entry carrier, @Nullable Cause cause) {
    Operation operation = carrier.words.isOldLeft() ? null : carrier.operation;
    String news = Repeats.news(carrier);
    String said = operation == null ? "" : operation.note + (news.isEmpty() ? "" : ". " + news);
    String step =
        switch (operation == null ? Operation.Step.SEND : operation.step) {
          case SEND -> "";
          case VOID -> " its void";
          case REVERSE ->
              Objects.requireNonNull(operation).isAdjustment()
                  ? " its adjustment"
                  : " its reversal";
          case CORRECT -> " its correction";
        };
    String state =
        switch (cause) {
          case LATE -> "It first appeared in a repair, long after its time";
          case NO_COMPENSATION -> "It was sent, and its kind declares no compensation";
          case COMPENSATION_THREW -> "The service failed to make the compensation";
          case REFUSED -> "The receiver refused" + step;
          case OUTCOME_UNKNOWN ->
              step.isEmpty()
                  ? "Delivery unknown"
                  : "The original arrived. Delivery of" + step + " unknown";
          case UNREACHABLE -> "Every attempt" + (step.isEmpty() ? "" : " at" + step) + " failed";
          case FAILED_LATER -> "The compensation failed after it was confirmed";
          case KIND_MISSING -> "No release on this node declares its kind and receiver";
          case LEFT_BEFORE -> "A person had left it as it is, and a repair has changed it since";
          case ASKED_BEFORE ->
              "An earlier step was refused or has failed, and a repair has changed it since";
          case RECEIVER_UNKNOWN ->
              "An earlier release sent it to one of %s, and did not note which"
                  .formatted(kinds.receiversInDoubt(carrier).keySet());
          case MAYBE_FAILED ->
              "A correction to this recipient failed. An earlier release sent it, and did not note"
                  + " whether it covered this effect too";
          case NOT_LOST -> "A step that a person had called lost was carried out after all";
          case MAYBE_SENT ->
              "A resume or a restore has lost whether it was put right" + onRecord(carrier);
          case HOLDING_UNKNOWN ->
              "A resume or a restore has lost what its receiver holds" + onRecord(carrier);
          case KEY_UNKNOWN ->
              "A resume or a restore has lost the key that it left under. That may have been "
                  + reconciler.heldKey(carrier);
          case TAKEN_BACK_TWICE ->
              "An earlier release reversed this posting in full, and also let a person undo or"
                  + " amend it. send posts it once more, which makes up for an undo";
          case TELLS_OF_LEFT ->
              "It may tell of a step that was never made. " + carrier.words.remark();
          case REPLACES_LEFT ->
              "The right one has not been sent, and the wrong one was left standing";
          case null ->
              switch (carrier.stage()) {
                case HELD ->
                    carrier.holder >= Outbox.UNHEARD
                        ? "Held until it is known that no plan changes its action"
                        : "Held until its action is final in repair " + carrier.holder;
                case GATHERING -> "Waiting for the repair's postings and follow-ups";
                case AWAITING_TWINS -> "Waiting to see whether it has only moved to another action";
                case WITHHELD -> "Withheld until its repair is approved";
                case BEHIND -> "Waiting for another correction of the same message";
                case AWAITING_REVIEW, WAITING -> reconciler.holds.reason(carrier);
                case IN_FLIGHT -> "On its way";
                case DELAYED -> "To be tried again";
                default -> entry.words.isLeft() ? "A person left it as it is" : "Queued";
              };
        };
    return said.isEmpty() ? state : state + ": " + said;
  }

  private String onRecord(Entry entry) {
    String keys =
        entry.held == null
            ? " (none is on record, and its keys contain %s)".formatted(entry.id.token())
            : " (the key on record is %s)".formatted(reconciler.heldKey(entry));
    return reconciler.family.sharingTotalWith(entry).size() == 1
        ? keys
        : keys + ". A failed step has split it, so this is one share. With holds, give the total";
  }

  List<Resolution> resolutions(Entry entry) {
    Entry carrier = reconciler.carrierOf(entry);
    if (entry.stage() == Stage.PARKED) {
      Cause cause = asked(carrier);
      if (cause == Cause.OUTCOME_UNKNOWN) {
        return Objects.requireNonNull(carrier.operation).isRepeatable()
            ? List.of(HAPPENED, SEND, LEAVE, LOST)
            : List.of(HAPPENED, LEAVE, LOST);
      }
      if (cause.isOfLoss() && carrier.operation == null) {
        return cause == Cause.HOLDING_UNKNOWN
            ? List.of(HOLDS, LEAVE)
            : List.of(HAPPENED, SEND, HOLDS, LEAVE);
      }
      return cause == Cause.NO_COMPENSATION || cause == Cause.KIND_MISSING
          ? List.of(HAPPENED, LEAVE)
          : List.of(HAPPENED, SEND, LEAVE);
    }
    if (carrier.operation != null && carrier.operation.pending && !entry.words.isLeft()) {
      return List.of(HAPPENED);
    }
    return mayHaveFailed(entry).isEmpty() ? List.of() : List.of(FAILED);
  }

  /** The listings whose own compensation was confirmed, and has not been said to have failed. */
  List<Entry.Listing> mayHaveFailed(Entry entry) {
    return entry.listings.stream()
        .filter(it -> it.status() == Status.COMPENSATED && it.takenBack() != null)
        .filter(it -> !reconciler.family.hasFailed(entry, it))
        .toList();
  }

  /** Whether its step is the send that follows a void or a reversal. */
  static boolean isRebooking(Entry entry) {
    return entry.held == null
        && entry.listings.stream().anyMatch(it -> it.isOpen() && it.takenBack() != null);
  }

  /** Whether a parked entry has only ever asked what it asks now. */
  static boolean isFirst(Entry entry) {
    return entry.words.decisions().isEmpty()
        && entry.listings.size() <= 1
        && (entry.operation == null || !entry.hasOutgrown(entry.operation));
  }
}

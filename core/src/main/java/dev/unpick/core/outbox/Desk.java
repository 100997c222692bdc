package dev.unpick.core.outbox;

import static dev.unpick.model.api.OutboxCommand.Resolution.FAILED;
import static dev.unpick.model.api.OutboxCommand.Resolution.HAPPENED;
import static dev.unpick.model.api.OutboxCommand.Resolution.LEAVE;
import static dev.unpick.model.api.OutboxCommand.Resolution.SEND;

import dev.unpick.model.Deployment;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.OutboxCommand.Resolve;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The people's side of the outbox: what they are shown, and what their word changes. */
final class Desk {
  private final Deployment service;
  private final Book book;
  private final Listings listings;
  private final Reconciler reconciler;

  Desk(Deployment service, Book book, Listings listings, Reconciler reconciler) {
    this.service = service;
    this.book = book;
    this.listings = listings;
    this.reconciler = reconciler;
  }

  /** Shows an entry that waits for a person, under its latest repair. */
  EffectView view(Entry entry) {
    return view(entry, entry.listings.isEmpty() ? null : entry.listings.getLast());
  }

  /** Shows an entry as one repair lists it, or as it stands if there is no listing. */
  EffectView view(Entry entry, Entry.@Nullable Listing listing) {
    boolean open = listing == null || listing.isOpen();
    Entry carrier = reconciler.carrierOf(entry);
    Run.Effect subject = listing == null ? entry.subject() : listing.subject();
    Run.Effect sent = listing == null ? null : listing.takenBack();
    if (sent == null && (open || entry.left)) {
      sent =
          entry.operation != null && entry.operation.mayHaveArrived()
              ? entry.subject()
              : entry.held;
    }
    Run.Effect right = listing == null || listing.isOpen() ? entry.wanted : listing.right();
    Cause cause = open && entry.stage == Stage.PARKED ? reconciler.causeOf(carrier) : null;
    return new EffectView(
        entry.id,
        listing == null ? 0 : listing.repair(),
        subject.kind(),
        subject.reference(),
        listing == null ? Status.AWAITING_DECISION : listing.status(),
        sent == null ? null : sent.payload(),
        right == null ? null : right.payload(),
        open ? note(entry, carrier, cause) : entry.left ? "A person left it as it is" : "",
        cause,
        open || entry.listings.getLast().equals(listing) ? resolutions(entry) : List.of(),
        entry.decisions,
        entry.linkedTo == null ? null : new EffectId(entry.id.action(), entry.linkedTo));
  }

  private static String note(Entry entry, Entry carrier, @Nullable Cause cause) {
    String said = carrier.operation == null ? "" : carrier.operation.note;
    String state =
        switch (cause) {
          case LATE -> "It first appeared in a repair, long after its time";
          case NO_COMPENSATION -> "It was sent, and its kind declares no compensation";
          case COMPENSATION_THREW -> "The service failed to make the compensation";
          case REFUSED -> "The receiver refused";
          case OUTCOME_UNKNOWN -> "Delivery unknown";
          case UNREACHABLE -> "Every attempt failed";
          case FAILED_LATER -> "The compensation failed after it was confirmed";
          case KIND_MISSING -> "The service no longer declares this kind of effect";
          case null ->
              switch (carrier.stage) {
                case HELD -> "Held until its action is final in repair " + carrier.holder;
                case GATHERING -> "Waiting for the repair's follow-ups";
                case IN_FLIGHT -> "On its way";
                case DELAYED -> "To be tried again";
                default -> entry.left ? "A person left it as it is" : "Queued";
              };
        };
    return said.isEmpty() ? state : state + ": " + said;
  }

  private List<Resolution> resolutions(Entry entry) {
    Entry carrier = reconciler.carrierOf(entry);
    if (entry.stage == Stage.PARKED) {
      Cause cause = reconciler.causeOf(carrier);
      return cause == Cause.NO_COMPENSATION || cause == Cause.KIND_MISSING
          ? List.of(HAPPENED, LEAVE)
          : List.of(HAPPENED, SEND, LEAVE);
    }
    if (carrier.operation != null && carrier.operation.pending && !entry.left) {
      return List.of(HAPPENED);
    }
    boolean compensated =
        entry.stage == Stage.SETTLED
            && !entry.listings.isEmpty()
            && entry.listings.getLast().status() == Status.COMPENSATED
            && book.find(linkedId(entry)) == null;
    return compensated ? List.of(FAILED) : List.of();
  }

  Reply resolve(Resolve command, long now) {
    if (command.effects().size() > Resolve.MAX_EFFECTS) {
      return Reply.refuse(
          Problem.TOO_LARGE, "One command resolves at most " + Resolve.MAX_EFFECTS + " effects");
    }
    var carriers = new LinkedHashMap<EffectId, Entry>();
    for (EffectId id : new LinkedHashSet<>(command.effects())) {
      Entry entry = book.find(id);
      if (entry == null || entry.implied) {
        return Reply.refuse(Problem.NOT_FOUND, "No effect " + id + " awaits a decision");
      }
      Resolution earlier = earlierWord(entry, command.author());
      if (earlier != null && earlier != command.resolution()) {
        return Reply.refuse(Problem.KEY_REUSED, "This key already resolved " + id + " otherwise");
      }
      if (earlier == null) {
        List<Resolution> allowed = resolutions(entry);
        if (!allowed.contains(command.resolution())) {
          String detail = allowed.isEmpty() ? "does not await a decision" : "takes only " + allowed;
          return Reply.refuse(Problem.CONFLICT, "The effect " + id + " " + detail);
        }
        Long seen = command.seen().get(id.toString());
        if (seen != null && seen != view(entry).seen()) {
          return Reply.refuse(
              Problem.CONFLICT,
              "The effect " + id + " has changed since it was shown. List the decisions again");
        }
        Entry carrier = command.resolution() == FAILED ? entry : reconciler.carrierOf(entry);
        carriers.put(carrier.id, carrier);
      }
    }
    carriers.values().forEach(carrier -> settle(carrier, command, now));
    return new Reply.Accepted();
  }

  private static @Nullable Resolution earlierWord(Entry entry, Control.Author author) {
    for (EffectView.Decision decision : entry.decisions) {
      if (!author.idempotencyKey().isEmpty()
          && decision.idempotencyKey().equals(author.idempotencyKey())
          && decision.principal().equals(author.principal())) {
        return decision.resolution();
      }
    }
    return null;
  }

  /** A word about a merged correction holds for every effect in it: it is one message. */
  private void settle(Entry carrier, Resolve command, long now) {
    Control.Author author = command.author();
    var decision =
        new EffectView.Decision(
            command.resolution(),
            author.principal(),
            author.reason(),
            author.idempotencyKey(),
            now);
    for (Entry member : reconciler.groupOf(carrier)) {
      member.decisions = Entry.plus(member.decisions, decision);
      member.left = command.resolution() == FAILED ? member.left : command.resolution() == LEAVE;
      book.save(member);
    }
    switch (command.resolution()) {
      case HAPPENED -> happened(carrier, command.answer(), now);
      case SEND -> send(carrier, now);
      case LEAVE -> reconciler.reconcile(carrier, now);
      case FAILED -> openLinked(carrier, now);
    }
  }

  private void happened(Entry entry, String answer, long now) {
    if (entry.operation != null) {
      reconciler.complete(entry, answer, now);
      return;
    }
    if (entry.held == null) {
      entry.received(entry.subject(), entry.operations++, answer);
    } else {
      entry.compensated(isCorrected(entry.held) ? entry.corrected() : null);
    }
    reconciler.reconcile(entry, now);
  }

  private void send(Entry entry, long now) {
    Operation operation = entry.operation;
    if (operation == null) {
      entry.question = null;
    } else if (operation.cause == Cause.REFUSED || operation.cause == Cause.COMPENSATION_THREW) {
      // A receiver repeats its refusal for the old key.
      reconciler.abandon(entry, now);
      return;
    } else {
      Retries.restart(operation, now);
    }
    reconciler.reconcile(entry, now);
  }

  /** The old status stands. What the receiver turns out to hold becomes an effect of its own. */
  private void openLinked(Entry failed, long now) {
    Entry.Listing listing = failed.listings.getLast();
    Run.Effect sent = Objects.requireNonNull(listing.takenBack());
    var linked = new Entry(linkedId(failed));
    linked.key = failed.key;
    linked.linkedTo = Objects.requireNonNullElse(failed.linkedTo, failed.id.name());
    linked.received(sent, listing.takenBackOperation(), "");
    linked.wanted = listing.right();
    linked.wanted = isCorrected(sent) ? linked.corrected() : null;
    linked.question = Cause.FAILED_LATER;
    listings.open(linked, listing.repair(), sent);
    reconciler.reconcile(linked, now);
  }

  private static EffectId linkedId(Entry failed) {
    return new EffectId(
        failed.id.action(), failed.id.name() + "#failed-" + failed.listings.getLast().repair());
  }

  private boolean isCorrected(Run.Effect effect) {
    EffectKind<?> kind = service.effect(effect.kind());
    return kind != null && kind.compensation() instanceof Compensation.Correction;
  }
}

package dev.unpick.core.outbox;

import static dev.unpick.model.api.OutboxCommand.Resolution.FAILED;
import static dev.unpick.model.api.OutboxCommand.Resolution.HAPPENED;
import static dev.unpick.model.api.OutboxCommand.Resolution.LEAVE;
import static dev.unpick.model.api.OutboxCommand.Resolution.SEND;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.OutboxCommand.Resolve;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Run;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks a person's word about effects, and carries it out. */
final class Resolver {
  private final Book book;
  private final Listings listings;
  private final Reconciler reconciler;
  private final Questions questions;
  private final Handovers handovers;
  private final Kinds kinds;

  /** The authors and keys of the orders that have been carried out here. */
  private final Shelf<String, Boolean> orders;

  Resolver(
      Staging staging,
      Book book,
      Listings listings,
      Reconciler reconciler,
      Questions questions,
      Handovers handovers,
      Kinds kinds) {
    this.handovers = handovers;
    this.kinds = kinds;
    orders =
        staging.shelf(
            Book.QUEUES, 'k', key -> new Encoder().text(key).toBytes(), Timelines.NO_VALUE);
    this.book = book;
    this.listings = listings;
    this.reconciler = reconciler;
    this.questions = questions;
  }

  Reply resolve(Resolve command, long wallMicros, long now) {
    if (command.effects().size() > Resolve.MAX_EFFECTS) {
      return Reply.refuse(
          Problem.TOO_LARGE, "One command resolves at most " + Resolve.MAX_EFFECTS + " effects");
    }
    String order = command.author().principal() + " " + command.author().idempotencyKey();
    if (command.effects().isEmpty()) {
      return orders.get(order) != null
          ? new Reply.Accepted()
          : Reply.refuse(Problem.NOT_FOUND, "No order with this key has resolved anything here");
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
        List<Resolution> allowed = questions.resolutions(entry);
        if (!allowed.contains(command.resolution())) {
          String detail = allowed.isEmpty() ? "does not await a decision" : "takes only " + allowed;
          return Reply.refuse(Problem.CONFLICT, "The effect " + id + " " + detail);
        }
        Long seen = command.seen().get(id.toString());
        if (seen != null && seen != questions.view(entry).seen()) {
          return Reply.refuse(
              Problem.CONFLICT,
              "The effect " + id + " has changed since it was shown. List the decisions again");
        }
        if (seen == null && entry.stage == Stage.PARKED && !Questions.isFirst(entry)) {
          return Reply.refuse(
              Problem.CONFLICT,
              "The question about "
                  + id
                  + " is not its first. List the decisions, and pass back its seen");
        }
        if (command.resolution() != FAILED) {
          Entry carrier = reconciler.carrierOf(entry);
          carriers.put(carrier.id, carrier);
        } else if (!carriers.containsKey(id)) {
          book.correctedWith(entry).stream()
              .filter(member -> questions.resolutions(member).contains(FAILED))
              .forEach(member -> carriers.put(member.id, member));
        }
      }
    }
    carriers.values().forEach(carrier -> settle(carrier, command, wallMicros, now));
    if (!command.author().idempotencyKey().isEmpty()) {
      orders.put(order, true);
    }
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
  private void settle(Entry carrier, Resolve command, long wallMicros, long now) {
    Control.Author author = command.author();
    var decision =
        new EffectView.Decision(
            command.resolution(),
            author.principal(),
            author.reason(),
            author.idempotencyKey(),
            wallMicros);
    boolean asksNext = command.resolution() == LEAVE && holdsUpAnother(carrier);
    for (Entry member : reconciler.groupOf(carrier)) {
      member.decisions = Entry.plus(member.decisions, decision);
      if (command.resolution() != FAILED) {
        member.left = command.resolution() == LEAVE && !asksNext;
      }
      book.save(member);
    }
    if (carrier.leftOld && command.resolution() != LEAVE) {
      handovers.leaveAside(carrier, now);
    }
    carrier.leftOld = asksNext;
    switch (command.resolution()) {
      case HAPPENED -> happened(carrier, command.answer(), now);
      case SEND -> send(carrier, now);
      case LEAVE -> leave(carrier, now);
      case LOST -> lost(carrier, now);
      case FAILED -> openLinked(carrier, now);
    }
  }

  /** Whether the step in question takes one effect back, and another is to be sent after it. */
  private boolean holdsUpAnother(Entry entry) {
    if (entry.leftOld || entry.held == null || entry.wanted == null || entry.isRight()) {
      return false;
    }
    return entry.operation != null
        ? entry.operation.step != Operation.Step.CORRECT
        : entry.linkedTo == null && entry.inherited.containsKey(entry.heldOperation);
  }

  private void leave(Entry carrier, long now) {
    // Each share has to know how the correction ended, since it may outlive its carrier.
    for (Entry member : reconciler.groupOf(carrier)) {
      if (carrier.operation != null
          && member.operation != null
          && member.operation.carrier != null) {
        member.operation.carryOn(carrier.operation);
        member.operation.composed = "";
      }
    }
    reconciler.reconcile(carrier, now);
  }

  private void lost(Entry carrier, long now) {
    Operation operation = Objects.requireNonNull(carrier.operation);
    operation.doubt = Operation.NO_DOUBT;
    operation.pending = false;
    send(carrier, now);
  }

  private void happened(Entry entry, String answer, long now) {
    if (entry.operation != null) {
      reconciler.complete(entry, answer, now);
      return;
    }
    if (entry.held == null) {
      Kinds.Declared declared = kinds.of(entry);
      if (declared != null) {
        kinds.stamp(entry, declared);
      }
      entry.received(entry.subject(), entry.operations++, answer);
    } else {
      entry.compensated(reconciler.isCorrected(entry) ? entry.corrected() : null, _ -> true);
      book.corrected(entry, "");
    }
    reconciler.reconcile(entry, now);
  }

  private void send(Entry entry, long now) {
    Operation operation = entry.operation;
    if (operation == null) {
      entry.question = null;
    } else if (operation.cause == Cause.REFUSED
        || operation.cause == Cause.COMPENSATION_THREW
        || !operation.isRepeatable()) {
      // A receiver repeats its refusal for the old key.
      reconciler.abandon(entry, now);
      return;
    } else {
      operation.mayResend = operation.mayHaveArrived();
      Retries.restart(operation, now);
    }
    reconciler.reconcile(entry, now);
  }

  /** The old status stands. What the receiver turns out to hold becomes an effect of its own. */
  private void openLinked(Entry failed, long now) {
    Entry.Listing listing = failed.listings.getLast();
    Run.Effect sent = Objects.requireNonNull(listing.takenBack());
    var linked = new Entry(failed.linkedId());
    linked.key = failed.key;
    linked.release = failed.takenBackRelease;
    linked.linkedTo = Objects.requireNonNullElse(failed.linkedTo, failed.id.name());
    int number = listing.takenBackOperation();
    String foreignKey = failed.inherited.get(number);
    linked.received(sent, foreignKey == null ? number : linked.inherit(foreignKey), "");
    linked.wanted = listing.right();
    linked.wanted = reconciler.isCorrected(linked) ? linked.corrected() : null;
    linked.question = Cause.FAILED_LATER;
    listings.open(linked, listing.repair(), sent);
    reconciler.reconcile(linked, now);
  }
}

package dev.unpick.core.outbox;

import static dev.unpick.model.api.OutboxCommand.Resolution.FAILED;
import static dev.unpick.model.api.OutboxCommand.Resolution.HAPPENED;
import static dev.unpick.model.api.OutboxCommand.Resolution.HOLDS;
import static dev.unpick.model.api.OutboxCommand.Resolution.LEAVE;
import static dev.unpick.model.api.OutboxCommand.Resolution.LOST;
import static dev.unpick.model.api.OutboxCommand.Resolution.SEND;

import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.OutboxCommand.Resolve;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Checks a person's word about effects, and carries it out. */
final class Resolver {
  private static final long BYTES_PER_ORDER = 8 << 20;

  private final OutboxStore store;
  private final LateNews lateNews;
  private final Reconciler reconciler;
  private final Questions questions;
  private final Handovers handovers;
  private final LostSteps lostSteps;
  private final LossAnswers lossAnswers;
  private final Operations operations;
  private final Kinds kinds;
  private final EarlierCorrections earlierCorrections;
  private final Reservations reservations = new Reservations();

  /** The authors and keys of the orders that have been carried out here. */
  private final StateTable<String, Boolean> orders;

  /** Why others were refused. A copy of one may still wait in a paused node. */
  private final StateTable<String, String> refusals;

  Resolver(OutboxParts parts) {
    earlierCorrections = parts.earlierCorrections;
    handovers = parts.handovers;
    lostSteps = parts.lostSteps;
    lossAnswers = parts.lossAnswers;
    kinds = parts.kinds;
    operations = parts.operations;
    orders =
        parts.staging.table(
            OutboxStore.QUEUES,
            Tables.OutboxQueues.ORDER_KEYS,
            key -> new Encoder().text(key).toBytes(),
            Timelines.NO_VALUE);
    refusals =
        parts.staging.table(
            OutboxStore.QUEUES,
            Tables.OutboxQueues.REFUSED_ORDERS,
            key -> new Encoder().text(key).toBytes(),
            Codec.json(String.class));
    store = parts.store;
    lateNews = parts.lateNews;
    reconciler = parts.reconciler;
    questions = parts.questions;
  }

  /** What an order would settle. */
  private record Plan(
      Map<EffectId, Entry> carriers, Map<EffectId, Failure> failures, List<EffectId> taken) {}

  private record Failure(Entry.Listing listing, Cause question) {}

  /** Answers as {@link #resolve} would. With no effects, says whether the order has been here. */
  Reply check(Resolve command, long now) {
    reservations.end(command.author(), now);
    if (command.effects().isEmpty()) {
      return fateOf(command.author());
    }
    try {
      reservations.reserve(command.author(), plan(command).carriers.keySet(), now);
      return new Reply.Accepted();
    } catch (Refusal e) {
      return e.refusal();
    }
  }

  Reply refuse(OutboxCommand.RefuseForGood command) {
    String key = keyOf(command.author());
    if (orders.get(key) == null && refusals.get(key) == null) {
      refusals.put(key, command.why());
    }
    return fateOf(command.author());
  }

  private Reply fateOf(Control.Author order) {
    if (orders.get(keyOf(order)) != null) {
      return new Reply.Accepted();
    }
    String why = refusals.get(keyOf(order));
    return why == null
        ? Reply.refuse(Problem.NOT_FOUND, "No order with this key has resolved anything here")
        : refusedBefore(why);
  }

  private static Reply refusedBefore(String why) {
    return Reply.refuse(
        Problem.CONFLICT,
        why + ". That was this idempotency key's answer, so use another to try again");
  }

  Reply resolve(Resolve command, long wallMicros, long now) {
    reservations.end(command.author(), now);
    Plan plan;
    try {
      plan = plan(command);
    } catch (Refusal e) {
      return e.refusal();
    }
    Control.Author author = command.author();
    var decision = EffectView.Decision.of(command.resolution(), author, wallMicros);
    plan.carriers.values().forEach(carrier -> settle(carrier, decision, command.answer(), now));
    plan.failures.forEach(
        (id, failure) -> {
          Entry failed = store.get(id);
          failed.words.add(decision);
          store.save(failed);
          lateNews.failed(failed, failure.listing, failure.question, now);
        });
    if (!author.idempotencyKey().isEmpty()) {
      orders.put(keyOf(author), true);
    }
    return plan.taken.size() < command.effects().size()
        ? new Reply.PartlyResolved(plan.taken.size())
        : new Reply.Accepted();
  }

  /** A copy that came late would also free what later repairs have changed. */
  Reply release(OutboxCommand.Release command) {
    return once(
        command.author(),
        command,
        () -> {
          for (EffectId id : command.effects()) {
            Entry entry = store.find(id);
            if (entry == null || entry.listing(command.repair()) == null) {
              throw new Refusal(
                  Problem.NOT_FOUND, "Repair " + command.repair() + " lists no effect " + id);
            }
          }
          if (command.effects().isEmpty()) {
            reconciler.holds.release(command.repair(), command.evenMessages());
          }
          store.retained(command.effects()).forEach(reconciler.holds::release);
        });
  }

  /** A copy that came late would replace what a later statement has corrected. */
  Reply state(OutboxCommand.State command, long wallMicros) {
    return once(command.author(), command, () -> lossAnswers.state(command, wallMicros));
  }

  /** Carries out an order that comes here in one piece, unless it has had its answer. */
  private Reply once(Control.Author author, OutboxCommand order, Runnable effect) {
    boolean hasKey = !author.idempotencyKey().isEmpty();
    String key = keyOf(author) + " " + Hashes.of(0, Json.write(order));
    if (hasKey && orders.get(key) != null) {
      return new Reply.Accepted();
    }
    String why = hasKey ? refusals.get(key) : null;
    if (why != null) {
      return refusedBefore(why);
    }
    try {
      effect.run();
    } catch (Refusal e) {
      if (hasKey && !e.problem().retryable()) {
        refusals.put(key, e.getMessage());
      }
      return e.refusal();
    }
    if (hasKey) {
      orders.put(key, true);
    }
    return new Reply.Accepted();
  }

  private static String keyOf(Control.Author author) {
    return author.principal() + " " + author.idempotencyKey();
  }

  private Plan plan(Resolve command) {
    if (command.effects().size() > Resolve.MAX_EFFECTS) {
      throw new Refusal(
          Problem.TOO_LARGE, "One command resolves at most " + Resolve.MAX_EFFECTS + " effects");
    }
    if (fateOf(command.author()) instanceof Reply.Refused refused
        && refused.problem() == Problem.CONFLICT) {
      throw new Refusal(refused.problem(), refused.detail());
    }
    var plan = new Plan(new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
    Quota room = Quota.ofBytes(BYTES_PER_ORDER);
    for (EffectId id : command.effects()) {
      if (room.isSpent()) {
        break;
      }
      plan.taken.add(id);
      Entry entry = store.find(id);
      if (entry == null || entry.implied) {
        throw new Refusal(Problem.NOT_FOUND, "No effect " + id + " awaits a decision");
      }
      room.spend(EntryCodec.ENTRY.encode(entry).length);
      Resolution earlier = earlierWord(entry, command.author());
      if (earlier != null && earlier != command.resolution()) {
        throw new Refusal(Problem.KEY_REUSED, "This key already resolved " + id + " otherwise");
      }
      if (earlier == null && command.resolution() != FAILED) {
        requireOpen(entry, command);
        Entry carrier = reconciler.carrierOf(entry);
        var _ = chosenReceiver(carrier, command.resolution(), command.answer());
        if (askedOfLoss(carrier) != null) {
          lossAnswers.check(carrier, command.resolution(), command.answer());
        }
        reservations.requireFree(carrier.id);
        plan.carriers.put(carrier.id, carrier);
      } else if (earlier == null && !isKnownToHaveFailed(id, plan)) {
        addFailures(entry, Results.parse(command.answer()).path("repair").asLong(), plan);
      }
    }
    return plan;
  }

  private static boolean isKnownToHaveFailed(EffectId id, Plan plan) {
    Failure failure = plan.failures.get(id);
    return failure != null && failure.question == Cause.FAILED_LATER;
  }

  private @Nullable Cause askedOfLoss(Entry carrier) {
    Cause cause = carrier.stage() == Stage.PARKED ? reconciler.stages.causeOf(carrier) : null;
    return cause != null && cause.isOfLoss() ? cause : null;
  }

  /** Where a word says that an effect went, if that is what it was asked. */
  private Kinds.@Nullable Declared chosenReceiver(Entry carrier, Resolution word, String answer) {
    if (word != SEND || (carrier.held != null && askedOfLoss(carrier) != null)) {
      return null;
    }
    String name = Results.parse(answer).path("receiver").asText("");
    if (reconciler.stages.causeOf(carrier) != Cause.RECEIVER_UNKNOWN) {
      if (!answer.isEmpty()) {
        throw conflict(carrier, "is not asked where it went, so send takes no input");
      }
      return null;
    }
    SequencedMap<String, Kinds.Declared> receivers = kinds.receiversInDoubt(carrier);
    Kinds.Declared chosen =
        answer.isEmpty() ? receivers.firstEntry().getValue() : receivers.get(name);
    if (chosen == null) {
      throw conflict(
          carrier,
          "went to one of %s. Name it with {\"receiver\": NAME} (--receiver)"
              .formatted(receivers.keySet()));
    }
    return chosen;
  }

  private void requireOpen(Entry entry, Resolve command) {
    List<Resolution> allowed = questions.resolutions(entry);
    if (!allowed.contains(command.resolution())) {
      throw conflict(
          entry, allowed.isEmpty() ? "does not await a decision" : "takes only " + allowed);
    }
    Long seen = command.seen().get(entry.id.toString());
    if (seen != null && seen != questions.view(entry).seen()) {
      throw conflict(entry, "has changed since it was shown. List the decisions again");
    }
    if (seen == null && entry.stage() == Stage.PARKED && !Questions.isFirst(entry)) {
      throw conflict(
          entry, "is not at its first question. List the decisions, and pass back its seen");
    }
    if (seen == null && command.resolution() == HAPPENED && !Repeats.news(entry).isEmpty()) {
      throw conflict(entry, "may no longer stand. Look again, and pass back the decision's seen");
    }
    // The word may have been meant for the void, which has been confirmed since it was shown.
    if (seen == null
        && command.resolution() == HAPPENED
        && command.answer().isEmpty()
        && Questions.isRebooking(entry)) {
      throw conflict(
          entry,
          "has been taken back, and the right one is what is open now. If that has happened too,"
              + " give its receiver's answer, or {} for none");
    }
  }

  /** The repair whose compensation has failed may be left out, as 0, if only one has made any. */
  private void addFailures(Entry entry, long repair, Plan plan) {
    List<Entry.Listing> open =
        questions.mayHaveFailed(entry).stream()
            .filter(it -> repair == 0 || it.repair() == repair)
            .toList();
    if (open.isEmpty()) {
      throw conflict(entry, "has no such compensation that was confirmed");
    }
    Entry.Listing listing = open.getLast();
    if (open.stream().anyMatch(it -> !it.hasSameCompensation(listing))) {
      throw conflict(
          entry,
          "was compensated in the repairs %s. Say whose has failed, with the input {\"repair\": ID} (--repair)"
              .formatted(open.stream().map(Entry.Listing::repair).toList()));
    }
    if (entry.listings.stream()
        .anyMatch(
            it -> it.hasSameCompensation(listing) && reconciler.family.hasFailed(entry, it))) {
      throw conflict(entry, "has had this failure reported already");
    }
    plan.failures.put(entry.id, new Failure(listing, Cause.FAILED_LATER));
    String shared = listing.compensation();
    if (earlierCorrections.isOne(listing)) {
      for (Entry member : earlierCorrections.mayHaveShared(listing)) {
        questions.mayHaveFailed(member).stream()
            .filter(earlierCorrections::isOne)
            .min(Comparator.comparingLong(it -> Math.abs(it.repair() - listing.repair())))
            .ifPresent(
                it -> plan.failures.putIfAbsent(member.id, new Failure(it, Cause.MAYBE_FAILED)));
      }
      return;
    }
    for (Entry member : shared.isEmpty() ? List.<Entry>of() : store.correctedBy(shared)) {
      // Its listing may still be open, for the step that follows this correction.
      member.listings.stream()
          .filter(
              it -> it.compensation().equals(shared) && !reconciler.family.hasFailed(member, it))
          .forEach(it -> plan.failures.put(member.id, new Failure(it, Cause.FAILED_LATER)));
    }
  }

  private static Refusal conflict(Entry entry, String detail) {
    return new Refusal(Problem.CONFLICT, "The effect " + entry.id + " " + detail);
  }

  private static @Nullable Resolution earlierWord(Entry entry, Control.Author author) {
    for (EffectView.Decision decision : entry.words.decisions()) {
      if (!author.idempotencyKey().isEmpty()
          && decision.idempotencyKey().equals(author.idempotencyKey())
          && decision.principal().equals(author.principal())) {
        return decision.resolution();
      }
    }
    return null;
  }

  /** A word about a merged correction holds for every effect in it: it is one message. */
  private void settle(Entry carrier, EffectView.Decision decision, String answer, long now) {
    Resolution word = decision.resolution();
    List<Entry> group = reconciler.groupOf(carrier);
    List<Entry> askedNext =
        word == LEAVE && !carrier.words.isOldLeft()
            ? group.stream().filter(questions::holdsUpAnother).toList()
            : List.of();
    Kinds.Declared receiver = chosenReceiver(carrier, word, answer);
    Cause ofLoss = askedOfLoss(carrier);
    if (ofLoss != null && (word == SEND || word == HOLDS)) {
      settleLoss(carrier, ofLoss, decision, answer, now);
      return;
    }
    if (word == HOLDS) {
      return; // The same order has given its total for another of its family.
    }
    word = word == LOST && lostSteps.staysInDoubt(carrier) ? SEND : word;
    for (Entry member : group) {
      if (receiver != null) {
        kinds.stamp(member, receiver);
      }
      member.words.answer(decision, askedNext.contains(member));
      if (word == LOST) {
        member.doubts.settleStep();
      }
      store.save(member);
    }
    if (receiver != null) {
      reconciler.reconcile(carrier, now);
      return;
    }
    if (carrier.words.isOldLeft() && word != LEAVE) {
      handovers.leaveAside(carrier, now);
    }

    if (word == SEND) {
      group.forEach(reconciler.permits::byWord);
      group.forEach(store::save);
    }
    switch (word) {
      case HAPPENED -> happened(carrier, ofLoss == Cause.MAYBE_SENT, answer, now);
      case SEND -> send(carrier, now);
      case LEAVE -> leave(carrier, now);
      case LOST -> lost(carrier, now);
      case FAILED, HOLDS -> throw new IllegalArgumentException(word + " is about no step");
    }
  }

  /** It says what the receiver holds, and leaves any other question about the effect open. */
  private void settleLoss(
      Entry entry, Cause asked, EffectView.Decision decision, String answer, long now) {
    entry.words.add(decision);
    if (decision.resolution() == HOLDS) {
      lossAnswers.holds(entry, answer, now);
      return;
    }
    lossAnswers.asShown(entry, asked, answer);
    if (asked == Cause.MAYBE_SENT && entry.words.question() == null) {
      reconciler.permits.byWord(entry);
    }
    reconciler.reconcile(entry, now);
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
    List<Entry> group = reconciler.groupOf(carrier);
    if (group.size() > 1 && group.stream().anyMatch(member -> member.words.isOldLeft())) {
      // Each right one is a question of its own.
      for (Entry member : group) {
        Objects.requireNonNull(member.operation).orphan(member.id);
        store.save(member);
      }
      group.forEach(member -> reconciler.reconcile(member, now));
    } else {
      reconciler.reconcile(carrier, now);
    }
  }

  private void lost(Entry carrier, long now) {
    Operation operation = Objects.requireNonNull(carrier.operation);
    operation.doubt = Operation.NO_DOUBT;
    operation.pending = false;
    // A receiver that remembers keys may have stored an error under this one, and would repeat it.
    boolean isKeySpent =
        operation.attempts > 0 && operation.keyLifetimeMicros > 0 && !reconciler.isPosting(carrier);
    if (isKeySpent) {
      reconciler.abandon(carrier, now);
    } else {
      send(carrier, now);
    }
  }

  private void happened(Entry entry, boolean inLoss, String answer, long now) {
    if (inLoss) {
      lostSteps.recall(entry, now);
    }
    if (entry.operation == null && operations.adjusts(entry)) {
      operations.open(Objects.requireNonNull(kinds.of(entry)), entry, now);
    }
    if (entry.operation != null) {
      reconciler.complete(entry, answer, now);
      return;
    }
    if (entry.isRight()) {
      entry.answer = ""; // Only its result was open.
    } else if (entry.held == null) {
      Kinds.Declared declared = kinds.of(entry);
      if (declared != null) {
        kinds.stamp(entry, declared);
      }
      entry.received(entry.subject(), entry.operations++, answer);
    } else {
      reconciler.compensatedUnseen(entry, entry.corrected(), now);
      // That is also about the send that may follow.
      if (entry.words.question() != Cause.LATE) {
        entry.words.dropQuestion();
      }
    }
    reconciler.reconcile(entry, now);
  }

  private void send(Entry entry, long now) {
    Operation operation = entry.operation;
    if (operation == null) {
      entry.words.dropQuestion();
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
}

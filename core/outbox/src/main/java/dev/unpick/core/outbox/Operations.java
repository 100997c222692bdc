package dev.unpick.core.outbox;

import dev.unpick.core.CodeInvocation;
import dev.unpick.core.Inputs;
import dev.unpick.core.Settings;
import dev.unpick.core.outbox.Operation.Step;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the operation that brings a receiver one step closer to what is right. */
final class Operations {
  /** The most effects that one correction covers. */
  private static final int MAX_MERGED = 1000;

  /** They all change in one batch. */
  private static final long MAX_MERGED_CHARS = 4 * QuotaMeter.LIMIT;

  private static final int MAX_NOTE_CHARS = 300;

  private final Settings settings;
  private final OutboxStore store;
  private final Kinds kinds;
  private final Reconciler reconciler;
  private final OutboxHost host;

  /** A number that no other leader has, in any history. */
  long tenure;

  Operations(OutboxParts parts) {
    kinds = parts.kinds;
    settings = parts.settings;
    store = parts.store;
    reconciler = parts.reconciler;
    host = parts.host;
  }

  Operation open(Kinds.Declared declared, Entry entry, long now) {
    return open(declared.release(), declared.kind(), entry, now);
  }

  private <P extends Record> Operation open(
      Catalog release, EffectKind<P> kind, Entry entry, long now) {
    Run.Effect subject = entry.subject();
    if (entry.linkedTo != null
        && entry.held != null
        && !entry.inherited.containsKey(entry.heldOperation)) {
      // That number is its origin's, and may be the very one that its own operation is about to
      // get.
      entry.heldOperation = entry.inherit(entry.sendKey(settings.cluster(), entry.heldOperation));
    }
    int number = entry.operations++;
    Operation operation =
        entry.held == null
            ? new Operation(Step.SEND, number, subject, subject)
            : switch (kind.compensation()) {
              case Compensation.Voiding<P> _ when adjusts(entry) -> replace(entry, number);
              case Compensation.Voiding<P> _ -> new Operation(Step.VOID, number, subject, null);
              case Compensation.Reversal<P> reversal when adjusts(entry) ->
                  adjust(release, kind, reversal, entry, number);
              case Compensation.Reversal<P> reversal ->
                  compose(
                      release,
                      kind,
                      new Operation(Step.REVERSE, number, subject, null),
                      () -> reversal.opposite().apply(read(kind, subject)));
              case Compensation.Correction<P> correction ->
                  merge(release, kind, correction, entry, number);
              case Compensation.None<P> _ ->
                  throw new IllegalStateException(entry.id + " cannot be compensated");
            };
    operation.startedMicros = now;
    operation.firstSeenMicros = now;
    entry.operation = operation;
    // A restore winds numbers back. Only a live effect's first send is certain to come out the
    // same.
    if (number > 0 || !entry.listings.isEmpty()) {
      long digest =
          Hashes.of(Hashes.of(0, operation.step + " " + entry.addressee()), operation.payload());
      for (String key : amends(entry)) {
        digest = Hashes.of(digest, key);
      }
      // A lost history may have made the same request. Only an unheard effect is to repeat that.
      // Nobody is asked what the receiver holds of a live one, so all its histories share keys.
      boolean isNew =
          store.losses() > 0 && entry.doubts.unheard() == null && !entry.listings.isEmpty();
      entry.bind(settings.cluster(), number, isNew ? Hashes.of(digest, tenure) : digest);
    }
    return operation;
  }

  /**
   * Whether an entry's next step is an adjustment. That is only between runs of one action, in one
   * currency and for one payee. A result handler would take its answer for that to the whole sum.
   */
  boolean adjusts(Entry entry) {
    Run.Effect right = entry.isRight() ? null : entry.corrected();
    Kinds.Declared declared = right == null ? null : kinds.of(entry);
    if (right == null || declared == null || entry.holdsAnothers()) {
      return false;
    }
    Run.Effect sent = Objects.requireNonNull(entry.held);
    return Objects.equals(currencyOf(entry, sent), currencyOf(entry, right))
        && (takesReplacements(declared.kind())
            || (declared.compensation() instanceof Compensation.Reversal
                && declared.kind().difference().isPresent()
                && kinds.resultOfHeld(entry) == null
                && declared.kind().resultHandler().isEmpty()
                && haveOnePayee(declared.release(), declared.kind(), sent, right)));
  }

  /**
   * What is left of a payload when its own amounts are taken off it says where it goes. One request
   * cannot reach two such places.
   */
  private <P extends Record> boolean haveOnePayee(
      Catalog release, EffectKind<P> kind, Run.Effect sent, Run.Effect right) {
    String one = difference(release, kind, sent, sent);
    String other = difference(release, kind, right, right);
    if (one != null && other != null) {
      return one.equals(other);
    }
    // The kind refuses a difference of nothing. If it refuses this one too, no amount has changed.
    return Kinds.differences(sent, right) <= 1 && difference(release, kind, sent, right) != null;
  }

  /** Null if the kind gives none, or throws. */
  private <P extends Record> @Nullable String difference(
      Catalog release, EffectKind<P> kind, Run.Effect sent, Run.Effect right) {
    try {
      kinds.begin(release, CodeInvocation.Part.COMPENSATION, kind, sent.payload());
      P difference = kind.difference().orElseThrow().apply(read(kind, sent), read(kind, right));
      return Json.write(Objects.requireNonNull(difference));
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (RuntimeException | Error _) {
      return null;
    }
  }

  /** After a void, an attached database would hold what a transaction first wrote, for a while. */
  private static boolean takesReplacements(EffectKind<?> kind) {
    return kind.route() instanceof EffectKind.Outside<?> route
        && route.connector().equals(Attached.CONNECTOR);
  }

  /** An adjustment that takes back all that is held, by sending what is right. */
  private static Operation replace(Entry entry, int number) {
    Run.Effect right = Objects.requireNonNull(entry.wanted);
    var operation = new Operation(Step.REVERSE, number, entry.subject(), right);
    operation.composed = right.payload();
    return operation;
  }

  /** The part of what an entry holds that its adjustment takes back. */
  Run.Effect excessOf(Entry entry) {
    Kinds.Declared declared = Objects.requireNonNull(kinds.of(entry));
    return excessOf(declared.release(), declared.kind(), entry);
  }

  private <P extends Record> Run.Effect excessOf(Catalog release, EffectKind<P> kind, Entry entry) {
    return kind.compensation() instanceof Compensation.Reversal<P> reversal
        ? adjust(release, kind, reversal, entry, Entry.NONE).subject
        : entry.subject();
  }

  private @Nullable String currencyOf(Entry entry, Run.Effect effect) {
    Amount amount = kinds.amountOf(entry.position(), effect);
    return amount == null ? null : amount.currency();
  }

  private <P extends Record> Operation adjust(
      Catalog release,
      EffectKind<P> kind,
      Compensation.Reversal<P> reversal,
      Entry entry,
      int number) {
    Run.Effect sent = entry.subject();
    Run.Effect right = Objects.requireNonNull(entry.wanted);
    Supplier<P> difference =
        () -> kind.difference().orElseThrow().apply(read(kind, sent), read(kind, right));
    Operation excess =
        compose(
            release,
            kind,
            new Operation(Step.REVERSE, number, sent, right),
            () -> reversal.opposite().apply(difference.get()));
    if (excess.cause != null) {
      return excess;
    }
    var part = new Run.Effect(sent.name(), sent.kind(), sent.reference(), excess.composed);
    return compose(release, kind, new Operation(Step.REVERSE, number, part, right), difference);
  }

  /** As {@link OutboxHost#holder}, and with the plans that have no draft just now. */
  long holderOf(Entry entry, long earlier) {
    long holder = host.holder(entry.position(), earlier);
    for (int i = 0; holder == 0 && i < entry.plans.size(); i++) {
      holder = host.holder(entry.position(), entry.plans.get(i));
    }
    return holder;
  }

  /** Asks for the permits of all that may share an entry's correction. */
  void claimWith(Entry carrier) {
    for (EffectId id : store.queues.gathered(carrier.addressee(), MAX_MERGED)) {
      var _ = reconciler.stages.mayBeCorrected(store.get(id));
    }
  }

  /** The keys of the sends that a carrier's operation takes back. */
  List<String> amends(Entry carrier) {
    return Objects.requireNonNull(carrier.operation).step == Step.SEND
        ? List.of()
        : reconciler.groupOf(carrier).stream()
            .map(one -> one.sendKey(settings.cluster(), one.heldOperation))
            .toList();
  }

  /** One correction for all of the recipient's effects that are ready for it, oldest first. */
  private <P extends Record> Operation merge(
      Catalog release,
      EffectKind<P> kind,
      Compensation.Correction<P> correction,
      Entry carrier,
      int number) {
    var group = new ArrayList<>(List.of(carrier));
    var messages = new HashSet<>(List.of(reconciler.heldKey(carrier)));
    long chars = 0;
    for (EffectId id : store.queues.gathered(carrier.addressee(), MAX_MERGED)) {
      Entry member = store.get(id);
      chars += member.chars();
      if (chars > MAX_MERGED_CHARS) {
        break;
      }
      if (!id.equals(carrier.id)
          && new Kinds.Declared(release, kind).equals(kinds.of(member))
          && reconciler.stages.mayBeCorrected(member)
          && holderOf(member, member.holder) == 0
          && messages.add(reconciler.heldKey(member))) {
        Operation share = new Operation(Step.CORRECT, number, member.subject(), member.corrected());
        share.carrier = carrier.id;
        member.operation = share;
        member.holder = 0;
        group.add(member);
      }
    }
    group.sort(Comparator.comparing(Entry::position).thenComparing(member -> member.id.name()));
    var operation = new Operation(Step.CORRECT, number, carrier.subject(), carrier.corrected());
    operation.members = group.stream().map(member -> member.id).toList();
    return compose(
        release,
        kind,
        operation,
        () -> correction.compose().apply(group.stream().map(each -> change(kind, each)).toList()));
  }

  private static <P extends Record> Compensation.Change<P> change(EffectKind<P> kind, Entry entry) {
    Run.Effect right = entry.corrected();
    return new Compensation.Change<>(
        read(kind, entry.subject()), right == null ? null : read(kind, right));
  }

  private static <P extends Record> P read(EffectKind<P> kind, Run.Effect effect) {
    return Json.readBack(effect.payload(), kind.payload());
  }

  /** Runs the service's own code, which may throw or loop without harming anything else. */
  private <P extends Record> Operation compose(
      Catalog release, EffectKind<P> kind, Operation operation, Supplier<P> code) {
    try {
      kinds.begin(release, CodeInvocation.Part.COMPENSATION, kind, operation.subject.payload());
      String payload =
          Inputs.payload(release, kind, Objects.requireNonNull(code.get(), "It returned null"));
      if (payload.length() > Limits.OUTPUT_CHARS) {
        throw new IllegalArgumentException("It is over " + Limits.OUTPUT_CHARS + " characters");
      }
      kinds.requireTaker(kind, payload);
      operation.composed = payload;
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (RuntimeException | Error e) {
      String what = e.toString();
      operation.park(
          Cause.COMPENSATION_THREW, what.substring(0, Math.min(what.length(), MAX_NOTE_CHARS)));
    }
    return operation;
  }
}

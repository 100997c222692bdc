package dev.unpick.core.outbox;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one entry. An entry names the same few effects often, so each is kept once.
 */
final class EntryCodec {
  static final Codec<EffectId> ID =
      new Codec<>(
          (out, id) ->
              out.number(id.action().partition()).position(id.action().position()).text(id.name()),
          in -> new EffectId(new ActionId(in.count(), in.position()), in.text()));
  static final Codec<Entry.Move> MOVE =
      new Codec<>(
          (out, move) -> {
            ID.writer().accept(out, move.to());
            out.number(move.pass()).number(move.repair());
          },
          in -> new Entry.Move(ID.reader().apply(in), in.number(), in.number()));

  static final Codec<Entry> ENTRY =
      new Codec<>(
          (out, entry) -> new EntryCodec(entry.id).write(out, entry),
          in -> new EntryCodec(ID.reader().apply(in)).read(in));

  private static final int FORMAT = 9;

  /** It lacks its lender, how long it was held up, and the news of {@link Repeats}. */
  private static final int EIGHTH_FORMAT = 8;

  /** It marks guessed keys, lists the goals of lost repairs, and lacks whether it is unheard. */
  private static final int SEVENTH_FORMAT = 7;

  private static final String GUESSED = "?";

  /** It lacks its payer, its claim and the plans that hold it. */
  private static final int SIXTH_FORMAT = 6;

  /** It lacks the effects that it replaces. */
  private static final int FIFTH_FORMAT = 5;

  /** It lacks where what it held has moved to, and what resumes have put in doubt. */
  private static final int FOURTH_FORMAT = 4;

  /**
   * It lacks when an effect was new, its corrections, and what an operation's receiver has promised
   * and said.
   */
  private static final int THIRD_FORMAT = 3;

  /** It lacks the release that an effect left under, and what came of people's words. */
  private static final int SECOND_FORMAT = 2;

  /** It lacks what comes of handovers, and whom an operation serves. */
  private static final int FIRST_FORMAT = 1;

  private static final List<Cause> CAUSES = List.of(Cause.values());
  private static final List<Operation.Step> STEPS = List.of(Operation.Step.values());
  private static final List<Resolution> RESOLUTIONS = List.of(Resolution.values());
  static final List<Status> STATUSES = List.of(Status.values());

  private final EffectId id;
  private final List<Run.Effect> seen = new ArrayList<>(2);

  private EntryCodec(EffectId id) {
    this.id = id;
  }

  private void write(Encoder out, Entry entry) {
    ID.writer().accept(out, id);
    out.number(FORMAT).number(entry.operations).number(entry.heldOperation);
    out.optional(
        entry.result,
        (o, result) ->
            o.optional(result.position(), Encoder::position)
                .text(result.handler())
                .signed(result.operation()));
    out.optional(entry.release, Encoder::fixed).flag(entry.implied);
    if (entry.implied) {
      return;
    }
    out.text(entry.key).optional(entry.linkedTo, Encoder::text).text(entry.answer);
    effect(effect(out, entry.wanted), entry.held).optional(entry.operation, this::write);
    out.optional(entry.words.question(), Encoder::constant).flag(entry.words.isLeft());
    out.number(entry.holder).number(entry.epoch).list(entry.listings, this::write);
    out.list(
        entry.words.decisions(),
        (o, decision) ->
            o.constant(decision.resolution())
                .text(decision.principal())
                .text(decision.reason())
                .text(decision.idempotencyKey())
                .number(decision.atMicros()));
    entry.place.write(out);
    out.map(entry.inherited, Encoder::count, Encoder::text).text(entry.words.remark());
    out.count(entry.listingsServed).flag(entry.words.isOldLeft());
    entry.place.writeSlowness(out.number(entry.transfers.repair()));
    out.list(entry.spares, Encoder::text);
    out.flag(entry.operation != null && entry.operation.mayResend);
    out.number(entry.newAsOfMicros);
    out.list(
        entry.told,
        (o, told) ->
            effect(effect(o.text(told.message()).text(told.key()), told.before()), told.after())
                .flag(told.failed()));
    if (entry.operation != null) {
      out.number(entry.operation.keyLifetimeMicros).number(entry.operation.failuresSincePending);
    }
    out.map(entry.transfers.moves(), Encoder::text, MOVE.writer());
    entry.doubts.write(out);
    out.number(entry.attemptedClock);
    out.list(entry.transfers.givers(), MOVE.writer())
        .optional(entry.transfers.taker(), ID.writer());
    out.number(entry.causedBy).optional(entry.claim, Permits.Claim.CODEC.writer());
    out.list(entry.plans, Encoder::number);
    effect(out, entry.transfers.given());
    out.optional(
        entry.transfers.loan(),
        (o, it) ->
            o.number(it.lender().partition())
                .position(it.lender().position())
                .text(it.key())
                .number(it.heard()));
    out.optional(entry.doubts.likeTakenBack(), ID.writer()).number(entry.heldThrough);
  }

  private Entry read(Decoder in) {
    var entry = new Entry(id);
    int format = in.count();
    if (format < FIRST_FORMAT || format > FORMAT) {
      throw Decoder.unknown("format of an outbox entry", format);
    }
    entry.operations = in.count();
    entry.heldOperation = in.count();
    entry.result =
        in.optional(
            i -> new Entry.Result(i.optional(Decoder::position), i.text(), (int) i.signed()));
    entry.release = format > SECOND_FORMAT ? in.optional(Decoder::fixed) : null;
    entry.implied = in.flag();
    if (entry.implied) {
      return entry;
    }
    entry.key = in.text();
    entry.linkedTo = in.optional(Decoder::text);
    entry.answer = in.text();
    entry.wanted = effect(in);
    entry.held = effect(in);
    entry.operation = in.optional(this::operation);
    Cause question = in.optional(i -> i.constant(CAUSES));
    boolean left = in.flag();
    entry.holder = in.number();
    entry.epoch = in.number();
    entry.listings = in.list(i -> listing(i, format));
    List<EffectView.Decision> decisions =
        in.list(
            i ->
                new EffectView.Decision(
                    i.constant(RESOLUTIONS), i.text(), i.text(), i.text(), i.number()));
    entry.place.read(in);
    if (format > FIRST_FORMAT) {
      entry.inherited = in.map(Decoder::count, Decoder::text);
      entry.words.remark(in.text());
      entry.listingsServed = in.count();
    }
    entry.words.restore(question, left, format > SECOND_FORMAT && in.flag(), decisions);
    if (format > SECOND_FORMAT) {
      entry.transfers.madeIn(in.number());
      entry.place.readSlowness(in);
      entry.spares = in.list(Decoder::text);
      if (in.flag()) {
        Objects.requireNonNull(entry.operation).mayResend = true;
      }
    }
    if (format > THIRD_FORMAT) {
      entry.newAsOfMicros = in.number();
      entry.told =
          in.list(
              i ->
                  new ConfirmedCorrection(
                      unmarked(i.text()),
                      i.text(),
                      Objects.requireNonNull(effect(i)),
                      effect(i),
                      i.flag()));
      if (entry.operation != null) {
        entry.operation.keyLifetimeMicros = in.number();
        entry.operation.failuresSincePending = in.count();
      }
    }
    if (format > FOURTH_FORMAT) {
      in.map(i -> unmarked(i.text()), MOVE.reader()).forEach(entry.transfers::gone);
      entry.doubts.readResumes(in);
    }
    if (format > SEVENTH_FORMAT) {
      entry.doubts.readHolding(in);
      entry.attemptedClock = in.number();
    } else {
      readEarlierDoubts(in, entry, format);
    }
    EffectId taker = null;
    Run.Effect given = null;
    if (format > FIFTH_FORMAT) {
      in.list(MOVE.reader()).forEach(entry.transfers::addGiver);
      taker = in.optional(ID.reader());
    }
    if (format > SIXTH_FORMAT) {
      entry.causedBy = in.number();
      entry.claim = in.optional(Permits.Claim.CODEC.reader());
      entry.plans = in.list(Decoder::number);
      given = effect(in);
    } else if (entry.stage() != Stage.SETTLED) {
      entry.plans = List.of(Outbox.ANY_PLAN);
    }
    if (taker != null) {
      entry.transfers.awaitTaker(taker, given);
    }
    if (format > EIGHTH_FORMAT) {
      entry.transfers.lend(
          in.optional(
              i ->
                  new Transfers.Loan(new ActionId(i.count(), i.position()), i.text(), i.number())));
      entry.doubts.likeWasTakenBack(in.optional(ID.reader()));
      entry.heldThrough = in.number();
    } else if (entry.holdsAnothers() && !hasEverWanted(entry, entry.held)) {
      // It may be another key's. The token has its giver's partition and clock value.
      String[] token = EffectId.tokenOf(entry.key("", entry.heldOperation)).split("-", 3);
      int giver = Integer.parseInt(token[0]);
      var lender = new ActionId(giver, Position.live(Long.parseLong(token[1], 16), giver));
      entry.transfers.lend(new Transfers.Loan(lender, "", 0));
    }
    return entry;
  }

  private static boolean hasEverWanted(Entry entry, Run.@Nullable Effect effect) {
    return entry.isRight()
        || entry.listings.stream().anyMatch(it -> Objects.equals(it.right(), effect));
  }

  private void readEarlierDoubts(Decoder in, Entry entry, int format) {
    boolean hadOtherGoal =
        format > FOURTH_FORMAT && !in.list(i -> Optional.ofNullable(effect(i))).isEmpty();
    boolean wasAsked = entry.words.question() == Cause.MAYBE_SENT;
    if (wasAsked) {
      entry.words.dropQuestion();
    }
    int standing =
        entry.held == null && entry.operation != null
            ? entry.operation.number
            : entry.heldOperation;
    entry.doubts.restoreEarlier(
        wasAsked, hadOtherGoal, entry.inherited.getOrDefault(standing, "").startsWith(GUESSED));
    entry.inherited = new TreeMap<>(entry.inherited);
    entry.inherited.replaceAll((_, key) -> unmarked(key));
  }

  private static String unmarked(String key) {
    return key.startsWith(GUESSED) ? key.substring(GUESSED.length()) : key;
  }

  private void write(Encoder out, Operation operation) {
    out.constant(operation.step).number(operation.number);
    effect(effect(out, operation.subject), operation.target).text(operation.composed);
    out.optional(operation.carrier, ID.writer()).list(operation.members, ID.writer());
    out.number(operation.attempts).flag(operation.lookingUp).signed(operation.doubt);
    out.flag(operation.pending).number(operation.failures).number(operation.startedMicros);
    out.signed(operation.firstSeenMicros - operation.startedMicros).number(operation.dueMicros);
    out.optional(operation.cause, Encoder::constant).text(operation.note);
  }

  private Operation operation(Decoder in) {
    var operation =
        new Operation(
            in.constant(STEPS), in.count(), Objects.requireNonNull(effect(in)), effect(in));
    operation.composed = in.text();
    operation.carrier = in.optional(ID.reader());
    operation.members = in.list(ID.reader());
    operation.attempts = in.count();
    operation.lookingUp = in.flag();
    operation.doubt = (int) in.signed();
    operation.pending = in.flag();
    operation.failures = in.count();
    operation.startedMicros = in.number();
    operation.firstSeenMicros = operation.startedMicros + in.signed();
    operation.dueMicros = in.number();
    operation.cause = in.optional(i -> i.constant(CAUSES));
    operation.note = in.text();
    return operation;
  }

  private void write(Encoder out, Entry.Listing listing) {
    out.number(listing.repair()).constant(listing.status());
    effect(effect(effect(out, listing.subject()), listing.right()), listing.takenBack());
    out.number(listing.takenBackOperation());
    out.optional(listing.takenBackRelease(), Encoder::fixed)
        .text(listing.takenBackAnswer())
        .text(listing.compensation());
  }

  private Entry.Listing listing(Decoder in, int format) {
    return new Entry.Listing(
        in.number(),
        in.constant(STATUSES),
        Objects.requireNonNull(effect(in)),
        effect(in),
        effect(in),
        in.count(),
        format > SECOND_FORMAT ? in.optional(Decoder::fixed) : null,
        format > SECOND_FORMAT ? in.text() : "",
        format > SECOND_FORMAT ? in.text() : EarlierCorrections.UNRECORDED);
  }

  /** 0 is none, n is the nth effect of this entry, and the first mention spells it out. */
  private Encoder effect(Encoder out, Run.@Nullable Effect effect) {
    if (effect == null || seen.contains(effect)) {
      return out.number(seen.indexOf(effect) + 1L);
    }
    seen.add(effect);
    return out.number(seen.size())
        .text(effect.name().equals(id.name()) ? "" : effect.name())
        .text(effect.kind())
        .text(effect.reference())
        .text(effect.payload());
  }

  private Run.@Nullable Effect effect(Decoder in) {
    int number = in.count();
    if (number > seen.size()) {
      String name = in.text();
      seen.add(new Run.Effect(name.isEmpty() ? id.name() : name, in.text(), in.text(), in.text()));
    }
    return number == 0 ? null : seen.get(number - 1);
  }
}

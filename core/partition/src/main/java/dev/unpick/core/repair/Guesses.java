package dev.unpick.core.repair;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.scout.Signal;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Tables;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Drafts calls on a scout's predictions, before their parents' amendments arrive.
 *
 * <p>A prediction is never trusted. It holds this partition's low mark until an amendment says the
 * same. If the frontier reaches it first, it was wrong, and the call gets its real input back. To
 * everyone else, this partition merely seems slow.
 */
final class Guesses {

  /** A store keeps only the real offer, since a new leader withdraws every guess. */
  private static final Codec<Visit.Offer> REAL =
      new Codec<>(
          (out, real) -> {
            out.optional(real.input(), Encoder::text);
            if (real.created() != null) {
              HistoryCodec.ACTION.writer().accept(out, real.created());
            }
          },
          in ->
              new Visit.Offer(
                  in.optional(Decoder::text),
                  in.hasMore() ? HistoryCodec.ACTION.reader().apply(in) : null));

  private final Parts parts;
  private final RepairQueue queue;
  private final Drafts drafts;
  private final AddedPlaces places;
  private final ChainSigns signs;
  private final GuessedLookUps lookUps;
  private final StateTable<Position, Visit.Offer> stored;
  private final Register<Long> count;

  /** What the parents really offer, where that is not yet what was predicted. */
  private final TreeMap<Position, Visit.Offer> open = new TreeMap<>();

  /**
   * Every predicted input above the frontier, confirmed or not. Amendments from earlier, wrong
   * drafts may still be on their way, and following one would spoil the whole chain after it again.
   */
  private final TreeMap<Position, Signal.Prediction> predicted = new TreeMap<>();

  Guesses(
      Parts parts,
      int space,
      RepairQueue queue,
      Drafts drafts,
      AddedPlaces places,
      ChainSigns signs,
      GuessedLookUps lookUps) {
    this.lookUps = lookUps;
    this.parts = parts;
    this.queue = queue;
    this.drafts = drafts;
    this.places = places;
    this.signs = signs;
    Staging staging = parts.staging();
    stored = staging.table(space, Tables.Epoch.GUESSES, Keys::of, REAL);
    count = staging.register(space, Tables.Epoch.GUESS_COUNT, Codec.NUMBER, 0L);
    if (count.get() > 0) {
      stored
          .all(Tables.Epoch.GUESSES)
          .forEach(found -> open.put(Keys.position(Staging.untagged(found.key())), found.value()));
      withdrawAll();
    }
  }

  /** The prediction must not be below this partition's low mark. */
  void take(Signal.Prediction prediction) {
    if (!prediction.lookUps().isEmpty()) {
      lookUps.take(prediction);
      return;
    }
    Position position = prediction.position();
    Action created = prediction.created();
    if (created != null && places.isTooEarly(created)) {
      return;
    } else if (created != null) {
      created = parts.erased().placed(parts.code().place(created));
    }
    Action action = created != null ? created : parts.history().live(position);
    if (action == null) {
      return;
    }
    Visit.Offer queued = queue.offer(position);
    String offered = queued != null ? queued.input() : drafts.offered(position);
    predicted.put(position, prediction);
    if (Objects.equals(prediction.input(), offered)) {
      return;
    }
    parts.clock().advance(position.clock());
    set(position, open.getOrDefault(position, new Visit.Offer(offered, created)));
    queue(action, new Visit.Offer(prediction.input(), created));
  }

  /** Queues what a parent offers a call, unless a guess stands in for it. */
  void amend(Action action, Visit.Offer offer) {
    Position position = action.position();
    Signal.Prediction prediction = predicted.get(position);
    if (prediction == null) {
      queue(action, offer);
    } else if (action.isKnownElsewhere()) {
      predicted.remove(position);
      set(position, null);
      queue(action, offer);
    } else if (!Objects.equals(prediction.input(), offer.input())) {
      set(position, offer);
    } else if (open.containsKey(position)) {
      set(position, null);
      signs.confirmed();
    }
  }

  /** Every amendment before a position has arrived. Returns whether that refutes a guess. */
  boolean refutedBy(Position safe) {
    predicted.headMap(safe).clear();
    return lookUps.refutedBy(safe) || (!open.isEmpty() && !safe.isBefore(open.firstKey()));
  }

  void withdrawAll() {
    lookUps.withdrawAll();
    predicted.clear();
    while (!open.isEmpty()) {
      var first = open.firstEntry();
      set(first.getKey(), null);
      Action created = first.getValue().created();
      queue(
          Objects.requireNonNull(created != null ? created : drafts.action(first.getKey())),
          first.getValue());
    }
  }

  private void queue(Action action, Visit.Offer offer) {
    boolean keeps = offer.created() == null && !queue.isAmple();
    queue.add(action.key(), action.position(), Visit.of(offer, keeps ? action : null));
  }

  private void set(Position position, Visit.@Nullable Offer real) {
    stored.put(position, real);
    open.compute(position, (_, _) -> real);
    count.set((long) open.size());
  }

  /** Such an action is visited once for the guess and once for the notice, which is no waste. */
  boolean hasLookUpsOf(Position action) {
    return lookUps.has(action);
  }

  /** Call it before each seal. */
  void flush() {
    lookUps.flush();
  }

  Position lowMark() {
    return Position.min(lookUps.lowMark(), open.isEmpty() ? Position.END : open.firstKey());
  }
}

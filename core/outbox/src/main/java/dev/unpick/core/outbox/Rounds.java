package dev.unpick.core.outbox;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The epochs whose changed effects are still to be netted, oldest first, and how far each is. */
final class Rounds {
  /** The steps of one pass. Each of the last three reads what the one before it has sent. */
  enum Step {
    OFFER_CHANGED,
    OFFER_PARKED,
    MATCH,
    GIVE,
    TAKE
  }

  /** One epoch. */
  @JsonIgnoreProperties({"doubted", "doubtedThrough"}) // Earlier formats have these.
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Round {
    long epoch;

    /** 0 if nothing has changed in this partition. */
    long repair;

    /** The partitions that take part, in the same order in each of them. */
    List<Integer> peers = List.of();

    /** The first pass pairs equal payloads, and the second what is left of each reference. */
    boolean byPayload = true;

    Step step = Step.OFFER_CHANGED;

    /** The last effect that has been offered. */
    @Nullable EffectId cursor;

    int peersRead;
    boolean sentAny;
    boolean peersSentAny;
    boolean hasMatches;
    boolean hasStoredOffers;

    /** The repairs that were withheld while it was open. */
    Set<Long> withheld = new TreeSet<>();

    boolean hasBegun;

    /** How many peers' messages have been passed over up to its beginning. */
    int peersBegun;

    /**
     * What its repair wanted. Later ones may have been published in part, and each has a round of
     * its own.
     */
    Run.@Nullable Effect wanted(Entry entry) {
      Entry.Listing listing = entry.listing(repair);
      return listing == null || entry.epoch <= epoch ? entry.wanted : listing.right();
    }

    long pass() {
      return 2 * epoch + (byPayload ? 0 : 1);
    }
  }

  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  private static final class State {
    long lastDone;
    long abandonedThrough;
    List<Round> open = new ArrayList<>();
  }

  static long epochOf(long pass) {
    return pass / 2;
  }

  private final int self;
  private final Register<State> state;

  private List<Long> withheld = List.of();

  Rounds(Staging staging, int self) {
    this.self = self;
    state =
        staging.register(
            OutboxStore.NETTING, Tables.OutboxNetting.ROUND, Codec.json(State.class), new State());
  }

  /** Notes that a repair has changed an effect here. */
  void changed(long epoch, long repair) {
    Round round = open(epoch);
    if (round.repair != repair) {
      round.repair = repair;
      save();
    }
  }

  /** Notes which repairs are withheld from now on. */
  void withhold(List<Long> repairs) {
    withheld = repairs;
    for (Round round : state.get().open) {
      if (round.withheld.addAll(repairs)) {
        save();
      }
    }
  }

  boolean areWithheld(List<Long> repairs) {
    return withheld.containsAll(repairs);
  }

  /** Notes who takes part in the round of an epoch that is done. It may be said again. */
  void shared(long epoch, List<Integer> peers) {
    if (epoch > state.get().lastDone) {
      open(epoch).peers = peers;
      save();
    }
  }

  /** A peer may have lost its part of the rounds up to an epoch. */
  void abandonThrough(long epoch) {
    state.get().abandonedThrough = epoch;
    state.get().open.stream()
        .filter(this::isAbandoned)
        .forEach(
            round -> {
              round.step = Step.OFFER_CHANGED;
              round.cursor = null;
            });
    save();
  }

  boolean isAbandoned(Round round) {
    return isAbandoned(round.epoch);
  }

  boolean isAbandoned(long epoch) {
    return epoch <= state.get().abandonedThrough;
  }

  /** Whether mailboxes may have messages that no round will read. */
  boolean hasLeftovers() {
    return state.get().abandonedThrough > 0;
  }

  long abandonedThrough() {
    return state.get().abandonedThrough;
  }

  /** The last pass of which a handover may have been taken here. */
  long lastTakenPass() {
    Round round = due();
    if (round == null) {
      return 2 * lastDone() + 1;
    }
    return round.step == Step.TAKE ? round.pass() : round.pass() - 1;
  }

  long lastDone() {
    return state.get().lastDone;
  }

  void done(long epoch) {
    if (epoch > state.get().lastDone) {
      state.get().lastDone = epoch;
      save();
    }
  }

  private Round open(long epoch) {
    List<Round> open = state.get().open;
    int index = open.size();
    while (index > 0 && open.get(index - 1).epoch >= epoch) {
      index--;
    }
    if (index == open.size() || open.get(index).epoch != epoch) {
      var round = new Round();
      round.epoch = epoch;
      round.peers = List.of(self);
      round.withheld.addAll(withheld);
      open.add(index, round);
    }
    return open.get(index);
  }

  boolean isEmpty() {
    return state.get().open.isEmpty();
  }

  /** Whether a change in an epoch may still turn out to have a twin. */
  boolean isOpen(long epoch) {
    return epoch >= firstEpoch();
  }

  long firstEpoch() {
    return isEmpty() ? Long.MAX_VALUE : state.get().open.getFirst().epoch;
  }

  /** The oldest round, once its epoch is done. Call {@link #save} after changing it. */
  @Nullable Round due() {
    Round first = isEmpty() ? null : state.get().open.getFirst();
    return first != null && first.epoch <= state.get().lastDone ? first : null;
  }

  void close(Round round) {
    state.get().open.remove(round);
    save();
  }

  void save() {
    state.set(state.get());
  }
}

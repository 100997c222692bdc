package dev.unpick.core.outbox;

import dev.unpick.core.review.Review;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings.Others;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What people have said, since the last loss, that the receivers of whole kinds hold. An effect
 * looks itself up when it next has work, so one statement serves all later repairs.
 */
final class Statements {
  /** What stands under one reference. A key is left out where the person did not know. */
  record Listed(List<Holding> held) {}

  /** The last word about a kind, and the clock value up to which it knows of actions. */
  record Word(EffectView.Decision decision, long clock, @Nullable Others others) {}

  /**
   * @param clock that of the first word, with which all the lists expire
   */
  private record State(int losses, long clock, Map<String, Word> byKind) {}

  private record Name(long clock, boolean isToken, String text) {
    byte[] toBytes() {
      return new Encoder().fixed(clock).flag(isToken).text(text).toBytes();
    }
  }

  private final Staging staging;
  private final OutboxStore store;
  private final Register<State> state;
  private final Register<Long> made;

  /** By addressee. By token, the same again for each key that is an effect's of this partition. */
  private final StateTable<Name, Listed> lists;

  Statements(Staging staging, OutboxStore store) {
    this.staging = staging;
    this.store = store;
    state =
        staging.register(
            OutboxStore.QUEUES,
            Tables.OutboxQueues.STATEMENTS,
            Codec.json(State.class),
            new State(-1, 0, Map.of()));
    made =
        staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.STATEMENTS_MADE, Codec.NUMBER, 0L);
    lists = staging.table(OutboxStore.STATED, Name::toBytes, Codec.json(Listed.class));
  }

  /** Each list takes the place of an earlier one for its addressee. */
  void add(String kind, Word word, Map<String, List<Holding>> byAddressee) {
    made.set(made.get() + 1);
    State before = state.get();
    var byKind = new TreeMap<>(isInForce() ? before.byKind : Map.<String, Word>of());
    long clock = isInForce() ? before.clock : Math.max(word.clock, before.clock + 1);
    byKind.merge(
        kind,
        word,
        (old, _) -> word.others == null ? new Word(word.decision, word.clock, old.others) : word);
    state.set(new State(store.losses(), clock, byKind));
    byAddressee.forEach(
        (addressee, held) -> {
          lists.put(new Name(clock, false, addressee), new Listed(held));
          for (String date : Respellings.asDate(addressee.substring(kind.length() + 1))) {
            lists.put(new Name(clock, false, addresseeOf(kind, date)), new Listed(List.of()));
          }
          for (Holding each : held) {
            if (each.key() != null && store.isOwnKey(each.key())) {
              var name = new Name(clock, true, EffectId.tokenOf(each.key()));
              lists.put(name, new Listed(Entry.plus(orNone(lists.get(name)), each)));
            }
          }
        });
  }

  long made() {
    return made.get();
  }

  private static List<Holding> orNone(@Nullable Listed listed) {
    return listed == null ? List.of() : listed.held;
  }

  private boolean isInForce() {
    return state.get().losses == store.losses() && state.get().clock >= store.expiredBefore();
  }

  @Nullable Word wordOn(String kind) {
    return isInForce() ? state.get().byKind.get(kind) : null;
  }

  /**
   * What the statements show wherever an effect may stand.
   *
   * @param standing all that stands under the references that they do not call unchanged
   * @param changed those references, with their kinds
   */
  record Found(List<Holding> standing, List<String> changed) {}

  /** Null unless they cover the reference of each of an effect's forms. */
  @Nullable Found find(EffectId id, List<Run.Effect> forms) {
    long clock = state.get().clock;
    var places = new LinkedHashMap<String, Run.Effect>();
    forms.forEach(form -> places.put(Review.addresseeOf(form), form));
    // A lost repair may have sent it somewhere else.
    for (Holding own : orNone(isInForce() ? lists.get(new Name(clock, true, id.token())) : null)) {
      places.put(Review.addresseeOf(own.effect()), own.effect());
    }
    var found = new Found(new ArrayList<>(), new ArrayList<>());
    for (var place : places.entrySet()) {
      Word word = wordOn(place.getValue().kind());
      if (word == null || word.clock < id.action().position().clock()) {
        return null;
      }
      Listed listed = lists.get(new Name(clock, false, place.getKey()));
      if (listed == null && (word.others == null || mayBeListedAmiss(clock, place.getValue()))) {
        return null;
      }
      if (listed != null || word.others == Others.EMPTY) {
        found.standing.addAll(orNone(listed));
        found.changed.add(place.getKey());
      }
    }
    return found;
  }

  /** A line for 123 may have been meant for 000123, which then is not among the others. */
  private boolean mayBeListedAmiss(long clock, Run.Effect form) {
    return Respellings.of(form.reference()).stream()
        .map(spelling -> addresseeOf(form.kind(), spelling))
        .anyMatch(addressee -> lists.get(new Name(clock, false, addressee)) != null);
  }

  private static String addresseeOf(String kind, String reference) {
    return Review.addresseeOf(new Run.Effect("", kind, reference, ""));
  }

  /** Call it when entries have expired. */
  void expire() {
    if (!state.get().byKind.isEmpty()) {
      staging.clearBelow(OutboxStore.STATED, Keys.of(store.expiredBefore()));
    }
  }
}

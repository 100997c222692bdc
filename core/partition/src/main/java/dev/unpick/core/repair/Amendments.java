package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.HistoryView;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.partition.LateCalls;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.WaitingCalls;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the action behind each amendment and queues it. An amendment that has overtaken its call,
 * or the call or erasure that a new one must follow, is kept until that has run.
 */
final class Amendments {
  private static final Comparator<Kept> ORDER =
      Comparator.<Kept, Position>comparing(kept -> kept.amendment.position())
          .thenComparingInt(Kept::awaitedIndex)
          .thenComparingLong(Kept::number);
  private static final Codec<Kept> KEPT =
      new Codec<>(
          (out, kept) ->
              Message.CODEC
                  .writer()
                  .accept(out.number(kept.number).number(kept.source), kept.amendment),
          in ->
              new Kept(
                  in.number(), in.count(), (Message.CallChange) Message.CODEC.reader().apply(in)));

  private final Parts parts;
  private final ChainSigns signs;
  private final Guesses guesses;
  private final AddedPlaces places;
  private final StateTable<Long, Kept> stored;
  private final Register<Long> lastNumber;

  /** New calls whose possible predecessors have not all arrived, in the order of arrival. */
  private final List<Kept> lagging = new ArrayList<>();

  /** The eras of those that lag because an order to erase has not arrived. */
  private final Set<Era> unheard = new HashSet<>();

  /** By key, the new calls that must follow its erasure, which has yet to run. */
  private final Map<String, List<Kept>> behindErasures = new HashMap<>();

  private final Map<Delivery.Lane, TreeSet<Kept>> lanes = new LinkedHashMap<>();

  /** How many of a lane's are about calls that exist only in the replay. */
  private final Map<Delivery.Lane, Integer> added = new HashMap<>();

  /** The same, by source. */
  private final Map<Integer, Integer> addedBy = new HashMap<>();

  /**
   * What a job has found for an amendment, among the actions up to a clock value.
   *
   * @param ran the action of a call that was sent live
   * @param predecessor the live call that a new one must follow
   */
  record Found(long through, @Nullable Action ran, @Nullable Position predecessor) {
    static final Found NOTHING = new Found(0, null, null);

    static Found in(HistoryView history, long through, int source, Message.CallChange amendment) {
      Call call = amendment.call();
      Position parent = amendment.position();
      return call.wasSentLive()
          ? new Found(through, history.call(parent, call.index(), 0), null)
          : new Found(
              through,
              null,
              new EarlierCalls(history, new Delivery.Lane(source, call.key()), parent, call.after())
                  .last(through));
    }
  }

  private record Kept(long number, int source, Message.CallChange amendment) {
    Delivery.Lane lane() {
      return new Delivery.Lane(source, amendment.call().key());
    }

    /** It waits for its parent's live calls in the lane up to this index. */
    int awaitedIndex() {
      Call call = amendment.call();
      return call.wasSentLive() ? call.index() : call.after();
    }

    boolean awaits(Origin.Called call) {
      return call.isSentBy(amendment.position(), awaitedIndex());
    }
  }

  Amendments(Parts parts, int space, ChainSigns signs, Guesses guesses, AddedPlaces places) {
    this.places = places;
    this.parts = parts;
    this.signs = signs;
    this.guesses = guesses;
    stored =
        parts
            .staging()
            .table(space, Tables.Epoch.AMENDMENTS, number -> Keys.of(number.longValue()), KEPT);
    lastNumber = parts.staging().register(space, Tables.Epoch.LAST_AMENDMENT, Codec.NUMBER, 0L);
    if (lastNumber.get() > 0) {
      stored.all(Tables.Epoch.AMENDMENTS).forEach(found -> file(found.value()));
    }
  }

  void receive(int source, Message.CallChange amendment, Found found) {
    takeNewsOfErasures();
    var kept = new Kept(lastNumber.get() + 1, source, amendment);
    if (found.ran != null) {
      offer(amendment, found.ran, false);
    } else if (isLagging(kept) || awaitsErasure(kept) || !apply(kept, found)) {
      lastNumber.set(kept.number);
      stored.create(kept.number, kept);
      file(kept);
    }
  }

  private void file(Kept kept) {
    if (isLagging(kept)) {
      lagging.add(kept);
      if (parts.erased().eras().awaitsOrderOf(kept.amendment.era())) {
        unheard.add(kept.amendment.era());
      }
    } else if (awaitsErasure(kept)) {
      behindErasures.computeIfAbsent(kept.lane().key(), _ -> new ArrayList<>()).add(kept);
      countAdded(kept, 1);
    } else {
      lanes.computeIfAbsent(kept.lane(), _ -> new TreeSet<>(ORDER)).add(kept);
      countAdded(kept, 1);
    }
  }

  private void countAdded(Kept kept, int more) {
    if (!kept.amendment.call().wasSentLive()) {
      added.merge(kept.lane(), more, (was, _) -> was + more == 0 ? null : was + more);
      addedBy.merge(kept.source, more, (was, _) -> was + more == 0 ? null : was + more);
    }
  }

  private boolean isLagging(Kept kept) {
    return !kept.amendment.call().wasSentLive()
        && (parts.calls().receivedFrom(kept.source) < kept.amendment.callPackets()
            || parts.erased().eras().awaitsOrderOf(kept.amendment.era()));
  }

  private boolean awaitsErasure(Kept kept) {
    Call call = kept.amendment.call();
    if (call.wasSentLive() || !parts.erased().holdsUp(call.key(), kept.amendment.era())) {
      return false;
    }
    var place = new Call.Place(kept.amendment.position(), call.index(), call.after());
    return !places.isPlaced(call, place, lastInLane(kept.lane(), place));
  }

  void callsArrived() {
    if (!lagging.isEmpty()) {
      List<Kept> all = List.copyOf(lagging);
      lagging.clear();
      fileAgain(all);
    }
  }

  void takeNewsOfErasures() {
    if (unheard.removeIf(era -> !parts.erased().eras().awaitsOrderOf(era))) {
      callsArrived();
    }
  }

  /** A key's rows have been deleted. */
  void erased(String key) {
    List<Kept> behind = behindErasures.remove(key);
    if (behind != null) {
      behind.forEach(kept -> countAdded(kept, -1));
      fileAgain(behind);
    }
  }

  private void fileAgain(List<Kept> some) {
    some.forEach(this::file);
    some.forEach(kept -> callRan(kept.lane()));
  }

  void callRan(Delivery.Lane lane) {
    var kept = lanes.get(lane);
    while (kept != null && !kept.isEmpty() && apply(kept.first(), Found.NOTHING)) {
      drop(kept.first());
    }
  }

  private void drop(Kept kept) {
    stored.put(kept.number, null);
    countAdded(kept, -1);
    lanes.computeIfPresent(
        kept.lane(), (_, rest) -> rest.remove(kept) && rest.isEmpty() ? null : rest);
  }

  /** A call has been left to the replay. Any amendments to it come on top. */
  void replay(Action call) {
    guesses.amend(call, new Visit.Offer(call.run().input(), null));
  }

  /** The latest amendment to a call that is about to run. */
  Message.@Nullable CallChange latestFor(Delivery delivery) {
    List<Kept> kept = keptFor(delivery);
    return kept.isEmpty() ? null : kept.getLast().amendment;
  }

  /** The call has run in its corrected form, so its amendments have nothing left to do. */
  void settled(Delivery delivery) {
    keptFor(delivery).forEach(this::drop);
  }

  private List<Kept> keptFor(Delivery delivery) {
    var kept = lanes.isEmpty() ? null : lanes.get(delivery.lane());
    if (kept == null || !(delivery.origin() instanceof Origin.Called call)) {
      return List.of();
    }
    return kept.stream()
        .takeWhile(each -> !call.parent().isBefore(each.amendment.position()))
        .filter(
            each ->
                each.amendment.position().equals(call.parent())
                    && each.amendment.call().wasSentLive()
                    && each.awaitedIndex() == call.index())
        .toList();
  }

  /** Those in which some wait for a call. */
  Set<Delivery.Lane> lanes() {
    return lanes.keySet();
  }

  /** Those in which a call that the replay has added waits for what runs before it. */
  Set<Delivery.Lane> lanesWithAddedCalls() {
    return added.keySet();
  }

  /** The partitions from which those lanes come. */
  Set<Integer> addingSources() {
    return new TreeSet<>(addedBy.keySet());
  }

  boolean isEmpty() {
    return lagging.isEmpty() && lanes.isEmpty() && behindErasures.isEmpty();
  }

  /** The others wait for an action that is yet to run, so they will land above the clock. */
  Position lowMark(Set<Integer> exceptFrom) {
    return lagging.stream()
        .filter(kept -> !exceptFrom.contains(kept.source))
        .map(kept -> kept.amendment.position())
        .reduce(Position.END, Position::min);
  }

  private boolean apply(Kept kept, Found found) {
    Message.CallChange amendment = kept.amendment;
    Call call = amendment.call();
    Position parent = amendment.position();

    if (call.wasSentLive()) {
      Action ran = parts.history().call(parent, call.index(), found.through);
      if (ran != null) {
        offer(amendment, ran, false);
      }
      return ran != null;
    }
    WaitingCalls.Waiting first = parts.waiting().first(kept.lane());
    if (first != null
        && first.delivery().origin() instanceof Origin.Called waiting
        && kept.awaits(waiting)) {
      return false;
    }
    var earlier = new EarlierCalls(parts.history(), kept.lane(), parent, call.after());
    Position predecessor =
        earlier.next(Math.max(found.through, parent.clock() - 1)) == null
            ? found.predecessor
            : earlier.last(parts.clock().read());
    predecessor = LateCalls.lastOr(predecessor, parts, kept.lane(), parent, call.after());
    var place = new Call.Place(parent, call.index(), call.after());
    Action created =
        call.create(
            kept.source,
            parts.id(),
            parent,
            amendment.wallMicros(),
            amendment.depth(),
            amendment.posted(),
            amendment.ancestry(),
            places.predecessor(call, place, predecessor, amendment.era()));
    parts.clock().advance(created.position().clock());
    created = parts.erased().placed(created.in(amendment.era()));
    Action former = call.former() == null ? namesake(created) : former(kept);
    offer(
        amendment, former == null ? parts.code().place(created) : created.movedFrom(former), true);
    return true;
  }

  /** A caller that has lost a repair in a resume does not know where that had put its call. */
  private @Nullable Action namesake(Action call) {
    History history = parts.history();
    return history.get(call.position()) != null
        ? null
        : call.names()
            .flatMap(name -> history.placesOf(name).stream().skip(1))
            .map(history::get)
            .filter(Objects::nonNull)
            .map(Revised::action)
            .findFirst()
            .orElse(null);
  }

  /** The action that a call was before it moved. Null if that has expired. */
  private @Nullable Action former(Kept kept) {
    Call call = kept.amendment.call();
    Call.Place place = Objects.requireNonNull(call.former());
    if (place.after() == Call.LIVE) {
      return parts.history().call(place.parent(), place.index(), 0);
    }
    Position predecessor =
        places.predecessor(call, place, lastInLane(kept.lane(), place), kept.amendment.era());
    Revised former =
        parts.history().get(place.parent().child(place.index(), call.identity(), predecessor));
    return former == null ? null : former.action();
  }

  private @Nullable Position lastInLane(Delivery.Lane lane, Call.Place place) {
    Position last =
        new EarlierCalls(parts.history(), lane, place.parent(), place.after())
            .last(parts.clock().read());
    return LateCalls.lastOr(last, parts, lane, place.parent(), place.after());
  }

  private void offer(Message.CallChange amendment, Action action, boolean created) {
    signs.amended(action.position(), amendment.depth());
    guesses.amend(action, new Visit.Offer(amendment.input(), created ? action : null));
  }
}

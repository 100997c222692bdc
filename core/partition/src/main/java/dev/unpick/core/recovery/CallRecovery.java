package dev.unpick.core.recovery;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The callee's side of calls that only one partition remembers, after a resume or a restore. Those
 * that it has lost itself are fetched from their caller's history. Those whose caller was lost are
 * undone, since no revocation could reach them, and the client's retry would make them again.
 *
 * <p>Meanwhile it takes no packets from that source. Each step waits until the source's calls have
 * all run, so that history alone says which ones are here. It says nothing of what is behind the
 * horizon, which therefore stays where it is during a search.
 */
public final class CallRecovery {
  static final int PAGE_RECORDS = 1024;

  private static final long REPEAT_MICROS = 150_000;

  /** A mark only says where a search begins, so it may lag by this much. */
  private static final long MARK_MICROS = 1_000_000;

  /**
   * @param from only the source's actions after this clock value are in question
   * @param lostCallers how many of them the source has lost
   * @param lostCalls whether this partition has lost calls that it had taken
   * @param checked how far this history has been checked for lost callers, or {@link #ALL}
   * @param fetched how far the source's history has been read
   */
  private record Search(
      long from, Lost lostCallers, boolean lostCalls, long checked, long fetched) {
    static final long ALL = Long.MAX_VALUE;

    Search at(long otherChecked, long otherFetched) {
      return new Search(from, lostCallers, lostCalls, otherChecked, otherFetched);
    }
  }

  private enum Lost {
    NONE,
    SOME,
    ALL
  }

  /** The source's calls among some of this partition's actions, and where the next ones begin. */
  private record Page(List<Action> calls, long next) {}

  private final Parts parts;
  private final LongSupplier horizon;
  private final Consumer<Ruling.Verdict> followUps;
  private final Register<Map<Integer, Search>> searches;

  /** By source, a clock value up to which all of its actions' calls have arrived. */
  private final StateTable<Integer, Long> marks;

  private final Map<Integer, Long> askedAt = new HashMap<>();

  /** By source, a clock value at which all of its calls had run. */
  private final Map<Integer, Long> lastCalls = new HashMap<>();

  public CallRecovery(Parts parts, LongSupplier horizon, Consumer<Ruling.Verdict> followUps) {
    this.parts = parts;
    this.horizon = horizon;
    this.followUps = followUps;
    Codec<Map<Integer, Search>> codec =
        new Codec<>(
            (out, all) ->
                out.map(
                    all,
                    Encoder::count,
                    (o, it) ->
                        o.number(it.from)
                            .constant(it.lostCallers)
                            .flag(it.lostCalls)
                            .number(it.checked)
                            .number(it.fetched)),
            in ->
                in.map(
                    Decoder::count,
                    i ->
                        new Search(
                            i.number(),
                            i.constant(List.of(Lost.values())),
                            i.flag(),
                            i.number(),
                            i.number())));
    searches =
        parts
            .staging()
            .register(Spaces.PACKETS, Tables.Packets.CALL_SEARCHES, codec, new TreeMap<>());
    marks =
        parts
            .staging()
            .table(
                Spaces.PACKETS,
                Tables.Packets.CALL_MARKS,
                source -> Keys.of(source.longValue()),
                Codec.NUMBER);
  }

  boolean isUnderway() {
    return !searches.get().isEmpty();
  }

  public boolean isUnderway(int source) {
    return searches.get().containsKey(source);
  }

  public void taken(int source, Delivery delivery) {
    long clock = delivery.cause().clock();
    if (clock - markOf(source) > MARK_MICROS) {
      marks.putLazily(source, clock - 1);
    }
  }

  /** A source's next packets will not come. Either partition may have lost them. */
  public void begin(int source, Frame.Align word) {
    HistoryLost theirs = word.lost();
    Search last = searches.get().get(source);
    long from = Math.min(markOf(source), theirs == null ? Long.MAX_VALUE : theirs.afterClock());
    if (last == null
        || (theirs != null && (last.lostCallers == Lost.NONE || from < markOf(source)))) {
      marks.put(source, from);
      from = Math.max(from, horizon.getAsLong());
      boolean callers = theirs != null;
      boolean calls = last == null ? !word.skipped() : last.lostCalls;
      Lost lost = theirs == null ? Lost.NONE : theirs.startedEmpty() ? Lost.ALL : Lost.SOME;
      save(source, new Search(from, lost, calls, callers ? from : Search.ALL, from));
      lastCalls.remove(source);
      parts.calls().forgetArrivals(source);
    }
  }

  public void tick(long now) {
    for (int source : List.copyOf(searches.get().keySet())) {
      if (Math.abs(now - askedAt.getOrDefault(source, 0L)) >= REPEAT_MICROS) {
        ask(source, now);
      }
    }
  }

  private void ask(int source, long now) {
    Search search = Objects.requireNonNull(searches.get().get(source));
    askedAt.remove(source);
    if (parts.waiting().hasAnyFrom(source)) {
      return;
    }
    Frame question = new Frame.MissingCalls(search.fetched);
    if (search.checked != Search.ALL) {
      Page page = pageOf(source, search);
      if (page == null) {
        return;
      }
      question =
          new Frame.Callers(
              search.checked, page.calls.stream().map(CallRecovery::callerOf).toList());
    }
    askedAt.put(source, now);
    parts.post().send(source, question);
  }

  /** Undoes the calls of those that the source has lost. */
  public void receive(int source, Frame.LostCallers answer, long now) {
    Search search = searches.get().get(source);
    Page page = search == null || search.checked != answer.page() ? null : pageOf(source, search);
    if (search == null || page == null) {
      return;
    }
    Set<Position> lost = Set.copyOf(answer.callers());
    for (Action call : page.calls) {
      var id = new ActionId(parts.id(), call.position());
      if (lost.contains(callerOf(call))) {
        followUps.accept(Ruling.Verdict.orphaned(id, search.lostCallers == Lost.ALL));
      }
    }
    save(source, search.at(page.next, search.fetched));
    ask(source, now);
  }

  /** Null until the store has all of the source's calls, so that a page has the same each time. */
  private @Nullable Page pageOf(int source, Search search) {
    if (parts.waiting().hasAnyFrom(source)) {
      return null;
    }
    long last = lastCalls.computeIfAbsent(source, _ -> parts.clock().read());
    if (parts.history().committedThrough(last) < last) {
      return null;
    }
    var quota = Quota.page(PAGE_RECORDS);
    var calls = new ArrayList<Action>();
    long reached = search.checked;
    for (byte[] record : parts.staging().store().records(reached, quota)) {
      Action action = HistoryCodec.header(record);
      reached = action.position().clock();
      if (action.origin() instanceof Origin.Called call
          && call.source() == source
          && call.parent().clock() > search.from) {
        calls.add(HistoryCodec.ACTION.decode(record));
      }
    }
    return new Page(calls, reached >= last || !quota.isSpent() ? Search.ALL : reached);
  }

  private static Position callerOf(Action call) {
    return ((Origin.Called) call.origin()).parent();
  }

  /** Hands over those of a page's calls that have not run here. */
  public void receive(int source, Frame.FoundCalls page, Consumer<Delivery> inbox, long now) {
    Search search = searches.get().get(source);
    if (search == null
        || search.checked != Search.ALL
        || search.fetched != page.afterClock()
        || parts.waiting().hasAnyFrom(source)) {
      return;
    }
    for (Delivery delivery : page.calls()) {
      var call = (Origin.Called) delivery.origin();
      // A partition that went back may hear of the horizon only after its search has begun.
      if (call.parent().clock() > horizon.getAsLong()
          && parts.history().call(call.parent(), call.index(), 0) == null) {
        inbox.accept(delivery.againIf(search.lostCalls));
      }
    }
    if (page.packets() == 0) {
      save(source, search.at(Search.ALL, page.throughClock()));
      ask(source, now);
    } else {
      parts.calls().passOver(source, page.packets());
      askedAt.remove(source);
      end(source);
    }
  }

  private long markOf(int source) {
    return Objects.requireNonNullElse(marks.get(source), 0L);
  }

  private void save(int source, Search search) {
    searches.get().put(source, search);
    searches.set(searches.get());
  }

  private void end(int source) {
    searches.get().remove(source);
    searches.set(searches.get());
  }
}

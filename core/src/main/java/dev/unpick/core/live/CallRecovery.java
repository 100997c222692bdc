package dev.unpick.core.live;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.model.ActionId;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The callee's side of calls that only one partition remembers, after a resume or a restore. Those
 * that it has lost itself are fetched from their caller's history. Those whose caller was lost are
 * undone, since no revocation could reach them, and the client's retry would make them again.
 *
 * <p>Meanwhile it takes no packets from that source. Each step waits until the source's calls have
 * all run, so that history alone says which ones are here.
 */
public final class CallRecovery {
  static final int PAGE_RECORDS = 1024;

  private static final long REPEAT_MICROS = 150_000;

  /** A mark only says where a search begins, so it may lag by this much. */
  private static final long MARK_MICROS = 1_000_000;

  /**
   * @param lostCallers whether the source has lost its actions after {@code kept}
   * @param reached how far the search has got: in this history if so, and otherwise in the source's
   */
  private record Search(boolean lostCallers, long kept, long reached) {}

  private final Parts parts;
  private final LongSupplier horizon;
  private final Consumer<Ruling.Verdict> followUps;
  private final Register<Map<Integer, Search>> searches;

  /** By source, a clock value up to which all of its actions' calls have arrived. */
  private final Shelf<Integer, Long> marks;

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
                    (o, it) -> o.flag(it.lostCallers).number(it.kept).number(it.reached)),
            in -> in.map(Decoder::count, i -> new Search(i.flag(), i.number(), i.number())));
    searches = parts.staging().register(Spaces.PACKETS, 'R', codec, new TreeMap<>());
    marks =
        parts
            .staging()
            .shelf(Spaces.PACKETS, 'M', source -> Keys.of(source.longValue()), Codec.NUMBER);
  }

  boolean isUnderway(int source) {
    return searches.get().containsKey(source);
  }

  /** Returns whether it is a call to run. */
  boolean take(int source, Delivery delivery) {
    long clock = delivery.cause().clock();
    if (delivery.isLoss()) {
      long kept = Math.max(clock, horizon.getAsLong());
      marks.put(source, clock);
      save(source, new Search(true, kept, kept));
      parts.calls().forgetArrivals(source);
    } else if (clock - markOf(source) > MARK_MICROS) {
      marks.putLazily(source, clock - 1);
    }
    return !delivery.isLoss();
  }

  /** This partition has lost calls that it had taken. */
  public void fetchFrom(int source) {
    if (!isUnderway(source)) {
      save(source, new Search(false, 0, Math.max(markOf(source), horizon.getAsLong())));
      parts.calls().forgetArrivals(source);
    }
  }

  void tick(long now) {
    for (int source : List.copyOf(searches.get().keySet())) {
      step(source, now);
    }
  }

  private void step(int source, long now) {
    Search search = searches.get().get(source);
    if (search == null || parts.waiting().hasAnyFrom(source)) {
      return;
    }
    if (search.lostCallers) {
      undoSome(source, search);
    } else if (Math.abs(now - askedAt.getOrDefault(source, 0L)) >= REPEAT_MICROS) {
      askedAt.put(source, now);
      parts.post().send(source, new Frame.MissingCalls(search.reached));
    }
  }

  /** Hands over those of a page's calls that have not run here. */
  void receive(int source, Frame.FoundCalls page, Consumer<Delivery> inbox, long now) {
    Search search = searches.get().get(source);
    if (search == null
        || search.lostCallers
        || search.reached != page.afterClock()
        || parts.waiting().hasAnyFrom(source)) {
      return;
    }
    for (Delivery delivery : page.calls()) {
      var call = (Origin.Called) delivery.origin();
      if (parts.history().call(call.parent(), call.index(), 0) == null) {
        inbox.accept(delivery);
      }
    }
    askedAt.remove(source);
    if (page.packets() == 0) {
      save(source, new Search(false, 0, page.throughClock()));
      step(source, now);
    } else {
      parts.calls().passOver(source, page.packets());
      end(source);
    }
  }

  private void undoSome(int source, Search search) {
    long last = lastCalls.computeIfAbsent(source, _ -> parts.clock().read());
    boolean allStored = parts.history().committedThrough(last) == last;
    var quota = Quota.page(PAGE_RECORDS);
    long reached = search.reached;
    for (byte[] record : parts.staging().store().records(reached, quota)) {
      Action action = HistoryCodec.header(record);
      reached = action.position().clock();
      if (action.origin() instanceof Origin.Called call
          && call.source() == source
          && call.parent().clock() > search.kept) {
        followUps.accept(Ruling.Verdict.cancel(new ActionId(parts.id(), action.position())));
      }
    }
    if (reached >= last || (allStored && !quota.isSpent())) {
      lastCalls.remove(source);
      end(source);
    } else if (reached != search.reached) {
      save(source, new Search(true, search.kept, reached));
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

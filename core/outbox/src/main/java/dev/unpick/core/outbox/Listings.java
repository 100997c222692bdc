package dev.unpick.core.outbox;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Each repair's effects and their statuses. Nothing else changes a status, and none ever falls. */
final class Listings {
  private final EffectSets<Long> members;
  private final StateTable<Long, Counts> counts;

  /** By kind of effect, then by status. */
  private record Counts(Map<String, Map<Status, Long>> byKind) {
    static final Codec<Counts> CODEC =
        new Codec<>(
            (out, counts) ->
                out.list(
                    counts.byKind.entrySet(),
                    (o, kind) ->
                        o.text(kind.getKey())
                            .list(
                                kind.getValue().entrySet(),
                                (p, n) -> p.constant(n.getKey()).number(n.getValue()))),
            in -> {
              var counts = new Counts(new TreeMap<>());
              for (int kinds = in.length(); kinds > 0; kinds--) {
                String kind = in.text();
                for (int statuses = in.length(); statuses > 0; statuses--) {
                  counts.add(kind, in.constant(EntryCodec.STATUSES), in.number());
                }
              }
              return counts;
            });

    void add(String kind, Status status, long delta) {
      byKind
          .computeIfAbsent(kind, _ -> new EnumMap<>(Status.class))
          .merge(status, delta, (old, more) -> old + more == 0 ? null : old + more);
    }
  }

  Listings(Staging staging, int partition) {
    members =
        new EffectSets<>(
            staging,
            OutboxStore.LISTINGS,
            Tables.OutboxListings.MEMBERS,
            partition,
            Encoder::number);
    counts =
        staging.table(
            OutboxStore.LISTINGS,
            Tables.OutboxListings.COUNTS,
            (Long repair) -> Keys.of(repair),
            Counts.CODEC);
  }

  /** Lists an entry as pending in a repair, unless that repair already lists it. */
  void open(Entry entry, long repair, Run.Effect subject) {
    if (entry.listing(repair) == null) {
      var listing = Entry.Listing.pending(repair, subject, entry.wanted);
      entry.listings = Entry.plus(entry.listings, listing);
      members.add(repair, entry.id);
      count(listing, 1);
    }
  }

  /**
   * Lists a repair's change, which is the entry's latest. After a loss a repair can publish a
   * second time. A listing that it has not acted on is carried over. Any other stays as it ended,
   * and the new change gets its own.
   */
  void openLast(Entry entry, long repair, boolean isNewEpoch, Run.Effect subject) {
    Entry.Listing earlier = entry.listing(repair);
    if (earlier == null) {
      open(entry, repair, subject);
      return;
    }
    int index = entry.listings.lastIndexOf(earlier);
    if (index + 1 < entry.listings.size() || (!earlier.isOpen() && isNewEpoch)) {
      var all = new ArrayList<>(entry.listings);
      var next = Entry.Listing.pending(repair, subject, entry.wanted);
      if (earlier.isOpen() && earlier.takenBack() == null) {
        entry.listingsServed -= index < entry.listingsServed ? 1 : 0;
        count(all.remove(index), -1);
        next = next.with(earlier.status());
      }
      entry.listings = Entry.plus(all, next);
      count(next, 1);
    }
  }

  /**
   * Drops a withheld repair's unsent change, if a round's repair only changes it back. Unless an
   * earlier step is still to be taken, nothing is sent for either. That is known only once the
   * earlier rounds are over, since they may yet move the effect.
   */
  boolean dropIfChangedBack(Entry entry, Rounds.Round round) {
    Entry.Listing own = entry.listing(round.repair);
    int dropped = own == null ? -1 : entry.listings.lastIndexOf(own) - 1;
    if (dropped < 0 || !entry.isUnsent(dropped, round.withheld)) {
      return false;
    }
    var all = new ArrayList<>(entry.listings);
    Entry.Listing change = all.get(dropped);
    Run.Effect before = change.subject().equals(change.right()) ? null : change.subject();
    if (!Objects.equals(before, round.wanted(entry))) {
      return false;
    }
    all.set(dropped, raise(change, Status.UNDONE));
    // After a loss, the receiver may have got that change from the lost history.
    if (Objects.equals(before, entry.held) && !entry.isUnderWay() && !entry.doubts.isUnheard()) {
      all.set(dropped + 1, raise(all.get(dropped + 1), Status.UNDONE));
      if (dropped + 2 == all.size()) {
        entry.words.remark(
            "Nothing went out. It only drops what repair %d had not sent"
                .formatted(change.repair()));
      }
    }
    entry.listings = List.copyOf(all);
    return true;
  }

  /**
   * Takes news of an entry's operation. A last status that was closed meanwhile, as when a person
   * left the effect, only said what might stand, and is chosen again.
   */
  void learn(Entry entry, Runnable news) {
    Entry.Listing last = entry.listings.isEmpty() ? null : entry.listings.getLast();
    if (last == null || last.isOpen() || last.status() == Status.COMPENSATED) {
      news.run();
      return;
    }
    Entry.Listing open = last.with(Status.PENDING);
    count(last, -1);
    count(open, 1);
    entry.listings = Entry.plus(entry.listings.subList(0, entry.listings.size() - 1), open);
    news.run();
    entry.listings = entry.listings.stream().map(listing -> raise(entry, listing)).toList();
  }

  /** Raises an entry's open statuses to what its stage shows. */
  void update(Entry entry) {
    if (!entry.listings.isEmpty()
        && (entry.stage() == Stage.SETTLED || entry.stage() == Stage.PARKED)) {
      entry.listings = entry.listings.stream().map(listing -> raise(entry, listing)).toList();
    }
  }

  private Entry.Listing raise(Entry entry, Entry.Listing listing) {
    Status status;
    if (entry.stage() == Stage.PARKED) {
      status = Status.AWAITING_DECISION;
    } else if (listing.takenBack() != null) {
      status = Status.COMPENSATED;
    } else if (isOvertaken(entry, listing)) {
      status = Status.UNDONE;
    } else {
      boolean stands =
          entry.held != null || (entry.operation != null && entry.operation.mayHaveArrived());
      Status standing = entry.words.isLeft() && !entry.isRight() ? Status.KEPT : Status.RE_EXECUTED;
      status = stands ? standing : Status.UNDONE;
    }
    return raise(listing, status);
  }

  /** Raises an entry's status, if it is one of the {@link ReplacedEffects}. */
  void replaced(Entry entry, Status outcome) {
    if (entry.transfers.taker() != null) {
      if (outcome.rank() > Status.AWAITING_DECISION.rank()) {
        entry.transfers.endWait();
      }
      entry.listings =
          entry.listings.stream()
              .map(it -> raise(it, it.takenBack() == null ? outcome : Status.COMPENSATED))
              .toList();
    }
  }

  private Entry.Listing raise(Entry.Listing listing, Status status) {
    if (status.rank() <= listing.status().rank()) {
      return listing;
    }
    Entry.Listing raised = listing.with(status);
    count(listing, -1);
    count(raised, 1);
    return raised;
  }

  /** A later repair changed the effect again, and what this one wanted never reached anybody. */
  private static boolean isOvertaken(Entry entry, Entry.Listing listing) {
    return listing.isOpen()
        && !entry.words.isLeft()
        && !listing.equals(entry.listings.getLast())
        && !Objects.equals(entry.held, listing.right());
  }

  private void count(Entry.Listing listing, long delta) {
    Counts all =
        Objects.requireNonNullElseGet(
            counts.get(listing.repair()), () -> new Counts(new TreeMap<>()));
    all.add(listing.subject().kind(), listing.status(), delta);
    counts.put(listing.repair(), all);
  }

  List<EffectId> page(long repair, @Nullable EffectId after, int limit) {
    return members.page(repair, after, limit);
  }

  Map<String, Map<Status, Long>> counts(long repair) {
    var copy = new TreeMap<String, Map<Status, Long>>();
    Counts all = counts.get(repair);
    if (all != null) {
      all.byKind.forEach((kind, statuses) -> copy.put(kind, new TreeMap<>(statuses)));
    }
    return copy;
  }
}

package dev.unpick.client;

import static java.util.Objects.requireNonNull;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a session cites: the latest read of each row, and its earlier reads and its answers, which
 * are bundled when a write has no room for them, or before they expire. One goes only once a
 * refusal has named it, and it has been made again.
 */
final class Citations {
  /** The cluster's clock judges a receipt's age, and may be ahead of this one. */
  private static final Duration LIFETIME = Limits.RECEIPT_LIFETIME.minusHours(1);

  /** Leaves room in a request for the write itself. */
  private static final int MAX_CHARS = Batches.MAX_BYTES / 2;

  /** A session that only reads would otherwise fill the heap. */
  private static final int MAX_KEPT_CHARS = 32 << 20;

  private final Map<Object, Cited> latest = new LinkedHashMap<>();
  private final SequencedSet<Cited> earlier = new LinkedHashSet<>();
  private final Map<Cited, Stale> refused = new HashMap<>();

  /** The calls with stale answers whose repeats have been refused, perhaps for each other's. */
  private final Set<Object> retried = new HashSet<>();

  private final InstantSource clock;
  private long earlierChars;
  private boolean hasOverflowed;

  /** It goes, or is renewed, at the first read after which nothing is left to read again. */
  private record Stale(Set<Object> unread, @Nullable String renewed) {
    Stream<Cited> renew(Cited read) {
      return renewed == null
          ? Stream.empty()
          : Stream.of(new Cited(renewed, read.sources, read.at, true));
    }
  }

  Citations(InstantSource clock) {
    this.clock = clock;
  }

  void add(Object source, String receipt) {
    var read = new Cited(receipt, Set.of(source), clock.instant(), false);
    Cited last = latest.remove(source);
    latest.put(source, read);
    if (last != null) {
      keep(last);
    }
    madeAgain(source);
  }

  /** No save needs it, so it can be bundled at once. */
  void addAnswer(Object source, String receipt) {
    keep(new Cited(receipt, Set.of(source), clock.instant(), false));
    madeAgain(source);
  }

  void madeAgain(Object source) {
    // Only now, so that a write which is merely repeated is refused again.
    refused.values().forEach(stale -> stale.unread.remove(source));
    refused
        .entrySet()
        .removeIf(it -> it.getValue().unread.isEmpty() && replace(it.getKey(), it.getValue()));
    while (earlierChars > MAX_KEPT_CHARS) {
      hasOverflowed = true;
      drop(earlier.getFirst());
    }
  }

  private boolean replace(Cited read, Stale stale) {
    boolean goes = drop(read);
    if (goes) {
      stale.renew(read).forEach(this::keep);
    }
    return goes;
  }

  /** A refusal that has no list could be for any of the receipts that were sent. */
  private static Map<String, @Nullable String> renewals(
      List<String> sent, @Nullable List<Reply.Stale> named) {
    var stale = new HashMap<String, @Nullable String>();
    if (named == null) {
      sent.forEach(receipt -> stale.put(receipt, null));
    } else {
      named.forEach(it -> stale.put(sent.get(it.index()), it.renewed()));
    }
    return stale;
  }

  /** The cluster has refused these, which the session's caller may never hear. */
  void takeApart(List<String> sent, @Nullable List<Reply.Stale> named) {
    Set<String> stale = renewals(sent, named).keySet();
    unbundle(read -> stale.contains(read.text()));
  }

  /** The session's caller is told of this refusal. */
  void refused(List<String> sent, @Nullable List<Reply.Stale> named) {
    takeApart(sent, named);
    Map<String, @Nullable String> stale = renewals(sent, named);
    all()
        .flatMap(Cited::parts)
        .filter(read -> stale.containsKey(read.text()))
        .forEach(read -> mark(read, stale.get(read.text())));
  }

  /** The session's caller is told that {@link #forWrite} has found reads too old. */
  void refusedAsExpired() {
    Instant oldest = clock.instant().minus(LIFETIME);
    all().filter(read -> read.at.isBefore(oldest)).forEach(read -> mark(read, null));
  }

  /**
   * It was refused as stale, so it is a write, and other reads may keep it from being made again.
   */
  void cannotRepeat(Object source) {
    if (refused.values().stream().anyMatch(stale -> stale.unread.contains(source))) {
      retried.add(source);
    }
  }

  /** A write has been saved with all that {@link #forRequest} gave it. */
  void accepted(Object source) {
    // A bundle that it left out still waits for its other writes, and not for this one again.
    List<Cited> unchecked = leftOutOf(source);
    madeAgain(source);
    refused.keySet().retainAll(unchecked);
    retried.clear();
  }

  private void mark(Cited read, @Nullable String renewed) {
    Stale known = refused.get(read);
    refused.put(
        read, new Stale(known == null ? new HashSet<>(read.sources) : known.unread, renewed));
  }

  /** Takes apart the bundles that will get no receipt, because of such a member. */
  private void unbundle(Predicate<Cited> isStale) {
    for (Cited read : List.copyOf(earlier)) {
      List<Cited> parts = read.parts().toList();
      if (!parts.contains(read) && parts.stream().anyMatch(isStale)) {
        drop(read);
        parts.forEach(this::keep);
      }
    }
  }

  /** A write that asks again for an answer which a refusal has named does not rest on that. */
  List<Cited> forRequest(int others, Object source) {
    List<Cited> aside = leftOutOf(source);
    List<Cited> renewed =
        aside.stream().flatMap(it -> requireNonNull(refused.get(it)).renew(it)).toList();
    aside.forEach(this::drop);
    try {
      return Stream.concat(renewed.stream(), forWrite(others + renewed.size()).stream()).toList();
    } finally {
      aside.forEach(this::keep);
    }
  }

  /** What a repeat does not cite: its own stale answers, and those of the retried calls. */
  private List<Cited> leftOutOf(Object source) {
    if (refused.keySet().stream().noneMatch(read -> read.sources.contains(source))) {
      return List.of();
    }
    return earlier.stream()
        .filter(refused::containsKey)
        .filter(
            read ->
                requireNonNull(refused.get(read)).unread.stream()
                    .allMatch(it -> it.equals(source) || retried.contains(it)))
        .toList();
  }

  /** Leaves room for as many {@code others}, if bundling earlier reads can. */
  List<Cited> forWrite(int others) {
    if (hasOverflowed) {
      throw new RefusedException(
          Problem.TOO_LARGE,
          "This session has read more since its last write than it can cite. Begin a new one, and"
              + " read again what this write rests on");
    }
    Instant oldest = clock.instant().minus(LIFETIME);
    unbundle(read -> read.at.isBefore(oldest));
    if (!earlierThan(oldest).isEmpty()) {
      throw new RefusedException(
          Problem.STALE_RECEIPT,
          "This session has read values that are too old to cite. Read again, and rely on none of"
              + " them");
    }
    // A bundle's receipt lasts a day from now.
    Instant ageing = oldest.plus(LIFETIME.dividedBy(2));
    if (!earlierThan(ageing).isEmpty()) {
      Instant recent = ageing.plus(LIFETIME.dividedBy(4));
      for (List<Cited> old = earlierThan(recent); !old.isEmpty(); old = earlierThan(recent)) {
        bundle(old, Limits.RECEIPTS);
      }
    }
    long room = MAX_CHARS - latest.values().stream().mapToLong(it -> it.chars).sum();
    while ((earlier.size() + latest.size() + others > Limits.RECEIPTS || earlierChars > room)
        && bundleSome()) {
      // There may be many more.
    }
    return all().toList();
  }

  List<String> receipts() {
    return all().flatMap(Cited::known).toList();
  }

  void clear() {
    latest.clear();
    earlier.clear();
    refused.clear();
    retried.clear();
    earlierChars = 0;
    hasOverflowed = false;
  }

  /** The older half. Bundles are bundled last, which keeps their chains short. */
  private boolean bundleSome() {
    List<Cited> reads = earlier.stream().filter(it -> !it.isBundle).toList();
    List<Cited> from = 2 * reads.size() >= earlier.size() ? reads : List.copyOf(earlier);
    from = from.size() == 1 && earlier.size() > 1 ? List.copyOf(earlier) : from;
    if (from.isEmpty() || (from.size() == 1 && from.getFirst().isBundle)) {
      return false;
    }
    bundle(from, Math.clamp(from.size() / 2, 2, Limits.RECEIPTS));
    return true;
  }

  private void bundle(List<Cited> from, int most) {
    var members = new ArrayList<Cited>();
    long chars = 0;
    for (Cited read : from.subList(0, Math.min(from.size(), most))) {
      chars += read.chars;
      if (chars > MAX_CHARS && !members.isEmpty()) {
        break;
      }
      members.add(read);
    }
    members.forEach(this::drop);
    keep(new Cited(members, clock.instant()));
  }

  private void keep(Cited read) {
    earlier.add(read);
    earlierChars += read.chars;
  }

  private boolean drop(Cited read) {
    boolean kept = earlier.remove(read);
    earlierChars -= kept ? read.chars : 0;
    return kept;
  }

  private List<Cited> earlierThan(Instant time) {
    return earlier.stream().filter(read -> read.at.isBefore(time)).toList();
  }

  private Stream<Cited> all() {
    return Stream.concat(earlier.stream(), latest.values().stream());
  }
}

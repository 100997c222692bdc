package dev.unpick.client;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Problem;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a session cites: the latest read of each source, and the earlier ones, which are bundled
 * when a write has no room for them.
 */
final class Citations {
  /** The cluster's clock judges a receipt's age, and may be ahead of this one. */
  private static final Duration LIFETIME = Limits.RECEIPT_LIFETIME.minusHours(1);

  /** Leaves room in a request for the write itself. */
  private static final int MAX_CHARS = Batches.MAX_BYTES / 2;

  /** A session that only reads would otherwise fill the heap. */
  private static final int MAX_KEPT_CHARS = 32 << 20;

  /** Of a run of reads that showed the same, only the first and the last are cited. */
  private record Latest(Cited read, String shown, boolean isRepeat) {}

  private final Map<Object, Latest> latest = new LinkedHashMap<>();
  private final SequencedSet<Cited> earlier = new LinkedHashSet<>();
  private final Set<Cited> refused = new HashSet<>();
  private long earlierChars;
  private Instant lostUntil = Instant.MIN;

  void add(Object source, String shown, String receipt) {
    Latest last = latest.remove(source);
    boolean same = last != null && last.shown.equals(shown);
    latest.put(source, new Latest(new Cited(receipt), shown, same));
    if (last != null && !refused.remove(last.read) && !(same && last.isRepeat)) {
      keep(last.read);
    }
    // Only now, so that a write which is merely repeated is refused again.
    refused.removeIf(this::drop);
    while (!earlier.isEmpty() && (earlierChars > MAX_KEPT_CHARS || isExpired(earlier.getFirst()))) {
      Instant end = earlier.getFirst().at.plus(LIFETIME);
      lostUntil = end.isAfter(lostUntil) ? end : lostUntil;
      drop(earlier.getFirst());
    }
  }

  /** One of these is stale. From the next read on, none is cited that has been read again. */
  void refused(List<Cited> cited) {
    refused.clear();
    refused.addAll(cited);
  }

  /** Leaves room for as many {@code others}, if bundling earlier reads can. */
  List<Cited> forWrite(int others) {
    if (Instant.now().isBefore(lostUntil)) {
      throw new RefusedException(
          Problem.TOO_LARGE,
          "This session has read more since its last write than it can cite. Begin a new one, and"
              + " read again what this write rests on");
    }
    earlier.stream().filter(Citations::isExpired).toList().forEach(this::drop);
    long room = MAX_CHARS - latest.values().stream().mapToLong(it -> it.read.chars).sum();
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
    earlierChars = 0;
    lostUntil = Instant.MIN;
  }

  /** Bundles are bundled last, since each read in one lasts as long as its latest. */
  private boolean bundleSome() {
    List<Cited> reads = earlier.stream().filter(it -> !it.isBundle).toList();
    List<Cited> from = 2 * reads.size() >= earlier.size() ? reads : List.copyOf(earlier);
    from = from.size() == 1 && earlier.size() > 1 ? List.copyOf(earlier) : from;
    if (from.isEmpty() || (from.size() == 1 && from.getFirst().isBundle)) {
      return false;
    }
    var members = new ArrayList<Cited>();
    long chars = 0;
    int olderHalf = Math.clamp(from.size() / 2, 2, Limits.RECEIPTS);
    for (Cited read : from.subList(0, Math.min(from.size(), olderHalf))) {
      chars += read.chars;
      if (chars > MAX_CHARS && !members.isEmpty()) {
        break;
      }
      members.add(read);
    }
    members.forEach(this::drop);
    keep(new Cited(members));
    return true;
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

  private static boolean isExpired(Cited read) {
    return read.at.isBefore(Instant.now().minus(LIFETIME));
  }

  private Stream<Cited> all() {
    return Stream.concat(earlier.stream(), latest.values().stream().map(Latest::read));
  }
}

package dev.unpick.client;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The receipts that a session cites: the latest of each source, and the earlier ones for as long as
 * they cannot stop a write by their number, size or age.
 */
final class Citations {
  /** The cluster's clock judges a receipt's age, and may be ahead of this one. */
  private static final Duration LIFETIME = Limits.RECEIPT_LIFETIME.minusHours(1);

  /** Leaves room in a request for the write itself. */
  private static final int MAX_BYTES = Batches.MAX_BYTES / 2;

  private record Read(Object source, String shown, String receipt, Instant at) {}

  private final Map<Object, Read> latest = new LinkedHashMap<>();
  private final List<Read> earlier = new ArrayList<>();
  private final Set<String> refused = new HashSet<>();
  private boolean warned;

  void add(Object source, String shown, String receipt) {
    Read last = latest.remove(source);
    latest.put(source, new Read(source, shown, receipt, Instant.now()));
    if (last != null && !(last.shown().equals(shown) && hasEarlier(source, shown))) {
      earlier.add(last);
    }
    // Only now, so that a write which is merely repeated is refused again.
    earlier.removeIf(read -> refused.contains(read.receipt()));
    refused.remove(receipt);
    trim(0);
  }

  /** One of these is stale. From the next read on, none is cited that has been read again. */
  void refused(List<String> receipts) {
    refused.clear();
    refused.addAll(receipts);
  }

  /** Leaves room for as many {@code others}. */
  List<String> receipts(int others) {
    trim(others);
    return all().map(Read::receipt).toList();
  }

  void clear() {
    latest.clear();
    earlier.clear();
    refused.clear();
  }

  private boolean hasEarlier(Object source, String shown) {
    return earlier.stream().anyMatch(r -> r.source().equals(source) && r.shown().equals(shown));
  }

  private Stream<Read> all() {
    return Stream.concat(earlier.stream(), latest.values().stream());
  }

  /** The oldest go first, but the first read of each source goes last. */
  private void trim(int others) {
    Instant oldest = Instant.now().minus(LIFETIME);
    earlier.removeIf(read -> read.at().isBefore(oldest));
    while (!earlier.isEmpty()
        && (earlier.size() + latest.size() + others > Limits.RECEIPTS
            || all().mapToLong(read -> read.receipt().length()).sum() > MAX_BYTES)) {
      var sources = new HashSet<Object>();
      int index = 0;
      while (index < earlier.size() && sources.add(earlier.get(index).source())) {
        index++;
      }
      earlier.remove(index < earlier.size() ? index : 0);
      if (!warned) {
        warned = true;
        System.getLogger(Session.class.getName())
            .log(
                System.Logger.Level.WARNING,
                "A session has no room to cite all that it has read again, so a repair will not ask"
                    + " about writes that rest on the oldest. Begin unrelated work with a new"
                    + " session.");
      }
    }
  }
}

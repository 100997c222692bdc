package dev.unpick.core.coordinator;

import dev.unpick.core.Output;
import dev.unpick.core.books.BookMessage;
import dev.unpick.core.books.Sheet;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.model.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The few partitions that are sent each page. A page counts as copied once two have committed it,
 * or one if the others are late. Any partition that speaks takes the place of a late one, so the
 * work does not grow with the cluster. All times are of the {@link Listening} clock.
 */
final class Keepers {
  private static final int WANTED = 3;
  private static final long LATE_MICROS = 100_000;
  private static final long LONGEST_PAUSE_MICROS = 1_000_000;

  /** Longer than any gap between a partition's reports. */
  private static final long SILENT_MICROS = 1_500_000;

  /** While no more than this is uncopied, every message to a keeper repeats what it may lack. */
  private static final long REPEATED_BYTES = 64 << 10;

  private static final class Keeper {
    final int partition;
    String node = "";

    /** It is 0 until it has spoken to this leader. */
    long heardAt;

    long sentThrough;
    long sentAt;
    long pauseMicros = LATE_MICROS;

    /** Since when it has owed an answer, or 0. */
    long owesSince;

    boolean isLate;

    /** Whether this drain's message to it has every sheet that it may lack. */
    boolean getsAll;

    Keeper(int partition) {
      this.partition = partition;
    }
  }

  private final UncopiedPages pages;
  private final List<Keeper> keepers = new ArrayList<>();

  /** By partition, the last place up to which it has the uncopied sheets. Former keepers count. */
  private final Map<Integer, Long> kept = new TreeMap<>();

  /** Since when some sheet has had only one copy, or 0. */
  private long aloneSince;

  /** The first keepers are far apart, so that they are of different services. */
  Keepers(UncopiedPages pages, int partitions) {
    this.pages = pages;
    int count = Math.min(WANTED, partitions);
    IntStream.range(0, count).forEach(i -> keepers.add(new Keeper(1 + i * partitions / count)));
  }

  /**
   * A partition is up.
   *
   * @param node that which leads it, or empty if that is not known
   */
  void hear(int partition, String node, long now) {
    Keeper keeper = find(partition);
    if (keeper == null && (keepers.size() < WANTED || makeRoomFor(node))) {
      keeper = new Keeper(partition);
      keepers.add(keeper);
    }
    if (keeper != null) {
      keeper.node = node.isEmpty() ? keeper.node : node;
      keeper.heardAt = now;
    }
  }

  private @Nullable Keeper find(int partition) {
    for (Keeper keeper : keepers) {
      if (keeper.partition == partition) {
        return keeper;
      }
    }
    return null;
  }

  /** Keepers that are led by one node are likely to be lost together. */
  private boolean makeRoomFor(String node) {
    boolean isNewNode = !node.isEmpty() && countOn(node) == 0;
    for (Keeper keeper : keepers) {
      if (keeper.isLate || keeper.heardAt == 0 || (isNewNode && countOn(keeper.node) > 1)) {
        return keepers.remove(keeper);
      }
    }
    return false;
  }

  private int countOn(String node) {
    int count = 0;
    for (Keeper keeper : keepers) {
      count += keeper.node.equals(node) ? 1 : 0;
    }
    return count;
  }

  void take(int partition, BookMessage.Kept word) {
    boolean isNews =
        pages.has(word.place(), word.id())
            && word.after() <= hasThrough(partition)
            && word.place() > hasThrough(partition);
    if (isNews) {
      kept.put(partition, word.place());
    }
    Keeper keeper = find(partition);
    if (keeper != null && (isNews || word.place() >= keeper.sentThrough)) {
      keeper.isLate = false;
      keeper.owesSince = 0;
      keeper.pauseMicros = LATE_MICROS;
    }
  }

  private long hasThrough(int partition) {
    return Math.max(pages.copiedThrough(), kept.getOrDefault(partition, 0L));
  }

  /** Has the pages forget what has enough copies. */
  void count(long now) {
    for (Keeper keeper : keepers) {
      keeper.isLate |=
          (keeper.owesSince != 0 && now - keeper.owesSince >= LATE_MICROS)
              || (keeper.heardAt != 0 && now - keeper.heardAt >= SILENT_MICROS);
    }
    if (keepers.isEmpty()) {
      pages.forgetThrough(pages.end()); // A cluster without services has nobody to tell either.
    }
    if (kept.isEmpty()) {
      return;
    }
    List<Long> places = kept.values().stream().sorted(Comparator.reverseOrder()).toList();
    long once = places.getFirst();
    long twice = places.size() > 1 ? places.get(1) : 0;
    aloneSince = aloneSince == 0 || twice > pages.copiedThrough() ? now : aloneSince;
    boolean awaitsMore =
        now - aloneSince < LATE_MICROS
            && keepers.stream().anyMatch(it -> !it.isLate && hasThrough(it.partition) < once);
    pages.forgetThrough(awaitsMore ? twice : once);
    kept.values().removeIf(place -> place <= pages.copiedThrough());
    aloneSince = kept.isEmpty() ? 0 : aloneSince;
  }

  /**
   * Sends what is due. The sheets that complete a keeper's go into the post, with whatever rests on
   * them. Returns the messages with any others, which have no stamp, since that names the last
   * page.
   */
  List<Output> send(Outputs post, long lineage, long now) {
    var unstamped = new ArrayList<Output>();
    for (Keeper keeper : keepers) {
      keeper.getsAll = false;
      long after = hasThrough(keeper.partition);
      if (after >= pages.end()) {
        continue;
      }
      boolean isRepeat = keeper.sentThrough > after && now - keeper.sentAt >= keeper.pauseMicros;
      boolean isDue =
          isRepeat
              || keeper.sentThrough <= after
              || (pages.bytes() <= REPEATED_BYTES
                  && (keeper.sentThrough < pages.end() || post.hasMessageFor(keeper.partition)));
      if (!isDue) {
        continue;
      }
      List<Sheet> sheets = pages.after(after);
      keeper.sentThrough = sheets.getLast().place();
      keeper.getsAll = keeper.sentThrough == pages.end();
      keeper.sentAt = now;
      keeper.owesSince = keeper.owesSince == 0 ? now : keeper.owesSince;
      keeper.pauseMicros = Math.min(keeper.pauseMicros * (isRepeat ? 2 : 1), LONGEST_PAUSE_MICROS);
      var frame = new Frame.Books(new BookMessage.Keep(lineage, after, sheets));
      if (keeper.getsAll) {
        post.send(keeper.partition, frame);
      } else {
        byte[] message = Envelope.CODEC.encode(new Envelope(Catalog.COORDINATOR, List.of(frame)));
        unstamped.add(new Output.Send(keeper.partition, message));
      }
    }
    return unstamped;
  }

  /** Whether a partition has every page by the time that it reads this drain's message. */
  boolean hasAll(int partition) {
    Keeper keeper = find(partition);
    return keeper != null && (keeper.getsAll || hasThrough(partition) >= pages.end());
  }
}

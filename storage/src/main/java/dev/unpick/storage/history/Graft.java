package dev.unpick.storage.history;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Joins the history that a replica has to the later part of another's. Replicas hold the same
 * records, but each seals and merges them into files of its own, so their names never match.
 */
public final class Graft {
  private Graft() {}

  /** Whether the longer history has a file that reaches back to the end of the shorter. */
  public static boolean fits(HistoryState own, HistoryState longer) {
    long joint = own.lastClock();
    return !own.segments().isEmpty()
        && own.expireBefore() <= longer.expireBefore()
        && longer.segments().stream()
            .anyMatch(part -> part.firstClock() <= joint && joint <= part.lastClock());
  }

  /**
   * Fills a folder, which already holds the replica's own files, with the rest of the longer
   * history. The two files that straddle the joint are replaced by their later parts.
   *
   * @param fetch puts one of the longer history's files into the folder
   * @throws CorruptStoreException if the two disagree at the joint
   */
  public static HistoryState join(
      Path folder, HistoryState own, HistoryState longer, Consumer<String> fetch) {
    long joint = own.lastClock();
    var segments = new ArrayList<>(own.segments());
    List<Part> laterSegments = after(longer.segments(), joint);
    for (Part part : laterSegments) {
      fetch.accept(part.name());
      Part kept = part.firstClock() > joint ? part : trim(folder, part, own.segments().getLast());
      // Each replica numbers its own dictionaries, and two that differ must never be merged.
      long family =
          own.segments().getLast().family() + 1 + part.family() - laterSegments.getFirst().family();
      segments.add(
          new Part(kept.name(), kept.bytes(), kept.firstClock(), kept.lastClock(), family));
    }
    var runs = new ArrayList<>(own.runs());
    for (Part part : after(longer.runs(), joint)) {
      fetch.accept(part.name());
      runs.add(
          part.firstClock() > joint
              ? part
              : replace(folder, part, IndexRun.after(folder, part, joint)));
    }
    return new HistoryState(
        longer.recordCount(), longer.lastClock(), longer.expireBefore(), segments, runs);
  }

  private static List<Part> after(List<Part> parts, long clock) {
    return parts.stream().filter(part -> part.lastClock() > clock).toList();
  }

  private static Part trim(Path folder, Part straddling, Part ownLast) {
    var theirs = new Segment(folder, straddling);
    long joint = ownLast.lastClock();
    if (!Arrays.equals(theirs.readOne(joint), new Segment(folder, ownLast).readOne(joint))) {
      throw new CorruptStoreException(
          folder.resolve(ownLast.name()), "its last record is not in the leader's history");
    }
    return replace(folder, straddling, theirs.after(folder, joint));
  }

  private static Part replace(Path folder, Part whole, Part later) {
    Folders.delete(folder.resolve(whole.name()));
    return later;
  }
}

package dev.unpick.storage.history;

import dev.unpick.model.store.Slicing;
import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Joins the history that a replica has to the later part of another's. Replicas hold the same
 * records, but each seals and merges them into files of its own, so their names never match.
 */
public final class Graft {
  private final Path folder;
  private final HistoryState longer;
  private final List<Part> segments;
  private final List<Part> runs;

  /** The folder holds the files of the own history, which is what {@link #usable} returned. */
  public Graft(Path folder, HistoryState own, HistoryState longer) {
    this.folder = folder;
    this.longer = longer;
    segments = new ArrayList<>(own.segments());
    runs = new ArrayList<>(own.runs());
  }

  /**
   * The files of one history that the other goes on from. There are none unless the other has a
   * segment that reaches back to their end. Their runs may end sooner than their segments, or
   * later.
   */
  public static HistoryState usable(HistoryState own, HistoryState longer) {
    long closeBefore = longer.slicing().closeBefore();
    HistoryState start =
        partial(
            own.expireBefore(),
            through(own.segments(), longer.lastClock()),
            // A run that is closed early would lack postings that the other still answers with.
            through(own.runs(), longer.lastClock()).stream()
                .takeWhile(it -> !it.slice().closed() || it.slice().end() <= closeBefore)
                .toList());
    long joint = start.lastClock();
    return own.expireBefore() <= longer.expireBefore()
            && longer.segments().stream()
                .anyMatch(part -> part.firstClock() <= joint && joint <= part.lastClock())
        ? start
        : HistoryState.EMPTY;
  }

  /**
   * Fills the folder with the rest of the longer history, oldest first. The two files that straddle
   * a joint are replaced by their later parts.
   *
   * @param fetch puts one of the longer history's files into the folder
   * @throws CorruptStoreException if the two disagree at the joint
   */
  public HistoryState join(Consumer<String> fetch) {
    return join(fetch, straddling -> compareJoint(straddling, segments.getLast()));
  }

  private HistoryState join(Consumer<String> fetch, Consumer<Part> checkJoint) {
    List<Part> laterSegments = after(longer.segments(), end(segments));
    // Each replica numbers its own dictionaries, and two that differ must never be merged.
    long shift =
        segments.isEmpty() || laterSegments.isEmpty()
            ? 0
            : segments.getLast().family() + 1 - laterSegments.getFirst().family();
    for (Part part : laterSegments) {
      fetch.accept(part.name());
      Part kept = part;
      if (part.firstClock() <= end(segments)) {
        checkJoint.accept(part);
        kept = replace(folder, part, new Segment(folder, part).after(folder, end(segments)));
      }
      segments.add(kept.inFamily(part.family() + shift));
    }
    long joint = end(runs);
    for (Part part : after(longer.runs(), joint)) {
      fetch.accept(part.name());
      runs.add(
          part.firstClock() > joint
              ? part
              : replace(folder, part, IndexRun.after(folder, part, joint)));
    }
    return longer.with(segments, runs);
  }

  /**
   * As {@link #join}, where the folder holds the longer history and the own one is out of reach.
   * The caller has compared them at the joint. Each slice that only the longer one has closed takes
   * the place of its pieces.
   */
  public HistoryState joinUnseen() {
    takeClosed(segments, longer.segments());
    takeClosed(runs, longer.runs());
    return join(_ -> {}, _ -> {});
  }

  private static void takeClosed(List<Part> own, List<Part> theirs) {
    for (int from = 0; from < theirs.size(); ) {
      long end = theirs.get(from).slice().end();
      List<Part> slice =
          theirs.stream().skip(from).takeWhile(it -> it.slice().end() == end).toList();
      from += slice.size();
      long first = slice.getFirst().firstClock();
      long last = slice.getLast().lastClock();
      List<Part> pieces =
          own.stream().filter(it -> it.lastClock() >= first && it.firstClock() <= last).toList();
      // Bounds differ in the slice in which the replicas were upgraded.
      if (areClosed(slice)
          && !areClosed(pieces)
          && pieces.getFirst().firstClock() >= first
          && pieces.getLast().lastClock() <= last) {
        int index = own.indexOf(pieces.getFirst());
        own.subList(index, index + pieces.size()).clear();
        own.addAll(index, slice);
      }
    }
  }

  private static boolean areClosed(List<Part> parts) {
    return parts.stream().allMatch(part -> part.slice().closed());
  }

  /** A record of a history whose files are in a folder. */
  public static Optional<byte[]> recordAt(Path folder, HistoryState history, long clock) {
    return history.segments().stream()
        .filter(part -> part.firstClock() <= clock && clock <= part.lastClock())
        .findFirst()
        .flatMap(part -> Optional.ofNullable(new Segment(folder, part).readOne(clock)));
  }

  /** What has been joined, also after a failure. No store can open it, but a graft can go on. */
  public HistoryState soFar() {
    return partial(longer.expireBefore(), segments, runs);
  }

  private static HistoryState partial(long expireBefore, List<Part> segments, List<Part> runs) {
    return new HistoryState(0, end(segments), expireBefore, Slicing.FIRST, segments, runs);
  }

  private static long end(List<Part> parts) {
    return parts.isEmpty() ? HistoryState.EMPTY.lastClock() : parts.getLast().lastClock();
  }

  private static List<Part> through(List<Part> parts, long clock) {
    return parts.stream().filter(part -> part.lastClock() <= clock).toList();
  }

  private static List<Part> after(List<Part> parts, long clock) {
    return parts.stream().filter(part -> part.lastClock() > clock).toList();
  }

  private void compareJoint(Part straddling, Part ownLast) {
    var theirs = new Segment(folder, straddling);
    long joint = ownLast.lastClock();
    if (!Arrays.equals(theirs.readOne(joint), new Segment(folder, ownLast).readOne(joint))) {
      throw new CorruptStoreException(
          folder.resolve(ownLast.name()), "its last record is not in the leader's history");
    }
  }

  private static Part replace(Path folder, Part whole, Part later) {
    Folders.delete(folder.resolve(whole.name()));
    return later;
  }
}

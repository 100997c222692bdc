package dev.unpick.node.mcp;

import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import java.util.List;

/**
 * Once a read has expired, its task is also told of those that are halfway there. A task of one
 * conversation then drops them. In a shared task another conversation may hold them, so they stay
 * cited until they expire too, and then go without another refusal.
 */
record AgeingReads(ReadSetQuorum readSets, long lifetimeMicros) {
  boolean hasExpired(Read read, long now) {
    return !read.equals(Read.GAP) && now - read.micros() > lifetimeMicros;
  }

  boolean isHalfway(Read read, long now) {
    return now - read.micros() > lifetimeMicros / 2;
  }

  /** Notes that a refusal tells a shared task of these, and returns them. */
  List<Read> tell(String task, List<Read> reads, long now) {
    if (!Agent.isShared(task) || reads.stream().noneMatch(it -> hasExpired(it, now))) {
      return List.of();
    }
    List<Read> halfway = reads.stream().filter(it -> isHalfway(it, now)).toList();
    List<Long> earlier = readSets.list(notesOf(task)).stream().map(Read::id).toList();
    var note = new Read(halfway.getLast().receipt(), now, 0);
    readSets.change(new ReadSetCommand.AddRead(notesOf(task), note, earlier));
    return halfway;
  }

  /** Takes out the reads that have expired since a refusal told of them. */
  void dropTold(String task, List<Read> reads, long now) {
    if (!Agent.isShared(task) || reads.stream().noneMatch(it -> hasExpired(it, now))) {
      return;
    }
    long toldAt = readSets.list(notesOf(task)).stream().mapToLong(Read::micros).max().orElse(0);
    List<Read> told =
        reads.stream()
            .filter(it -> hasExpired(it, now) && isHalfway(it, toldAt) && !hasExpired(it, toldAt))
            .toList();
    if (reads.removeAll(told)) {
      readSets.change(new ReadSetCommand.Forget(task, told.stream().map(Read::id).toList()));
    }
  }

  /** No header can name this task. */
  private static String notesOf(String task) {
    return task + "\ntold";
  }
}

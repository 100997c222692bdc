package dev.unpick.node.mcp;

import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Receipt;
import java.util.List;
import java.util.function.Predicate;

/**
 * Remembers that a repair has changed a shared task's read. The conversation that is told of that
 * may not be the one that holds the value, so a person is asked about the task's writes for as long
 * as the read would have lasted.
 */
record OvertakenReads(ReadSetQuorum readSets) {
  /** Comes before the reads are marked, since a mark lets them be dropped. Oldest first. */
  void note(String task, List<Read> repaired) {
    if (Agent.isShared(task) && !repaired.isEmpty()) {
      Read latest = repaired.getLast();
      var note = new Read(latest.receipt().overtaken(), latest.micros(), 0);
      List<Long> earlier =
          readSets.list(notesOf(task)).stream()
              .filter(it -> it.micros() < note.micros())
              .map(Read::id)
              .toList();
      readSets.change(new ReadSetCommand.AddRead(notesOf(task), note, earlier));
    }
  }

  /** What a write cites beside its reads. Call it after those have been listed. */
  List<Receipt> of(String task, Predicate<Read> lasts) {
    if (!Agent.isShared(task)) {
      return List.of();
    }
    return readSets.list(notesOf(task)).reversed().stream()
        .filter(it -> it.receipt().isOvertaken() && lasts.test(it))
        .limit(1)
        .map(Read::receipt)
        .toList();
  }

  /** No header can name this task. */
  private static String notesOf(String task) {
    return task + "\novertaken";
  }
}

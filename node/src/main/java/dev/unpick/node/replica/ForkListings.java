package dev.unpick.node.replica;

import dev.unpick.model.Position;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** Compares this node's side of a fork with another node's, action by action. It blocks. */
final class ForkListings {
  private record Read(RunningReplica replica, long lastIndex, LoggedActions actions) {}

  private final Path data;

  /** A comparison asks some dozen questions in a row. */
  private SoftReference<Read> last = new SoftReference<>(null);

  ForkListings(Path data) {
    this.data = data;
  }

  boolean has(RunningReplica replica, long clock) {
    return actionsOf(replica).actionsAfter(clock - 1, 1).stream()
        .anyMatch(action -> action.position().clock() == clock);
  }

  /** Saves the actions that the other side lacks. The file is on disk when this returns. */
  Choice.Dropped writeOut(String node, RunningReplica replica, Predicate<Position> otherHas) {
    var dropped = new DroppedActions(replica.group(), actionsOf(replica), otherHas);
    long lastIndex = replica.log().status().last().index();
    Path file =
        data.resolve(
            String.format(Locale.ROOT, "dropped/group-%d-at-%d.jsonl", replica.group(), lastIndex));
    var actions = new LongAdder();
    try {
      Path folder = Files.createDirectories(data.resolve("dropped"));
      try (Writer lines = Files.newBufferedWriter(file)) {
        dropped.forEach(
            line -> {
              DroppedActions.write(lines, line);
              actions.increment();
            });
      }
      Durable.sync(file);
      Durable.sync(folder);
      Durable.sync(data);
    } catch (IOException e) {
      throw new UncheckedIOException(node + " cannot write " + file + ": " + e.getMessage(), e);
    }
    return new Choice.Dropped(
        node, replica.group(), actions.sum(), file.toString(), Math.max(1, dropped.lastShared()));
  }

  private synchronized LoggedActions actionsOf(RunningReplica replica) {
    long lastIndex = replica.log().status().last().index();
    Read read = last.get();
    if (read == null || !read.replica.equals(replica) || read.lastIndex != lastIndex) {
      read = new Read(replica, lastIndex, replica.actions());
      last = new SoftReference<>(read);
    }
    return read.actions;
  }
}

package dev.unpick.core.state;

import dev.unpick.model.Hashes;
import dev.unpick.model.Limits;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's copy of what agents have read, by task. A read leaves only for a bundle that has it,
 * once it is stale and has been made again, or for a {@link Read#GAP}.
 */
public final class ReadSets {
  static final int MAX_READS = 2048;
  public static final int MAX_BYTES = 2 << 20;

  /** How long an idle task's gap stays, after its reads have expired. */
  private static final long GAP_MICROS = TimeUnit.DAYS.toMicros(30);

  private static final long READ_MICROS = TimeUnit.MICROSECONDS.convert(Limits.RECEIPT_LIFETIME);

  private static final long SWEEP_MICROS = TimeUnit.HOURS.toMicros(1);

  /** Each new task looks at this many others for expiry, so sweeping keeps up with any rate. */
  private static final int SWEPT_PER_TASK = 8;

  private static final Codec<Read> READ =
      new Codec<>(
          (out, read) ->
              out.bytes(read.receipt().toBytes())
                  .number(read.micros())
                  .count(read.level())
                  .fixed(read.source())
                  .flag(read.ofWrite())
                  .list(
                      List.copyOf(new TreeMap<>(read.without()).entrySet()),
                      (o, it) -> o.text(it.getKey()).bytes(it.getValue().toBytes())),
          in -> {
            var read = new Read(Receipt.fromBytes(in.bytes()), in.number(), in.count());
            return in.hasMore()
                ? new Read(
                    read.receipt(),
                    read.micros(),
                    read.level(),
                    in.fixed(),
                    in.flag(),
                    narrower(in))
                : read;
          });

  private static Map<String, Receipt> narrower(Decoder in) {
    return in.list(i -> Map.entry(i.text(), Receipt.fromBytes(i.bytes()))).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private record Task(String name, long usedMicros, int reads, long bytes, List<Long> stale) {
    static final Codec<Task> CODEC =
        new Codec<>(
            (out, task) ->
                out.text(task.name)
                    .number(task.usedMicros)
                    .count(task.reads)
                    .number(task.bytes)
                    .list(task.stale, Encoder::fixed),
            in ->
                new Task(in.text(), in.number(), in.count(), in.number(), in.list(Decoder::fixed)));

    Task marking(List<Long> ids) {
      return new Task(name, usedMicros, reads, bytes, ids);
    }
  }

  private record Slot(String task, long number) {
    byte[] key() {
      byte[] prefix = keyOf(task);
      return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(number).array();
    }
  }

  private final StateTable<String, Task> tasks;
  private final StateTable<Slot, Read> reads;

  /** When the last pass over all tasks ended, and where the one that is under way goes on. */
  private long sweptAt;

  private byte @Nullable [] sweepingFrom;

  public ReadSets(Staging staging) {
    tasks = staging.table(Spaces.READ_SETS, Tables.ReadSets.TASKS, ReadSets::keyOf, Task.CODEC);
    reads = staging.table(Spaces.READ_SETS, Tables.ReadSets.READS, Slot::key, READ);
  }

  /**
   * A restore, if there was one, may have lost any task's reads, or the whole task. So each gets a
   * gap, and so does each new one for as long as an idle task would have kept its own.
   */
  public Reply submit(ReadSetCommand command, long restoredMicros, long now) {
    long at = Math.max(now, restoredMicros);
    String name = command.task();
    Task task = tasks.get(name);
    if (task == null && restoredMicros != 0 && at - restoredMicros < GAP_MICROS) {
      tasks.put(name, with(begin(name, at), Read.GAP, at));
    } else if (task != null && task.usedMicros < restoredMicros) {
      tasks.put(name, with(task, Read.GAP, at).marking(List.of()));
    }
    return submit(command, at);
  }

  public Reply submit(ReadSetCommand command, long now) {
    Task task = tasks.get(command.task());
    switch (command) {
      case ReadSetCommand.ListReads _ -> {
        return new Reply.ReadSet(task == null ? List.of() : List.copyOf(readsOf(task).values()));
      }
      case ReadSetCommand.ListStale _ -> {
        return new Reply.ReadSet(task == null ? List.of() : marked(task).toList());
      }
      case ReadSetCommand.AddRead(String name, Read read, List<Long> replaced) -> {
        Task before = task == null ? begin(name, now) : without(task, replaced);
        Task after = withinLimits(with(before, read, now));
        tasks.put(name, after);
        if (after.reads > MAX_READS / 2 || after.bytes > MAX_BYTES / 2) {
          return new Reply.ReadSet(List.of());
        }
      }
      case ReadSetCommand.MarkStale(String name, List<Long> ids) when task != null ->
          tasks.put(name, task.marking(ids));
      case ReadSetCommand.DropStale drop when task != null && !task.stale.isEmpty() -> {
        List<Read> dropped = marked(task).filter(read -> covers(drop, read)).toList();
        if (!dropped.isEmpty()) {
          forget(task, dropped.stream().map(Read::id).toList());
          return new Reply.ReadSet(dropped);
        }
      }
      case ReadSetCommand.Forget(String _, List<Long> ids) when task != null -> forget(task, ids);
      case ReadSetCommand.MarkStale _, ReadSetCommand.DropStale _, ReadSetCommand.Forget _ -> {}
    }
    return new Reply.Accepted();
  }

  private Stream<Read> marked(Task task) {
    return readsOf(task).values().stream().filter(read -> task.stale.contains(read.id()));
  }

  private static boolean covers(ReadSetCommand.DropStale drop, Read read) {
    return drop.sources().contains(read.source())
        && (read.ofWrite() || (read.receipt().mask() & ~drop.mask()) == 0);
  }

  private void forget(Task task, List<Long> ids) {
    List<Long> stillStale = task.stale.stream().filter(id -> !ids.contains(id)).toList();
    tasks.put(task.name, without(task, ids).marking(stillStale));
  }

  private Task begin(String name, long now) {
    byte[] own = Staging.tagged(Tables.ReadSets.TASKS, keyOf(name));
    var others =
        new ArrayList<>(tasks.scan(own, new byte[] {Tables.ReadSets.TASKS + 1}, SWEPT_PER_TASK));
    others.addAll(
        tasks.scan(new byte[] {Tables.ReadSets.TASKS}, own, SWEPT_PER_TASK - others.size()));
    others.forEach(found -> expire(found.value(), now));
    return new Task(name, now, 0, 0, List.of());
  }

  /** Passes over all tasks each hour, since their reads have rows that may have been erased. */
  public void tick(long now) {
    if (sweepingFrom != null || Math.abs(now - sweptAt) >= SWEEP_MICROS) {
      sweptAt = now;
      sweepingFrom =
          tasks.visitPage(
              sweepingFrom == null ? new byte[] {Tables.ReadSets.TASKS} : sweepingFrom,
              new byte[] {Tables.ReadSets.TASKS + 1},
              SWEPT_PER_TASK,
              found -> {
                expire(found.value(), now);
                dropOldReads(found.value().name, now);
              });
    }
  }

  /** A task that only reads is never idle, and never asked to read again. */
  private void dropOldReads(String name, long now) {
    Task task = tasks.get(name);
    if (task == null) {
      return;
    }
    List<Long> old =
        readsOf(task).values().stream()
            .filter(read -> !read.equals(Read.GAP) && now - read.micros() > 2 * READ_MICROS)
            .map(Read::id)
            .toList();
    if (!old.isEmpty()) {
      tasks.put(name, with(without(task, old), Read.GAP, task.usedMicros).marking(List.of()));
    }
  }

  private void expire(Task task, long now) {
    if (now - task.usedMicros > GAP_MICROS) {
      readsOf(task).keySet().forEach(slot -> reads.put(slot, null));
      tasks.put(task.name, null);
    } else if (now - task.usedMicros > READ_MICROS && task.bytes > Read.GAP.bytes()) {
      tasks.put(task.name, keepingLatest(task, 0, 0));
    }
  }

  private Task withinLimits(Task task) {
    return task.reads <= MAX_READS && task.bytes <= MAX_BYTES
        ? task
        : keepingLatest(task, MAX_READS / 2, MAX_BYTES / 2);
  }

  private Task keepingLatest(Task task, int most, long mostBytes) {
    List<Read> all = readsOf(task).values().stream().sorted(Read.OLDEST_FIRST).toList();
    List<Long> dropped = Read.beforeLatest(all, most, mostBytes).stream().map(Read::id).toList();
    return with(without(task, dropped), Read.GAP, task.usedMicros).marking(List.of());
  }

  /** An equal value may be another write's, so no read stands for another. */
  private Task with(Task task, Read read, long now) {
    return put(task, new Slot(task.name, read.id() >>> 1), read, now);
  }

  private Task put(Task task, Slot slot, Read read, long now) {
    Read earlier = reads.get(slot);
    reads.put(slot, read);
    return new Task(
        task.name,
        now,
        task.reads + 1 - (earlier == null ? 0 : 1),
        task.bytes + read.bytes() - (earlier == null ? 0 : earlier.bytes()),
        task.stale);
  }

  private Task without(Task task, List<Long> ids) {
    if (ids.isEmpty()) {
      return task;
    }
    var unwanted = new HashSet<>(ids);
    Map<Slot, Read> dropped = readsOf(task);
    dropped.values().removeIf(read -> !unwanted.contains(read.id()));
    dropped.keySet().forEach(slot -> reads.put(slot, null));
    long bytes = dropped.values().stream().mapToLong(Read::bytes).sum();
    return new Task(
        task.name, task.usedMicros, task.reads - dropped.size(), task.bytes - bytes, task.stale);
  }

  private Map<Slot, Read> readsOf(Task task) {
    var found = new LinkedHashMap<Slot, Read>();
    byte[] from = Staging.tagged(Tables.ReadSets.READS, new Slot(task.name, 0).key());
    byte[] to = Staging.tagged(Tables.ReadSets.READS, new Slot(task.name, -1).key());
    for (StateTable.Found<Read> each : reads.scan(from, to, task.reads)) {
      long number = ByteBuffer.wrap(each.key()).getLong(each.key().length - Long.BYTES);
      found.put(new Slot(task.name, number), each.value());
    }
    return found;
  }

  /** The hash spreads new tasks evenly among the old ones, which they sweep. */
  private static byte[] keyOf(String task) {
    return new Encoder().fixed(Hashes.of(0, task)).text(task).toBytes();
  }
}

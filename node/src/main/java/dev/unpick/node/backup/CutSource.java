package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.backup.LedGroup;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitTime;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.replica.Groups;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Lets a tool copy the groups that this node leads. It takes their snapshots, and then each one's
 * batches up to the latest commit time of any snapshot. No write waits for it.
 */
public final class CutSource {
  private static final int PAGE_BYTES = 1 << 20;

  /** Asks a node for its snapshots. */
  public record SnapshotsOrder(String reason, String proof) {}

  /** Asks a leader for the batches after one, up to a commit time. */
  public record LogOrder(Place after, long through, String proof) {}

  /**
   * The first line of what {@link #send} writes. The files' bytes follow, in this order.
   *
   * @param release the fingerprint of the node's jars
   */
  public record Contents(long release, List<Place> snapshots, List<SentFile> files) {}

  /** A batch in a group's log. */
  public record Place(int group, long lineage, long index, long batch, long micros) {}

  /** Its name is a path, as in a node's data folder. A snapshot's is in its group's folder. */
  public record SentFile(String name, long bytes) {}

  /**
   * Some batches.
   *
   * @param batches encoded one after another, in base64
   * @param complete whether no others up to the time that was asked for can follow
   */
  public record LogPage(String batches, Place last, boolean complete) {}

  private final Path data;
  private final Path scratch;
  private final Catalog catalog;
  private final Groups groups;

  public CutSource(Path data, Catalog catalog, Groups groups) {
    this.data = data;
    this.catalog = catalog;
    this.groups = groups;
    scratch = data.resolve("cuts");
    Folders.delete(scratch);
  }

  /** The coordinator's leader adds its layout and its kept releases. */
  public void send(OutputStream out) throws IOException {
    Path folder = Folders.createPrivate(scratch).resolve(Folders.uniqueName(""));
    try {
      var places = new ArrayList<Place>();
      var files = new LinkedHashMap<String, Path>();
      for (LedGroup group : groups.led()) {
        LedGroup.Snapshot taken =
            group.snapshot(LayoutRecord.replicaFolder(folder, group.number()));
        LedGroup.Point last = taken.last();
        places.add(
            new Place(
                group.number(), group.lineage(), last.index(), last.batch(), last.time().micros()));
        Folders.list(taken.checkpoint().directory())
            .forEach(file -> files.put(folder.relativize(file).toString(), file));
        if (group.number() == Catalog.COORDINATOR) {
          var deployed = new DeployedFiles(data, catalog);
          deployed.list().files().stream()
              .map(deployed::pathOf)
              .forEach(file -> files.put(data.relativize(file).toString(), file));
        }
      }
      List<SentFile> sent =
          files.entrySet().stream()
              .map(it -> new SentFile(it.getKey(), Folders.size(it.getValue())))
              .toList();
      out.write(
          (Json.write(new Contents(catalog.fingerprint(), places, sent)) + "\n").getBytes(UTF_8));
      out.flush();
      for (Path file : files.values()) {
        Files.copy(file, out);
      }
      out.flush();
    } finally {
      Folders.delete(folder);
    }
  }

  /** The next committed batches, with commit times up to one. */
  public LogPage log(Place after, long through) {
    LedGroup group =
        groups.led().stream()
            .filter(it -> it.number() == after.group && it.lineage() == after.lineage)
            .findFirst()
            .orElseThrow(
                () ->
                    new Refusal(
                        Problem.UNAVAILABLE, "This node does not lead group " + after.group));
    LedGroup.End end = group.end().join();
    var page = new PageReader(after, end.last().index(), through);
    group.readAfter(after.index, page);
    boolean atEnd = page.last.batch >= end.last().batch();
    if (!atEnd && !page.isPastTime && !page.isFull()) {
      throw new Refusal(
          Problem.UNAVAILABLE,
          "The log of group " + after.group + " no longer reaches that snapshot");
    }
    return new LogPage(
        Base64.getEncoder().encodeToString(page.batches.toBytes()),
        page.last,
        page.isPastTime || (atEnd && end.through() >= through));
  }

  private static final class PageReader implements LedGroup.Reader {
    final Encoder batches = new Encoder();
    final long lastIndex;
    final long through;
    Place last;
    boolean isPastTime;

    PageReader(Place after, long lastIndex, long through) {
      last = after;
      this.lastIndex = lastIndex;
      this.through = through;
    }

    boolean isFull() {
      return batches.size() >= PAGE_BYTES;
    }

    @Override
    public boolean take(long index, Batch batch) {
      if (index > lastIndex || batch.follows() != last.batch) {
        return index < lastIndex;
      }
      long micros = CommitTime.of(batch).micros();
      isPastTime = micros > through;
      if (!isPastTime) {
        BatchCodec.BATCH.writer().accept(batches, batch);
        last = new Place(last.group, last.lineage, index, batch.id(), micros);
      }
      return !isPastTime && !isFull();
    }
  }
}

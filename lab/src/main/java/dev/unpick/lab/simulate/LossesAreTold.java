package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.replay.Message;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a loss leaves unknown goes to a person. There is a question about the loss itself, and no
 * action that had looked up a lost write is replayed without it, unasked.
 */
final class LossesAreTold implements Checker {
  /**
   * @param told the repair packets that its source had sent to its partition before the loss
   */
  private record LookUp(
      ActionId reader, Reads.Remote read, long lostCells, List<Frame.Packet> told) {}

  private final Losses losses;
  private final Replicas replicas;
  private final Repairs repairs;
  private final List<LookUp> lookUps = new ArrayList<>();
  private final Set<Integer> halted = new TreeSet<>();

  LossesAreTold(Losses losses, Replicas replicas, Repairs repairs) {
    this.losses = losses;
    this.replicas = replicas;
    this.repairs = repairs;
  }

  /** Nobody knows of a loss until its partition is back, and an answer may be on its way. */
  @Override
  public void sent(int from, int to, Envelope envelope) {
    if (halted.remove(from)) {
      noteReadersOf(from);
    }
  }

  @Override
  public void wentBack(int group, long lastClock) {
    lookUps.removeIf(each -> each.reader.partition() == group && !isOnRecord(each));
    halted.add(group);
  }

  private boolean isOnRecord(LookUp was) {
    Revised reader =
        Replicas.history(replicas.stores().get(was.reader.partition() - 1))
            .get(was.reader.position());
    return reader != null && lookUpsOf(reader).contains(was.read);
  }

  private void noteReadersOf(int source) {
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      for (Revised reader : Replicas.history(replicas.stores().get(partition - 1)).values()) {
        for (Reads.Remote read : lookUpsOf(reader)) {
          long cells = read.partition() == source ? losses.cellsBehind(read) : 0;
          if (cells != 0) {
            var id = new ActionId(partition, reader.action().position());
            var told = losses.toldBefore(source, partition);
            lookUps.add(new LookUp(id, read, cells & nowDifferent(read), told));
          }
        }
      }
    }
  }

  /** A cancelled action may come back, and has those of its last run. */
  private static List<Reads.Remote> lookUpsOf(Revised reader) {
    return reader.revisions().stream()
        .map(Revision::run)
        .filter(run -> !run.isCancelled())
        .reduce(reader.action().run(), (_, later) -> later)
        .reads()
        .uncited()
        .remotes();
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Put put : lookUps.isEmpty() ? List.<Batch.Put>of() : batch.puts()) {
      byte[] value = put.value();
      if (put.space() == Spaces.REVISED && value != null) {
        Revised reader = HistoryCodec.REVISED.decode(value);
        var id = new ActionId(partition, reader.action().position());
        lookUps.removeIf(
            it -> it.reader.equals(id) && wasMadeUpFor(it, reader.standing().repair()));
        lookUps.replaceAll(it -> it.reader.equals(id) ? asDraftedBefore(reader, it) : it);
        lookUps.stream().filter(it -> it.reader.equals(id)).forEach(it -> check(reader, it));
      }
    }
  }

  /**
   * An epoch that the loss cuts short publishes its drafts. One may have rerun the reader on what
   * its source said while it still had the lost writes. From then on, that is what it has seen.
   */
  private static LookUp asDraftedBefore(Revised reader, LookUp was) {
    for (Reads.Remote read : reader.current().reads().uncited().remotes()) {
      long changed = read.values().differences(was.read.values()) & read.mask() & was.lostCells;
      if (changed != 0
          && read.partition() == was.read.partition()
          && read.row().equals(was.read.row())
          && (changed & ~toldCells(read, was.told)) == 0) {
        return new LookUp(was.reader, read, was.lostCells & read.mask(), was.told);
      }
    }
    return was;
  }

  /** Those for which some packets gave the values that a read has, at its point. */
  private static long toldCells(Reads.Remote read, List<Frame.Packet> told) {
    long cells = 0;
    for (Frame.Packet packet : told) {
      for (var in = new Decoder(packet.messages()); in.hasMore(); ) {
        cells |=
            switch (Message.CODEC.reader().apply(in)) {
              case Message.Notice it
                  when covers(read, it.row(), it.position(), it.until())
                      && read.values().get(it.cell()).equals(it.value()) ->
                  Cells.bit(it.cell());
              case Message.Answer it when covers(read, it.row(), it.point(), it.until()) ->
                  it.cells() & ~it.values().differences(read.values());
              default -> 0;
            };
      }
    }
    return cells;
  }

  private static boolean covers(Reads.Remote read, RowRef row, Position from, Position until) {
    return read.row().equals(row) && !read.point().isBefore(from) && !until.isBefore(read.point());
  }

  private void check(Revised reader, LookUp was) {
    require(
        !reader.standing().isExecuted()
            || reader.verdicts().inForce().stream()
                .anyMatch(it -> it.verdict().runs() || it.verdict().edits())
            || reader.action().run().changesNothing()
            || stillSees(reader.current(), was),
        () -> "Replayed without the lost write behind " + was.read + ": " + reader + repairs);
  }

  /** A lost write that set a cell to the value that it had has changed nothing. */
  private long nowDifferent(Reads.Remote read) {
    var rows = new HashMap<RowRef, Cells>();
    new Archive(replicas.stores().get(read.partition() - 1)).forEachRow(rows::put);
    return rows.getOrDefault(read.row(), Cells.EMPTY).differences(read.values());
  }

  /** Nor has one whose values a redo has brought about without it, before some later repair. */
  private boolean wasMadeUpFor(LookUp was, long laterRepair) {
    Cells row = Cells.EMPTY;
    for (Revised writer :
        Replicas.history(replicas.stores().get(was.read.partition() - 1)).values()) {
      Write write =
          writer.revisions().stream()
              .filter(it -> it.repair() != laterRepair)
              .map(Revision::run)
              .reduce(writer.action().run(), (_, later) -> later)
              .write(was.read.row());
      if (write != null && writer.action().position().isBefore(was.read.point())) {
        row = write.applyTo(row);
      }
    }
    return (row.differences(was.read.values()) & was.lostCells) == 0;
  }

  @Override
  public void ended() {
    require(
        !losses.hasActions()
            || repairs.views().stream()
                .flatMap(repair -> repair.questions().stream())
                .anyMatch(question -> question.kind() == Question.Kind.HISTORY_LOST),
        () -> "Actions were lost, and no question says so" + repairs);
  }

  private static boolean stillSees(Run run, LookUp was) {
    return run.reads().uncited().remotes().stream()
        .filter(
            read -> read.partition() == was.read.partition() && read.row().equals(was.read.row()))
        .allMatch(
            read ->
                (read.values().differences(was.read.values()) & read.mask() & was.lostCells) == 0);
  }
}

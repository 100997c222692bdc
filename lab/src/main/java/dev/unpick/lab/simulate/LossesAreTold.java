package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Question;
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
  private record LookUp(ActionId reader, Reads.Remote read, long lostCells) {}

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
            lookUps.add(new LookUp(id, read, cells & nowDifferent(read)));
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
        lookUps.stream().filter(it -> it.reader.equals(id)).forEach(it -> check(reader, it));
      }
    }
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

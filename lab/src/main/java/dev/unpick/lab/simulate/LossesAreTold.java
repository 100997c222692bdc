package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Question;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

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
  private boolean wasRepairing;

  LossesAreTold(Losses losses, Replicas replicas, Repairs repairs) {
    this.losses = losses;
    this.replicas = replicas;
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    wasRepairing = repairs.anyOpen();
  }

  /** An open repair may already have found that a reader has to change, and rightly go on. */
  @Override
  public void wentBack(int group, long lastClock) {
    lookUps.removeIf(each -> each.reader.partition() == group);
    if (wasRepairing || repairs.anyOpen()) {
      return;
    }
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      for (Revised reader : Replicas.history(replicas.stores().get(partition - 1)).values()) {
        for (Reads.Remote read : reader.current().reads().uncited().remotes()) {
          lookUps.add(
              new LookUp(
                  new ActionId(partition, reader.action().position()),
                  read,
                  losses.cellsBehind(read) & nowDifferent(read)));
        }
      }
    }
    lookUps.removeIf(each -> each.lostCells == 0);
  }

  /** A lost write that set a cell to the value that it had has changed nothing. */
  private long nowDifferent(Reads.Remote read) {
    var rows = new HashMap<RowRef, Cells>();
    new Archive(replicas.stores().get(read.partition() - 1)).forEachRow(rows::put);
    return rows.getOrDefault(read.row(), Cells.EMPTY).differences(read.values());
  }

  @Override
  public void ended() {
    require(
        !losses.hasActions()
            || repairs.views().stream()
                .flatMap(repair -> repair.questions().stream())
                .anyMatch(question -> question.kind() == Question.Kind.HISTORY_LOST),
        () -> "Actions were lost, and no question says so" + repairs);
    for (LookUp was : lookUps) {
      Revised reader =
          new Archive(replicas.stores().get(was.reader.partition() - 1))
              .revised(was.reader.position());
      require(
          reader == null
              || reader.standing().doubt() != null
              || !reader.verdicts().entries().isEmpty()
              || reader.action().run().changesNothing()
              || stillSees(reader.current(), was),
          () -> "Replayed without the lost write behind " + was.read + ": " + reader + repairs);
    }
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

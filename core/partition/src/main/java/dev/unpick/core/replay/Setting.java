package dev.unpick.core.replay;

import dev.unpick.core.exec.Code;
import dev.unpick.core.exec.Executor;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Serials;
import dev.unpick.core.question.QuestionLists;
import dev.unpick.model.Catalog;
import java.util.BitSet;

/**
 * What a job knows of its partition and its epoch. None of it changes while the job runs, but for
 * the remote values and the serial numbers.
 *
 * @param through the store has every action up to this clock value
 * @param questions only for publishing
 * @param readTables by table, whether another action may hold a read of it, and so be owed notices
 * @param alone whether the epoch is ending without other partitions, so that no answer will come
 * @param trustsReads whether history's recorded reads are what history has at their positions. Only
 *     an epoch that was given up half published leaves them otherwise
 */
public record Setting(
    int partition,
    long epoch,
    long job,
    long through,
    Catalog catalog,
    Schema schema,
    Executor executor,
    Code code,
    History history,
    RulingSet rulings,
    RemoteValues remote,
    Serials serials,
    QuestionLists questions,
    BitSet readTables,
    int sliceSteps,
    boolean applying,
    boolean alone,
    boolean trustsReads) {
  /** How many entries of one key are worth publishing before the key can switch. */
  int stageEntries() {
    return 4 * sliceSteps;
  }
}

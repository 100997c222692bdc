package dev.unpick.core.repair;

import dev.unpick.core.exec.Code;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.state.Register;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;

/** Tells each job of an epoch what it needs to know of the partition, as things stand. */
final class JobContexts {
  private final Parts parts;
  private final long epoch;
  private final Rulings rulings;
  private final RemoteValues remote;
  private final Register<AttemptPhase> phase;
  private final Seal seal;
  private final Register<Long> lastJob;

  JobContexts(
      Parts parts,
      int space,
      long epoch,
      Rulings rulings,
      RemoteValues remote,
      Register<AttemptPhase> phase,
      Seal seal) {
    this.seal = seal;
    this.phase = phase;
    this.parts = parts;
    this.epoch = epoch;
    this.rulings = rulings;
    this.remote = remote;
    lastJob = parts.staging().register(space, Tables.Epoch.LAST_JOB, Codec.NUMBER, 0L);
  }

  /** A number that no job has had. */
  long newNumber() {
    lastJob.setLazily(lastJob.get() + 1);
    return lastJob.get();
  }

  /** See {@link Setting#trustsReads}. */
  boolean trustsReads() {
    return !rulings.redoes();
  }

  Setting forJob(long through) {
    return new Setting(
        parts.id(),
        epoch,
        newNumber(),
        through,
        parts.catalog(),
        parts.schema(),
        parts.executor(),
        code(),
        parts.history(),
        rulings.snapshot(),
        remote,
        parts.serials(),
        parts.questions(),
        parts.readers().tables(parts.schema().tableCount()),
        parts.settings().sliceSteps(),
        phase.get().publishes(),
        phase.get() == AttemptPhase.ENDING_ALONE,
        trustsReads());
  }

  /** A release that comes after the approval could change what an outage has let switch. */
  private Code code() {
    Code code = parts.code().with(rulings.patches());
    return phase.get().publishes() ? code.awaitedThrough(seal.order().clock()) : code;
  }

  long repair() {
    return rulings.repair();
  }
}

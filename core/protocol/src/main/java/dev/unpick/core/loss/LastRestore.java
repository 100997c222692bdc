package dev.unpick.core.loss;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.core.control.Lineage;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.Revocations;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.TopologyStore;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore leaves in each group's store. The first leader takes it for a resume, and outside
 * effects are held until an operator releases them.
 */
public final class LastRestore {
  private static final long CLOCKS_APART_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Register<RestoreStatus> status;

  /** A time before the cluster's first action, which is the same in all its histories. Or 0. */
  private final Register<Long> birth;

  /** Those that the group has yet to act on. */
  private final Register<LaterOrders> later;

  /** One if the groups were restored to different times. */
  private final Register<Long> uneven;

  public LastRestore(Staging staging) {
    uneven = staging.register(Spaces.BACKUP, Tables.Backup.UNEVEN, Codec.NUMBER, 0L);
    status =
        staging.register(
            Spaces.BACKUP,
            Tables.Backup.LAST_RESTORE,
            Codec.json(RestoreStatus.class),
            RestoreStatus.NONE);
    birth = staging.register(Spaces.BACKUP, Tables.Backup.BIRTH, Codec.NUMBER, 0L);
    later =
        staging.register(
            Spaces.BACKUP,
            Tables.Backup.LATER_ORDERS,
            Codec.json(LaterOrders.class),
            LaterOrders.NONE);
  }

  /**
   * The batch that turns a group's store at the cut into the first state of a new cluster.
   *
   * @param originMicros the coordinator's first commit time
   * @param isEven whether all groups go back to the same time
   */
  public static Batch mark(
      int group,
      Store store,
      long originMicros,
      long cutMicros,
      boolean isEven,
      long now,
      LaterOrders lost) {
    var staging = new Staging(store, 0, 1);

    var last = new LastRestore(staging);
    // Whatever the clock says, it comes after every resume and restore that the store has had.
    long restored = Math.max(now, Math.max(cutMicros, last.status.get().restoredMicros()) + 1000);
    last.status.set(
        new RestoreStatus(
            cutMicros,
            restored,
            true,
            group == Catalog.COORDINATOR
                ? LaterOrders.union(last.status.get().revocations(), lost.revocations())
                : List.of(),
            group == Catalog.COORDINATOR
                ? LaterOrders.union(last.status.get().unread(), lost.unread())
                : List.of()));
    last.uneven.set(isEven ? 0L : 1L);
    last.birth.set(originMicros - CLOCKS_APART_MICROS);
    last.later.set(
        last.later
            .get()
            .plus(
                new LaterOrders(
                    List.of(),
                    lost.blocked(),
                    group == Catalog.COORDINATOR
                        ? LaterOrders.union(lost.unread(), lost.others())
                        : List.of(),
                    lost.answersEffects() || (!isEven && group != Catalog.COORDINATOR))));
    if (group == Catalog.COORDINATOR) {
      TopologyStore.forget(staging);
    } else if (store.lastBatch() == 0) {
      // Its service came after the cut. A loss since 1970 would skip too many serial numbers.
      new Clock(staging).secure(Math.min(cutMicros, now) - CLOCKS_APART_MICROS);
    }
    return requireNonNull(staging.seal());
  }

  /** At the coordinator: null if the cluster has never been restored. */
  public Lineage.@Nullable Restore forNewcomers() {
    RestoreStatus last = status.get();
    return lineage() == 0
        ? null
        : new Lineage.Restore(last.cutMicros(), last.restoredMicros(), birth.get(), last.held());
  }

  /**
   * At a partition that was founded after a restore. Its service may have run in the lost time.
   * Returns a time before anything that it can have done there.
   */
  public long adopt(Lineage.Restore restore) {
    status.set(
        new RestoreStatus(
            restore.cutMicros(), restore.restoredMicros(), restore.held(), List.of()));
    birth.set(restore.birthMicros());
    return restore.cutMicros() - CLOCKS_APART_MICROS;
  }

  /** As that of a resume: when it was, in milliseconds, or 0. */
  public long lineage() {
    return status.get().restoredMicros() / 1000;
  }

  public boolean wasUneven() {
    return uneven.get() != 0;
  }

  /** Whether a person may have settled an effect that is open here, as by paying it by hand. */
  public boolean hasLostAnswers() {
    return later.get().answersEffects();
  }

  public long birthMicros() {
    return birth.get();
  }

  /** Whether a partition may serve nobody until the coordinator has told it who is blocked. */
  public boolean awaitsBlocks() {
    return !later.get().blocked().isEmpty();
  }

  /** Returns them once. */
  public LaterOrders takeLaterOrders() {
    LaterOrders taken = later.get();
    if (!taken.isEmpty()) {
      later.set(LaterOrders.NONE);
    }
    return taken;
  }

  public boolean holdsEffects() {
    return status.get().held();
  }

  /** For a partition, which lists the effects that may have left in the lost time. */
  public Reply submit(
      RestoreCommand command,
      Function<RestoreCommand.ShowRestore, Page<RestoreStatus.OpenEffect>> unsure) {
    take(command);
    return new Reply.Restored(
        status.get(),
        command instanceof RestoreCommand.ShowRestore show
            ? unsure.apply(show)
            : new Page<>(List.of(), null));
  }

  /**
   * For the coordinator, which also gives the revocations of its open repairs, and those of which
   * it has only the blocks.
   */
  public Reply submit(
      RestoreCommand command,
      Revocations current,
      List<Ruling.Revoke> planned,
      List<RestoreStatus.LaterRevocation> unrecorded) {
    take(command);
    RestoreStatus last = status.get();
    List<RestoreStatus.LaterRevocation> open =
        LaterOrders.union(last.revocations(), last.held() && wasUneven() ? unrecorded : List.of())
            .stream()
            .filter(it -> !isOrderedAgain(it, current.of(it.principal()), planned))
            .toList();
    return new Reply.Restored(
        new RestoreStatus(
            last.cutMicros(), last.restoredMicros(), last.held(), open, last.unread()),
        new Page<>(List.of(), null));
  }

  private static boolean isOrderedAgain(
      RestoreStatus.LaterRevocation lost, PrincipalState state, List<Ruling.Revoke> planned) {
    return Stream.concat(
            state.inForce().stream()
                .filter(
                    it -> it.repair() > lost.earlierRepair() || it.revocation().lastClock() == null)
                .map(PrincipalState.InForce::revocation),
            planned.stream()
                .filter(it -> !lost.applied() && it.principal().equals(lost.principal())))
        .anyMatch(
            it ->
                it.sinceMicros() <= requireNonNullElse(lost.sinceMicros(), 0L)
                    && it.untilMicros() >= requireNonNullElse(lost.untilMicros(), Long.MAX_VALUE)
                    && (it.only() == null || it.only().equals(lost.only())));
  }

  private void take(RestoreCommand command) {
    RestoreStatus last = status.get();
    if (command instanceof RestoreCommand.ReleaseRestore && last.held()) {
      status.set(new RestoreStatus(last.cutMicros(), last.restoredMicros(), false, List.of()));
    }
  }
}

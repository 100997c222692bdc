package dev.unpick.core.partition;

import dev.unpick.core.exec.Code;
import dev.unpick.core.exec.Executor;
import dev.unpick.core.exec.Patches;
import dev.unpick.core.history.Schema;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Releases.Activation;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.function.Function;

/**
 * Records which release a partition runs. A leader that was started with other jars goes on running
 * the active release, from its node's copy, until every replica has the new ones.
 */
public final class Deployments {
  private final Catalog catalog;
  private final int partition;
  private final Executor executor;
  private final Clock clock;
  private final Schema schema;
  private final Register<Releases> releases;
  private final Register<Patches> patches;
  private final FlowStore flows;
  private final boolean knowsEveryPartition;
  private Code code;
  private boolean pending;

  Deployments(
      Staging staging,
      Catalog catalog,
      int partition,
      Executor executor,
      Clock clock,
      Schema schema) {
    this.schema = schema;
    this.catalog = catalog;
    this.partition = partition;
    this.executor = executor;
    this.clock = clock;
    releases = staging.register(Spaces.META, Tables.Meta.RELEASES, Releases.CODEC, Releases.NONE);
    flows = new FlowStore(staging, catalog, partition, !releases.get().activations().isEmpty());
    if (releases.get().activations().isEmpty()) {
      releases.set(releases.get().plus(loadedAt(clock.read())));
    }
    patches =
        staging.register(Spaces.META, Tables.Meta.PATCHES, Codec.json(Patches.class), Patches.NONE);
    code = new Code(releases.get(), catalog, partition, executor).with(patches.get());
    Activation active = releases.get().active();
    pending = !active.equals(loadedAt(active.clock()));
    if (!pending) {
      schema.activated();
      flows.activated(clock.read());
    }

    Register<Long> mostPartitions =
        staging.register(Spaces.META, Tables.Meta.MOST_PARTITIONS, Codec.NUMBER, 0L);
    if (mostPartitions.get() < catalog.partitionCount()) {
      mostPartitions.setLazily((long) catalog.partitionCount());
    }
    knowsEveryPartition = mostPartitions.get() == catalog.partitionCount();
  }

  FlowStore flows() {
    return flows;
  }

  private Activation loadedAt(long clockValue) {
    return new Activation(
        clockValue,
        catalog.fingerprint(),
        catalog.partitionCount(),
        catalog.ofPartition(partition).latestVersions());
  }

  /** Take it after the clock has reached the positions that it will be asked about. */
  public Code code() {
    return code;
  }

  /**
   * Checks a client's request against the active release. One that only this leader's own jar would
   * take is refused as unavailable, so the check must change nothing.
   */
  public <T> T inActive(Function<Catalog, T> check) {
    Catalog active = code.active();
    if (active == null) {
      throw new Refusal(Problem.UNAVAILABLE, "This node lacks the code that is active here");
    }
    try {
      return check.apply(active);
    } catch (Refusal | IllegalArgumentException e) {
      if (!pending) {
        throw e;
      }
      var _ = check.apply(catalog);
      throw new Refusal(
          Problem.UNAVAILABLE,
          "This needs new code, which becomes active once every replica of %s runs it"
              .formatted(catalog.groupName(partition)));
    }
  }

  /** A repair under these is done. */
  public void keep(Patches inForce) {
    if (!inForce.equals(patches.get())) {
      patches.set(inForce);
      code = code.with(inForce);
    }
  }

  /** Whether this leader was started with another release than the active one. */
  public boolean isPending() {
    return pending;
  }

  /** Every replica has this leader's release. */
  public void activate(long now) {
    if (pending) {
      releases.set(releases.get().plus(loadedAt(clock.tick(now))));
      code = new Code(releases.get(), catalog, partition, executor).with(patches.get());
      pending = false;
      schema.activated();
      flows.activated(clock.read());
    }
  }

  /**
   * False while this leader lacks a service or the code that its predecessors had. A repair then
   * waits for a better one, since it would only fail or ask.
   */
  public boolean canRepair() {
    return knowsEveryPartition && code.active() != null;
  }
}

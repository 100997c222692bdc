package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Changes stores behind their leaders, to be as an earlier release left them. */
final class EarlierStores {
  private EarlierStores() {}

  /** As if an earlier release had stored everything so far. */
  static void upgrade(TestCluster old) {
    old.cluster()
        .partitions()
        .forEach(
            group ->
                rewrite(
                    group,
                    staging -> {
                      Outbox.upgraded(staging);
                      staging.register(Spaces.META, '+', Codec.NUMBER, 0L).set(Long.MAX_VALUE);
                    }));
    old.cluster().timeline().runFor(Duration.ofSeconds(3));
  }

  static void rewrite(Group group, Consumer<Staging> change) {
    group.stop(0);
    var staging = new Staging(group.store(), 1000, 16);
    change.accept(staging);
    long last = group.store().lastBatch();
    group.commit(
        new Batch(last + 1, last, requireNonNull(staging.seal()).puts(), List.of(), List.of(), 0));
    group.start();
  }
}

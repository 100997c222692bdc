package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValueFormatTest {
  private static final byte[] MARKER = {'F'};

  private final MemoryStore store = new MemoryStore();

  @Test
  void theFirstBatchMarksTheStore() {
    var staging = new Staging(store, 1, 4);
    assertThat(staging.seal()).isNull();

    staging.register(Spaces.META, 'c', Codec.NUMBER, 0L).set(7L);
    store.apply(requireNonNull(staging.seal()));

    assertThat(store.get(Spaces.META, MARKER)).isEqualTo(Codec.NUMBER.encode(ValueFormat.CURRENT));
  }

  @Test
  void theFirstLeaderOfFormat1CommitsTheConversionBeforeItAnswers() {
    var first = new Batch.Put(Spaces.META, MARKER, Codec.NUMBER.encode(1L));
    store.apply(new Batch(1, 0, List.of(first), List.of(), List.of(), 0));
    Machine machine =
        Machines.open(Catalog.COORDINATOR, new Catalog(), Settings.defaults("test"), store, 1, 0);
    machine.submit(7, new Command.Vouch(Caller.of("ann")), 0);

    for (long format = 1; format < ValueFormat.CURRENT; format++) {
      Ready converted = machine.drain(0);
      assertThat(converted.outputs()).isEmpty();
      assertThat(ValueFormat.of(store)).isEqualTo(format);
      store.apply(requireNonNull(converted.batch()));
      machine.committed(store.lastBatch());
    }

    assertThat(ValueFormat.isOutdated(store)).isFalse();
    assertThat(machine.drain(0).outputs()).hasAtLeastOneElementOfType(Output.Respond.class);
  }

  @Test
  void aConvertedCoordinatorKeepsTheMarkerThatTheRestoreOf070Checks() {
    convertFormat6As(Catalog.COORDINATOR);

    assertThat(store.get(Spaces.META, MARKER)).isEqualTo(Codec.NUMBER.encode(6L));
  }

  @Test
  void aConvertedPartitionDoesNot() {
    convertFormat6As(1);

    assertThat(store.get(Spaces.META, MARKER)).isEqualTo(Codec.NUMBER.encode(ValueFormat.CURRENT));
  }

  private void convertFormat6As(int group) {
    var sixth = new Batch.Put(Spaces.META, MARKER, Codec.NUMBER.encode(6L));
    store.apply(new Batch(1, 0, List.of(sixth), List.of(), List.of(), 0));
    Upgrade.convertCopy(group, store);
    assertThat(ValueFormat.of(store)).isEqualTo(ValueFormat.CURRENT);
  }

  @Test
  void aCoordinatorThatALaterReleaseHasConvertedIsReadButNotLed() {
    var staging = new Staging(store, 1, 4);
    ValueFormat.markConverted(Catalog.COORDINATOR, staging);
    store.apply(requireNonNull(staging.seal()));

    assertThat(new OrdersAfterCut(store).compare(store).hasPeoplesOrders()).isFalse();
    assertThatIllegalStateException()
        .isThrownBy(
            () ->
                Machines.open(
                    Catalog.COORDINATOR, new Catalog(), Settings.defaults("test"), store, 2, 0))
        .withMessageContaining("values have format " + (ValueFormat.CURRENT + 1));
  }

  @Test
  void aLaterFormatIsRefused() {
    var later = new Batch.Put(Spaces.META, MARKER, Codec.NUMBER.encode(99L));
    store.apply(new Batch(1, 0, List.of(later), List.of(), List.of(), 0));

    assertThatIllegalStateException()
        .isThrownBy(() -> new Staging(store, 1, 4))
        .withMessageContaining("values have format 99, and this release reads format");
  }
}

package dev.unpick.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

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
  void aLaterFormatIsRefused() {
    var later = new Batch.Put(Spaces.META, MARKER, Codec.NUMBER.encode(99L));
    store.apply(new Batch(1, 0, List.of(later), List.of(), List.of(), 0));

    assertThatIllegalStateException()
        .isThrownBy(() -> new Staging(store, 1, 4))
        .withMessageContaining("values have format 99, and this release reads format");
  }
}

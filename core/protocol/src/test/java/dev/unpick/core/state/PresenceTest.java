package dev.unpick.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PresenceTest {
  /** With other bits, stored pages would deny what they hold, and revisions would go unseen. */
  @Test
  void aHashSetsTheBitsThatEarlierReleasesStored() {
    var store = new MemoryStore();
    var staging = new Staging(store, 1, 16);
    new Presence(staging, Spaces.POSTINGS, 'a').add(7, (-1L << 16) | (3 << 12) | (62 << 6) | 5);
    store.apply(Objects.requireNonNull(staging.seal()));

    var page =
        new Decoder(
            Objects.requireNonNull(store.get(Spaces.POSTINGS, Staging.tagged('a', Keys.of(7L)))));

    var expected = new long[16];
    expected[3] = (1L << 62) | (1L << 5);
    assertThat(LongStream.generate(page::number).limit(16).toArray()).isEqualTo(expected);
    assertThat(page.hasMore()).isFalse();
  }
}

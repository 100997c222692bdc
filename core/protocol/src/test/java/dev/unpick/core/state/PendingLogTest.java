package dev.unpick.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PendingLogTest {
  private static final int SPACE = Spaces.ofEpoch(1);

  private final MemoryStore store = new MemoryStore();
  private final List<PendingLog.Entry<String>> held = new ArrayList<>();
  private long term;
  private Staging staging;
  private PendingLog<String> log;

  PendingLogTest() {
    elect();
  }

  @Test
  void aNewLeaderFindsWhatWasWantedAtTheLastCommitInOrder() {
    var random = new SplittableRandom(1);
    List<String> committed = List.of();
    for (int round = 0; round < 2000; round++) {
      for (int left = random.nextInt(1 << random.nextInt(9)); left > 0; left--) {
        held.add(log.add(round + "." + left + " ".repeat(random.nextInt(200) == 0 ? 40_000 : 0)));
      }
      for (int left = random.nextInt(held.size() + 1); left > 0; left--) {
        log.release(held.remove(random.nextInt(held.size())));
      }
      if (random.nextInt(4) > 0) {
        commit();
        committed = items();
      }
      if (random.nextInt(5) == 0) {
        elect();
        assertThat(items()).isEqualTo(committed);
      }
    }
  }

  @Test
  void anItemThatIsReleasedBeforeTheDrainIsNeverWritten() {
    commit();
    log.release(log.add("brief"));
    log.flush();

    assertThat(staging.seal()).isNull();
  }

  @Test
  void nothingIsLeftOnceAllIsReleased() {
    for (int item = 0; item < 200; item++) {
      held.add(log.add("item " + item));
    }
    commit();
    assertThat(stored()).hasSize(4);

    held.subList(0, 100).forEach(log::release);
    commit();
    elect();
    held.forEach(log::release);
    commit();

    assertThat(stored()).isEmpty();
  }

  private void elect() {
    staging = new Staging(store, ++term, 16);
    log = new PendingLog<>(staging, SPACE, 'Q', new Codec<>(Encoder::text, Decoder::text));
    held.clear();
    log.recover(held::add);
  }

  private void commit() {
    log.flush();
    Batch batch = staging.seal();
    if (batch != null) {
      assertThat(store.apply(batch)).isTrue();
    }
  }

  private List<String> items() {
    return held.stream().map(PendingLog.Entry::item).toList();
  }

  private List<Store.Entry> stored() {
    return store.scan(SPACE, new byte[0], null, Integer.MAX_VALUE);
  }
}

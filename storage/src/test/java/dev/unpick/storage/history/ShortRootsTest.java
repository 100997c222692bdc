package dev.unpick.storage.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShortRootsTest {
  /** It has one slot. */
  private final ShortRoots cache = new ShortRoots(0);

  @Test
  void aRootIsFoundOnlyForItsRunAndKey() {
    cache.put(1, 3, rootOf(3));

    assertThat(cache.get(1, 3)).usingRecursiveComparison().isEqualTo(rootOf(3));
    assertThat(cache.get(2, 3)).isNull();
    assertThat(cache.get(1, 4)).isNull();
  }

  @Test
  void threadsThatShareASlotNeverSeeAMixture() {
    assertThat(IntStream.range(1, 5).parallel().map(this::mixturesSeenBy).sum()).isZero();
  }

  private int mixturesSeenBy(int key) {
    Node own = rootOf(key);
    int mixtures = 0;
    for (int round = 0; round < 500_000; round++) {
      cache.put(1, key, own);
      Node found = cache.get(1, key);
      mixtures += found == null || Arrays.equals(found.masks(), own.masks()) ? 0 : 1;
    }
    return mixtures;
  }

  private static Node rootOf(int key) {
    var words = new long[key];
    Arrays.fill(words, key);
    return new Node(0, words, words, Node.NO_ENTRIES);
  }
}

package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.RowRef;
import dev.unpick.model.store.MemoryStore;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class ScannableKeysTest {
  @Test
  void aFamilyThatOutgrowsItsMemoryScansAsASortedSetDoes() {
    var keys = new ScannableKeys(new Scratch(0, 1, _ -> new MemoryStore()), 2000);
    var expected = new TreeSet<String>();
    var random = new Random(1);
    for (int step = 0; step < 5000; step++) {
      String family = random.nextBoolean() ? "a" : "ab";
      String key = family + "/" + (char) (random.nextInt(256) << 8);
      if (expected.add(key)) {
        keys.add(new RowRef(1, key));
      } else {
        expected.remove(key);
        keys.remove(new RowRef(1, key));
      }
      int most = 1 + random.nextInt(40);

      assertThat(keys.between(1, key, family + "0", most))
          .isEqualTo(expected.subSet(key, family + "0").stream().limit(most).toList());
    }
  }
}

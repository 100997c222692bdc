package dev.unpick.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ByteMapTest {
  @Test
  void itHoldsWhatAHashMapHolds_asValuesGrowAndShrink() {
    var random = new SplittableRandom(1);
    var map = new ByteMap();
    var expected = new HashMap<String, String>();
    for (int i = 0; i < 100_000; i++) {
      String key = "k" + random.nextInt(20_000);
      String value = Integer.toString(i).repeat(random.nextInt(i % 1000 == 0 ? 5000 : 6));
      byte[] old = map.get(key.getBytes(UTF_8));
      assertThat(old == null ? null : new String(old, UTF_8)).isEqualTo(expected.put(key, value));
      map.put(key.getBytes(UTF_8), value.getBytes(UTF_8));
    }

    var found = new HashMap<String, String>();
    map.forEach((key, value) -> found.put(new String(key, UTF_8), new String(value, UTF_8)));
    assertThat(found).isEqualTo(expected);
  }
}

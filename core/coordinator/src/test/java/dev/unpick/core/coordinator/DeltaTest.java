package dev.unpick.core.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DeltaTest {
  @Test
  void anyValueComesBackWhole() {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      var before = new byte[random.nextInt(3000)];
      int alphabet = 1 + random.nextInt(256);
      IntStream.range(0, before.length).forEach(i -> before[i] = (byte) random.nextInt(alphabet));
      var after = new ByteArrayOutputStream();
      for (int piece = random.nextInt(5); piece > 0; piece--) {
        int from = random.nextInt(before.length + 1);
        after.write(before, from, random.nextInt(before.length - from + 1));
        random.ints(random.nextInt(3)).forEach(after::write);
      }

      byte[] delta = Delta.between(before, after.toByteArray());

      assertThat(Delta.apply(before, delta)).isEqualTo(after.toByteArray());
    }
  }

  @Test
  void changesAtBothEndsOfARecordCostLittle() {
    String clocks =
        IntStream.range(0, 10_000)
            .mapToObj(it -> "\"" + it + "\":1893456000000000")
            .collect(joining(","));
    byte[] before = ("{\"phase\":\"plan\"," + clocks + ",\"spent\":0}").getBytes(UTF_8);
    byte[] after = ("{\"phase\":\"starting\"," + clocks + ",\"spent\":25}").getBytes(UTF_8);

    assertThat(Delta.between(before, after).length).isLessThan(2000);
  }
}

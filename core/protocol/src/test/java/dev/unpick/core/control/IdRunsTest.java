package dev.unpick.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class IdRunsTest {
  @Test
  void itIsTheListOfWhatWasIncluded() {
    var random = new Random(1);
    var expected = new TreeSet<Long>();
    IdRuns ids = IdRuns.NONE;
    for (int change = 0; change < 2000; change++) {
      long id = random.nextLong(1, 30);
      boolean included = random.nextBoolean();
      var _ = included ? expected.add(id) : expected.remove(id);

      ids = ids.with(id, included);

      assertThat(List.copyOf(ids)).containsExactlyElementsOf(expected);
      assertThat(IdRuns.CODEC.decode(IdRuns.CODEC.encode(ids)))
          .isEqualTo(ids)
          .isEqualTo(IdRuns.of(List.copyOf(expected)));
    }
  }

  @Test
  void aLongQueueTakesAFewBytes() {
    IdRuns ids = IdRuns.of(LongStream.rangeClosed(1, 40_000).boxed().toList()).with(7, false);

    assertThat(IdRuns.CODEC.encode(ids)).hasSizeLessThan(30);
  }

  @Test
  void itReadsThePlainListOfEarlierReleases() {
    List<Long> ids = List.of(3L, 4L, 5L, 9L);

    assertThat(IdRuns.CODEC.decode(new Encoder().list(ids, Encoder::number).toBytes()))
        .isEqualTo(ids);
  }
}

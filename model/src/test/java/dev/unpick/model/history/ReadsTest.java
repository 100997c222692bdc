package dev.unpick.model.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which recorded scan answers a handler's scan from "p" to "q" that stops at its second key. */
final class ReadsTest {
  private static final Reads.Scan PREFIX =
      new Reads.Scan(0, "p", "p" + Character.MAX_VALUE, List.of("p1"));

  @Test
  void itsOwnRecordComesBeforeThatOfAPrefix() {
    var own = new Reads.Scan(0, "p", "pp0", List.of("p1", "pp"));

    assertThat(scanned(PREFIX, own)).isEqualTo(own.keys());
  }

  @Test
  void aPrefixAsAnOldReleaseEndedItStillServes() {
    assertThat(scanned(PREFIX)).isEqualTo(PREFIX.keys());
  }

  private static @Nullable List<String> scanned(Reads.Scan... scans) {
    return new Reads(List.of(), List.of(), List.of(scans), List.of())
        .scanned(0, "p", "q", 3, keys -> keys.size() < 2 ? "q" : keys.get(1) + "0");
  }
}

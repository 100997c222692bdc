package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.RowRef;
import org.junit.jupiter.api.Test;

final class EmptyStretchesTest {
  private final EmptyStretches empty = new EmptyStretches();

  @Test
  void aScanStartsAtTheRowThatTheLastOneFound() {
    empty.found(0, "q/", "q/7");

    assertThat(empty.skip(0, "q/")).isEqualTo("q/7");
    assertThat(empty.skip(0, "q/3")).isEqualTo("q/7");
    assertThat(empty.skip(0, "q/8")).isEqualTo("q/8");
    assertThat(empty.skip(1, "q/")).isEqualTo("q/");
  }

  @Test
  void aRowThatAppearsEndsTheStretch() {
    empty.found(0, "q/", "q0");

    empty.exists(new RowRef(0, "q/5"));
    empty.exists(new RowRef(0, "q/6"));

    assertThat(empty.skip(0, "q/")).isEqualTo("q/5");
  }

  @Test
  void aStretchThatOtherKeysRowsCouldEnterIsNotKept() {
    empty.found(0, "q", "q/5");

    assertThat(empty.skip(0, "q")).isEqualTo("q");
  }
}

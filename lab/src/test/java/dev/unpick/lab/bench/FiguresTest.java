package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void unservedWritesFailARun_butAreNotCalledWrong() {
    Figures figures = new Figures().error("wrong_cells", 0).error(Figures.UNSERVED, 3);

    assertThat(figures.exitCode()).isOne();
    assertThat(figures.verdict("The repair")).contains("did not serve 3").doesNotContain("WRONG");
    assertThat(figures.error("wrong_cells", 1).verdict("The repair"))
        .isEqualTo("The repair is WRONG.");
  }
}

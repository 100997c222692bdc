package dev.unpick.node.mcp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ToolTest {
  @Test
  void longNamesAreShortened_andStayApart() {
    String longest = "s".repeat(64);

    assertThat(Tool.shortened(longest)).isEqualTo(longest);
    assertThat(Tool.shortened(longest + "a"))
        .hasSize(64)
        .isNotEqualTo(Tool.shortened(longest + "b"));
  }
}

package dev.unpick.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LaterNodesTest {
  @Test
  void anAnswerMayHaveMembersThatThisReleaseDoesNotKnow() {
    var inspector =
        new HttpInspector(
            (_, _, _) ->
                "{\"count\":2,\"remaining\":0,\"repeated\":false,\"repair\":7,\"later\":true}");

    assertThat(inspector.reopen(6, "A mistake").repair()).isEqualTo(7);
  }
}

package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.standin.Received;
import dev.unpick.model.api.Attempt;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreAuditTest {
  @Test
  void aSecondSendCountsUnlessTheFirstWasTakenBack() {
    var voided = new Received(0, Attempt.Verb.VOID, "booking", "v", "van", "", List.of("first"));

    assertThat(RestoreAudit.heldTwice(List.of(send("first"), voided, send("second")))).isEmpty();
    assertThat(RestoreAudit.heldTwice(List.of(send("first"), send("second"), voided)))
        .containsExactly(send("second"));
  }

  private static Received send(String key) {
    return new Received(0, Attempt.Verb.SEND, "booking", key, "van", "{}", List.of());
  }
}

package dev.unpick.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  void aBrokenDemandPasses() {
    assertThatCode(() -> KnownBug.stillBreaks(() -> assertThat("wrong").isEqualTo("right")))
        .doesNotThrowAnyException();
  }

  @Test
  void aDemandThatIsMetFails() {
    assertThatThrownBy(() -> KnownBug.stillBreaks(() -> {})).hasMessageContaining("did not show");
  }

  @Test
  void anotherFailureIsNotTakenForTheBug() {
    assertThatThrownBy(
            () ->
                KnownBug.stillBreaks(
                    () -> {
                      throw new IOException("No such file");
                    }))
        .hasCauseInstanceOf(IOException.class);
  }
}

package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegisterTest {
  private final Register register = new Register();

  @Test
  void aReadBesideAWriteMaySeeEitherValue() {
    long first = register.beginRead();
    long second = register.beginRead();
    long value = register.beginWrite();

    assertThat(register.endRead(first, value)).isTrue();
    assertThat(register.endRead(second, value - 1)).isTrue();
  }

  @Test
  void aReadMayNotMissAnAcknowledgedWrite() {
    register.acknowledge(register.beginWrite());

    assertThat(register.endRead(register.beginRead(), 0)).isFalse();
  }

  @Test
  void aReadMayNotMissWhatAnEarlierReadSaw() {
    long unacknowledged = register.beginWrite();
    assertThat(register.endRead(register.beginRead(), unacknowledged)).isTrue();

    assertThat(register.endRead(register.beginRead(), 0)).isFalse();
  }

  @Test
  void aReadMayNotSeeAWriteThatHasNotBegun() {
    assertThat(register.endRead(register.beginRead(), 1)).isFalse();
  }
}

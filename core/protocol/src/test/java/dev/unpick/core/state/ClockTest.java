package dev.unpick.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.MemoryStore;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ClockTest {
  @Test
  void aLostActionIsPastWhatItsSurvivorVouchesFor_thoughTheTimeSteppedBack() {
    var store = new MemoryStore();
    var staging = new Staging(store, 1, 16);
    var clock = new Clock(staging);
    clock.advance(1_000_000);
    clock.secure(1_000_900);
    store.apply(Objects.requireNonNull(staging.seal()));

    long lost = clock.tick(1_000_500);

    assertThat(new Clock(new Staging(store, 2, 16)).beforeLease()).isLessThan(lost);
  }
}

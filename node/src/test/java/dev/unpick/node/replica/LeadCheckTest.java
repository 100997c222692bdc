package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LeadCheckTest {
  @Test
  void aNodeThatWakesFromAPauseAsksAMajorityAgain() {
    var isFollowed = new AtomicBoolean(true);
    var nanos = new AtomicLong();
    var leads =
        new LeadCheck(() -> CompletableFuture.completedFuture(isFollowed.get()), nanos::get);
    assertThat(leads.getAsBoolean()).isTrue();

    isFollowed.set(false);
    nanos.addAndGet(2_000_000_000);

    assertThat(leads.getAsBoolean()).isFalse();
  }
}

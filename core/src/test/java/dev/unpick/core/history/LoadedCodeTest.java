package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.store.MemoryStore;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class LoadedCodeTest {
  private static final long SECOND = 1_000_000;

  private final MemoryStore store = new MemoryStore();
  private long term;

  private Staging elect() {
    return new Staging(store, ++term, 16);
  }

  private Position act(Staging staging, Clock clock) {
    var position = Position.live(clock.tick(term * SECOND), 1);
    clock.secure(term * SECOND);
    assertThat(store.apply(Objects.requireNonNull(staging.seal()))).isTrue();
    return position;
  }

  private Position actUnder(long fingerprint) {
    Staging staging = elect();
    var clock = new Clock(staging);
    var _ = new LoadedCode(staging, clock, fingerprint);
    return act(staging, clock);
  }

  private LoadedCode load(long fingerprint) {
    Staging staging = elect();
    return new LoadedCode(staging, new Clock(staging), fingerprint);
  }

  @Test
  void leadersWithTheSameCodeCheckNothing() {
    Position first = actUnder(7);
    actUnder(7);
    load(8); // It commits nothing.

    assertThat(load(7).ran(first)).isTrue();
  }

  @Test
  void leadersThatAlternateTrustOnlyTheLastStretch() {
    actUnder(7);
    Position other = actUnder(8);
    Position latest = actUnder(7);

    assertThat(load(7).ran(other)).isFalse();
    assertThat(load(7).ran(latest)).isTrue();
    assertThat(load(8).ran(latest)).isFalse();
  }

  @Test
  void aLeaderOfAnEarlierReleaseMayHaveHadAnyCode() {
    actUnder(7);
    Staging earlier = elect();
    Position unknown = act(earlier, new Clock(earlier));
    actUnder(7);

    assertThat(load(7).ran(unknown)).isFalse();
  }
}

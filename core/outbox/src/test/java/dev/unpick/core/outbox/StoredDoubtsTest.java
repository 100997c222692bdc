package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.SMS;
import static dev.unpick.core.outbox.Rig.effect;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A lost repair has rebooked an effect, and release 0.6.0 was asking about that: about the void,
 * about each step after a second repair, or for the key once the loss was closed.
 */
class StoredDoubtsTest {
  @ParameterizedTest
  @ValueSource(strings = {"asked", "detour", "closed"})
  void theRebookingIsVoidedUnderItsKey(String stored) throws IOException {
    var rig = new Rig();
    EffectId id = rig.delivered(effect(SMS, "ann", "9"));
    rig.resume();
    rig.repair(id, effect(SMS, "ann", "5"));
    rig.soon();
    replace(rig, id, stored);
    rig.repair++;
    rig.repair(id, null);
    String key = id.key("lost", 2);

    assertThat(rig.soon()).isEmpty();
    if (rig.parked().getFirst().cause() == Cause.OUTCOME_UNKNOWN) {
      rig.resolve(Resolution.HAPPENED, rig.parked().getFirst());
      assertThat(rig.soon()).isEmpty();
    }
    String held = Rig.holdings(Map.of(key, effect(SMS, "ann", "5")), null);
    rig.resolve(Resolution.HOLDS, rig.parked().getFirst(), held);

    Attempt voiding = rig.next();
    assertThat(voiding.amends()).containsExactly(key);
    rig.answer(voiding, Outcome.done(""));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).isEmpty();
  }

  private void replace(Rig rig, EffectId id, String stored) throws IOException {
    var entries = new Properties();
    try (var in = getClass().getResourceAsStream("entries-of-0.6.0.properties")) {
      entries.load(in);
    }
    var staging = new Staging(rig.store, Staging.termOf(rig.store.lastBatch()), 4);
    byte[] bytes = Base64.getDecoder().decode(entries.getProperty(stored));
    staging.put(OutboxStore.ENTRIES, OutboxStore.key(id), bytes);
    assertThat(rig.store.apply(Objects.requireNonNull(staging.seal()))).isTrue();
    rig.restart();
  }
}

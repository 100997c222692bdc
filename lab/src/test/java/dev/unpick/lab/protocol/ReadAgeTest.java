package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Status;
import dev.unpick.testkit.Network;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A notice finds a read however late its action ran, and does not pass the reads after it. */
final class ReadAgeTest extends ThreeDepots {
  @BeforeEach
  void theNorthGoesBad() {
    unpick.settleAfterEachWrite(false);
    bot.set(north.value, "a", 9L);
  }

  @Test
  void laterLookUpsAreNotLoaded() {
    int later = 400;
    ann.call(south.fetch, via(north));
    ann.set(north.value, "a", 2L);
    for (int i = 0; i < later; i++) {
      ann.call(south.fetch, via(north));
    }
    group(south).restart();
    pass(100);
    long before = group(south).storeReads();

    unpick.revoke("bot");

    assertThat(unpick.revised()).hasSize(2);
    assertThat(group(south).storeReads() - before).isLessThan(later / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 50, 130, 1000})
  void aLookUpWhoseAnswerWasDelayedIsFound(int millis) {
    // The first look-up of a field is made twice.
    ann.call(south.fetch, new Depot.Via("b", north.name));
    Network.Hold answer = cut(group(north), group(south));
    group(south).submit(invocation(south.fetch, via(north)), _ -> {});
    pass(5);
    ann.set(north.value, "a", 2L);
    pass(millis);
    answer.release();
    pass(50);
    assertThat(unpick.get(south.copy, "a")).isEqualTo(9);

    unpick.revoke("bot");

    assertThat(unpick.get(south.copy, "a")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 63, 65, 3600})
  void aReceiptThatWasCitedLateIsFound(int seconds) {
    Receipt receipt = ann.readRow(north.bin, "a", "value").receipt();
    ann.set(north.value, "a", 2L);
    unpick.advance(Duration.ofSeconds(seconds));
    Reply.Done edit = ann.cite(receipt).set(south.value, "a", 9L);

    unpick.revoke("bot");

    assertThat(unpick.status(edit.action())).contains(Status.AWAITING_DECISION);
  }
}

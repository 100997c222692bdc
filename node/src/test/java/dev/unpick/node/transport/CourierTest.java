package dev.unpick.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.Detours;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.LinkConfig;
import dev.unpick.replication.link.Links;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CourierTest {
  private static final int GROUPS = 10;
  private static final int MESSAGES = 5000;

  private final Map<String, Address> addresses =
      Map.of(
          "a",
          new Address("127.0.0.1", Ports.reserve()),
          "b",
          new Address("127.0.0.1", Ports.reserve()));

  @Test
  void aNodeThatDoesNotAnswerIsAskedForOneReceiptForEachGroup() throws Exception {
    var arrived = new CountDownLatch(MESSAGES);
    var receipts = new AtomicInteger();
    try (Links sender = open("a");
        Links receiver = open("b")) {
      receiver.serve(
          Lane.MESSAGES,
          (_, frame, _) -> {
            receipts.addAndGet(frame[0] == Courier.WITH_RECEIPT ? 1 : 0);
            arrived.countDown();
          });
      var courier =
          new Courier(new Detours(sender), new Leaders("a", _ -> List.of("b"), _ -> null, _ -> {}));

      // On the event loop, so that no receipt times out meanwhile.
      sender.schedule(
          0,
          () ->
              IntStream.range(0, MESSAGES)
                  .forEach(number -> courier.send(number % GROUPS, new byte[1])));
      arrived.await();
    }
    assertThat(receipts).hasValue(GROUPS);
  }

  @Test
  void searchesThatFindNoLeaderBecomeRarer_untilOneDoes() {
    var nanos = new AtomicLong();
    var searches = new Searches(nanos::get);
    int made = 0;
    while (nanos.addAndGet(1_000_000) < 10 * Searches.MAX_PAUSE_NANOS) {
      if (searches.begin(1)) {
        searches.end(1, false);
        made++;
      }
    }
    assertThat(made).isBetween(10, 15);

    searches.end(1, true);
    assertThat(searches.begin(1)).isTrue();
  }

  private Links open(String name) throws IOException {
    return Links.open(
        new LinkConfig(name, addresses.get(name), addresses, "secret", null),
        InstantSource.system());
  }
}

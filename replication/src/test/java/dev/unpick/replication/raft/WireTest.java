package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.unpick.replication.Position;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.LinkConfig;
import dev.unpick.replication.link.LinkException;
import dev.unpick.replication.link.Links;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WireTest {
  @Test
  void aLargeEntryIsSentWithoutACopy() throws IOException {
    var entry = new byte[16 << 20];
    new SplittableRandom(1).nextBytes(entry);
    var append =
        new Message.InLineage(
            7, new Message.Append(3, new Position(2, 5), 4, false, List.of(entry)));
    var address = new Address("127.0.0.1", Ports.reserve());
    var config = new LinkConfig("a", address, Map.of("a", address), "secret", null);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var echo = new Echo(new CompletableFuture<>());
    try (Links links = Links.open(config, InstantSource.system())) {
      links.serve(Lane.RAFT, (_, request, respond) -> respond.accept(request));

      long before = threads.getCurrentThreadAllocatedBytes();
      links.request("a", Lane.RAFT, Wire.inParts("group", append), Duration.ofMinutes(1), echo);
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(entry.length / 2);

      var arrived = (Message.Append) Wire.decode(echo.body.join()).message().unsealed();
      assertThat(arrived.records()).containsExactly(entry);
    }
  }

  private record Echo(CompletableFuture<byte[]> body) implements Links.Reply {
    @Override
    public void received(byte[] response) {
      body.complete(response);
    }

    @Override
    public void failed(LinkException failure) {
      body.completeExceptionally(failure);
    }
  }
}

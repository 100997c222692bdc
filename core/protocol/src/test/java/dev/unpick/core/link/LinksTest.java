package dev.unpick.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Output;
import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class LinksTest {
  private final Links<Long> links =
      new Links<>(
          new Staging(new MemoryStore(), 1, 4), Spaces.PACKETS, 0, new Outputs(1), Codec.NUMBER);

  private List<Long> arrive(long... numbers) {
    for (long number : numbers) {
      links.receive(2, new Frame.Packet(0, number, Codec.NUMBER.encode(number)));
    }
    var taken = new ArrayList<Long>();
    while (links.hasArrivals()) {
      links.take((message, _) -> taken.add(message));
    }
    return taken;
  }

  @Test
  void packetsThatOvertakeAnotherAreTakenOnceAndInOrder_withoutAResend() {
    assertThat(arrive(3, 2, 3, 5)).isEmpty();
    assertThat(arrive(1)).containsExactly(1L, 2L, 3L);
    assertThat(arrive(2, 4, 1)).containsExactly(4L, 5L);
  }

  @Test
  void backlogsForManyPeersLeaveWithinTheLeadersMemory_andEachPeerGetsSome() {
    int memory = 8 << 20;
    int peers = 24;
    var post = new Outputs(1);
    var large =
        new Links<>(
            new Staging(new MemoryStore(), 1, 4, () -> memory),
            Spaces.PACKETS,
            0,
            post,
            Codec.BYTES);
    for (int call = 0; call < peers * 100; call++) {
      large.send(2 + call % peers, new byte[10_000]);
    }

    large.flush(0);
    post.stamp(_ -> new Envelope.Stamps(Stamp.NONE, 0, List.of(), Stamp.NONE, Stamp.NONE));

    List<Output.Send> sent =
        post.drain(null).outputs().stream().map(Output.Send.class::cast).toList();
    assertThat(sent.stream().mapToInt(it -> it.message().length).sum()).isLessThan(memory / 4);
    assertThat(sent.stream().map(Output.Send::group).distinct()).hasSize(peers);
  }

  /** Of 48 peers, each of which is owed ten calls of 250 KB, only the last answers. */
  @Test
  void largePacketsTakeTurnsWithinThatMemory_andSilentPeersKeepNoOtherWaiting() {
    int memory = 8 << 20;
    int peers = 48;
    int last = 1 + peers;
    var post = new Outputs(1);
    var large =
        new Links<>(
            new Staging(new MemoryStore(), 1, 4, () -> memory),
            Spaces.PACKETS,
            0,
            post,
            Codec.BYTES);
    for (int call = 0; call < peers * 10; call++) {
      large.send(2 + call % peers, new byte[250_000]);
    }
    var lateSends = new TreeMap<Integer, Integer>();

    for (long now = 0; now < 30_000_000; now += 10_000) {
      large.flush(now);
      post.stamp(_ -> new Envelope.Stamps(Stamp.NONE, 0, List.of(), Stamp.NONE, Stamp.NONE));
      long bytes = 0;
      for (Output output : post.drain(null).outputs()) {
        var sent = (Output.Send) output;
        bytes += sent.message().length;
        if (sent.group() == last) {
          large.acknowledged(last, large.acknowledgedBy(last) + 1, now);
        } else if (now >= 20_000_000) {
          lateSends.merge(sent.group(), 1, Integer::sum);
        }
      }
      assertThat(bytes).isLessThan(memory / 4);
    }

    assertThat(large.backlogTo(last)).isZero();
    assertThat(lateSends).hasSize(peers - 1);
    assertThat(lateSends.values()).allMatch(count -> count >= 3 && count <= 5);
    assertThat(large.unansweredFor(20_000_000, 30_000_000)).hasSize(peers - 1);
  }

  @Test
  void aReplacedLeaderLeavesAPacketThatItsSuccessorHasTaken() {
    links.send(1, 7L);
    links.flush(0);
    links.acknowledged(1, 1, 0);

    links.loopBack(1, 0);

    assertThat(links.hasArrivals()).isFalse();
  }
}

package dev.unpick.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Output;
import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Gossip;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.MemoryStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** New leaders on four nodes, with no coordinator. None is on its group's first node. */
class RosterTest {
  private static final int PARTITIONS = 2000;
  private static final int WITNESS = 1234;
  private static final List<String> NODES = List.of("a", "b", "c", "d");

  private final Map<String, Roster> rosters = new HashMap<>();
  private final Map<Integer, Leader> leaders = new TreeMap<>();
  private long micros = 1;
  private int messages;

  @Test
  void leadersThatAllKnowTheSameTakeAFewMessagesBetweenThem_andDoNotWaitTheirTimeOut() {
    start(NODES);

    runUntilAllServe();

    assertThat(micros).isLessThan(Gossip.PATIENCE_MICROS / 2);
    assertThat(messages).isLessThan(3 * NODES.size() * NODES.size());
  }

  @Test
  void whatOnePartitionKnowsReachesEachLeaderBeforeItServes_forOneQuestionEach() {
    start(List.of("a", "b", "c"));
    revokeAtWitness();

    runUntilAllServe();

    assertThat(micros).as("the absent have had their time").isGreaterThan(Gossip.PATIENCE_MICROS);
    assertThat(messages).isLessThan(2 * PARTITIONS);
  }

  @Test
  void aLaterRevocationSpreadsToo() {
    start(NODES);
    runUntilAllServe();
    revokeAtWitness();

    IntStream.range(0, 100).forEach(_ -> step());

    assertThat(leaders.values()).allMatch(leader -> leader.log.current().isBlocked("agent"));
  }

  private void revokeAtWitness() {
    leaders.get(WITNESS).log.append(List.of(new PrincipalState("agent", 1, 1, List.of())));
    leaders.get(WITNESS).gossip.advertise();
  }

  private void start(List<String> nodes) {
    for (String node : nodes) {
      var known =
          new Leaders(
              node,
              group -> group <= PARTITIONS ? List.of("gone", nodeOf(group)) : List.of(),
              group -> nodeOf(group).equals(node) ? leaders.get(group) : null,
              _ -> {});
      rosters.put(node, new Roster(node, known, this::ask, () -> 1000 * micros));
    }
    IntStream.rangeClosed(1, PARTITIONS)
        .filter(group -> nodes.contains(nodeOf(group)))
        .forEach(group -> leaders.put(group, new Leader(group)));
  }

  private CompletableFuture<byte[]> ask(String node) {
    messages++;
    return rosters.containsKey(node)
        ? CompletableFuture.completedFuture(rosters.get(node).answer())
        : CompletableFuture.failedFuture(new IOException("down"));
  }

  private void runUntilAllServe() {
    List<Leader> serving = List.of();
    while (serving.size() < leaders.size()) {
      step();
      serving = leaders.values().stream().filter(it -> it.gossip.isInformed(micros)).toList();
      assertThat(serving).allMatch(it -> it.log.version() == leaders.get(WITNESS).log.version());
    }
  }

  private void step() {
    micros += 10_000;
    for (Leader leader : leaders.values()) {
      leader.gossip.tick(micros);
      leader.post.stamp(_ -> new Envelope.Stamps(Stamp.NONE, 0, List.of(), Stamp.NONE, Stamp.NONE));
      for (Output output : leader.post.drain(null).outputs()) {
        var send = (Output.Send) output;
        messages++;
        leaders.get(send.group()).deliver(send.message());
      }
    }
  }

  private static String nodeOf(int group) {
    return NODES.get(group % NODES.size());
  }

  private final class Leader implements LocalReplica {
    final RevocationLog log = new RevocationLog(new Staging(new MemoryStore(), 1, 16));
    final Outputs post;
    final Gossip gossip;
    final String node;

    Leader(int group) {
      node = nodeOf(group);
      post = new Outputs(group);
      gossip = new Gossip(log, post, group, PARTITIONS);
      gossip.use(rosters.get(node).join(group));
    }

    @Override
    public CompletableFuture<List<Reply>> submit(List<? extends Command> commands, ReplySink each) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean deliver(byte[] message) {
      Envelope envelope = Envelope.CODEC.decode(message);
      envelope
          .frames()
          .forEach(frame -> gossip.receive(envelope.from(), (Frame.Gossip) frame, micros));
      return true;
    }

    @Override
    public String leader() {
      return node;
    }
  }
}

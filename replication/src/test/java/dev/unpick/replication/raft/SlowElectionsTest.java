package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Elections on disks that have much else to do. */
class SlowElectionsTest extends SimulatedGroup {
  /** Longer than a vote lasts, and shorter than a leader waits for its followers. */
  private static final int SYNC_MILLIS = 2400;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anElectionEndsThoughEachSyncOutlastsAVote(long seed) throws IOException {
    found(seed, seed % 3 == 0 ? "abcde" : "abc");
    network.runFor(1000);
    Replica old = leader();
    long term = old.term;
    network.leastDiskMillis = SYNC_MILLIS;

    cluster.kill(old.name);

    cluster.runUntil("another leads", () -> !cluster.leaders().isEmpty());
    // Five can split the first vote, since none knows yet how slow the disks have become.
    assertThat(leader().term - term).isLessThanOrEqualTo(placed.size() == 3 ? 1 : 3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void itTakesNoSyncOfAReplicasOwnWhileOthersHaveEveryTurn(long seed) throws IOException {
    found(seed);
    network.sharesSyncs = true;
    network.runFor(5000);
    Replica old = leader();
    List<String> others = placed.stream().filter(name -> !name.equals(old.name)).toList();
    for (String name : others) {
      for (int turn = 0; turn < Chores.AT_ONCE; turn++) {
        assertThat(network.chores.get(name).ask(new Thread())).isTrue();
      }
    }
    List<String> before = ownFilesOf(others);

    cluster.kill(old.name);
    write(1);

    assertThat(ownFilesOf(others)).isEqualTo(before);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aCandidateThatGetsNeitherYesNorNoMakesWayForAnother(long seed) throws IOException {
    found(seed);
    network.runFor(1000);
    var candidates = new ArrayList<String>();
    network.turnsAway =
        (sender, request) ->
            request instanceof Message.AskVote ask
                && !ask.trial()
                && candidates.add(sender)
                && sender.equals(candidates.getFirst());

    cluster.kill(leader().name);

    cluster.runUntil("another leads", () -> !cluster.leaders().isEmpty());
    assertThat(leader().name).isNotEqualTo(candidates.getFirst());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aPeerThatIsBehindIsAskedForOnePreVoteAtATime(long seed) throws IOException {
    found(seed);
    network.runFor(1000);
    network.turnsAway = (_, request) -> request instanceof Message.AskVote;
    network.sent.clear();

    cluster.kill(leader().name);
    network.runFor(RaftGroup.VOTE_LIFETIME_MILLIS);

    assertThat(network.sent.get(Message.AskVote.class)).as("two ask two each").isEqualTo(4);
  }

  private List<String> ownFilesOf(List<String> nodes) throws IOException {
    var contents = new ArrayList<String>();
    for (String node : nodes) {
      for (String name : List.of("vote", "reigns", "written")) {
        Path file = cluster.folder(node).resolve(name);
        contents.add(HexFormat.of().formatHex(Files.readAllBytes(file)));
      }
    }
    return contents;
  }
}

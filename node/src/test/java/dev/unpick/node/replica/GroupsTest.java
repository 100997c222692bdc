package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;
import static dev.unpick.node.replica.CounterCluster.await;
import static dev.unpick.node.replica.CounterMachine.command;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.ReplySink;
import dev.unpick.storage.DiskStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupsTest {
  @TempDir Path root;

  @Test
  void anyNodeServesAnyGroupInOrder() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE, List.of("c"))).startAll()) {
      long next = 1;
      for (String name : List.of("a", "b", "c", "out")) {
        Map<Integer, Reply> singly = new ConcurrentHashMap<>();
        List<Reply> replies =
            cluster.node(name).execute(0, nCopies(3, command("add", "x")), singly::put).join();
        assertThat(replies.stream().map(CounterMachine::countOf))
            .containsExactly(next, next + 1, next + 2);
        assertThat(singly.values()).containsExactlyElementsOf(replies);
        next += 3;
      }
      assertThat(cluster.add(1)).isEqualTo(1);
      assertThat(problemOf(cluster.run(7, "add", "x"))).isEqualTo(Problem.NOT_FOUND);
    }
  }

  @Test
  void messagesAndAttemptsReachOtherGroups() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("d"), THREE)).startAll()) {
      cluster.leader(1);
      cluster.run(0, "tell", "1");
      await("the message arrives", () -> cluster.read(1) == 1);

      cluster.run(0, "dispatch", "1");
      await("the attempt is reported", () -> cluster.read(0) == 1);
      assertThat(cluster.read(1)).isEqualTo(2);

      cluster.kill(cluster.leader(1));
      await(
          "a resent message finds the new leader",
          () -> {
            cluster.run(0, "tell", "1");
            return cluster.read(1) > 2;
          });
    }
  }

  @Test
  void noAcknowledgedWriteIsLostOrRepeatedWhileLeadersDie() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      var stop = new AtomicBoolean();
      var highest = new AtomicLong();
      List<CompletableFuture<List<Long>>> writers = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        writers.add(
            CompletableFuture.supplyAsync(
                () -> write(cluster, stop, highest), Thread::startVirtualThread));
      }
      for (int round = 0; round < 4; round++) {
        long target = highest.get() + 200;
        await("writes go on", () -> highest.get() > target);
        String leader = cluster.leader(0);
        cluster.kill(leader);
        cluster.start(leader);
      }
      stop.set(true);

      List<Long> counts = writers.stream().flatMap(writer -> writer.join().stream()).toList();
      assertThat(counts.stream().filter(count -> count > 0)).doesNotHaveDuplicates();
      assertThat(cluster.read(0)).isBetween(highest.get(), (long) counts.size());
    }
  }

  @Test
  void aLeaderCutOffFromItsGroupAnswersNoRead() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      String leader = cluster.leader(0);
      assertThat(cluster.add(0)).isEqualTo(1);
      THREE.stream().filter(name -> !name.equals(leader)).forEach(cluster::kill);
      assertThat(problemOf(cluster.run(0, "read", ""))).isEqualTo(Problem.UNAVAILABLE);
    }
  }

  @Test
  void aMachineThatThrowsIsReplacedAndItsUncommittedWorkDropped() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a"))).startAll()) {
      assertThat(cluster.add(0)).isEqualTo(1);
      List<Reply> replies =
          cluster.node("a").execute(0, List.of(command("add", "x"), command("throw", ""))).join();

      assertThat(replies).extracting(GroupsTest::problemOf).containsOnly(Problem.UNAVAILABLE);
      assertThat(cluster.add(0)).isEqualTo(2);
      assertThat(cluster.status("a").problem()).contains("A planted failure");
    }
  }

  @Test
  void aFullQueueRefusesAtOnceAndLosesNothingThatItTook() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a"))).startAll()) {
      cluster.leader(0);
      var holding = new CompletableFuture<Boolean>();
      var released = new CompletableFuture<Boolean>();
      cluster.onHold =
          () -> {
            holding.complete(true);
            released.join();
          };
      Groups node = cluster.node("a");
      var _ = node.execute(0, List.of(command("hold", "")));
      holding.join();

      var taken = node.execute(0, nCopies(FairQueue.MAX_COMMANDS, command("add", "x")));
      assertThat(problemOf(cluster.run(0, "add", "x"))).isEqualTo(Problem.OVERLOADED);
      released.complete(true);
      assertThat(taken.join().stream().map(CounterMachine::countOf).toList())
          .isEqualTo(LongStream.rangeClosed(1, FairQueue.MAX_COMMANDS).boxed().toList());
    }
  }

  @Test
  void aPlannedStopCostsOneTermAndLeavesItsStoreReadable() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      String leader = cluster.leader(0);
      long term = cluster.status(leader).term();
      assertThat(cluster.add(0)).isEqualTo(1);
      cluster.stop(leader);

      assertThat(cluster.status(cluster.leader(0)).term()).isEqualTo(term + 1);
      assertThat(cluster.add(0)).isEqualTo(2);
      try (var store = DiskStore.openReadOnly(GroupsConfig.storeFolder(cluster.data(leader), 0))) {
        assertThat(CounterMachine.countIn(store)).isEqualTo(1);
      }
    }
  }

  @Test
  void aHandoverTellsAWaitingWriteThatItDidNothing() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      await("a leads", () -> cluster.leader(0).equals("a"));
      var isWaiting = new CompletableFuture<Void>();
      cluster.onHold = () -> isWaiting.complete(null);
      var replies = cluster.node("a").execute(0, List.of(command("wait", "")), ReplySink.NONE);
      isWaiting.join();

      cluster.stop("a");

      assertThat(replies.join())
          .containsExactly(Reply.refuse(Problem.UNAVAILABLE, "It waited").havingDoneNothing());
    }
  }

  @Test
  void leadershipReturnsToThePreferredNode() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      cluster.kill("a");
      assertThat(cluster.add(0)).isEqualTo(1);
      cluster.start("a");
      await("a leads again", () -> cluster.leader(0).equals("a"));
      assertThat(cluster.add(0)).isEqualTo(2);
    }
  }

  private static List<Long> write(CounterCluster cluster, AtomicBoolean stop, AtomicLong highest) {
    List<Long> counts = new ArrayList<>();
    while (!stop.get()) {
      long before = highest.get();
      long count = CounterMachine.countOf(cluster.run(0, "add", "x".repeat(2000)));
      assertThat(count == -1 || count > before)
          .as("%d after %d was acknowledged", count, before)
          .isTrue();
      highest.accumulateAndGet(count, Math::max);
      counts.add(count);
    }
    return counts;
  }

  private static Problem problemOf(Reply reply) {
    return ((Reply.Refused) reply).problem();
  }

  @Test
  void aNodeThatLacksADeploymentLeadsNothing() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE)).startAll()) {
      await("a leads", () -> cluster.leader(0).equals("a"));

      cluster.behind = "a";

      await("another leads", () -> !cluster.leader(0).equals("a"));
      cluster.kill(cluster.leader(0));
      assertThat(cluster.add(0)).isOne();
      assertThat(cluster.leader(0)).isNotEqualTo("a");
    }
  }
}

package dev.unpick.client;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.wire.HttpClients;
import dev.unpick.client.wire.Topology;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The service "both" is on two nodes, of which the first leads, and "lone" is on the second. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailoverTest {
  private final FakeNode first = new FakeNode();
  private final FakeNode second = new FakeNode();
  private final UnpickClient client;

  FailoverTest() throws IOException {
    var both = List.of(first.url(), second.url());
    first.topology =
        new Topology(
            Map.of(
                "both",
                new Topology.Service(1, 1, Map.of()),
                "lone",
                new Topology.Service(2, 1, Map.of())),
            List.of(both, both, List.of(second.url())));
    second.topology = first.topology;
    second.standing = Topology.Standing.FOLLOWER;
    client = UnpickClient.connect(both, "token");
  }

  @AfterEach
  void stop() {
    client.close();
    first.close();
    second.close();
  }

  private CompletableFuture<Saved> write(String service, String key) {
    return client.write("token", Request.delete(service, "table", key));
  }

  private void writeUntilStreaming() {
    while (first.streamed.get() == 0) {
      await(write("both", "warm"));
    }
    first.received.clear();
  }

  @Test
  void twoThreadsShareThePartitions() {
    Set<Thread> used = ConcurrentHashMap.newKeySet();
    Set<String> refused = ConcurrentHashMap.newKeySet();
    first.answer =
        _ -> refused.add("first") ? FakeNode.refusal(Problem.OVERLOADED) : FakeNode.SAVED;
    second.answer =
        _ -> refused.add("second") ? FakeNode.refusal(Problem.OVERLOADED) : FakeNode.SAVED;
    try (UnpickClient two =
        UnpickClient.builder(List.of(first.url()), "token")
            .threads(2)
            .onRetry((_, _) -> used.add(Thread.currentThread()))
            .connect()) {
      await(two.write("token", Request.delete("both", "table", "a")));
      await(two.write("token", Request.delete("lone", "table", "a")));
    }

    assertThat(used).hasSize(2);
  }

  @Test
  void hundredsOfPartitionsShareTheirNodesStreamsAndProbes() {
    int partitions = 600;
    var both = List.of(first.url(), second.url());
    first.topology =
        new Topology(
            Map.of("wide", new Topology.Service(1, partitions, Map.of())),
            Collections.nCopies(1 + partitions, both));
    second.topology = first.topology;
    try (UnpickClient wide = UnpickClient.builder(both, "token").threads(1).connect()) {
      Runnable writeEverywhere =
          () ->
              IntStream.range(0, 3 * partitions)
                  .mapToObj(
                      key -> wide.write("token", Request.delete("wide", "table", "key-" + key)))
                  .gather(Gatherers.windowFixed(40))
                  .forEach(some -> some.forEach(UnpickClient::await));
      while (first.streamed.get() < 3 * partitions) {
        writeEverywhere.run();
      }
      assertThat(first.streams).hasValueLessThan(Departures.MAX_STREAMS);

      first.frozen = true;
      first.probes.set(0);
      second.standing = Topology.Standing.LEADER;
      IntStream.range(0, 3 * partitions)
          .mapToObj(key -> wide.write("token", Request.delete("wide", "table", "key-" + key)))
          .toList()
          .forEach(UnpickClient::await);

      assertThat(first.probes).hasValueLessThan(partitions / 2);
    }
  }

  @Test
  void aBrokenStreamLeavesItsWritesInDoubt() {
    writeUntilStreaming();
    var attempts = new AtomicInteger();
    first.answer =
        _ ->
            attempts.getAndIncrement() == 0
                ? FakeNode.HANG_UP
                : FakeNode.refusal(Problem.FORBIDDEN);

    assertThatThrownBy(() -> await(write("both", "a"))).hasMessageContaining("may have been saved");
  }

  @Test
  void aStuckStreamIsLeftForOtherConnections() {
    writeUntilStreaming();
    first.stuckStreams.set(1);

    var writes = new ArrayList<CompletableFuture<Saved>>();
    while (writes.stream().noneMatch(CompletableFuture::isDone)) {
      writes.add(write("both", "a"));
      LockSupport.parkNanos(10_000_000);
    }

    assertThat(writes.getFirst()).isNotDone();
  }

  @Test
  void aProxyThatHoldsStreamsBackGetsOnlyBatches() {
    first.holdsStreams = true;
    while (first.streams.get() == 0) {
      await(write("both", "warm"));
    }

    IntStream.range(0, 5).forEach(key -> await(write("both", "k" + key)));
  }

  @Test
  void aStreamFollowsTheLeaderThatItsResultsPointTo() {
    writeUntilStreaming();
    first.standing = Topology.Standing.FOLLOWER;
    second.standing = Topology.Standing.LEADER;
    first.answer = _ -> "\"forwarded\":true," + FakeNode.SAVED;

    while (second.received.isEmpty()) {
      await(write("both", "a"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAFrozenLeaderForItsSuccessorUnderTheSameKey(boolean streaming)
      throws InterruptedException {
    if (streaming) {
      writeUntilStreaming();
    }
    first.frozen = true;
    CompletableFuture<Saved> write = write("both", "a");
    var original = first.received.take();
    second.standing = Topology.Standing.LEADER;

    await(write);

    assertThat(second.received).containsExactly(original);
    assertThat(original.path("idempotencyKey").asText()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, STALE_RECEIPT", "true, STALE_RECEIPT", "false, UNAVAILABLE"})
  void aRefusalFromANewLeaderWaitsForWhatTheFirstAttemptIsTold(boolean streaming, Problem told) {
    CompletableFuture<Saved> write = overtakeWithARefusal(streaming, FakeNode.refusal(told));

    assertThatThrownBy(() -> await(write))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(told));
  }

  @Test
  void aFirstAttemptThatWasSavedOutweighsThatRefusal() {
    assertThat(await(overtakeWithARefusal(false, FakeNode.SAVED)).action()).hasToString("1-1");
  }

  @Test
  void aFirstAttemptThatIsNeverAnsweredLeavesThatRefusalInDoubt() {
    assertThatThrownBy(() -> await(overtakeWithARefusal(false, FakeNode.SILENCE)))
        .hasMessageContaining("may have been saved");
  }

  /** The first node answers a write only once the second, which leads by then, has had it too. */
  private CompletableFuture<Saved> overtakeWithARefusal(boolean streaming, String firstAnswer) {
    if (streaming) {
      writeUntilStreaming();
    }
    var repeated = new CompletableFuture<Void>();
    first.answer =
        _ -> {
          first.standing = Topology.Standing.FOLLOWER;
          second.standing = Topology.Standing.LEADER;
          repeated.join();
          return firstAnswer;
        };
    second.answer =
        _ -> {
          repeated.complete(null);
          return FakeNode.refusal(Problem.STALE_RECEIPT);
        };
    return write("both", "a");
  }

  @Test
  void anAttemptThatDidNothingLeavesNoDoubt() {
    var attempts = new AtomicInteger();
    first.answer =
        _ ->
            attempts.getAndIncrement() == 0
                ? FakeNode.refusal(Reply.refuse(Problem.UNAVAILABLE, "Later").havingDoneNothing())
                : FakeNode.refusal(Problem.STALE_RECEIPT);

    assertThatThrownBy(() -> await(write("both", "a")))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.STALE_RECEIPT));
  }

  @Test
  void leavesAFrozenNodeForOtherCallsToo() {
    first.frozen = true;

    assertThat(await(client.call("token", "GET", "/any", null, Topology.Probe.class)).standing())
        .isEqualTo(second.standing);
  }

  @Test
  void goesThroughAFollowerWhenItCannotReachTheLeader() {
    first.close();

    await(write("both", "a"));

    assertThat(second.received).hasSize(1);
  }

  @Test
  void afterAnOutageTheLeaderGetsTimeToAnswerBeforeAFollowerIsUsed() throws InterruptedException {
    first.close();
    second.standing = Topology.Standing.NONE;
    CompletableFuture<Saved> write = write("both", "a");
    Thread.sleep(1200);

    long returned = System.nanoTime();
    second.standing = Topology.Standing.FOLLOWER;
    await(write);

    assertThat(Duration.ofNanos(System.nanoTime() - returned)).isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void aDeadPartitionStallsNoOther() {
    second.frozen = true;
    var stuck = IntStream.range(0, 5000).mapToObj(key -> write("lone", "k" + key)).toList();

    IntStream.range(0, 20).forEach(key -> await(write("both", "k" + key)));

    assertThat(stuck).noneMatch(CompletableFuture::isDone);
    client.close();
    assertThat(stuck).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatWaitsHoldsUpNoOtherInItsBatch(boolean streaming) {
    if (streaming) {
      writeUntilStreaming();
    }
    first.answer =
        request ->
            request.path("key").asText().equals("slow")
                ? FakeNode.SILENCE
                : FakeNode.SAVED + ",\"answer\":" + request.get("key");
    var writes =
        IntStream.range(0, 200)
            .mapToObj(i -> write("both", i % 2 == 0 ? "slow" : "é" + i))
            .toList();

    for (int i = 1; i < writes.size(); i += 2) {
      assertThat(await(writes.get(i)).answer(String.class)).isEqualTo("é" + i);
      assertThat(writes.get(i - 1)).isNotDone();
    }
  }

  @Test
  void requestsThatWaitForAnotherPartitionHoldUpNoLaterBatch() {
    writeUntilStreaming();
    first.answer =
        request -> request.path("key").asText().equals("slow") ? FakeNode.SILENCE : FakeNode.SAVED;
    for (int round = 0; round < 100; round++) {
      var _ = write("both", "slow");
      await(write("both", "quick"));
    }
    // Had they been held up, it would have been until the first were given up and sent again.
    assertThat(first.received).doesNotHaveDuplicates();
  }

  @Test
  void retriesWhatIsRetryableAndNothingElse() {
    List<Problem> problems =
        List.of(Problem.UNDER_REPAIR, Problem.OVERLOADED, Problem.UNAVAILABLE, Problem.REJECTED);
    var attempts = new AtomicInteger();
    first.answer = _ -> FakeNode.refusal(problems.get(attempts.getAndIncrement()));

    assertThatThrownBy(() -> await(write("both", "a")))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.REJECTED));
    assertThat(first.received).hasSize(4).containsOnly(first.received.element());
  }

  @Test
  void aRevocationSaysNothingOfAnEarlierAttemptAtAWrite() {
    var attempts = new AtomicInteger();
    first.answer =
        _ ->
            FakeNode.refusal(
                attempts.getAndIncrement() == 0 ? Problem.UNAVAILABLE : Problem.REVOKED);

    assertThatThrownBy(() -> await(write("both", "a"))).hasMessageContaining("may have been saved");
    assertThatThrownBy(() -> await(write("both", "a")))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.REVOKED));
    assertThat(first.received).hasSize(3);
  }

  @Test
  void aLostAnswerIsNeverReportedAsARefusal() {
    for (Problem later : List.of(Problem.UNDER_REPAIR, Problem.UNAUTHENTICATED)) {
      var attempts = new AtomicInteger();
      first.answer =
          _ -> attempts.getAndIncrement() == 0 ? FakeNode.HANG_UP : FakeNode.refusal(later);

      try (var hasty =
          UnpickClient.builder(List.of(first.url()), "token")
              .deadline(Duration.ofSeconds(1))
              .connect()) {
        assertThatThrownBy(
                () ->
                    await(hasty.write("token", Request.delete("both", "table", "a").keyed("mine"))))
            .hasMessageContaining("idempotency key mine")
            .isInstanceOfSatisfying(
                RefusedException.class,
                e -> assertThat(e.problem()).isEqualTo(Problem.UNAVAILABLE));
      }
    }
  }

  @Test
  void aProxysRefusalSaysNothingOfAnEarlierAttempt() {
    first.answer =
        _ -> {
          first.notFound = true;
          return FakeNode.HANG_UP;
        };

    assertThatThrownBy(() -> await(write("both", "a"))).hasMessageContaining("may have been saved");
    assertThatThrownBy(() -> await(write("both", "b")))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.BAD_REQUEST));
  }

  @ParameterizedTest
  @EnumSource(names = {"BAD_REQUEST", "FORBIDDEN", "NOT_FOUND", "STALE_RECEIPT", "TOO_LARGE"})
  void aNodeWithOtherKeysOrServicesSaysNothingOfAnEarlierAttempt(Problem later) {
    var attempts = new AtomicInteger();
    first.answer =
        _ -> attempts.getAndIncrement() == 0 ? FakeNode.HANG_UP : FakeNode.refusal(later);

    assertThatThrownBy(() -> await(write("both", "a"))).hasMessageContaining("may have been saved");
    assertThatThrownBy(() -> await(write("both", "b")))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.problem()).isEqualTo(later));
  }

  @ParameterizedTest
  @CsvSource({"true, UNAVAILABLE", "false, BAD_REQUEST"})
  void anOrderIsInDoubtOnlyIfAnAttemptReachedANode(boolean reached, Problem expected) {
    first.answer = _ -> FakeNode.HANG_UP;
    second.notFound = true;
    if (!reached) {
      first.close();
    }

    // It learns of the first node from the second, so it has no connection there that could break.
    try (var fresh = UnpickClient.connect(List.of(second.url()), "token")) {
      assertThatThrownBy(() -> await(fresh.operator("token").discard(1, "a test")))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.problem()).isEqualTo(expected));
    }
  }

  @Test
  void aRevocationSaysNothingOfAnEarlierDecision() {
    first.answer = _ -> FakeNode.HANG_UP;
    second.revoked = true;

    assertThatThrownBy(
            () -> await(client.call("token", "POST", "/v1/decisions", Map.of(), Map.class)))
        .hasMessageContaining("may have been carried out");
  }

  @Test
  void aWriteThatGotNoConnectionLeavesNoDoubt() {
    second.answer = _ -> FakeNode.refusal(Problem.FORBIDDEN);
    second.standing = Topology.Standing.LEADER;
    try (UnpickClient fresh = UnpickClient.connect(List.of(second.url()), "token")) {
      first.close();

      assertThatThrownBy(() -> await(fresh.write("token", Request.delete("both", "table", "a"))))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.FORBIDDEN));
    }
  }

  @Test
  void anOrderPassesOverANodeWhoseTlsFails_withNoDoubt() throws IOException {
    second.revoked = true;
    try (var broken = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Thread.ofVirtual().start(() -> hangUpOnAll(broken));
      var nodes = List.of(URI.create("https://127.0.0.1:" + broken.getLocalPort()), second.url());
      Vertx vertx = Vertx.vertx(HttpClients.vertxOptions(1));
      var order = new Calls.Call("token", HttpMethod.POST, "/order", "{}", "key", false);

      assertThatThrownBy(
              () ->
                  await(
                      new Calls(Link.onEachThread(vertx, 1, null).getFirst(), nodes)
                          .send(order, Duration.ofMinutes(1))))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.problem()).isEqualTo(Problem.REVOKED));
      vertx.close().await();
    }
  }

  private static void hangUpOnAll(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (var socket = listener.accept()) {
        var _ = socket.getInputStream().read();
      } catch (IOException _) {
        // The test has ended.
      }
    }
  }
}

package dev.unpick.client;

import static dev.unpick.client.UnpickClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Topology;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.api.Problem;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionTest {
  private static final Request.Write ASK =
      new Request.Write("shop", new Request.Invoke("price", "{}"), "", List.of());

  private final FakeNode node = new FakeNode();
  private final UnpickClient client;
  private final Session session;

  SessionTest() throws IOException {
    var urls = List.of(node.url());
    node.topology =
        new Topology(Map.of("shop", new Topology.Service(1, 1, Map.of())), List.of(urls, urls));
    client = UnpickClient.connect(urls, "token");
    session = client.session("token");
  }

  @AfterEach
  void stop() {
    client.close();
    node.close();
  }

  private CompletableFuture<Saved> save(int count) {
    ObjectNode row = Json.read("{\"count\":" + count + "}", ObjectNode.class);
    return session.write(Request.save("shop", "items", "tea", row));
  }

  private void answerWith(String action, String receipt) {
    node.answer =
        _ -> "\"action\":\"%s\",\"answer\":1,\"receipt\":\"%s\"".formatted(action, receipt);
  }

  @Test
  void aSaveThatItsCallerGaveUpOnCounts_beforeItsAnswerAndAfter() throws InterruptedException {
    node.answer = _ -> "\"fields\":{\"count\":1},\"receipt\":\"read\"";
    await(session.get(Request.get("shop", "items", "tea")));
    node.received.clear();
    var gate = new CompletableFuture<Boolean>();
    node.answer =
        request ->
            gate.join() && request.path("fields").path("count").asInt() == 2
                ? FakeNode.SAVED + ",\"receipt\":\"saved\""
                : FakeNode.refusal(Problem.REJECTED);

    save(2).cancel(true);
    var meanwhile = save(1);
    gate.complete(true);

    assertThatThrownBy(() -> await(meanwhile)).isInstanceOf(RefusedException.class);
    assertThat(node.received)
        .anyMatch(it -> it.path("left").toString().equals("[{\"count\":1},{\"count\":2}]"));
    while (!session.receipts().contains("saved")) {
      Thread.sleep(10);
    }
  }

  @Test
  void theAnswerToASaveLeavesOtherFieldsOfANewerReadAlone() {
    Request.Get get = Request.get("shop", "items", "tea");
    node.answer = _ -> "\"fields\":{\"count\":1,\"note\":\"old\"},\"receipt\":\"first\"";
    ObjectNode row = requireNonNull(await(session.get(get)).fields());
    node.answer =
        request ->
            request.path("op").asText().equals("get")
                ? "\"fields\":{\"count\":1,\"note\":\"new\"},\"receipt\":\"second\""
                : FakeNode.refusal(Problem.OVERLOADED);
    var slow = session.write(Request.save("shop", "items", "tea", row.put("count", 2)));
    await(session.get(get));
    node.answer = _ -> FakeNode.SAVED;
    await(slow);

    await(save(3));

    assertThat(List.copyOf(node.received).getLast().path("left"))
        .hasToString("[{\"count\":1,\"note\":\"new\"},{\"count\":2,\"note\":\"new\"}]");
  }

  @Test
  void aSaveUnderANewKeyIsNoRepeat() {
    Request.Get get = Request.get("shop", "items", "tea");
    Request.Write two =
        Request.save("shop", "items", "tea", Json.read("{\"count\":2}", ObjectNode.class));
    try (var hasty =
        UnpickClient.builder(List.of(node.url()), "token")
            .deadline(Duration.ofSeconds(1))
            .connect()) {
      Session own = hasty.session("token");
      String found = "\"fields\":{\"count\":1},\"receipt\":\"read\"";
      node.answer =
          request ->
              request.path("op").asText().equals("get")
                  ? found
                  : FakeNode.refusal(Problem.UNAVAILABLE);
      await(own.get(get));
      assertThatThrownBy(() -> await(own.write(two.keyed("first")))).hasMessageContaining("first");
      await(own.get(get));
      node.answer = _ -> FakeNode.SAVED;

      await(own.write(two.keyed("second")));
    }

    assertThat(List.copyOf(node.received).getLast().has("left")).isFalse();
  }

  @Test
  void aRefusalThatComesAfterItsCallerGaveUpDropsNoRead() {
    answerWith("1-1", "stale");
    await(session.write(ASK));
    var gate = new CompletableFuture<String>();
    node.answer = it -> it.has("fields") ? gate.join() : FakeNode.SAVED + ",\"receipt\":\"fresh\"";
    save(1).cancel(true);
    gate.complete(FakeNode.refusal(Problem.STALE_RECEIPT));

    for (int again = 0; again < 50; again++) {
      await(session.write(ASK));
    }

    assertThat(session.receipts()).contains("stale");
  }

  @Test
  void askingAgainAfterAStaleReceiptReplacesTheAnswer() {
    answerWith("1-1", "stale");
    await(session.write(ASK));
    node.answer = _ -> FakeNode.refusal(Problem.STALE_RECEIPT);
    assertThatThrownBy(() -> await(save(1))).isInstanceOf(RefusedException.class);

    answerWith("1-2", "fresh");
    await(session.write(ASK));

    assertThat(session.receipts()).containsExactly("fresh");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneRefusalOfABundleIsEnough_alsoIfAQuerySharesIt(boolean isShared) {
    answerWith("1-1", "stale");
    await(session.write(ASK));
    answerWith("1-1", "sound");
    Stream.generate(() -> session.write(ASK))
        .limit(Limits.RECEIPTS)
        .toList()
        .forEach(UnpickClient::await);
    var gate = new CompletableFuture<String>();
    node.answer =
        it ->
            it.has("fields")
                    || (it.path("op").asText().equals("cite")
                        && it.toString().contains("\"stale\""))
                ? gate.join()
                : FakeNode.SAVED + ",\"receipt\":\"fresh\"";
    List<CompletableFuture<Saved>> queries = isShared ? List.of(session.write(ASK)) : List.of();
    var write = save(1);
    gate.complete(FakeNode.refusal(Problem.STALE_RECEIPT));
    assertThatThrownBy(() -> await(write)).isInstanceOf(RefusedException.class);
    queries.forEach(UnpickClient::await);

    await(session.write(ASK));

    assertThat(session.receipts()).doesNotContain("stale");
  }
}

package dev.unpick.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.Detours;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.LinkConfig;
import dev.unpick.replication.link.Links;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The leader freezes when it gets a command, and another node takes over. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RouterTest {
  private final List<String> keysSeen = new CopyOnWriteArrayList<>();
  private final Map<String, Address> addresses =
      Map.of("door", address(), "old", address(), "new", address());

  @Test
  void aWriteWithAKeyGoesToTheNextLeader() throws IOException {
    assertThat(forward("key", new Reply.Accepted())).isEqualTo(new Reply.Accepted());
  }

  @Test
  void whoseRefusalDoesNotSayThatNothingWasSaved() throws IOException {
    assertThat(forward("key", Reply.refuse(Problem.UNDER_REPAIR, "Wait")).toString())
        .contains("may still take effect");
  }

  @Test
  void oneWithoutAKeyIsGivenOne_soBothLeadersTakeItForTheSameWrite() throws IOException {
    assertThat(forward("", new Reply.Accepted())).isEqualTo(new Reply.Accepted());
    assertThat(forward("", new Reply.Accepted())).isEqualTo(new Reply.Accepted());

    String first = keysSeen.getFirst();
    String second = keysSeen.getLast();
    assertThat(keysSeen).containsExactly(first, first, second, second).doesNotContain("");
    assertThat(first).isNotEqualTo(second);
  }

  private void noteKey(byte[] request) {
    var forward = Json.read(new String(request, StandardCharsets.UTF_8), Router.Forward.class);
    keysSeen.add(((Command.Write) forward.commands().getFirst()).idempotencyKey());
  }

  private Reply forward(String key, Reply ofTheNext) throws IOException {
    var thaw = new CompletableFuture<Boolean>();
    byte[] answer =
        Json.write(new Router.Answer(List.of(ofTheNext), "")).getBytes(StandardCharsets.UTF_8);
    try (Links door = open("door");
        Links old = open("old");
        Links next = open("new")) {
      old.serve(
          Lane.COMMANDS,
          (_, request, _) -> {
            noteKey(request);
            door.takePulses();
            thaw.join();
          });
      next.serve(
          Lane.COMMANDS,
          (_, request, respond) -> {
            noteKey(request);
            respond.accept(answer);
          });
      var leaders = new Leaders("door", _ -> List.of("old", "new"), _ -> null, _ -> {});
      var router = new Router(new Detours(door), leaders, ForkJoinPool.commonPool());
      var write = new Command.Invoke(Caller.of("ann"), key, "pay", "{}", List.of());
      try {
        return router.execute(1, List.of(write), ReplySink.NONE).join().getFirst();
      } finally {
        thaw.complete(true);
      }
    }
  }

  private static Address address() {
    return new Address("127.0.0.1", Ports.reserve());
  }

  private Links open(String name) throws IOException {
    return Links.open(
        new LinkConfig(name, addresses.get(name), addresses, "secret", null),
        InstantSource.system());
  }
}

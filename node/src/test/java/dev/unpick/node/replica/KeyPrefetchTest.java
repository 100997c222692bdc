package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyPrefetchTest {
  private final AtomicInteger wakings = new AtomicInteger();
  private final List<CompletableFuture<?>> reads = new ArrayList<>();
  private final Inbox inbox = new Inbox(Inbox.Rooms.ofHeap(1 << 30), wakings::incrementAndGet);

  @BeforeEach
  void open() {
    inbox.prefetchWith(
        _ -> {
          reads.add(new CompletableFuture<>());
          return reads.getLast();
        });
    inbox.open();
  }

  @Test
  void requestsWaitInTheirOrderUntilTheirReadsEndEitherWay() {
    CompletableFuture<?> first = submit();
    CompletableFuture<?> second = submit();

    reads.getLast().complete(null);
    assertThat(inbox.pollCommand(System.nanoTime())).isNull();
    assertThat(inbox.wakeOnArrival()).isTrue();
    reads.getFirst().completeExceptionally(new IllegalStateException("The store is closed"));

    assertThat(wakings).hasValue(1);
    assertThat(inbox.pollCommand(System.nanoTime()).request().result).isSameAs(first);
    assertThat(inbox.pollCommand(System.nanoTime()).request().result).isSameAs(second);
  }

  @Test
  void aLeaderThatStepsDownSendsBackThoseThatStillWait() {
    CompletableFuture<?> waiting = submit();

    inbox.close();

    assertThat(waiting).isCompletedExceptionally();
  }

  private CompletableFuture<?> submit() {
    return inbox.submit(List.of(new Command.Get("table", "key", List.of())), (_, _) -> {});
  }
}

package dev.unpick.node.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Leaders;
import dev.unpick.model.api.Query;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.replica.Groups;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clock here moves only while the request waits, so a busy machine hides no slow listing. */
final class PromptLeadersTest {
  private static final int PARTITIONS = 16;

  private record Timer(long dueMillis, Runnable task) {}

  private final Queue<Timer> timers =
      new PriorityBlockingQueue<>(1, Comparator.comparingLong(Timer::dueMillis));
  private volatile long nowMillis;

  private Executor after(long millis) {
    return task -> timers.add(new Timer(nowMillis + millis, task));
  }

  private static Groups silentGroups() {
    return (Groups)
        Proxy.newProxyInstance(
            Groups.class.getClassLoader(),
            new Class<?>[] {Groups.class},
            (_, method, _) ->
                method.getName().equals("hearsLeader") ? false : new CompletableFuture<>());
  }

  @Test
  void partitionsThatAreDownCostUnderTwoSecondsInAll() throws Exception {
    var asker = Identity.of("olga", Role.OPERATOR, Duration.ofHours(1));
    var leaders = new PromptLeaders(silentGroups(), PARTITIONS, asker, this::after);
    var listing =
        new FutureTask<>(
            () ->
                IntStream.rangeClosed(1, PARTITIONS)
                    .mapToObj(group -> new Leaders.Ask(group, new Query.ShowQueues()))
                    .map(ask -> leaders.ask(List.of(ask)).getFirst())
                    .toList());

    Thread request = Thread.ofPlatform().daemon().start(listing);
    while (!listing.isDone()) {
      if (LockSupport.getBlocker(request) instanceof ForkJoinPool.ManagedBlocker join
          && !join.isReleasable()
          && !timers.isEmpty()) {
        Timer next = timers.remove();
        nowMillis = next.dueMillis;
        next.task.run();
      }
      Thread.sleep(1);
    }

    assertThat(listing.get()).hasSize(PARTITIONS).allMatch(PromptLeaders::isSilence);
    assertThat(nowMillis).isBetween(1000L, 1500L);
  }
}

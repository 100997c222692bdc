package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.CodeInvocation;
import dev.unpick.model.Catalog;
import dev.unpick.node.services.Fuel;
import java.lang.reflect.Proxy;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StallDetectorTest {
  @Test
  void manyHandlersInOneTurnAreNoStall_butOneThatNeverEndsIs() throws InterruptedException {
    var entered = new Semaphore(0);
    var release = new Semaphore(0);
    var handler =
        (Runnable)
            Proxy.newProxyInstance(
                new ClassLoader("shop.jar", getClass().getClassLoader()) {},
                new Class<?>[] {Runnable.class},
                (_, _, _) -> {
                  entered.release();
                  release.acquireUninterruptibly();
                  return null;
                });
    Runnable turn =
        () -> {
          for (int action = 0; action < 10; action++) {
            Fuel.refill();
            Fuel.note(
                new CodeInvocation(
                    new Catalog(), CodeInvocation.Part.HANDLER, "shop", "sell", "{}"));
            handler.run();
          }
        };
    Thread thread = Fuel.thread("replica", turn);
    var stall = new StallDetector(() -> thread);
    thread.start();

    for (int action = 0; action < 9; action++) {
      entered.acquire();
      stall.look(0);
      assertThat(stall.problem()).isNull();
      release.release();
    }
    entered.acquire();
    for (int look = 0; look < 4; look++) {
      stall.look(0);
    }
    assertThat(stall.problem()).contains("stuck in shop.jar");
    assertThat(stall.culprit()).as("It waits in the node's own code, as for a disk").isNull();
    release.release();
  }
}

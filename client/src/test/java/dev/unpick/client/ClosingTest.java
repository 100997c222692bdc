package dev.unpick.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClosingTest {
  /** The system takes connections for a node that is paused, and their handshakes never end. */
  @Test
  void aClientThatMetAPausedNodeWithTlsClosesAndLeavesNoEventLoop() throws Exception {
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      var nodes = List.of(URI.create("https://127.0.0.1:" + paused.getLocalPort()));

      assertThatThrownBy(() -> UnpickClient.connect(nodes, "token"))
          .isInstanceOf(RefusedException.class);

      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (!before.contains(thread) && thread.getName().startsWith("vert.x-eventloop")) {
          assertThat(thread.join(Duration.ofSeconds(30))).as("%s ends", thread).isTrue();
        }
      }
    }
  }
}

package dev.unpick.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PortsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void aServerCanComeAndGoOnAReservedPort() throws IOException {
    int port = Ports.reserve();
    for (int life = 0; life < 2; life++) {
      assertThatThrownBy(() -> new Socket(LOOPBACK, port)).isInstanceOf(ConnectException.class);
      try (var server = new ServerSocket(port, 1, LOOPBACK);
          var client = new Socket(LOOPBACK, port);
          var accepted = server.accept()) {
        assertThat(accepted.getPort()).isEqualTo(client.getLocalPort());
      }
    }
  }

  /** Ports that were only found free would come up here dozens of times. */
  @Test
  void nobodyWhoAsksForAnyPortGetsAReservedOne() throws IOException {
    Set<Integer> reserved = new HashSet<>();
    for (int i = 0; i < 100; i++) {
      int port = Ports.reserve();
      new ServerSocket(port, 1, LOOPBACK).close();
      reserved.add(port);
    }
    assertThat(reserved).hasSize(100);

    for (int i = 0; i < 5000; i++) {
      try (var any = new ServerSocket(0, 1, LOOPBACK)) {
        assertThat(any.getLocalPort()).isNotIn(reserved);
      }
    }
  }
}

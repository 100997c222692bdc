package dev.unpick.backup.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A store stops reading one upload over TLS, and keeps the connection. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledUploadTest {
  private static final String PASSWORD = "for-tests";
  private static final String TRUST = "javax.net.ssl.trustStore";

  @TempDir Path folder;
  private final List<Socket> stalled = new CopyOnWriteArrayList<>();

  @AfterEach
  void cleanUp() throws IOException {
    System.clearProperty(TRUST);
    System.clearProperty(TRUST + "Password");
    for (Socket socket : stalled) {
      socket.close();
    }
  }

  @Test
  void theUploadIsGivenUp() throws Exception {
    try (ServerSocket server =
            trustedTls()
                .getServerSocketFactory()
                .createServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var store =
            new S3Store(
                BucketUrl.parse("https://127.0.0.1:" + server.getLocalPort() + "/bucket"),
                SeaweedServer.KEYS,
                Duration.ofSeconds(10))) {
      Thread.ofPlatform().daemon().start(() -> stall(server));

      assertThatThrownBy(() -> store.put("log", new byte[(int) S3Store.PART_BYTES]))
          .isInstanceOfSatisfying(BackupException.class, e -> assertThat(e.isPassing()).isTrue());
    }
  }

  private void stall(ServerSocket server) {
    try {
      stalled.add(server.accept());
      var _ = stalled.getFirst().getInputStream().read();
      stalled.getFirst().getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private SSLContext trustedTls() throws Exception {
    Path file = folder.resolve("keys.p12");
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=store"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    System.setProperty(TRUST, file.toString());
    System.setProperty(TRUST + "Password", PASSWORD);
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }
}

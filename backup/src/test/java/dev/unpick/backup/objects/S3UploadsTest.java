package dev.unpick.backup.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a bucket is sent. */
@Timeout(120)
class S3UploadsTest {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  @TempDir Path folder;

  S3UploadsTest() throws IOException {}

  @AfterEach
  void stop() {
    server.stop(0);
  }

  /** A bucket with Object Lock takes no other upload. */
  @Test
  void eachUploadSaysWhatItsBytesShouldBe() throws IOException {
    var digests = new CopyOnWriteArrayList<String>();
    HttpHandler note =
        exchange -> {
          digests.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        };
    try (S3Store store = storeWith(note, Duration.ofMinutes(1))) {
      store.put("bytes", new byte[] {'a'});
      store.put("file", Files.writeString(folder.resolve("file"), "a"));
    }

    assertThat(digests).hasSize(2).containsOnly("DMF1ucDxtqgxw5niaXcmYQ==");
  }

  @Test
  void anUploadThatWasGivenUpIsNotTriedAgain() throws Exception {
    Path file = Files.writeString(folder.resolve("log"), "first round");
    var givenUp = new CompletableFuture<Boolean>();
    var late = new CopyOnWriteArrayList<String>();
    HttpHandler refuseSlowly =
        exchange -> {
          if (givenUp.isDone()) {
            late.add(exchange.getRequestURI().getPath());
          }
          exchange.getRequestBody().readAllBytes();
          givenUp.copy().completeOnTimeout(false, 3, TimeUnit.SECONDS).join();
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        };
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (S3Store store = storeWith(refuseSlowly, Duration.ofSeconds(5))) {
      assertThatThrownBy(() -> store.put("log", file)).isInstanceOf(BackupException.class);
      givenUp.complete(true);
      for (Thread thread : Thread.getAllStackTraces().keySet()) {
        if (thread.getName().equals("backup-put") && !before.contains(thread)) {
          thread.join();
        }
      }
    }

    assertThat(late).isEmpty();
  }

  private S3Store storeWith(HttpHandler handler, Duration limit) {
    server.createContext("/", handler);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/bucket";
    return new S3Store(BucketUrl.parse(url), SeaweedServer.KEYS, limit);
  }
}

package dev.unpick.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stream of requests as a bare socket sees it. Lines are written with ' for ". */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StreamTest {
  private static final String GET = "{'op':'get','service':'shop','table':'items','key':'x'}";

  private static ShopCluster shop;

  private final Socket socket;
  private final BufferedReader answer;
  private String unread = "";

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    shop = new ShopCluster(folder, 1, "").start();
  }

  @AfterAll
  static void stop() {
    shop.close();
  }

  StreamTest() throws IOException {
    URI node = shop.cluster.urls().getFirst();
    socket = new Socket(node.getHost(), node.getPort());
    answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    write(
        "POST /v1/stream HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n"
            + "Authorization: Bearer "
            + shop.token("agent", Role.AGENT)
            + "\r\n\r\n");
    assertThat(answer.readLine()).contains("200");
    while (!answer.readLine().isEmpty()) {
      // The headers.
    }
    assertThat(chunk()).isEqualTo("\n");
  }

  @AfterEach
  void hangUp() throws IOException {
    socket.close();
  }

  private void write(String bytes) {
    try {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void send(String text) {
    write("%x\r\n%s\r\n".formatted(text.length(), text.replace('\'', '"')));
  }

  private String chunk() throws IOException {
    var chars = new char[Integer.parseInt(answer.readLine(), 16)];
    for (int read = 0; read < chars.length; ) {
      read += answer.read(chars, read, chars.length - read);
    }
    answer.readLine();
    return new String(chars);
  }

  private JsonNode result() throws IOException {
    String[] split = (unread.isEmpty() ? chunk() : unread).split("\n", 2);
    unread = split[1];
    return Json.read(split[0], JsonNode.class);
  }

  private void assertNext(int index, int status) throws IOException {
    JsonNode result = result();
    assertThat(result.path("index").asInt()).as("%s", result).isEqualTo(index);
    assertThat(result.at("/problem/status").asInt(200)).as("%s", result).isEqualTo(status);
  }

  @Test
  void answersEachLineAsItComesAndEndsAfterTheLast() throws IOException {
    send("{'op':'invoke','service':'shop','handler':'sell',");
    send("'input':{'item':'streamed','count':2}}\r\n\n  \n");
    assertNext(0, 200);

    send(GET.replace("'x'", "'streamed'"));
    send("");

    assertThat(result().at("/fields/sold").asInt()).isEqualTo(2);
    assertThat(chunk()).isEmpty();
  }

  @Test
  void aLineAtFaultFailsAlone() throws IOException {
    send("{'op':\n");
    assertNext(0, 400);
    send(GET.replace("'x'", "'\u00ff'") + "\n");
    assertNext(1, 400);
    send(GET.replace("{", "{'token':'nonsense',") + "\n");
    assertNext(2, 401);
    send(GET + " ".repeat(Batches.MAX_BYTES) + "\n");
    assertNext(3, 413);
    send(GET + "\n");
    assertNext(4, 200);
  }

  @Test
  void answeredLinesNoLongerCountAgainstTheNodesMemory() throws IOException {
    String padded = GET + " ".repeat(Batches.MAX_BYTES / 2) + "\n";
    for (int index = 0; index < 70; index++) {
      send(padded);
      assertNext(index, 200);
    }
  }

  @Test
  void aSenderThatOutrunsItsReadingGetsEveryResult() throws IOException {
    int lines = 100_000;
    var sent =
        CompletableFuture.runAsync(
            () -> {
              send("{}\n".repeat(lines));
              send("");
            });

    var answered = new BitSet();
    for (String chunk = chunk(); !chunk.isEmpty(); chunk = chunk()) {
      chunk.lines().forEach(line -> answered.flip(Integer.parseInt(line.split("[:,]", 3)[1])));
    }

    sent.join();
    assertThat(answered.cardinality()).isEqualTo(lines);
  }
}

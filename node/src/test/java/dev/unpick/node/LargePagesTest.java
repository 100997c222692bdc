package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.auth.Role;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargePagesTest {
  /** If each kept its turn while it waited, only a dozen would get one before the rest gave up. */
  @Test
  void pagesOfAServiceThatIsDownDoNotUseUpTheTurns(@TempDir Path folder) throws Exception {
    try (var down = new ShopCluster(folder, 3, "");
        var _ = Node.start(down.cluster, "n1", Shop.SERVICES, () -> {});
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String token = down.token("mirror", Role.AUDITOR);
      Callable<HttpResponse<String>> page =
          () -> down.send(token, "POST", "/v1/feed", "{\"service\":\"shop\"}");

      assertThat(threads.invokeAll(Collections.nCopies(30, page)))
          .extracting(answer -> answer.resultNow().body())
          .allMatch(body -> body.contains("\"unavailable\":[\"shop/"));
    }
  }
}

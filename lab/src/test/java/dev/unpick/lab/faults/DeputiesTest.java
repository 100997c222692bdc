package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.wire.Grants;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.model.api.Problem;
import dev.unpick.model.history.Origin;
import dev.unpick.sdk.Table;
import java.io.Writer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeputiesTest {
  private final Logbook logbook = new Logbook(Writer.nullWriter(), _ -> {});
  private final Map<String, String> keysByPrincipal = new HashMap<>();
  private List<String> refused = List.of();
  private int grants;
  private final Deputies deputies = new Deputies(this::answer, this::delegate, logbook);

  @Test
  void onlyAGrantThatWasRevokedMayBeRefusedAsRevoked() {
    deputies.hire();
    refused = deputies.chooseRevocation(new SplittableRandom(1)).orElseThrow().grants();
    work();
    assertThat(keysByPrincipal).containsKeys("grant-1", "grant-2", "grant-3");
    assertThat(logbook.count(Violation.WRONG_REFUSALS)).isZero();

    deputies.hire();
    refused = List.of("grant-4");
    work();
    assertThat(logbook.count(Violation.WRONG_REFUSALS)).isPositive();
  }

  @Test
  void aRecordMustNameEveryGrantAndLabelBehindItsRequest() {
    deputies.hire();
    work();
    deputies.audit(
        requestOfSecondGrant("manager-0", "model=m0", "grant-1", "manager-0~helper", "grant-2"));
    assertThat(logbook.count(Violation.WRONG_RECORDS)).isZero();

    deputies.audit(requestOfSecondGrant("model=m0", "manager-0~helper", "grant-2"));
    assertThat(logbook.count(Violation.WRONG_RECORDS)).isOne();

    deputies.audit(requestOfSecondGrant("manager-0", "grant-1", "manager-0~helper", "grant-2"));
    assertThat(logbook.count(Violation.WRONG_RECORDS)).isEqualTo(2);
  }

  private Origin.Request requestOfSecondGrant(String... via) {
    String key = keysByPrincipal.getOrDefault("grant-2", "");
    return new Origin.Request("manager-0~helper~helper", List.of(via), key, 0);
  }

  private void work() {
    Task task = Task.insert("agent", Table.of("shop", "rows"), "key", Map.of());
    for (int request = 0; request < 5000; request++) {
      deputies.perform(task, "live." + request).join();
    }
  }

  private CompletableFuture<Gateway.Result> answer(Task task, String key) {
    keysByPrincipal.put(task.principal(), key);
    Problem problem = refused.contains(task.principal()) ? Problem.REVOKED : Problem.REJECTED;
    return CompletableFuture.completedFuture(new Gateway.Refused(problem, ""));
  }

  private Optional<String> delegate(String holder, Grants.Delegate asked) {
    return Optional.of("grant-" + ++grants);
  }
}

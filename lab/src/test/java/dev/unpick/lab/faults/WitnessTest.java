package dev.unpick.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.sdk.Table;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WitnessTest {
  private static final Gateway.Result SAVED = new Gateway.Saved(ActionId.parse("1-1"));

  private final Logbook logbook = new Logbook(Writer.nullWriter(), _ -> {});
  private final Task task = Task.insert("agent", Table.of("shop", "rows"), "key", Map.of());
  private Gateway.Result answer = SAVED;
  private final Witness witness =
      new Witness((_, _) -> CompletableFuture.completedFuture(answer), logbook);

  @Test
  void aWriteMayBeSavedOnlyUntilItsAuthorIsBlocked() {
    witness.perform(task, "before").join();
    assertThat(logbook.count(Violation.WRITES_WHILE_BLOCKED)).isZero();

    witness.noteBlocked(List.of("agent"));
    witness.perform(task, "after").join();
    assertThat(logbook.count(Violation.WRITES_WHILE_BLOCKED)).isOne();
  }

  @Test
  void aRepeatedWriteMustGetItsFirstAnswer() {
    var random = new SplittableRandom(1);
    for (var again : List.of(SAVED, new Gateway.Saved(ActionId.parse("1-2")))) {
      assertThat(logbook.count(Violation.CHANGED_ANSWERS)).isZero();
      answer = SAVED;
      witness.perform(task, "key").join();
      answer = again;
      for (long before = witness.repeats(); witness.repeats() == before; ) {
        witness.repeatOne(random);
      }
    }
    assertThat(logbook.count(Violation.CHANGED_ANSWERS)).isOne();
  }

  @Test
  void aFaultMayDelayAWriteButNotRefuseItForGood() {
    answer = new Gateway.Refused(Problem.UNAVAILABLE, "No leader");
    witness.perform(task, "delayed").join();
    assertThat(logbook.count(Violation.WRONG_REFUSALS)).isZero();

    answer = new Gateway.Refused(Problem.UNAUTHENTICATED, "The token expired");
    witness.perform(task, "refused").join();
    assertThat(logbook.count(Violation.WRONG_REFUSALS)).isOne();
  }
}

package dev.unpick.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RetriesTest {
  private static final long TICK = Duration.ofMillis(10).toNanos();
  private static final long DEADLINE = Duration.ofSeconds(30).toNanos();

  private final Retries retries = new Retries(new RetryBudget(0), 0);
  private final List<Pending<?>> givenUp = new ArrayList<>();
  private long now;

  private void refuse(int count, Problem problem) {
    for (int i = 0; i < count; i++) {
      Request request = Request.get("shop", "row", "k" + i);
      refuse(new Pending<>("token", request, new byte[0], Object.class, DEADLINE), problem);
    }
  }

  private void refuse(Pending<?> pending, Problem problem) {
    pending.postpone(Reply.refuse(problem, "As told"), now);
    retries.add(pending);
  }

  private List<Pending<?>> tick() {
    now += TICK;
    var sent = new ArrayList<Pending<?>>();
    retries.release(now, sent::add, givenUp::add);
    return sent;
  }

  @Test
  void aFewRefusedByARepairAndAnyNumberRefusedOtherwiseGoAtOnce() {
    refuse(Retries.CROWD - 1, Problem.UNDER_REPAIR);
    assertThat(tick()).hasSize(Retries.CROWD - 1);

    refuse(50_000, Problem.UNAVAILABLE);
    assertThat(tick()).hasSize(50_000);
  }

  @Test
  void aRequestThatIsRefusedAgainKeepsItsPlaceInACrowd() {
    refuse(1, Problem.OVERLOADED);
    Pending<?> first = tick().getFirst();
    refuse(first, Problem.OVERLOADED);
    refuse(50_000, Problem.OVERLOADED);

    int tries = 0;
    for (int round = 0; round < 100; round++) {
      List<Pending<?>> sent = tick();
      tries += sent.contains(first) ? 1 : 0;
      sent.forEach(pending -> refuse(pending, Problem.OVERLOADED));
    }

    assertThat(tries).isGreaterThan(10);
  }

  @Test
  void requestsThatNeverPassKeepNoOtherFromItsTurn() {
    refuse(2 * Retries.CROWD, Problem.UNDER_REPAIR);

    var tried = new HashSet<Pending<?>>();
    for (int round = 0; round < 200; round++) {
      List<Pending<?>> sent = tick();
      tried.addAll(sent);
      sent.forEach(pending -> refuse(pending, Problem.UNDER_REPAIR));
    }

    assertThat(tried).hasSize(2 * Retries.CROWD);
  }

  @Test
  void aCrowdProbesWhileItIsRefusedAndThenDoublesEachRound() {
    refuse(50_000, Problem.UNDER_REPAIR);
    for (int round = 0; round < 100; round++) {
      List<Pending<?>> sent = tick();
      assertThat(sent).hasSize(Retries.PROBES);
      sent.forEach(pending -> refuse(pending, Problem.UNDER_REPAIR));
    }

    var passed = new ArrayList<Pending<?>>();
    for (int round = 0; round < 11; round++) {
      List<Pending<?>> sent = tick();
      sent.forEach(retries::ended);
      passed.addAll(sent);
    }
    assertThat(passed.stream().distinct().count()).isEqualTo(50_000).isEqualTo(passed.size());
  }

  @Test
  void thoseThatWaitedInVainTrickleUntilSomeSucceed() {
    for (int i = 0; i < 50_000; i++) {
      var pending =
          new Pending<>("token", Request.get("s", "t", "k"), new byte[0], Object.class, DEADLINE);
      pending.waitedInVain = true;
      refuse(pending, Problem.UNAVAILABLE);
    }
    int inASecond = 0;
    for (int round = 0; round < 100; round++) {
      inASecond += tick().size();
    }
    assertThat(inASecond)
        .isBetween(RetryBudget.MOST, RetryBudget.MOST + RetryBudget.FREE_PER_SECOND);

    int later = 0;
    for (int round = 0; round < 40; round++) {
      List<Pending<?>> sent = tick();
      sent.forEach(retries::ended);
      later += sent.size();
    }
    assertThat(inASecond + later).isEqualTo(50_000);
  }

  @Test
  void thoseThatAreHeldStillMeetTheirDeadline() {
    refuse(50_000, Problem.UNDER_REPAIR);
    int sent = tick().size();

    now = DEADLINE;

    assertThat(tick()).isEmpty();
    assertThat(givenUp.size()).isEqualTo(50_000 - sent);
  }
}

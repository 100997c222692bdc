package dev.unpick.node.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.unpick.core.CodeInvocation;
import dev.unpick.core.partition.Workers;
import dev.unpick.model.Catalog;
import dev.unpick.node.services.Fuel;
import dev.unpick.node.services.Hang;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class QuarantineTest {
  private static final MemoryPool.Loan NO_LOAN = new MemoryPool(0, 1, 1).open(() -> {});

  private static final CodeInvocation ENDLESS = piece(1, "endless");
  private static final List<StallDetector.Culprit> STUCK =
      List.of(new StallDetector.Culprit(ENDLESS, "line 7"));

  private static CodeInvocation piece(long release, String input) {
    return new CodeInvocation(
        new Catalog().withFingerprint(release),
        CodeInvocation.Part.HANDLER,
        "shop",
        "check",
        input);
  }

  private static void assertRefuses(Quarantine quarantine) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> quarantine.admit(ENDLESS))
        .withMessageContaining("line 7");
  }

  private static void assertAdmits(Quarantine quarantine, CodeInvocation piece) {
    assertThatNoException().isThrownBy(() -> quarantine.admit(piece));
  }

  @Test
  void othersRefuseOnlyThatCodeAndInput_andOnlyWhileItIsStuck(@TempDir Path a, @TempDir Path b) {
    var stuck = new Quarantine(a);
    var other = new Quarantine(b);
    assertThat(stuck.keepUp(List.of(), List.of())).isNull();

    other.handle("a", requireNonNull(stuck.keepUp(STUCK, List.of())), _ -> {});
    assertRefuses(other);
    assertAdmits(other, piece(1, "plain"));
    assertAdmits(other, piece(2, "endless"));

    other.handle("a", requireNonNull(stuck.keepUp(List.of(), List.of())), _ -> {});
    assertAdmits(other, ENDLESS);
    assertAdmits(new Quarantine(a), ENDLESS);
  }

  @Test
  void aNodeRemembersForAWhileAfterARestart_andSoDoThoseThatHeardOfIt(
      @TempDir Path a, @TempDir Path b) {
    var other = new Quarantine(b);
    other.handle("a", requireNonNull(new Quarantine(a).keepUp(STUCK, List.of())), _ -> {});

    for (Quarantine node : List.of(new Quarantine(a), other)) {
      for (int round = 0; round <= Quarantine.ROUNDS; round++) {
        assertRefuses(node);
        var _ = node.keepUp(List.of(), List.of());
      }
      assertAdmits(node, ENDLESS);
    }
    assertAdmits(new Quarantine(a), ENDLESS);
  }

  @Test
  void codeThatHasStuckSeveralReplaysIsNotReplayed_butStillRunsLive(@TempDir Path data) {
    var quarantine = new Quarantine(data);
    var _ =
        quarantine.keepUp(
            List.of(),
            Stream.of("a", "b", "c")
                .map(it -> new StallDetector.Culprit(piece(1, it), "line 7"))
                .toList());

    try (var workers = new RepairWorkers(1, false, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
      Executor replays = workers.forMachine(1, workers.newShare(), NO_LOAN, () -> {})::startUrgent;
      CompletableFuture.runAsync(() -> assertRefuses(quarantine), replays).join();
    }
    assertAdmits(quarantine, ENDLESS);
  }

  @Test
  void codeThatHasStuckTwoNodesOnOtherInputsDoesNotStickTheLast(@TempDir Path a, @TempDir Path b) {
    var last = new Quarantine(b);
    var stuck =
        Stream.of("x", "y").map(it -> new StallDetector.Culprit(piece(1, it), "line 7")).toList();
    byte[] news = requireNonNull(new Quarantine(a).keepUp(stuck, List.of()));

    last.handle("first", news, _ -> {});
    assertAdmits(last, ENDLESS);
    last.handle("second", news, _ -> {});

    assertRefuses(last);
    assertAdmits(last, piece(2, "endless"));
  }

  @Test
  void aDamagedFileStopsNoNode(@TempDir Path data) throws IOException {
    Files.writeString(data.resolve("stuck"), "rot");

    assertAdmits(new Quarantine(data), ENDLESS);
  }

  @Test
  void stuckJobsAreNamed_andOtherThreadsTakeTheirPlace() throws InterruptedException {
    var release = new Semaphore(0);
    Runnable hang = Hang.until(release);
    try (var workers = new RepairWorkers(1, false, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
      HeapRoom.Share leader = workers.newShare();
      Workers ofGroup = workers.forMachine(1, leader, NO_LOAN, () -> {});
      for (int job = 0; job < 3; job++) {
        ofGroup.startUrgent(
            () -> {
              Fuel.note(ENDLESS);
              hang.run();
            });
      }
      var ran = new CountDownLatch(1);
      workers.forMachine(2, workers.newShare(), NO_LOAN, () -> {}).startUrgent(ran::countDown);

      while (workers.look().size() < 3) {
        Thread.sleep(1);
      }

      assertThat(workers.look()).extracting(StallDetector.Culprit::piece).containsOnly(ENDLESS);
      assertThat(workers.problemOf(1)).contains("stuck in shop.jar");
      assertThat(workers.problemOf(2)).isNull();
      ran.await();
      leader.abandon();
      assertThat(workers.problemOf(1)).isNull();
    } finally {
      release.release(3);
    }
  }
}

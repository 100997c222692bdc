package dev.unpick.node.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.unpick.core.Piece;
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
class CulpritsTest {
  private static final MemoryPool.Loan NO_LOAN = new MemoryPool(0, 1, 1).open(() -> {});

  private static final Piece ENDLESS = piece(1, "endless");
  private static final List<Stall.Culprit> STUCK = List.of(new Stall.Culprit(ENDLESS, "line 7"));

  private static Piece piece(long release, String input) {
    return new Piece(
        new Catalog().withFingerprint(release), Piece.Part.HANDLER, "shop", "check", input);
  }

  private static void assertRefuses(Culprits culprits) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> culprits.admit(ENDLESS))
        .withMessageContaining("line 7");
  }

  private static void assertAdmits(Culprits culprits, Piece piece) {
    assertThatNoException().isThrownBy(() -> culprits.admit(piece));
  }

  @Test
  void othersRefuseOnlyThatCodeAndInput_andOnlyWhileItIsStuck(@TempDir Path a, @TempDir Path b) {
    var stuck = new Culprits(a);
    var other = new Culprits(b);
    assertThat(stuck.keepUp(List.of(), List.of())).isNull();

    other.handle("a", requireNonNull(stuck.keepUp(STUCK, List.of())), _ -> {});
    assertRefuses(other);
    assertAdmits(other, piece(1, "plain"));
    assertAdmits(other, piece(2, "endless"));

    other.handle("a", requireNonNull(stuck.keepUp(List.of(), List.of())), _ -> {});
    assertAdmits(other, ENDLESS);
    assertAdmits(new Culprits(a), ENDLESS);
  }

  @Test
  void aNodeRemembersForAWhileAfterARestart_andSoDoThoseThatHeardOfIt(
      @TempDir Path a, @TempDir Path b) {
    var other = new Culprits(b);
    other.handle("a", requireNonNull(new Culprits(a).keepUp(STUCK, List.of())), _ -> {});

    for (Culprits node : List.of(new Culprits(a), other)) {
      for (int round = 0; round <= Culprits.ROUNDS; round++) {
        assertRefuses(node);
        var _ = node.keepUp(List.of(), List.of());
      }
      assertAdmits(node, ENDLESS);
    }
    assertAdmits(new Culprits(a), ENDLESS);
  }

  @Test
  void codeThatHasStuckSeveralReplaysIsNotReplayed_butStillRunsLive(@TempDir Path data) {
    var culprits = new Culprits(data);
    var _ =
        culprits.keepUp(
            List.of(),
            Stream.of("a", "b", "c").map(it -> new Stall.Culprit(piece(1, it), "line 7")).toList());

    try (var workers = new RepairWorkers(1, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
      Executor replays = workers.forMachine(1, workers.newShare(), NO_LOAN, () -> {})::startUrgent;
      CompletableFuture.runAsync(() -> assertRefuses(culprits), replays).join();
    }
    assertAdmits(culprits, ENDLESS);
  }

  @Test
  void codeThatHasStuckTwoNodesOnOtherInputsDoesNotStickTheLast(@TempDir Path a, @TempDir Path b) {
    var last = new Culprits(b);
    var stuck = Stream.of("x", "y").map(it -> new Stall.Culprit(piece(1, it), "line 7")).toList();
    byte[] news = requireNonNull(new Culprits(a).keepUp(stuck, List.of()));

    last.handle("first", news, _ -> {});
    assertAdmits(last, ENDLESS);
    last.handle("second", news, _ -> {});

    assertRefuses(last);
    assertAdmits(last, piece(2, "endless"));
  }

  @Test
  void aDamagedFileStopsNoNode(@TempDir Path data) throws IOException {
    Files.writeString(data.resolve("stuck"), "rot");

    assertAdmits(new Culprits(data), ENDLESS);
  }

  @Test
  void stuckJobsAreNamed_andOtherThreadsTakeTheirPlace() throws InterruptedException {
    var release = new Semaphore(0);
    Runnable hang = Hang.until(release);
    try (var workers = new RepairWorkers(1, new HeapRoom(1, HeapRoom.USUAL_PATIENCE))) {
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

      assertThat(workers.look()).extracting(Stall.Culprit::piece).containsOnly(ENDLESS);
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

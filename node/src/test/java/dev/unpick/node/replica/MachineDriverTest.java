package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Overtime;
import dev.unpick.core.Ready;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.store.Batch;
import dev.unpick.node.transport.ReplySink;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class MachineDriverTest {
  private final Inbox inbox = new Inbox(Inbox.Rooms.ofHeap(512 << 20), () -> {});
  private final Recorder machine = new Recorder();
  private String shortage;

  @Test
  void aFullDiskRefusesWritesUntilThereIsRoom_andServesReads() {
    inbox.open();
    long now = System.nanoTime();
    MachineDriver driver = driver(new BatchTimer(now, new NodeLoad(1, 0, now)));
    var write = new Command.Invoke(Caller.of("ann"), "", "sell", "{}", List.of());
    var taken = new ArrayList<Integer>();

    for (String refusal : Arrays.asList("The disk is full", null)) {
      shortage = refusal;
      var _ =
          inbox.submit(List.of(write, write, new Command.Get("t", "k", List.of())), ReplySink.NONE);
      while (!inbox.isEmpty()) {
        driver.step();
      }
      taken.add(machine.inputs.length());
    }

    assertThat(taken).containsExactly(1, 4);
  }

  @Test
  void aSliceOfSlowCallsIsToldToEndWhileAWriteWaits() {
    inbox.open();
    long now = System.nanoTime();
    MachineDriver driver = driver(new BatchTimer(now, new NodeLoad(1, 0, now)));
    var told = new ArrayList<Overtime>();
    machine.slice =
        () -> {
          spin(Duration.ofMillis(200));
          told.add(driver.overtime());
          var _ = inbox.submit(List.of(new Command.Get("t", "k", List.of())), ReplySink.NONE);
          told.add(driver.overtime());
        };

    driver.jobFinished();
    driver.step();

    assumeThat(Duration.ofNanos(System.nanoTime() - now)).isLessThan(Duration.ofSeconds(2));
    assertThat(told).containsExactly(Overtime.NONE, Overtime.QUEUED);
  }

  private static void spin(Duration time) {
    for (long start = System.nanoTime(); System.nanoTime() - start < time.toNanos(); ) {
      Thread.onSpinWait();
    }
  }

  @Test
  void largeRequestsDoNotStarveMessages() {
    assertThat(orderOf(3, 1024, 200))
        .isEqualTo(("m" + "c".repeat(8)).repeat(200) + "c".repeat(3 * 1024 - 8 * 200));
  }

  @Test
  void messagesDoNotStarveSmallRequests() {
    assertThat(orderOf(3, 2, 5)).isEqualTo("mccmccmccmm");
  }

  @Test
  void aGroupThatHasUsedUpItsEntriesRunsNothingUntilTheNextIsDue() {
    inbox.open();
    long later = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    MachineDriver driver = driver(new BatchTimer(later, new NodeLoad(1, 4, later)));
    inbox.offer(new byte[1]);

    assertThat(driver.step()).isPositive();
    assertThat(machine.inputs).isEmpty();

    driver.jobFinished();
    driver.step();
    assertThat(machine.inputs).as("a repair does not wait").hasToString("m");
  }

  @Test
  void outsideEffectsThatCanGoOnDoNotWaitForTheNextEntry() {
    inbox.open();
    long later = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    MachineDriver driver = driver(new BatchTimer(later, new NodeLoad(1, 4, later)));
    driver.step();
    assertThat(driver.isAtRest()).isFalse();

    machine.isDrainDue = true;
    driver.step();

    assertThat(driver.isAtRest()).as("it has drained").isTrue();
  }

  /** Its entries look light, since so few commands fit into a turn. */
  @Test
  void aColdLeaderWithABacklogDoesNotWaitForCompany() {
    inbox.open();
    long now = System.nanoTime();
    var batchTimer = new BatchTimer(now, new NodeLoad(1, 4, now));
    MachineDriver driver = driver(batchTimer);
    machine.messageTime = Duration.ofMillis(11);
    for (int message = 0; message < 3; message++) {
      inbox.offer(new byte[1]);
    }
    while (machine.inputs.isEmpty()) {
      driver.step();
    }
    batchTimer.sent(now + TimeUnit.HOURS.toNanos(1), 1, false);

    while (!inbox.isEmpty()) {
      long sleep = driver.step();
      assertThat(sleep <= 0 || inbox.isEmpty()).as("it sleeps on its backlog").isTrue();
    }
  }

  private MachineDriver driver(BatchTimer batchTimer) {
    var clock = new SteadyClock(InstantSource.system(), System::nanoTime);
    var budget = new RepairBudget(1, 1, System.nanoTime());
    return new MachineDriver(machine, new IdleHost(), inbox, clock, budget, batchTimer);
  }

  /** The order in which the machine gets messages (m) and commands (c) that all wait at once. */
  private String orderOf(int requests, int commandsEach, int messages) {
    inbox.open();
    var commands = Collections.nCopies(commandsEach, new Command.Get("t", "k", List.of()));
    for (int request = 0; request < requests; request++) {
      var _ = inbox.submit(commands, ReplySink.NONE);
    }
    for (int message = 0; message < messages; message++) {
      inbox.offer(new byte[1]);
    }
    long now = System.nanoTime();
    MachineDriver driver = driver(new BatchTimer(now, new NodeLoad(1, 0, now)));
    while (!inbox.isEmpty()) {
      driver.step();
    }
    return machine.inputs.toString();
  }

  private static final class Recorder implements Machine {
    final StringBuilder inputs = new StringBuilder();
    Duration messageTime = Duration.ZERO;
    Runnable slice = () -> {};
    boolean isDrainDue;

    @Override
    public boolean isDrainDue() {
      return isDrainDue;
    }

    @Override
    public void submit(long ticket, Command command, long now) {
      inputs.append('c');
    }

    @Override
    public void receive(byte[] message, long now) {
      inputs.append('m');
      spin(messageTime);
    }

    @Override
    public void tick(long now) {}

    @Override
    public boolean work(long now) {
      slice.run();
      return false;
    }

    @Override
    public Ready drain(long now) {
      return new Ready(null, List.of(), false);
    }

    @Override
    public void committed(long batch) {}
  }

  private final class IdleHost implements MachineDriver.Host {
    @Override
    public int propose(Batch batch, Runnable applied) {
      return 0;
    }

    @Override
    public void confirmLeadership(Runnable confirmed) {}

    @Override
    public void send(Output.Send message) {}

    @Override
    public void dispatch(List<Attempt> attempts) {}

    @Override
    public @Nullable String writeRefusal() {
      return shortage;
    }
  }
}

package dev.unpick.node.replica;

import static dev.unpick.node.replica.FairQueue.TURN_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.ReplySink;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Each letter is one command, of the principal with that initial. */
final class FairQueueTest {
  private final FloodControlTest node = new FloodControlTest();
  private final FairQueue queue = new FairQueue(new WaitingRoom(1 << 30), node.control);

  @Test
  void principalsTakeTurnsOfTheSameLength_afterAnyOrder() {
    add("bbbbbbbbbb");
    add("cccccc");
    add("d");
    queue.add(new Request(List.of(new Control.Show(1)), ReplySink.NONE, 0), 0);
    assertThat(serve(TURN_NANOS / 4)).isEqualTo("!bbbbccccdbbbbccbb");
  }

  @Test
  void aThrottledPrincipalsOrderIsNotPartedFromItsCheck() {
    node.flood();
    add("b");
    List<Command> vouched = List.of(new Command.Vouch(Caller.of("b")), new Control.Show(1));
    queue.add(new Request(vouched, ReplySink.NONE, node.now), node.now);
    for (int slot = 0; slot < vouched.size(); slot++) {
      FairQueue.Taken taken = Objects.requireNonNull(queue.poll(node.now));
      assertThat(taken.slot()).isEqualTo(slot);
      assertThat(taken.refusal()).isNull();
    }
  }

  @Test
  void requestsThatMixPrincipalsKeepTheirOrder() {
    add("bbbbcb");
    add("dcb");
    assertThat(serve(TURN_NANOS)).isEqualTo("bbbbcbdcb");
  }

  @Test
  void theyDoNotWaitBehindPostings() {
    var posting = new Command.Invoke(Caller.EFFECTS, "", "post", "{}", List.of());
    for (int count = 0; count < 6; count++) {
      queue.add(new Request(List.of(posting), ReplySink.NONE, node.now), node.now);
    }
    add("cd");

    assertThat(serve(TURN_NANOS)).isEqualTo("!c!d!!!!");
  }

  @Test
  void aFullQueueRefusesTheHeavyPrincipalAndTakesTheOthers() {
    assertThat(add("b".repeat(FairQueue.MAX_COMMANDS))).isEmpty();
    assertThat(add("bb")).hasSize(2).allMatch(FairQueueTest::isOverloaded);
    assertThat(add("c")).isEmpty();
    assertThat(serve(TURN_NANOS / 2)).startsWith("bbcb").hasSize(FairQueue.MAX_COMMANDS + 1);
    assertThat(add("bb")).isEmpty();
  }

  @Test
  void aThrottledPrincipalWaitsByItself_andIsThenRefused() {
    node.flood();
    add("bbbbcbd");
    assertThat(serve(TURN_NANOS)).isEqualTo("bcd");

    assertThat(queue.nanosUntilDue(node.now)).isGreaterThan(10 * TURN_NANOS);
    node.now += queue.nanosUntilDue(node.now);
    assertThat(serve(TURN_NANOS)).isEqualTo("b");

    node.now += FairQueue.THROTTLED_PATIENCE_NANOS;
    add("c");
    assertThat(serve(TURN_NANOS)).isEqualTo("---c");
    assertThat(queue.size()).isZero();
  }

  @Test
  void aFloodIsFoundAlsoInsideRequestsThatItShares() {
    node.run(200, 0, 3);
    for (int round = 0; round < 50; round++) {
      add("c" + "b".repeat(100));
      serve(TURN_NANOS / 5);
      node.control.answered("c", 50_000_000, node.now);
    }
    assertThat(node.control.throttled(node.now)).containsExactly("bot");
  }

  @Test
  void aLeaderThatLeavesPassesOnOnlyTheRequestsThatItHasNotBegun() {
    var inbox = new Inbox(Inbox.Rooms.ofHeap(512 << 20), () -> {});
    inbox.open();
    var begun = inbox.submit(commands("bbb"), ReplySink.NONE);
    var untouched = inbox.submit(commands("cc"), ReplySink.NONE);
    Objects.requireNonNull(inbox.pollCommand(System.nanoTime()))
        .request()
        .answer(0, new Reply.Accepted());

    inbox.closeToRequests();
    assertThat(untouched).isCompletedExceptionally();
    assertThat(inbox.queuedCommands()).isEqualTo(2);

    inbox.close();
    assertThat(begun.join().subList(1, 3))
        .allMatch(it -> ((Reply.Refused) it).problem() == Problem.OVERLOADED);
  }

  @Test
  void largeCommandsKeepTheirRoomUntilTheyAreAnswered_andOtherPrincipalsPass() {
    var tight = new FairQueue(new WaitingRoom(1 << 20), node.control);
    var large = new Command.Invoke(Caller.of("c"), "", "put", "x".repeat(200_000), List.of());
    var inMachine = new ArrayList<Request>();
    for (int sent = 0; sent < 100; sent++) {
      if (tight.add(new Request(List.of(large), ReplySink.NONE, node.now), node.now).isEmpty()) {
        inMachine.add(Objects.requireNonNull(tight.poll(node.now)).request());
      }
    }

    assertThat(inMachine).hasSizeBetween(5, 6);
    assertThat(tight.add(new Request(commands("d"), ReplySink.NONE, node.now), node.now)).isEmpty();
    var other = new Command.Invoke(Caller.of("e"), "", "put", "x".repeat(9000), List.of());
    assertThat(tight.add(new Request(List.of(other), ReplySink.NONE, node.now), node.now))
        .isEmpty();
    inMachine.forEach(request -> request.refuseRest(Problem.UNAVAILABLE, "No answer came"));
    assertThat(tight.add(new Request(List.of(large), ReplySink.NONE, node.now), node.now))
        .isEmpty();
  }

  private List<FairQueue.Taken> add(String initials) {
    return queue.add(new Request(commands(initials), ReplySink.NONE, node.now), node.now);
  }

  private static List<Command.Get> commands(String initials) {
    return initials
        .chars()
        .mapToObj(it -> Caller.of(it == 'b' ? "bot" : Character.toString(it)))
        .map(caller -> new Command.Get("t", "k", List.of(), caller))
        .toList();
  }

  /** All that is due, with ! for an order and - for a refusal. */
  private String serve(long nanosEach) {
    var order = new StringBuilder();
    for (FairQueue.Taken taken; (taken = queue.poll(node.now)) != null; ) {
      if (isOverloaded(taken)) {
        order.append('-');
      } else {
        order.append((taken.request().principal(taken.slot()) + "!").charAt(0));
        node.now += nanosEach;
        queue.spent(taken, nanosEach, node.now);
      }
    }
    return order.toString();
  }

  private static boolean isOverloaded(FairQueue.Taken taken) {
    return taken.refusal() instanceof Reply.Refused it && it.problem() == Problem.OVERLOADED;
  }
}

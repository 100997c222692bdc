package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.node.transport.ReplySink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
  @Test
  void readyRepliesLeaveTogetherWithoutWaitingForASlowOne() {
    var heard = new ArrayList<String>();
    var sink =
        new ReplySink() {
          @Override
          public void accept(int index, Reply reply) {
            heard.add("reply " + index);
          }

          @Override
          public void flush() {
            heard.add("flush");
          }
        };
    var request =
        new Request(
            Collections.nCopies(3, new Command.Get("t", "k", List.of())), sink, System.nanoTime());
    var tickets =
        new PendingRequests(new RepairBudget(1, 1, 0), new FloodControl(0), new WriteStages());
    long first = tickets.ticketOf(request, 0);
    Reply reply = Reply.refuse(Problem.NOT_FOUND, "");

    tickets.answer(first, reply);
    tickets.answer(first + 2, reply);
    tickets.flush();
    tickets.flush();

    assertThat(heard).containsExactly("reply 0", "reply 2", "flush");
    assertThat(request.result).isNotDone();
  }
}

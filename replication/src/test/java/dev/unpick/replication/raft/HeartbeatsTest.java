package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.link.Cork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
  private static final int GROUPS = 2000;
  private static final int HUNG = 7;

  @Test
  void thousandsOfGroupsTakeOneRequestToEachPeer_andAHungOneDelaysNoAnswer() {
    List<String> requests = new ArrayList<>();
    Map<Integer, Message> answers = new HashMap<>();
    var heartbeats =
        new Heartbeats(
            (peer, group, request, answer) -> {
              requests.add(peer);
              Heartbeats.receive(
                  Wire.decode(Wire.encode(group, request)),
                  response -> answer.accept(Wire.decode(Wire.encode("", response)).message()),
                  HeartbeatsTest::answer);
            });

    Cork.around(
        () -> {
          for (int number = 0; number < GROUPS; number++) {
            int group = number;
            heartbeats.request(
                "peer-" + group % 2,
                "group-" + group,
                new Message.InLineage(5, new Message.Heartbeat(1, group)),
                answer -> answers.put(group, answer));
          }
        });

    assertThat(requests).containsExactly("peer-0", "peer-1");
    assertThat(answers.remove(HUNG)).isInstanceOf(Message.Refusal.class);
    assertThat(answers)
        .hasSize(GROUPS - 1)
        .allSatisfy(
            (group, answer) -> assertThat(answer).isEqualTo(new Message.Appended(1, true, group)));
  }

  private static void answer(Wire.Addressed request, Consumer<Message> respond) {
    if (!request.group().equals("group-" + HUNG)) {
      respond.accept(
          new Message.Appended(
              1, true, ((Message.Heartbeat) request.message().unsealed()).index()));
    }
  }
}

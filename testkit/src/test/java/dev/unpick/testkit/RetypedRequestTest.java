package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Hashes;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.HashMap;
import org.junit.jupiter.api.Test;

/** An idempotency key names a request, however its JSON is laid out. */
final class RetypedRequestTest extends OneAccount {
  @Test
  void onlyOtherValuesMakeAnotherRequest() {
    open(0);
    var first = (Reply.Done) send("{\"id\":\"a\",\"amount\":1.10}");

    assertThat(send("{ \"amount\": 1.10, \"id\": \"a\" }"))
        .isInstanceOfSatisfying(
            Reply.Done.class, again -> assertThat(again.action()).isEqualTo(first.action()));
    assertThat(send("{\"id\":\"a\",\"amount\":1.1}"))
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.problem()).isEqualTo(Problem.KEY_REUSED));
    assertThat(unpick.get(balance, "a")).isEqualTo(1);
  }

  @Test
  void anotherRequestWithTheSameHashIsNoRepeat() {
    open(0);
    var byHash = new HashMap<Integer, String>();
    String input = "";
    String twin = null;
    for (int amount = 1; twin == null; amount++) {
      input = "{\"id\":\"a\",\"amount\":" + amount + "}";
      String handler = request("ann", "one-key", input).handler();
      twin = byHash.put((int) Hashes.of(Hashes.of(0, handler), input), input);
    }

    assertThat(send(twin)).isInstanceOf(Reply.Done.class);
    assertThat(send(input))
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.problem()).isEqualTo(Problem.KEY_REUSED));
  }

  private Reply send(String input) {
    return unpick.cluster().call(partition, request("ann", "one-key", input));
  }
}

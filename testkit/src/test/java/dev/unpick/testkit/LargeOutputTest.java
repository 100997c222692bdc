package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short requests with large results must not all be in memory at once. */
final class LargeOutputTest {
  private static final int REQUESTS = 30;
  private static final String LARGE = "x".repeat(250_000);

  record Ask(String id, long number) {}

  private final Table page = Table.of("press", "page");
  private final Field<String> text = page.text("text");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("press")
              .tables(page)
              .handler(Handler.answering(endpoint("answer"), 1, (_, _) -> LARGE))
              .handler(
                  Handler.of(
                      endpoint("write"),
                      1,
                      (context, in) -> context.row(page, in.id()).insert().set(text, LARGE)))
              .handler(
                  Handler.of(
                      endpoint("delete"),
                      1,
                      (context, in) -> context.row(page, "a/" + in.number()).delete()))
              .build());

  private static Endpoint<Ask> endpoint(String name) {
    return new Endpoint<>("press", name, Ask.class, "id");
  }

  @ParameterizedTest
  @CsvSource({"answer, 17", "write, 9"}) // A write's record holds what it replaces too.
  void theRestOfABurstIsOverloadedAndRunsWhenRepeated(String handler, int fitting) {
    unpick.settle();
    Group press = unpick.cluster().partitionOf("press", "a");
    var replies = new ArrayList<Reply>();
    for (int index = 0; index < REQUESTS; index++) {
      press.submit(request(handler, index), replies::add);
    }
    unpick.settle();

    assertThat(replies)
        .hasSize(REQUESTS)
        .filteredOn(
            reply -> reply instanceof Reply.Refused it && it.problem() == Problem.OVERLOADED)
        .hasSize(REQUESTS - fitting);
    assertThat(unpick.cluster().call(press, request(handler, REQUESTS - 1)))
        .isInstanceOf(Reply.Done.class);
  }

  @Test
  void whatABurstDeletesCountsToo() {
    for (int index = 0; index < REQUESTS; index++) {
      unpick.as("ann").insert(page, "a/" + index, Map.of("text", LARGE));
    }
    theRestOfABurstIsOverloadedAndRunsWhenRepeated("delete", 17);
  }

  private static Command request(String handler, int index) {
    return new Command.Invoke(
        Caller.of("ann"),
        "k" + index,
        handler,
        "{\"id\":\"a\",\"number\":" + index + "}",
        List.of());
  }
}

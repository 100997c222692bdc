package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The host bounds what it feeds for one batch, but not what has waited inside the machine. */
final class WaitingInputsTest {
  private static final int WRITES = 120;

  record Note(String key, String text) {}

  private final Table item = Table.of("shop", "item");
  private final Field<Long> price = item.integer("price");
  private final Table bill = Table.of("billing", "bill");
  private final Field<String> text = bill.text("text");
  private final Endpoint<Note> write = new Endpoint<>("billing", "write", Note.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(billing(), 1).add(Service.named("shop").tables(item).build(), 1),
          Settings.defaults("test"));

  private Service billing() {
    return Service.named("billing")
        .tables(bill)
        .handler(
            Handler.of(
                write,
                1,
                (context, in) -> {
                  long cents = context.lookUp(item, "tea").get(price);
                  context.row(bill, in.key()).upsert().set(text, cents + in.text());
                }))
        .build();
  }

  @Test
  void largeWritesThatOneLookUpLetsGoDoNotAllJoinOneBatch() {
    unpick.as("ann").insert(item, "tea", Map.of("price", 5));
    Group billing = unpick.cluster().group(1);
    Network.Hold answers = unpick.cluster().network().hold((from, to) -> from == 2 && to == 1);
    var replies = new ArrayList<Reply>();
    for (int number = 0; number < WRITES; number++) {
      String input = Json.write(new Note("k" + number, "x".repeat(200_000)));
      billing.submit(
          new Command.Invoke(Caller.of("ann"), "", "write", input, List.of()), replies::add);
    }
    unpick.cluster().timeline().runFor(Duration.ofMillis(50));
    answers.release();
    unpick.settle();

    assertThat(replies)
        .hasSize(WRITES)
        .anyMatch(reply -> reply instanceof Reply.Done)
        .allMatch(
            reply -> !(reply instanceof Reply.Refused it) || it.problem() == Problem.OVERLOADED);
    assertThat(billing.log().stream().mapToInt(batch -> batch.records().size()).max().orElseThrow())
        .isLessThan(WRITES / 2);
  }
}

package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A look-up of a row of the action's own partition sees every action before it. */
final class OwnLookUpTest {
  record Account(String id) {}

  record Rate(String id, long rate) {}

  /** A step of 0 earns, and any other sets the rate. */
  record Day(String id, List<Long> steps) {}

  private final Table account = Table.of("bank", "account");
  private final Field<Long> rate = account.integer("rate");
  private final Field<Long> points = account.integer("points");
  private final Endpoint<Account> earn = new Endpoint<>("bank", "earn", Account.class, "id");
  private final Endpoint<Rate> setRate = new Endpoint<>("bank", "setRate", Rate.class, "id");
  private final Endpoint<Day> day = new Endpoint<>("diary", "day", Day.class, "id");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("diary")
              .handler(
                  Handler.of(
                      day,
                      1,
                      (context, input) -> {
                        for (int at = 0; at < input.steps().size(); at++) {
                          long step = input.steps().get(at);
                          if (step == 0) {
                            context.call("step" + at, earn, new Account(input.id()));
                          } else {
                            context.call("step" + at, setRate, new Rate(input.id(), step));
                          }
                        }
                      }))
              .build(),
          Service.named("bank")
              .tables(account)
              .handler(
                  Handler.of(
                      setRate,
                      1,
                      (context, input) -> context.row(account, input.id()).set(rate, input.rate())))
              .handler(
                  Handler.of(
                      earn,
                      1,
                      (context, input) -> {
                        var before = context.lookUp(account, input.id());
                        context
                            .row(account, input.id())
                            .set(points, before.get(points) + before.get(rate));
                      }))
              .build());
  private final Actor ann = unpick.as("ann");

  @BeforeEach
  void open() {
    ann.insert(account, "a", Map.of("rate", 1, "points", 0));
  }

  @Test
  void aCallSeesWhatEarlierCallsWroteToItsKey() {
    ann.call(day, new Day("a", List.of(0L, 0L, 100L, 0L)));

    assertThat(unpick.get(points, "a")).isEqualTo(102);
  }

  @Test
  void concurrentRequestsLoseNoUpdate() {
    var request = new Command.Invoke(Caller.of("ann"), "", "earn", "{\"id\":\"a\"}", List.of());
    for (int sent = 0; sent < 5; sent++) {
      unpick.cluster().partitionOf("bank", "a").submit(request, _ -> {});
    }
    unpick.settle();

    assertThat(unpick.get(points, "a")).isEqualTo(5);
  }

  @Test
  void aRepairReachesIt() {
    ann.call(day, new Day("a", List.of(0L)));
    unpick.as("bot").call(setRate, new Rate("a", 100));
    ann.call(day, new Day("a", List.of(0L, 0L)));
    assertThat(unpick.get(points, "a")).isEqualTo(201);

    unpick.revoke("bot");

    assertThat(unpick.get(points, "a")).isEqualTo(3);
  }
}

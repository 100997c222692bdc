package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Overtime;
import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A host to which every action seems to have taken too long. */
final class OvertimeTest {
  record Parcel(String depot) {}

  private final Table depots = Table.of("depot", "depots");
  private final Field<Long> planned = depots.counter("planned");
  private final Endpoint<Parcel> plan = new Endpoint<>("depot", "plan", Parcel.class, "depot");
  private final Endpoint<Parcel> unload = new Endpoint<>("lorry", "unload", Parcel.class, "depot");
  private final Service depot =
      Service.named("depot")
          .tables(depots)
          .handler(
              Handler.of(
                  plan,
                  1,
                  (context, in) -> context.row(depots, in.depot()).upsert().add(planned, 1)))
          .build();
  private final Service lorry =
      Service.named("lorry")
          .handler(
              Handler.of(
                  unload,
                  1,
                  (context, in) -> {
                    for (int parcel = 0; parcel < 20; parcel++) {
                      context.call("parcel " + parcel, plan, in);
                    }
                  }))
          .build();
  private Overtime overtime = Overtime.ALL;
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(depot, 1).add(lorry, 1),
          Settings.defaults("test").withOvertime(() -> overtime));
  private final Group partition = unpick.cluster().partitionOf("depot", "north");

  @ParameterizedTest
  @EnumSource(names = {"QUEUED", "ALL"})
  void callsGoOnAfterEachDrain(Overtime late) {
    overtime = late;
    var actions = new ArrayList<Integer>();
    unpick.cluster().onCommit((_, batch) -> actions.add(batch.records().size()));

    unpick.as("ann").call(unload, new Parcel("north"));

    assertThat(unpick.get(planned, "north")).isEqualTo(20);
    assertThat(actions).allMatch(count -> count <= 1);
  }

  @Test
  void theRestOfABatchIsRefusedAsOverloaded() {
    List<Reply> replies = planTwiceInOneBatch();

    assertThat(replies).hasSize(2).filteredOn(Reply.Done.class::isInstance).hasSize(1);
    assertThat(replies)
        .anyMatch(it -> it instanceof Reply.Refused no && no.problem() == Problem.OVERLOADED);
    assertThat(unpick.get(planned, "north")).isEqualTo(2);
  }

  @Test
  void noRequestIsRefusedForTheEndOfASlice() {
    overtime = Overtime.QUEUED;

    assertThat(planTwiceInOneBatch()).hasSize(2).allMatch(Reply.Done.class::isInstance);
  }

  private List<Reply> planTwiceInOneBatch() {
    unpick.as("ann").call(plan, new Parcel("north"));
    var replies = new ArrayList<Reply>();
    for (String key : List.of("one", "two")) {
      partition.submit(
          new Command.Invoke(Caller.of("ann"), key, "plan", "{\"depot\":\"north\"}", List.of()),
          replies::add);
    }
    unpick.settle();
    return replies;
  }
}

package dev.unpick.testkit;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/** A bank with one account, and one handler that adds to its balance. */
abstract class OneAccount {
  record Move(String id, BigDecimal amount) {}

  private final Table account = Table.of("bank", "account");
  private final Endpoint<Move> move = new Endpoint<>("bank", "move", Move.class, "id");
  final Field<Long> balance = account.counter("balance");
  final TestCluster unpick =
      TestCluster.of(
          Service.named("bank")
              .tables(account)
              .handler(
                  Handler.of(
                      move,
                      1,
                      (context, in) ->
                          context.row(account, in.id()).add(balance, in.amount().longValue())))
              .build());
  final Group partition = unpick.cluster().partitionOf("bank", "a");

  final void open(long amount) {
    unpick.as("ann").insert(account, "a", Map.of("balance", amount));
  }

  final void add(String principal, long amount) {
    unpick.as(principal).call(move, new Move("a", BigDecimal.valueOf(amount)));
  }

  static Command.Invoke request(String principal, String idempotencyKey, String input) {
    return new Command.Invoke(Caller.of(principal), idempotencyKey, "move", input, List.of());
  }
}

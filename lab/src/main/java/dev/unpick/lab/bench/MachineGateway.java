package dev.unpick.lab.bench;

import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Endpoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Hands tasks straight to machines, with no client or node between.
 *
 * @param groups by number, what takes a command and answers it
 */
record MachineGateway(Catalog catalog, IntFunction<BiConsumer<Command, Consumer<Reply>>> groups)
    implements Gateway {
  @Override
  public CompletableFuture<Result> perform(Task task, String idempotencyKey) {
    var outcome = new CompletableFuture<Result>();
    Task.RowName basis = task.basis();
    if (basis == null) {
      write(task, idempotencyKey, List.of(), outcome);
    } else {
      groupOf(basis.table().service(), basis.key())
          .accept(
              new Command.Get(basis.table().name(), basis.key(), List.of()),
              reply -> {
                if (reply instanceof Reply.Read read) {
                  write(task, idempotencyKey, List.of(read.receipt()), outcome);
                } else {
                  outcome.complete(outcomeOf(reply));
                }
              });
    }
    return outcome;
  }

  private void write(
      Task task, String key, List<Receipt> receipts, CompletableFuture<Result> outcome) {
    Caller caller = Caller.of(task.principal());
    Command command =
        switch (task.write()) {
          case Task.Invoke(Endpoint<?> endpoint, Record input) ->
              new Command.Invoke(caller, key, endpoint.name(), Json.write(input), receipts);
          case Task.Edit(_, EditInput edit) -> new Command.Edit(caller, key, edit, receipts);
        };
    groupOf(task.write().service(), task.write().key())
        .accept(command, reply -> outcome.complete(outcomeOf(reply)));
  }

  private static Result outcomeOf(Reply reply) {
    return switch (reply) {
      case Reply.Done done -> new Saved(done.action());
      case Reply.Refused refused -> new Refused(refused.problem(), refused.detail());
      default -> throw new IllegalStateException("A write was answered with " + reply);
    };
  }

  private BiConsumer<Command, Consumer<Reply>> groupOf(String service, String key) {
    return groups.apply(catalog.serviceOrThrow(service).partitionOf(key));
  }
}

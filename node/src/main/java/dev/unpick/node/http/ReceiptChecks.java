package dev.unpick.node.http;

import static java.util.stream.Collectors.groupingBy;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Receipts;
import dev.unpick.node.replica.Groups;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the sources of receipts which are stale, so that their reader gives up no sound one. */
public record ReceiptChecks(Catalog catalog, Groups groups) {
  /** A source that is down must not outlast a client's attempt. */
  private static final int PATIENCE_SECONDS = 2;

  private static final Reply UNANSWERED =
      Reply.refuse(Problem.UNAVAILABLE, "The source of an earlier read has not answered");

  public static boolean isStale(@Nullable Reply reply) {
    return reply instanceof Reply.Refused refusal && refusal.problem() == Problem.STALE_RECEIPT;
  }

  /** The reply to a {@link Command.CheckReceipt} for each. It blocks. */
  public Map<Receipt, Reply> check(List<Receipt> receipts, Caller reader) {
    var replies = new ConcurrentHashMap<Receipt, Reply>();
    receipts.forEach(receipt -> replies.put(receipt, UNANSWERED));
    var asked = new ArrayList<CompletableFuture<?>>();
    receipts.stream()
        .filter(it -> catalog.hasTable(it.partition(), it.row().table()))
        .collect(groupingBy(Receipt::partition))
        .forEach(
            (source, some) ->
                asked.add(
                    groups.execute(
                        source,
                        some.stream().map(it -> new Command.CheckReceipt(it, reader)).toList(),
                        (index, reply) -> replies.put(some.get(index), reply))));
    CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS)
        .join();
    return Map.copyOf(replies);
  }

  /** Passes a reply on. If it refuses receipts, that happens later, with a list of them. */
  void complete(Command command, Reply reply, Receipts signer, Consumer<Reply> next) {
    if (!isStale(reply) || !(command instanceof Command.Write write)) {
      next.accept(reply);
      return;
    }
    Thread.startVirtualThread(
        () -> {
          var refusal = (Reply.Refused) reply;
          List<Reply.Stale> stale = Objects.requireNonNullElse(refusal.stale(), List.of());
          try {
            stale = staleOf(write, stale, signer);
          } finally {
            next.accept(refusal.naming(stale));
          }
        });
  }

  private List<Reply.Stale> staleOf(Command.Write write, List<Reply.Stale> known, Receipts signer) {
    List<Receipt> all = write.receipts();
    var expired = new HashSet<Receipt>();
    known.forEach(it -> expired.add(all.get(it.index())));
    Map<Receipt, Reply> replies =
        check(all.stream().filter(it -> !expired.contains(it)).toList(), write.caller());
    var stale = new ArrayList<Reply.Stale>();
    for (int index = 0; index < all.size(); index++) {
      Reply reply = replies.getOrDefault(all.get(index), UNANSWERED);
      if (isStale(reply) || expired.contains(all.get(index))) {
        Receipt renewed = Receipt.ofRejection(reply);
        stale.add(new Reply.Stale(index, renewed == null ? null : signer.sign(renewed)));
      }
    }
    return stale;
  }
}

package dev.unpick.node.mcp;

import static dev.unpick.node.http.ReceiptChecks.isStale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.ReadSets;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.transport.ReplySink;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The groups keep real read sets, of which one at a time is out of reach. */
class CitingTest {
  private final Catalog catalog = new Catalog().add(service("shop"), 1).add(service("sales"), 1);
  private final int shop = catalog.services().getFirst().firstPartition();
  private final int sales = catalog.services().getLast().firstPartition();
  private final Map<Integer, ReadSets> kept = new HashMap<>();
  private Agent agent =
      new Agent(
          Identity.of("ann", Role.AGENT, Duration.ofHours(1)), ReadSetCommand.taskOf("ann", "1"));
  private final Citing citing = new Citing(catalog, groups());
  private int away = Integer.MIN_VALUE;
  private long repairs;
  private Instant now = Instant.now();
  private List<Receipt> cited = List.of();

  @Test
  void aGroupThatMissedARemovalCostsNoSecondRefusal() {
    read("tea");
    repairs++;
    away = Catalog.COORDINATOR;
    assertThat(isStale(write())).isTrue();
    read("tea");

    away = shop;

    assertThat(write()).isInstanceOf(Reply.Accepted.class);
  }

  @Test
  void norDoesItHideAnotherStaleRead() {
    read("tea");
    read("jam");
    repairs++;
    away = Catalog.COORDINATOR;
    assertThat(isStale(write())).isTrue();
    read("tea");

    away = shop;

    assertThat(((Reply.Refused) write()).detail()).contains("jam").doesNotContain("tea");
  }

  /** One conversation has read tea a day ago, and another jam 13 hours ago. The first is told. */
  private void tellASharedTaskOfAnExpiredRead() {
    agent = new Agent(agent.identity(), ReadSetCommand.taskOf("ann", ""));
    read("tea");
    now = now.plus(Duration.ofHours(11));
    read("jam");
    now = now.plus(Duration.ofHours(13));
    assertThat(((Reply.Refused) write()).detail()).contains("tea", "jam");
    assertThat(isStale(write())).as("a mere repeat").isTrue();
    var _ = citing.listedDecisions(agent, "");
    assertThat(write()).isInstanceOf(Reply.Accepted.class);
  }

  @Test
  void aSharedTaskCitesAReadForAllOfItsLifetime_andIsToldOfItOnlyOnce() {
    tellASharedTaskOfAnExpiredRead();
    assertThat(cited).extracting(it -> it.row().key()).containsExactly("jam");

    read("milk");
    now = now.plus(Duration.ofHours(12));
    assertThat(write()).isInstanceOf(Reply.Accepted.class);
    assertThat(cited).extracting(it -> it.row().key()).containsExactly("milk");

    now = now.plus(Duration.ofHours(12));
    assertThat(((Reply.Refused) write()).detail()).contains("milk");
  }

  @Test
  void anotherConversationDoesNotWriteFromAnExpiredReadUnasked() {
    tellASharedTaskOfAnExpiredRead();

    Reply ofAnother = write();

    KnownBug.stillBreaks(
        () ->
            assertThat(isStale(ofAnother) || cited.stream().anyMatch(Receipt::isOvertaken))
                .isTrue());
  }

  private void read(String key) {
    var _ = citing.execute(agent, shop, new Command.Get("items", key, List.of()));
  }

  private Reply write() {
    var edit = new EditInput(EditInput.Kind.INSERT, "items", "q", null, null);
    return citing.execute(
        agent, sales, new Command.Edit(agent.identity().caller(), "k", edit, List.of()));
  }

  private Reply answer(int group, Command command) {
    return switch (command) {
      case ReadSetCommand _ when group == away -> Reply.refuse(Problem.UNAVAILABLE, "away");
      case ReadSetCommand it ->
          kept.computeIfAbsent(group, _ -> new ReadSets(new Staging(new MemoryStore(), 1, 64)))
              .submit(it, 1);
      case Command.Get it ->
          new Reply.Read(
              null, new Receipt(group, new RowRef(0, it.key()), 1, 1, Cells.EMPTY, repairs, true));
      case Command.CheckReceipt it -> check(List.of(it.receipt()));
      default -> check(((Command.Write) command).receipts());
    };
  }

  private Reply check(List<Receipt> receipts) {
    cited = receipts;
    return receipts.stream()
            .allMatch(it -> it.repaired() == repairs && !it.equals(Receipt.UNVERIFIED))
        ? new Reply.Accepted()
        : Reply.refuse(Problem.STALE_RECEIPT, "");
  }

  private CompletableFuture<List<Reply>> execute(Object[] arguments) {
    List<Reply> replies =
        ((List<?>) arguments[1])
            .stream().map(it -> answer((int) arguments[0], (Command) it)).toList();
    if (arguments[arguments.length - 1] instanceof ReplySink sink) {
      IntStream.range(0, replies.size()).forEach(at -> sink.accept(at, replies.get(at)));
    }
    return CompletableFuture.completedFuture(replies);
  }

  private Groups groups() {
    return (Groups)
        Proxy.newProxyInstance(
            Groups.class.getClassLoader(),
            new Class<?>[] {Groups.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "execute" -> execute(arguments);
                  case "clock" -> InstantSource.fixed(now);
                  case "hearsLeader" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private static Service service(String name) {
    return Service.named(name).tables(Table.of(name, "items")).build();
  }
}

package dev.unpick.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.model.api.Problem;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every release must open, read and repair the data of earlier ones, which {@link StoredDataWriter}
 * wrote. If this fails, mend the code: the folder and the expected values stand for users' disks.
 */
class StoredDataTest {

  private static final long FINISHED_REPAIR = 1;
  private static final long OPEN_PLAN = 3;
  private static final List<String> AUDIT = List.of("token by admin: A new till");

  @TempDir Path folder;
  private StoredFolder stored;

  @Test
  void theFirstReleasesDataIsReadAndRepaired() throws IOException {
    readAndRepair("0.1.0", 1_712_764_055_733_172L, List.of(), List.of(), _ -> {});
  }

  @Test
  void theSecondReleasesDataIsReadAndRepaired() throws IOException {
    readAndRepair("0.2.0", 1_712_774_900_000_000L, AUDIT, List.of(), _ -> {});
  }

  @Test
  void theThirdReleasesDataIsReadAndRepaired() throws IOException {
    readAndRepair(
        "0.3.0",
        1_712_816_000_000_000L,
        AUDIT,
        List.of("5 done It ends", "4 done A wrong price"),
        StoredDataTest::keepsTheRafflesNumbersAndItsDecisionToRun);
  }

  private void readAndRepair(
      String name,
      long writtenUntil,
      List<String> audit,
      List<String> laterRepairs,
      Consumer<StoredCluster> more)
      throws IOException {
    stored = new StoredFolder(name, writtenUntil);
    stored.unpack(folder);
    try (var cluster = new StoredCluster(folder, false)) {
      sendsWhatWasPending(cluster);
      readsRowsAndHistory(cluster);
      readsRepairsAndDecisions(cluster, laterRepairs);
      assertThat(cluster.operator.audit(Long.MAX_VALUE, 10).join())
          .map(entry -> entry.action() + " by " + entry.principal() + ": " + entry.reason())
          .isEqualTo(audit);
      repairsFurther(cluster);
      more.accept(cluster);
    }
  }

  private static void sendsWhatWasPending(StoredCluster cluster) {
    cluster.awaitLabel("o5", "o5-250");
    cluster.awaitLabel("o6", "o6-250");
    assertThat(cluster.carriedOut()).containsExactlyInAnyOrder("book o5-250", "book o6-250");
  }

  private void readsRowsAndHistory(StoredCluster cluster) throws IOException {
    Inspector inspector = cluster.client.inspect();
    assertThat(StoredFolder.rows(inspector)).isEqualTo(stored.expected("rows"));
    assertThat(stored.history(inspector)).isEqualTo(stored.expected("history"));
  }

  private static void readsRepairsAndDecisions(StoredCluster cluster, List<String> laterRepairs) {
    Inspector inspector = cluster.client.inspect();
    cluster.vouchForCode(OPEN_PLAN);
    var repairs = new ArrayList<>(laterRepairs);
    repairs.addAll(
        List.of(
            "3 planned A wrong price", "2 done Results of compensations", "1 done A wrong price"));
    assertThat(cluster.operator.list(Long.MAX_VALUE, 10).join())
        .map(
            repair ->
                repair.id() + " " + repair.state() + " " + repair.orders().getFirst().reason())
        .isEqualTo(repairs);
    assertThat(affected(inspector, FINISHED_REPAIR))
        .containsExactlyInAnyOrder(
            "$edit tea undone",
            "order o2 re-executed",
            "charge ann re-executed",
            "$edit o2 awaiting-decision",
            "state ann re-executed");
    assertThat(Page.all(paging -> inspector.outside(FINISHED_REPAIR, EffectFilter.ALL, paging)))
        .map(it -> "%s %s %s %s".formatted(it.reference(), it.status(), it.sent(), it.right()))
        .containsExactly("o2 compensated {\"cents\":2500} {\"cents\":250}");
    assertThat(affected(inspector, OPEN_PLAN))
        .containsExactlyInAnyOrder(
            "$edit cake undone",
            "take tea undone",
            "order o3 re-executed",
            "charge bob re-executed",
            "state bob re-executed");
    assertThat(inspector.why(new CellName("shop", "accounts", "ann", "stated"), null).steps())
        .map(step -> step.affected().action().handler())
        .containsExactly("state", "charge", "order", "$edit");
    assertThat(cluster.decisions())
        .map(decision -> requireNonNull(decision.action()).key() + " " + decision.group())
        .containsExactly("o2 cited-read-changed:sales:+edit:sales.orders.amount");
    for (String revoked : List.of("tea-bot", "cake-bot")) {
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> cluster.write(revoked, Request.delete("shop", "items", "tea")))
          .matches(refusal -> refusal.problem() == Problem.REVOKED);
    }
  }

  private void repairsFurther(StoredCluster cluster) throws IOException {
    Inspector inspector = cluster.client.inspect();
    cluster.operator.apply(OPEN_PLAN, "Looks right", null).join();
    cluster.awaitSettled(OPEN_PLAN);
    cluster.awaitLabel("o3", "o3-400");

    var undo = DecisionOrder.of("undo", "Not dear", List.of(cluster.decisions().getFirst().id()));
    cluster.awaitSettled(requireNonNull(inspector.decide(undo).repair()));

    long jam = cluster.revoke("jam-bot", false);
    cluster.vouchForCode(jam);
    cluster.applyAndSettle(cluster.operator.show(jam).join());
    cluster.awaitLabel("o4", "o4-110");

    assertThat(StoredFolder.rows(inspector)).isEqualTo(stored.expected("repaired-rows"));
    assertThat(cluster.decisions())
        .map(decision -> requireNonNull(decision.action()).key())
        .containsExactly("o4");
    assertThat(cluster.carriedOut())
        .containsExactlyInAnyOrder(
            "book o5-250",
            "book o6-250",
            "void o3-4000",
            "book o3-400",
            "void o4-1100",
            "book o4-110");

    var next = new StoredShop.Order("o7", "bob", "jam");
    assertThat(cluster.write("till", Request.invoke(StoredShop.ORDER, next)).answer())
        .isEqualTo("1.10");
    assertThat(cluster.read("sales", "orders", "o7", "number").asLong()).isEqualTo(7);
  }

  /** The raffle's partition issues every second number, from 2, so 35 tickets sum to 35 * 36. */
  private static void keepsTheRafflesNumbersAndItsDecisionToRun(StoredCluster cluster) {
    assertThat(raffle(cluster)).containsExactly(35L, 1260L);

    cluster.awaitSettled(cluster.operator.reinstate("raffle-bot", "No harm", true).join().id());
    assertThat(raffle(cluster)).containsExactly(0L, 0L);

    cluster.awaitSettled(cluster.revoke("raffle-bot", true));
    assertThat(raffle(cluster)).containsExactly(35L, 1260L);
  }

  private static Stream<Long> raffle(StoredCluster cluster) {
    return Stream.of("drawn", "ticketSum")
        .map(field -> cluster.read("shop", "raffles", "may", field).asLong());
  }

  private static Stream<String> affected(Inspector inspector, long repair) {
    return Page.all(paging -> inspector.effects(repair, EffectFilter.ALL, paging)).stream()
        .map(it -> it.action().handler() + " " + it.action().key() + " " + it.outcome());
  }
}

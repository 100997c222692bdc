package dev.unpick.oracle;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Changes;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.Amendment;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators amend single lines of an invoice. */
final class AmendedLinesTest {
  record Line(long price, long count) {}

  record Invoice(String key, List<Line> lines) {}

  private static final Table BILLS = Table.of("shop", "bills");
  private static final Field<Long> TOTAL = BILLS.integer("total");
  private static final Endpoint<Invoice> BILL =
      new Endpoint<>("shop", "bill", Invoice.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(BILLS)
              .handler(
                  Handler.of(
                      BILL,
                      1,
                      (on, in) ->
                          on.row(BILLS, in.key)
                              .insert()
                              .set(
                                  TOTAL,
                                  in.lines.stream().mapToLong(it -> it.price * it.count).sum())))
              .build());

  private final ActionId bill =
      unpick.as("clerk").call(BILL, new Invoice("ann", List.of(new Line(100, 1)))).action();

  @Test
  void oneAmendmentOfALineHoldsWhenAnotherIsTakenBack() {
    long wrong = amend("price", 9000);
    amend("count", 2);
    assertThat(unpick.get(TOTAL, "ann")).isEqualTo(18_000);

    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), wrong)));

    assertThat(unpick.get(TOTAL, "ann")).isEqualTo(200);
    assertThat(unpick.decisions()).isEmpty();
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    assertThat(Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check().examples())
        .isEmpty();
  }

  @Test
  void anEarlierReleaseMayHaveGivenAChangeToAnItemThatDiffers_butNothingElse() {
    String changes = "{'lines':{'0':{'count':2},'was':[{'price':9,'count':1}]}}".replace('\'', '"');
    String asked = AmendedInput.of(Json.write(invoice(3, 1)), List.of(changes));

    assertThat(List.of(invoice(3, 2), invoice(3, 1), invoice(9, 2)))
        .map(
            it ->
                AmendedInput.mayHaveBeenGuessed(
                    Json.treeOrText(asked), Json.treeOrText(Json.write(it))))
        .containsExactly(true, false, false);
  }

  /** It looks just like an amended price that a repair changes. */
  @Test
  void anAmendedNumericIdDoesNotPassToAnotherItem() {
    String order =
        Changes.Changed.of("{\"lines\":[{\"sku\":17,\"count\":1}]}")
            .withLists(Json.treeOrText("{\"lines\":{\"0\":{\"sku\":18}}}"));

    String repaired = Changes.apply("{\"lines\":[{\"sku\":4,\"count\":1}]}", order);

    assertThat(Json.treeOrText(repaired).get("lines").isArray()).isFalse();
    assertThat(AmendedInput.of("{\"lines\":[{\"sku\":4,\"count\":1}]}", List.of(order)))
        .isEqualTo(repaired);
  }

  private static Invoice invoice(long price, long count) {
    return new Invoice("ann", List.of(new Line(price, count)));
  }

  /** A request with an era shows that release 0.7.0 was gone when the repair was ordered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnEarlierReleasesRepairMayHaveGuessed(boolean isUpgraded) {
    if (isUpgraded) {
      unpick.as("clerk").insert(BILLS, "bob", Map.of());
    }
    var lines = Map.of("lines", List.of(new Line(7, 1)));
    long whole = unpick.amend(Amendment.replace(bill, Json.MAPPER.valueToTree(lines))).id();
    amend("count", 2);
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), whole)));
    assertThat(unpick.decisions()).hasSize(1);

    var stores =
        unpick.cluster().partitions().stream()
            .map(it -> it.number() == bill.partition() ? withAGuess(it) : it.store())
            .toList();
    Report report = Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check();
    assertThat(report.missingDecisions()).isEqualTo(isUpgraded ? 1 : 0);
  }

  /** The bill is from before eras, and its last repair gave the count to the line that is there. */
  private Store withAGuess(Group partition) {
    var store = new MemoryStore();
    for (Batch it : partition.log()) {
      var records = it.records().stream().map(this::withoutTheBillsEra).toList();
      store.apply(
          new Batch(it.id(), it.follows(), it.puts(), it.clears(), records, 0, it.slicing()));
    }
    Revised real = requireNonNull(unpick.revised().get(bill));
    var revisions = new ArrayList<>(real.revisions());
    Revision last = revisions.removeLast();
    Run first = real.action().run();
    Run guessed = first.withReads(Json.write(invoice(100, 2)), first.reads());
    revisions.add(last.with(guessed).withDoubt(null));
    Forgery.replace(store, new Revised(real.action().in(Era.UNRECORDED), revisions, null));
    return store;
  }

  private Batch.Append withoutTheBillsEra(Batch.Append record) {
    Action action = HistoryCodec.ACTION.decode(record.bytes());
    return action.position().equals(bill.position())
        ? new Batch.Append(
            record.clock(),
            HistoryCodec.ACTION.encode(action.in(Era.UNRECORDED)),
            record.postings())
        : record;
  }

  private long amend(String member, long value) {
    Map<String, ?> changes = Map.of("lines", Map.of("0", Map.of(member, value)));
    return unpick.amend(Amendment.replace(bill, Json.MAPPER.valueToTree(changes))).id();
  }
}

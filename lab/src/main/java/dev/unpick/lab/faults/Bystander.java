package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Receipts;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.oracle.UnaffectedValues;
import dev.unpick.oracle.UnaffectedValues.Sighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Keeps reading rows that open repairs change, for the values in them that they do not. */
final class Bystander {
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration LISTING_PAUSE = Duration.ofMillis(200);
  private static final int READERS = 3;
  private static final int PAGE = 40;

  /** A request for a row. */
  private record Get(String service, String table, String key) {}

  /** With what the board said: the repairs done before it, and the refreshes by its end. */
  private record Read(Receipt receipt, int done, long refreshes) {}

  private final Testbed bed;
  private final NodeApi api;
  private final Logbook logbook;
  private final Receipts receipts;
  private final String token;
  private final UnaffectedValues values = new UnaffectedValues();
  private final Map<String, List<Get>> rowsByService = new ConcurrentHashMap<>();
  private final Queue<Read> undated = new ConcurrentLinkedQueue<>();
  private final LongAdder reads = new LongAdder();

  Bystander(Testbed bed, NodeApi api, Logbook logbook) {
    this.bed = bed;
    this.api = api;
    this.logbook = logbook;
    receipts = new Receipts(bed.cluster().name(), KeyRing.open(bed.cluster().secrets()));
    token = bed.token("bystander");
  }

  void start(Loops loops, Board board) {
    loops.start(LISTING_PAUSE, () -> chooseRows(board));
    loops.start(PAUSE, () -> date(board));
    for (int reader = 0; reader < READERS; reader++) {
      loops.start(PAUSE, () -> readOne(board));
    }
  }

  void audit(List<Store> stores, List<RepairView> repairs, Figures figures) {
    figures.put("reads_meanwhile", reads.sum());
    values
        .wrong(stores, repairs)
        .forEach(wrong -> logbook.violation(Violation.WRONG_READS_MEANWHILE, wrong));
  }

  private void chooseRows(Board board) {
    List<RepairView> open = board.open();
    if (open.isEmpty()) {
      return;
    }
    long repair = Loops.pick(open, ThreadLocalRandom.current()).id();
    String service = Loops.pick(bed.catalog().services(), ThreadLocalRandom.current()).name();
    var filter = new EffectFilter(service, null, null, true, true);
    var rows = new ArrayList<Get>();
    try {
      for (AffectedAction action :
          bed.inspector().effects(repair, filter, new Paging(null, PAGE)).items()) {
        Diff diff = action.diff();
        for (Change change : diff == null ? List.<Change>of() : diff.cells()) {
          rows.add(new Get(service, change.table().substring(service.length() + 1), change.key()));
        }
      }
    } catch (RefusedException refusal) {
      logbook.note("A listing was refused: " + refusal.refusal());
    }
    if (!rows.isEmpty()) {
      rowsByService.put(service, rows.stream().distinct().toList());
    }
  }

  private void readOne(Board board) {
    List<Get> rows = rowsByService.values().stream().flatMap(List::stream).toList();
    int done = board.doneCount();
    Receipt seen = rows.isEmpty() ? null : read(Loops.pick(rows, ThreadLocalRandom.current()));
    if (seen != null) {
      undated.add(new Read(seen, done, board.refreshes()));
    }
  }

  /** The board lags. Only a refresh that began after a read says which repairs it can have met. */
  private void date(Board board) {
    long refreshes = board.refreshes();
    int begun = board.doneCount() + 1;
    for (Read read; (read = undated.peek()) != null && read.refreshes + 2 <= refreshes; ) {
      values.seen(Sighting.of(undated.remove().receipt, read.done, begun));
      reads.increment();
    }
  }

  private @Nullable Receipt read(Get row) {
    Deployment service = bed.catalog().serviceOrThrow(row.service);
    JsonNode request = Json.MAPPER.valueToTree(row);
    for (NodeSpec node : bed.cluster().groups().get(service.partitionOf(row.key)).replicas()) {
      NodeApi.Answer answer = api.post(node, "/v1/get", token, request);
      if (answer.isOk()) {
        return receipts.verify(answer.body().path("receipt").asText());
      }
    }
    return null;
  }
}

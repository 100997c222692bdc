package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.Found;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Position;
import dev.unpick.model.Value;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Receipts;
import dev.unpick.oracle.UnaffectedValues.Sighting;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Reads sampled rows as a client, and keeps what it sees during the repair. It also reads before
 * and after, so that its cost is part of the live traffic's.
 */
final class ReadWatch implements AutoCloseable {
  private static final String READER = "staff-reader";
  private static final int WRITES_PER_READ = 50;
  private static final int LEAST_RATE = 200;

  /** Beyond this many unanswered reads, a turn is skipped. */
  private static final int MAX_IN_FLIGHT = 1000;

  private record Answer(RowSample.Place place, Found found) {}

  private final Testbed bed;
  private final UnpickClient client;
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final Semaphore inFlight = new Semaphore(MAX_IN_FLIGHT);
  private volatile boolean keeping;
  private volatile boolean stopping;

  ReadWatch(Testbed bed, RowSample rows, int writeRate) {
    this.bed = bed;
    this.client = bed.access().connect().connect();
    long gapMicros = 1_000_000 / Math.max(LEAST_RATE, writeRate / WRITES_PER_READ);
    Thread.ofPlatform().name("read watch").daemon().start(() -> read(rows, gapMicros));
  }

  /** Says whether the reads that are sent from now on are kept. */
  void keep(boolean keep) {
    keeping = keep;
  }

  List<Sighting> sightings() {
    var receipts = new Receipts(bed.cluster().name(), KeyRing.open(bed.cluster().secrets()));
    return answers.stream()
        .map(
            answer ->
                sighting(
                    bed.catalog(),
                    answer.place(),
                    receipts.verify(answer.found().receipt()).clock(),
                    answer.found().fields()))
        .toList();
  }

  /**
   * An answer to a read of a whole row, which may have met any repair.
   *
   * @param clock its receipt's
   * @param fields as the client got them; null if the row was missing
   */
  static Sighting sighting(
      Catalog catalog, RowSample.Place place, long clock, @Nullable JsonNode fields) {
    Table table = catalog.ofPartition(place.partition()).table(place.row().table());
    Cells values = fields == null ? Cells.EMPTY : cells(table, fields);
    return new Sighting(
        place.partition(),
        place.row(),
        Cells.ALL,
        values,
        Position.after(clock),
        0,
        Integer.MAX_VALUE);
  }

  private static Cells cells(Table table, JsonNode fields) {
    Cells cells = Cells.of(Value.Flag.TRUE);
    for (Field<?> field : table.fields()) {
      JsonNode json = fields.get(field.name());
      if (json != null) {
        cells = cells.with(field.number(), JsonValues.fromJson(field, json));
      }
    }
    return cells;
  }

  @Override
  public synchronized void close() {
    stopping = true;
    client.close();
  }

  private void read(RowSample rows, long gapMicros) {
    var random = new SplittableRandom();
    for (long due = Span.nowMicros(); !stopping && !rows.isEmpty(); due += gapMicros) {
      LoadGenerator.parkUntil(due);
      send(rows.pick(random));
    }
  }

  private synchronized void send(RowSample.Place place) {
    if (stopping || !inFlight.tryAcquire()) {
      return;
    }
    boolean kept = keeping;
    Deployment service = bed.catalog().ofPartition(place.partition());
    String table = service.table(place.row().table()).name();
    var _ =
        client
            .get(bed.token(READER), Request.get(service.name(), table, place.row().key()))
            .whenComplete(
                (found, error) -> {
                  inFlight.release();
                  if (kept && error == null) {
                    answers.add(new Answer(place, found));
                  }
                });
  }
}

package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.QualifiedName;
import dev.unpick.client.Request;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Inserts the rows that do not exist, and changes none that does. So a second run finishes what an
 * interrupted one began, and never overwrites what has been written since.
 */
final class RowLoader {
  private static final int ROWS_IN_FLIGHT = 2048;

  private final Connection connection;
  private final QualifiedName table;
  private final Semaphore room = new Semaphore(ROWS_IN_FLIGHT);
  private final AtomicLong inserted = new AtomicLong();
  private final AtomicLong unchanged = new AtomicLong();
  private final Faults differing;
  private volatile @Nullable CommandFailure failure;

  RowLoader(Connection connection, QualifiedName table, Faults differing) {
    this.connection = connection;
    this.table = table;
    this.differing = differing;
  }

  void add(RowFile.Row row) {
    if (failure != null) {
      finish();
    }
    room.acquireUninterruptibly();
    var _ =
        connection
            .client()
            .get(connection.token(), Request.get(table.service(), table.name(), row.key()))
            .thenCompose(found -> load(row, found.fields()))
            .whenComplete(
                (_, thrown) -> {
                  if (thrown != null) {
                    fail(row, thrown instanceof CompletionException ? thrown.getCause() : thrown);
                  }
                  room.release();
                });
  }

  /** Waits for every row, and throws if the cluster refused one. */
  void finish() {
    room.acquireUninterruptibly(ROWS_IN_FLIGHT);
    room.release(ROWS_IN_FLIGHT);
    CommandFailure first = failure;
    if (first != null) {
      throw new CommandFailure(
          "%s\n%s went in. Running the same command again is safe, and goes on from there."
              .formatted(first.getMessage(), Words.count(inserted(), "row")),
          first);
    }
  }

  long inserted() {
    return inserted.get();
  }

  long unchanged() {
    return unchanged.get();
  }

  private CompletableFuture<Void> load(RowFile.Row row, @Nullable ObjectNode stored) {
    List<ObjectNode> parts = RowParts.of(table.name(), row);
    if (stored == null) {
      return write(Request.insert(table.service(), table.name(), row.key(), parts.getFirst()))
          .thenCompose(_ -> complete(row, parts.subList(1, parts.size())));
    }
    String hint =
        parts.size() > 1
            ? ". If an import was interrupted in this row, delete it and import again"
            : "";
    row.fields()
        .propertyStream()
        .filter(field -> !has(stored, field))
        .findFirst()
        .ifPresentOrElse(
            field ->
                differing.add(
                    new RowFile.Fault(
                        row.line(),
                        "%s exists, with %s %s and not %s%s"
                            .formatted(
                                row.key(),
                                field.getKey(),
                                Words.value(stored.get(field.getKey())),
                                Words.value(field.getValue()),
                                hint))),
            unchanged::incrementAndGet);
    return CompletableFuture.allOf();
  }

  /** Compared as text, which tells 1.10 from 1.1 and not one class of number from another. */
  private static boolean has(ObjectNode stored, Map.Entry<String, JsonNode> field) {
    return field.getValue().toString().equals(stored.path(field.getKey()).toString());
  }

  private CompletableFuture<Void> complete(RowFile.Row row, List<ObjectNode> rest) {
    CompletableFuture<?> done = CompletableFuture.allOf();
    for (ObjectNode part : rest) {
      done =
          done.thenCompose(_ -> write(Request.set(table.service(), table.name(), row.key(), part)));
    }
    return done.thenRun(inserted::incrementAndGet);
  }

  private CompletableFuture<?> write(Request.Write request) {
    return connection.client().write(connection.token(), request);
  }

  private synchronized void fail(RowFile.Row row, @Nullable Throwable cause) {
    if (failure == null) {
      failure =
          new CommandFailure(
              "Line " + row.line() + ": " + (cause == null ? "" : cause.getMessage()), cause);
    }
  }
}

package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.model.Json;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A release's checked-in data folder, and its rows and history as text. */
final class StoredFolder {
  private final String release;
  private final TimeRange written;

  StoredFolder(String release, long writtenUntil) {
    this.release = release;
    written = new TimeRange(0, writtenUntil);
  }

  /**
   * Writes the texts of {@link StoredOrders}' data, to be checked against the story. The arguments
   * are its folder, and a date after its writing.
   */
  static void main(String[] arguments) throws IOException {
    Path texts = Path.of(arguments[0]);
    long until = TimeUnit.DAYS.toMicros(LocalDate.parse(arguments[1]).toEpochDay());
    var stored = new StoredFolder(texts.getFileName().toString(), until);
    Path folder = Files.createTempDirectory("stored");
    unpack(Files.newInputStream(texts.resolve("data.zip")), folder);
    try (StoredCluster cluster = StoredOrders.open(folder)) {
      cluster.awaitLabel("o5", "o5-250");
      Files.writeString(texts.resolve("rows.txt"), rows(cluster.client.inspect()));
      Files.writeString(texts.resolve("history.txt"), stored.history(cluster.client.inspect()));
    }
    Folders.delete(folder);
    System.exit(0);
  }

  static String rows(Inspector inspector) {
    return Stream.of(StoredShop.ITEMS, StoredShop.ACCOUNTS, StoredShop.LINES, StoredShop.ORDERS)
        .map(
            table ->
                lines(
                    Page.all(paging -> inspector.exportRows(table.service(), table.name(), paging)),
                    row -> table + " " + row.key() + " " + Json.write(row.fields())))
        .collect(joining());
  }

  String history(Inspector inspector) {
    return Stream.of("shop", "sales")
        .flatMap(
            name -> Page.all(paging -> inspector.exportHistory(name, written, paging)).stream())
        .map(StoredFolder::describe)
        .collect(joining());
  }

  /** Names each member, so that views can grow without touching the expected text. */
  private static String describe(ActionRecord record) {
    var action = record.action();
    return "%s %s %s by %s from %s\n"
            .formatted(
                action.id(), action.handler(), action.key(), action.principal(), record.parent())
        + (record.first() == null ? "" : describe("first", record.first()))
        + record.repairs().stream()
            .map(it -> describe("repair " + it.repair() + " " + it.status(), it.run()))
            .collect(joining());
  }

  private static String describe(String title, ActionRecord.Execution run) {
    return "  %s: %s %s %s"
            .formatted(title, run.outcome(), run.input(), run.answer())
            .stripTrailing()
        + "\n"
        + lines(
            run.reads(),
            it ->
                "    %s %s %s %s"
                    .formatted(it.cited() ? "cite" : "read", it.table(), it.key(), it.fields()))
        + lines(
            run.writes(),
            it ->
                "    %s %s %s %s: %s -> %s"
                    .formatted(
                        it.delta() ? "add" : "write",
                        it.table(),
                        it.key(),
                        it.field(),
                        it.before(),
                        it.after()))
        + lines(run.calls(), it -> "    call " + it.name() + " " + it.payload())
        + lines(run.outside(), it -> "    send " + it.name() + " " + it.payload());
  }

  private static <T> String lines(List<T> items, Function<T, String> line) {
    return items.stream().map(item -> line.apply(item) + "\n").collect(joining());
  }

  String expected(String name) throws IOException {
    try (InputStream text = resource(name + ".txt")) {
      return new String(text.readAllBytes(), UTF_8);
    }
  }

  void unpack(Path folder) throws IOException {
    unpack(resource("data.zip"), folder);
  }

  private static void unpack(InputStream archive, Path folder) throws IOException {
    try (var zip = new ZipInputStream(archive)) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = folder.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        if (!file.endsWith("original")) { // It would show that these are copies of the disks.
          Files.copy(zip, file);
        }
      }
    }
  }

  private InputStream resource(String name) {
    return requireNonNull(
        StoredFolder.class.getResourceAsStream("/stored/" + release + "/" + name), name);
  }
}

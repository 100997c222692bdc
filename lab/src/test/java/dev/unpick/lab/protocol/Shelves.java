package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Catalog;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;

/** A service of one partition whose keys hold many rows, or large ones. */
final class Shelves {
  static final int PAGE_CHARS = 250_000;

  /** Some of a shelf's books, each with a text of a length. */
  record Books(String shelf, int from, int count, int chars) {}

  record Visit(String shelf, int number) {}

  static final Table SHELF = Table.of("library", "shelf");
  static final Field<Long> FOUND = SHELF.integer("found");
  static final Field<Long> EDITION = SHELF.integer("edition");
  static final Field<String> NOTE = SHELF.text("note");
  static final Table BOOK = Table.scannable("library", "book");
  static final Field<String> TEXT = BOOK.text("text");

  static final Endpoint<Books> STOCK = new Endpoint<>("library", "stock", Books.class, "shelf");
  static final Endpoint<Books> PRINT = new Endpoint<>("library", "print", Books.class, "shelf");
  static final Endpoint<Visit> COUNT = new Endpoint<>("library", "count", Visit.class, "shelf");
  static final Endpoint<Visit> TAKE = new Endpoint<>("library", "take", Visit.class, "shelf");
  static final Endpoint<Visit> SIGN = new Endpoint<>("library", "sign", Visit.class, "shelf");

  private Shelves() {}

  static Catalog catalog() {
    var catalog = new Catalog();
    catalog.add(
        Service.named("library")
            .tables(SHELF, BOOK)
            .handler(Handler.of(STOCK, 1, (context, books) -> write(context, books, "x")))
            .handler(Handler.of(PRINT, 1, Shelves::print))
            .handler(Handler.of(COUNT, 1, Shelves::count))
            .handler(Handler.of(TAKE, 1, Shelves::take))
            .handler(Handler.of(SIGN, 1, Shelves::sign))
            .build(),
        1);
    return catalog;
  }

  static String book(String shelf, int number) {
    return "%s/%08d".formatted(shelf, number);
  }

  static void assertOracleAgrees(TestCluster unpick) {
    unpick.settle();
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    var report = Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check();
    assertThat(report.errors()).as("%.2000s", report).isZero();
  }

  private static void write(Context context, Books books, String letter) {
    for (int number = books.from; number < books.from + books.count; number++) {
      context.row(BOOK, book(books.shelf, number)).insert().set(TEXT, letter.repeat(books.chars));
    }
  }

  /** Each edition has its own letter, from A on. */
  private static void print(Context context, Books books) {
    long edition = context.row(SHELF, books.shelf).get(EDITION);
    write(context, books, Character.toString('A' + (int) edition));
  }

  private static void count(Context context, Visit visit) {
    long found = context.scan(BOOK, visit.shelf + "/", visit.number).size();
    shelf(context, visit).set(FOUND, found);
  }

  private static void take(Context context, Visit visit) {
    context.scan(BOOK, visit.shelf + "/", visit.number).forEach(Row::delete);
  }

  private static void sign(Context context, Visit visit) {
    shelf(context, visit).set(NOTE, "visit " + visit.number);
  }

  private static Row shelf(Context context, Visit visit) {
    Row shelf = context.row(SHELF, visit.shelf);
    return shelf.exists() ? shelf : shelf.insert();
  }
}

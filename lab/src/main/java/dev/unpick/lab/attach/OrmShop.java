package dev.unpick.lab.attach;

import static java.util.Objects.requireNonNull;

import dev.unpick.lab.bench.Figures;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.Page;
import dev.unpick.postgres.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;

/**
 * Logged SQL hides what was computed. So a small application that loads and saves whole rows, as an
 * ORM does, runs its requests with a bad agent and again without it.
 */
final class OrmShop {
  static final String SHOP = "shop";
  private static final String RERUN = "rerun";
  private static final int REQUESTS = 400;
  private static final List<String> TABLES = List.of("items", "customers", "orders", "quotes");

  private static final String SCHEMA =
      """
      create table items (id int primary key, price int, stock int);
      create table customers (id int primary key, owed int, address text);
      create table orders (id int primary key, customer int references customers, item int references items, total int);
      create table quotes (id int primary key, total int);
      insert into items select i, 100 + i, 1000 from generate_series(0, 49) i;
      insert into customers select i, 0, '' from generate_series(0, 99) i;
      grant all on all tables in schema public to public
      """;

  private final Site site;
  private final long seed = new Random().nextLong();

  private final List<Served> served = new ArrayList<>();

  /** A request: the rows whose values it used, and those that it wrote. */
  private record Served(long xid, List<String> used, List<String> written) {}

  OrmShop(Site site) throws SQLException {
    this.site = site;
    for (String database : List.of(SHOP, RERUN)) {
      site.primary().run("postgres", "create database " + database);
      site.primary().run(database, SCHEMA);
    }
  }

  void check(Figures figures) throws Exception {
    serve(RERUN, false);
    served.clear();
    serve(SHOP, true);
    long repair = site.revoke("agent");
    site.awaitSettled(repair);
    var asked = new HashSet<Long>();
    for (DecisionGroup group : site.inspect().decisionGroups(DecisionFilter.OPEN)) {
      if (group.service().equals(SHOP)) {
        Page.forEach(
            paging -> site.inspect().decisions(new DecisionFilter(null, group.id(), null), paging),
            decision -> asked.add(requireNonNull(decision.input()).path("xid").asLong()));
      }
    }
    boolean warned =
        site.inspect().questions().stream()
            .anyMatch(it -> it.id().equals(repair + ":unseen-readers:shop.items"));
    var differing = new HashSet<String>();
    for (String table : TABLES) {
      String query = "select '%1$s ' || id || ':' || t::text from %1$s t".formatted(table);
      var rows = new HashSet<>(site.primary().ask(SHOP, query));
      site.primary().ask(RERUN, query).forEach(rows::remove);
      rows.forEach(row -> differing.add(row.substring(0, row.indexOf(':'))));
    }
    var traced = new HashSet<String>();
    for (Served request : served) {
      if (asked.contains(request.xid) || !Collections.disjoint(traced, request.used)) {
        traced.addAll(request.written);
      }
    }
    List<String> unseen = differing.stream().filter(row -> !traced.contains(row)).toList();
    figures
        .error(
            "orm_untraced_rows",
            unseen.stream().filter(row -> !(warned && row.startsWith("quotes"))).count())
        .put("orm_differing_rows", differing.size())
        .put("orm_unseen_share", Math.round(100.0 * unseen.size() / differing.size()) / 100.0);
  }

  private void serve(String database, boolean withAgent) throws SQLException {
    var random = new Random(seed);
    try (Connection app = site.primary().connect(database, "app");
        Connection agent = site.primary().connect(database, "agent")) {
      app.setAutoCommit(false);
      for (int id = 0; id < REQUESTS; id++) {
        int kind = random.nextInt(20);
        int item = random.nextInt(50);
        int customer = random.nextInt(100);
        if (kind > 0) {
          handle(new Sql(app), kind, id, item, customer);
          app.commit();
        } else if (withAgent) {
          new Sql(agent).run("update items set price = 9999 where id = ?", item);
        }
      }
    }
  }

  /** Twelve requests in nineteen are orders, four are quotes, and three are changes of address. */
  private void handle(Sql sql, int kind, int id, int item, int customer) throws SQLException {
    long price = sql.number("select price from items where id = ?", item);
    long stock = sql.number("select stock from items where id = ?", item);
    long owed = sql.number("select owed from customers where id = ?", customer);
    long xid = sql.number("select pg_current_xact_id()");
    String itemRow = "items " + item;
    String customerRow = "customers " + customer;
    if (kind <= 12) {
      sql.run("insert into orders values (?, ?, ?, ?)", id, customer, item, price);
      sql.run("update items set price = ?, stock = ? where id = ?", price, stock - 1, item);
      sql.run("update customers set owed = ? where id = ?", owed + price, customer);
      served.add(
          new Served(
              xid, List.of(itemRow, customerRow), List.of(itemRow, customerRow, "orders " + id)));
    } else if (kind <= 16) {
      sql.run("insert into quotes values (?, ?)", id, price);
      served.add(new Served(xid, List.of(itemRow), List.of("quotes " + id)));
    } else {
      sql.run(
          "update customers set owed = ?, address = ? where id = ?", owed, "No. " + id, customer);
      served.add(new Served(xid, List.of(customerRow), List.of(customerRow)));
    }
  }
}

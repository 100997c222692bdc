package dev.unpick.node;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.RefusedException;
import dev.unpick.client.Request;
import dev.unpick.client.Saved;
import dev.unpick.client.Session;
import dev.unpick.model.Json;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes a data folder into a new zip file. The nodes stop, which checkpoints everything, and then
 * crash, which leaves later work in the Raft log alone. The arguments are the file, a story's
 * class, and the date of each of its parts.
 */
final class StoredDataWriter {
  private StoredDataWriter() {}

  static void main(String[] arguments) throws Exception {
    Path folder = Files.createTempDirectory("stored");
    for (int part = 0; part < arguments.length - 2; part++) {
      var story =
          new ProcessBuilder(
              ProcessHandle.current().info().command().orElseThrow(),
              "--enable-native-access=ALL-UNNAMED",
              "-cp",
              System.getProperty("java.class.path"),
              arguments[1],
              folder.toString(),
              String.valueOf(part));
      story.environment().putAll(clockAt(arguments[2 + part]));
      if (story.inheritIO().start().waitFor() != 0) {
        throw new IllegalStateException("The story failed. Its data is in " + folder);
      }
    }
    pack(folder, Path.of(arguments[0]));
    Folders.delete(folder);
  }

  /** A test on a machine whose clock is behind the data's would wait for retries to fall due. */
  private static Map<String, String> clockAt(String date) {
    return Map.of(
        "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME", "@" + date + " 00:00:00",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
        "NO_FAKE_STAT", "1");
  }

  /** Leaves out the keys, and the working files that a start deletes unread. */
  private static void pack(Path folder, Path archive) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(archive, CREATE_NEW));
        Stream<Path> paths = Files.walk(folder)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        String name = folder.relativize(file).toString();
        if (name.matches("(data|backup)/.*") && !name.contains(".scratch/")) {
          zip.putNextEntry(new ZipEntry(name));
          Files.copy(file, zip);
        }
      }
    }
  }

  static void haltOnFailure() {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, error) -> {
              thread.getThreadGroup().uncaughtException(thread, error);
              Runtime.getRuntime().halt(1);
            });
  }

  /** Runs in a process of its own, so that it can end in a real crash. */
  static final class Story {
    private final StoredCluster cluster;
    private long plan;

    Story(StoredCluster cluster) {
      this.cluster = cluster;
    }

    static void main(String[] arguments) throws IOException {
      haltOnFailure();
      Path folder = Path.of(arguments[0]);
      try (var cluster = new StoredCluster(folder, false)) {
        var story = new Story(cluster);
        story.stockTheShop();
        story.damageAndRepair();
        story.leaveWorkOpen();
        story.runADeepChain();
        cluster.awaitPlanned(story.plan);
      }
      new Story(new StoredCluster(folder, true)).workAfterTheCheckpoint();
      Runtime.getRuntime().halt(0);
    }

    void stockTheShop() {
      insert(
          "items",
          "tea",
          """
          {"name": "Thé 緑 🍵", "grams": -9007199254740993, "price": 2.50, "vegan": true,
           "icon": "AP8Q", "stock": 10}\
          """);
      insert("items", "cake", "{\"name\": null, \"price\": 4.00, \"vegan\": false}");
      insert("items", "jam", "{\"name\": \"\", \"price\": 1.10}");
      insert("items", "gone", "{\"price\": 9}");
      cluster.write("owner", Request.delete("shop", "items", "gone"));
      insert("accounts", "ann", "{}");
      insert("accounts", "bob", "{}");
      takeTea("till", 3);
      try {
        takeTea("till", 8);
      } catch (RefusedException _) {
        // History should hold a refusal too.
      }
    }

    private void damageAndRepair() {
      orderAndLabel("o1", "ann", "tea", 250);
      misprice("tea", "25.00");
      misprice("cake", "40.00");
      misprice("jam", "11.00");
      orderAndLabel("o2", "ann", "tea", 2500);
      orderAndLabel("o3", "bob", "cake", 4000);
      orderAndLabel("o4", "ann", "jam", 1100);
      noteCitingAmount("o2");
      noteCitingAmount("o4");
      cluster.write("till", Request.invoke(StoredShop.STATE, new StoredShop.State("ann")));
      cluster.awaitSettled(cluster.revoke("tea-bot", true));
      cluster.awaitLabel("o2", "o2-250");
    }

    private void leaveWorkOpen() {
      cluster.makeCarrierBusy();
      order("o5", "ann", "tea");
      // The plan then holds a changed counter, and watches the guards on it.
      takeTea("cake-bot", 1);
      takeTea("till", 2);
      plan = cluster.revoke("cake-bot", false);
      cluster.awaitPlanned(plan);
    }

    /** Leaves a decision to run, and serial numbers that only a replay has claimed. */
    void runADeepChain() {
      insert("raffles", "may", "{\"open\": true}");
      cluster.write(
          "raffle-bot", Request.set("shop", "raffles", "may", fields("{\"open\": false}")));
      cluster.write("till", Request.invoke(StoredShop.DRAW, new StoredShop.Draw("may", 35)));
      cluster.awaitSettled(cluster.revoke("raffle-bot", true));
      var run = DecisionOrder.ofGroup("run", "It ends", "too-deep:shop:draw");
      cluster.awaitSettled(requireNonNull(cluster.client.inspect().decide(run).repair()));
    }

    private void workAfterTheCheckpoint() {
      cluster.noteToken("till", "A new till");
      order("o6", "bob", "tea");
      takeTea("till", 1);
      cluster.write("till", Request.invoke(StoredShop.STATE, new StoredShop.State("bob")));
    }

    void insert(String table, String key, String json) {
      cluster.write("owner", Request.insert("shop", table, key, fields(json)));
    }

    Saved takeTea(String principal, long count) {
      return cluster.write(
          principal, Request.invoke(StoredShop.TAKE, new StoredShop.Take("tea", count)));
    }

    void misprice(String item, String price) {
      cluster.write(
          item + "-bot", Request.set("shop", "items", item, fields("{\"price\": " + price + "}")));
    }

    void order(String id, String customer, String item) {
      var order = new StoredShop.Order(id, customer, item);
      cluster.write("till", Request.invoke(StoredShop.ORDER, order));
      cluster.awaitCharge(customer + "/" + id);
    }

    void orderAndLabel(String id, String customer, String item, long cents) {
      order(id, customer, item);
      cluster.awaitLabel(id, id + "-" + cents);
    }

    void noteCitingAmount(String order) {
      Session clerk = cluster.session("clerk");
      clerk.get(Request.get("sales", "orders", order, "amount")).join();
      clerk.write(Request.set("sales", "orders", order, fields("{\"note\": \"dear\"}"))).join();
    }

    static ObjectNode fields(String json) {
      return Json.read(json, ObjectNode.class);
    }
  }
}

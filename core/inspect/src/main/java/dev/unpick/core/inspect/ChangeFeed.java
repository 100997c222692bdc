package dev.unpick.core.inspect;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.FeedPlace;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.view.FeedPage;
import dev.unpick.sdk.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins the change logs of a service's partitions into pages with one cursor. */
final class ChangeFeed {
  private static final int PARTITIONS_AT_ONCE = 8;

  /** A question waits behind a busy leader's writes, so a page must hold seconds of changes. */
  private static final int PAGE_BYTES = 2 << 20;

  /**
   * Followers never look inside, so they need not know how a service is partitioned.
   *
   * @param places by partition. One that has none is copied from its start
   * @param first the partition to ask first, so that a busy one cannot fill every page
   * @param narrowedBy the release under which a table or field that it lacks was left out, if any
   * @param tables since the last reset, the follower has had rows only of so many first tables.
   *     Null if release 0.7.0 began that copy
   */
  record Cursor(
      String service,
      Map<Integer, FeedPlace> places,
      int first,
      @Nullable Long narrowedBy,
      @Nullable Integer tables) {
    /** Above every partition's number. */
    private static final int TABLES_UNIT = 100_000;

    /**
     * As followers keep it. After a restore, release 0.7.0 must be able to read it and answer with
     * a reset, so it gets no new member.
     *
     * @param first also has one more than the tables, in front of its five digits
     */
    private record Kept(
        String service, Map<Integer, FeedPlace> places, int first, @Nullable Long narrowedBy) {}

    static Cursor parse(String text) {
      try {
        Kept kept =
            Json.readBody(
                new String(Base64.getUrlDecoder().decode(text), StandardCharsets.UTF_8),
                Kept.class);
        Integer tables =
            kept.first < TABLES_UNIT ? null : Integer.valueOf(kept.first / TABLES_UNIT - 1);
        return new Cursor(
            kept.service, kept.places, kept.first % TABLES_UNIT, kept.narrowedBy, tables);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("The cursor is not one that the feed gave", e);
      }
    }

    String text() {
      int packed = first + (tables == null ? 0 : (tables + 1) * TABLES_UNIT);
      var kept = new Kept(service, places, packed, narrowedBy);
      return Base64.getUrlEncoder()
          .withoutPadding()
          .encodeToString(Json.write(kept).getBytes(StandardCharsets.UTF_8));
    }
  }

  private final Partitions partitions;
  private final Deployment service;

  ChangeFeed(Partitions partitions, String service) {
    this.partitions = partitions;
    this.service =
        partitions
            .catalog
            .find(service)
            .orElseThrow(
                () ->
                    new Refusal(Problem.NOT_FOUND, "There is no service %.63s".formatted(service)));
  }

  FeedPage page(@Nullable String cursor) {
    Cursor from =
        cursor == null ? new Cursor(service.name(), Map.of(), 0, null, 0) : Cursor.parse(cursor);
    if (!from.service.equals(service.name())) {
      throw new IllegalArgumentException(
          "The cursor is for the feed of %.63s".formatted(from.service));
    }
    var order = new ArrayList<>(partitions.of(service.name()));
    if (!order.containsAll(from.places.keySet())) {
      return page(null); // The cluster was built again with other partitions.
    }
    long release = partitions.catalog.fingerprint();
    if (from.narrowedBy != null && from.narrowedBy != release) {
      return page(null); // This release may have what was left out.
    }
    boolean isActive = true;
    Collections.rotate(order, -Math.max(0, order.indexOf(from.first)));
    var places = new TreeMap<>(from.places);
    var rows = new LinkedHashMap<RowRef, byte @Nullable []>();
    var repairs = new HashMap<RowRef, Long>();
    var unavailable = new ArrayList<String>();
    var origins = new TreeMap<Integer, Long>();
    boolean more = false;
    int asked = 0;
    for (long bytes = 0; asked < order.size() && bytes < PAGE_BYTES / 2; ) {
      List<Integer> some = order.subList(asked, Math.min(order.size(), asked + PARTITIONS_AT_ONCE));
      for (Reply reply :
          partitions.tryAll(
              Partitions.asks(
                  some,
                  each -> new Query.ReadChanges(places.get(each), PAGE_BYTES / some.size())))) {
        int partition = order.get(asked++);
        if (reply instanceof Reply.Refused refused) {
          unavailable.add(absence(partition, refused));
          continue;
        }
        var under = (Query.ChangesUnder) reply;
        isActive &= under.release() == release;
        if (under.origin() != 0) {
          origins.put(partition, under.origin());
        }
        Query.Changes changes = under.changes();
        if (changes.next() == null) {
          return page(null);
        }
        places.put(partition, changes.next());
        more |= changes.more();
        bytes += changes.rows().length;
        for (var in = new Decoder(changes.rows()); in.hasMore(); ) {
          RowRef row = Keys.row(in.bytes());
          rows.put(row, in.optional(Decoder::bytes));
          long repair = in.number();
          if (repair != 0) {
            repairs.put(row, repair);
          }
        }
      }
    }
    int ownTables = service.service().tables().size();
    Integer tables = from.tables;
    if (isActive
        && (tables == null
            ? rows.keySet().stream().anyMatch(row -> row.table() >= ownTables)
            : tables > ownTables && unavailable.isEmpty())) {
      // A rollback has taken a table, whose changes have no name. A copy rids followers of its
      // rows.
      return page(null);
    }
    var shown = new ArrayList<FeedPage.Row>(rows.size());
    Long narrowedBy = from.narrowedBy;
    for (var change : rows.entrySet()) {
      RowRef row = change.getKey();
      Cells cells = change.getValue() == null ? Cells.EMPTY : Codec.CELLS.decode(change.getValue());
      Table table = row.table() < ownTables ? service.table(row.table()) : null;
      if (table == null || cells.width() > table.fields().size() + 1) {
        // After a rollback it is left out, as in a read. In a deployment, another node knows it.
        if (!isActive) {
          throw new Refusal(
              Problem.UNAVAILABLE,
              service.name() + " has rows with a table or a field that this node's jars lack");
        }
        narrowedBy = release;
      }
      if (table != null) {
        tables = tables == null ? null : Integer.valueOf(Math.max(tables, row.table() + 1));
        shown.add(
            new FeedPage.Row(
                table.name(),
                row.key(),
                cells.exists() ? JsonValues.fields(table, cells, Cells.ALL) : null,
                repairs.get(row)));
      }
    }
    return new FeedPage(
        shown,
        new Cursor(service.name(), places, order.get(asked % order.size()), narrowedBy, tables)
            .text(),
        cursor == null,
        places.size() < order.size()
            || places.values().stream()
                .anyMatch(place -> place == null || place.copyFrom() != null),
        more || asked < order.size(),
        unavailable,
        origins);
  }

  private String absence(int partition, Reply.Refused refused) {
    if (!refused.problem().retryable()) {
      throw new Refusal(refused.problem(), refused.detail());
    }
    return partitions.catalog.groupName(partition) + ": " + refused.detail();
  }
}

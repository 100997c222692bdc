package dev.unpick.core.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;

/** Gives each repair the phase and the kind that format 3 spread over flags and lists. */
final class RepairPhases {
  private static final Codec<ObjectNode> JSON = Codec.json(ObjectNode.class);
  private static final byte[] BOOKS = {Tables.Meta.COORDINATOR_STATE};
  private static final List<String> LISTS = List.of("open", "approved", "withheld", "resumed");

  /** The members that a repair no longer has. */
  private static final List<String> GONE =
      List.of(
          "discarded stopped unpublished overLimit epoch takesBack probesAfter indexed misdated voids"
              .split(" "));

  private RepairPhases() {}

  /** The last repair that has been converted. */
  static Register<Long> converted(Staging staging) {
    return staging.register(Spaces.META, Tables.Meta.PHASES_CONVERTED, Codec.NUMBER, 0L);
  }

  /** Returns whether more is left for another batch. */
  static boolean convertSome(int group, Staging staging) {
    byte[] stored = staging.store().get(Spaces.META, BOOKS);
    if (group != Catalog.COORDINATOR || stored == null) {
      return false;
    }
    ObjectNode coordinatorState = JSON.decode(stored);
    Register<Long> converted = converted(staging);
    for (long id = converted.get() + 1; id <= coordinatorState.path("lastRepair").asLong(); id++) {
      byte[] old = Objects.requireNonNull(staging.store().get(Spaces.REPAIRS, Keys.of(id)));
      staging.put(
          Spaces.REPAIRS, Keys.of(id), JSON.encode(convert(JSON.decode(old), coordinatorState)));
      if (staging.heldBytes() >= QuotaMeter.LIMIT) {
        converted.set(id);
        return true;
      }
    }
    converted.set(coordinatorState.path("lastRepair").asLong());
    List<Long> active =
        LISTS.stream().flatMap(list -> ids(coordinatorState, list).stream()).toList();
    staging.put(
        Spaces.META, BOOKS, JSON.encode(coordinatorState.remove(LISTS).putPOJO("active", active)));
    return false;
  }

  private static ObjectNode convert(ObjectNode repair, JsonNode coordinatorState) {
    long id = repair.path("id").asLong();
    dropDates(repair, phase(repair, id, coordinatorState));
    repair.put("phase", phase(repair, id, coordinatorState)).put("kind", kind(repair));
    repair.put("hold", hold(repair, id, coordinatorState));
    // Those that are approved from now on count from 1.
    List<Long> approved = ids(coordinatorState, "approved");
    repair.put("approval", approved.indexOf(id) - approved.size());
    long epoch = repair.path("epoch").asLong();
    if (epoch != 0) {
      boolean hasFrontier =
          repair.path("order").asLong() != 0 && !repair.path("unpublished").asBoolean();
      repair.putObject("attempt").put("epoch", epoch).put("hasFrontier", hasFrontier);
    }
    long follows = Math.max(repair.path("takesBack").asLong(), repair.path("probesAfter").asLong());
    if (follows != 0) {
      repair.put("follows", follows);
    }
    if (repair.path("reopenedBy").asLong() == 0) {
      repair.remove("reopenedBy");
    }
    return repair.remove(GONE);
  }

  /** Format 3 cancelled by its date what a silent partition had done. Such a plan now asks. */
  private static void dropDates(ObjectNode repair, String phase) {
    for (JsonNode ruling : repair.path("rulings")) {
      if (List.of("PLAN", "QUEUED", "STARTING").contains(phase)
          && ruling.has("unsureMicros")
          && ((ObjectNode) ruling).remove("orderedMicros") != null) {
        repair.put("epoch", 0).put("order", 0);
      }
    }
  }

  private static String phase(JsonNode repair, long id, JsonNode coordinatorState) {
    boolean open = ids(coordinatorState, "open").contains(id);
    boolean withheld = ids(coordinatorState, "withheld").contains(id);
    if (repair.path("discarded").asBoolean()) {
      return "DISCARDED";
    }
    if (repair.path("stopped").asBoolean()) {
      return open ? "STOPPING" : withheld ? "TAKING_BACK" : "STOPPED";
    }
    if (!open) {
      return withheld ? "WITHHELD" : "DONE";
    }
    if (repair.path("order").asLong() == 0) {
      return ids(coordinatorState, "approved").contains(id) ? "QUEUED" : "PLAN";
    }
    return repair.path("unpublished").asBoolean() && !repair.has("redo")
        ? "STARTING"
        : "PUBLISHING";
  }

  private static String kind(JsonNode repair) {
    return switch (repair.at("/orders/0/command").asText()) {
      case "follow-up" -> "FOLLOW_UP";
      case "redo" -> "REDO";
      case "probe" -> "PROBE";
      case "lost" -> "LOST";
      default -> repair.path("takesBack").asLong() == 0 ? "ORDERED" : "TAKE_BACK";
    };
  }

  private static String hold(JsonNode repair, long id, JsonNode coordinatorState) {
    if (!ids(coordinatorState, "open").contains(id)) {
      return ids(coordinatorState, "resumed").contains(id) ? "LIFTED" : "NONE";
    }
    if (repair.path("overLimit").asBoolean()) {
      return "UNCOUNTED";
    }
    return ids(coordinatorState, "withheld").contains(id) ? "OVER_LIMIT" : "NONE";
  }

  private static List<Long> ids(JsonNode coordinatorState, String list) {
    return coordinatorState.path(list).valueStream().map(JsonNode::asLong).toList();
  }
}

package dev.unpick.core.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Turns the whole lists of who is revoked into the first change of each group's log. The
 * coordinator's gets a new version, so that it replaces every partition's, which has only names.
 */
final class RevocationLists implements Conversion {
  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    new RevocationLog(staging)
        .take(List.of(group == Catalog.COORDINATOR ? fromBooks(staging) : fromNames(staging)));
  }

  private static RevocationLog.Change fromBooks(Staging staging) {
    Register<ObjectNode> stored =
        staging.register(
            Spaces.META,
            Tables.Meta.COORDINATOR_STATE,
            Codec.json(ObjectNode.class),
            Json.MAPPER.createObjectNode());
    ObjectNode coordinatorState = stored.get();
    var inForce = new HashMap<String, List<PrincipalState.InForce>>();
    for (JsonNode node : coordinatorState.path("inForce")) {
      var revocation = Json.MAPPER.convertValue(node, Ruling.Revoke.class);
      inForce
          .computeIfAbsent(revocation.principal(), _ -> new ArrayList<>())
          .add(new PrincipalState.InForce(0, revocation));
    }
    var states = new TreeMap<String, PrincipalState>();
    inForce.forEach((name, all) -> states.put(name, new PrincipalState(name, 0, 0, all)));
    StateTable<Long, JsonNode> repairs =
        staging.table(Spaces.REPAIRS, id -> Keys.of(id.longValue()), Codec.json(JsonNode.class));
    for (var blocked : coordinatorState.path("blocked").properties()) {
      String name = blocked.getKey();
      long repair = blocked.getValue().asLong();
      long ordered = Objects.requireNonNull(repairs.get(repair)).path("createdMicros").asLong();
      states.put(
          name, new PrincipalState(name, repair, ordered, inForce.getOrDefault(name, List.of())));
    }
    long version = coordinatorState.path("blockVersion").asLong();
    stored.set(coordinatorState.remove(List.of("blocked", "inForce", "blockVersion")));
    return new RevocationLog.Change(
        version == 0 ? 0 : version + 1, true, List.copyOf(states.values()));
  }

  private static RevocationLog.Change fromNames(Staging staging) {
    StateTable<Boolean, List<String>> blocked =
        staging.table(
            Spaces.META,
            Tables.Meta.FORMER_BLOCKED,
            _ -> new byte[0],
            new Codec<>(
                (out, names) -> out.list(names, Encoder::text), in -> in.list(Decoder::text)));
    List<PrincipalState> states =
        Objects.requireNonNullElse(blocked.get(true), List.<String>of()).stream()
            .map(name -> new PrincipalState(name, Long.MAX_VALUE, 0, List.of()))
            .toList();
    blocked.put(true, null);
    // The list's version comes first in the standing.
    byte[] standing = staging.store().get(Spaces.META, new byte[] {Tables.Meta.STANDING});
    return new RevocationLog.Change(
        standing == null ? 0 : new Decoder(standing).number(), true, states);
  }
}

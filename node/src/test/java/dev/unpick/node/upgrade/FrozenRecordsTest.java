package dev.unpick.node.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Earlier releases read these records strictly after a later one has written them: to restore a
 * time before an upgrade, and to start a node that they then hand over. A new member or constant
 * stops them. Store a new fact in a table or a file of its own: see docs/internals/storage.md.
 */
class FrozenRecordsTest {
  private static final List<String> READ_BY_EARLIER_RELEASES =
      List.of(
          "backup.Base",
          "backup.Heads$Head",
          "backup.LogFile$Index",
          "backup.Parent",
          "core.coordinator.CoordinatorState",
          "core.coordinator.Erasures$Books",
          "core.coordinator.MoveCopies$Unlisted",
          "core.coordinator.Repair",
          "core.coordinator.RepairQuestions$OfRepair",
          "core.revocation.RevocationLog$Change",
          "model.api.AuditEntry",
          "model.api.ErasureCommand$Order",
          "model.api.ErasureCommand$Part",
          "model.topology.ClusterTopology",
          "node.config.LayoutRecord",
          "node.deploy.AcceptedRollout");

  @Test
  void theyHaveTheMembersOf070() throws IOException, ClassNotFoundException {
    var roots = new ArrayDeque<Type>();
    for (String name : READ_BY_EARLIER_RELEASES) {
      roots.add(Class.forName("dev.unpick." + name));
    }

    try (var frozen = requireNonNull(getClass().getResourceAsStream("frozen-records.txt"))) {
      assertThat(membersReachedFrom(roots))
          .containsExactlyInAnyOrderElementsOf(
              new String(frozen.readAllBytes(), UTF_8).lines().toList());
    }
  }

  private static SortedSet<String> membersReachedFrom(ArrayDeque<Type> types) {
    var members = new TreeSet<String>();
    var seen = new HashSet<Type>();
    while (!types.isEmpty()) {
      Type type = types.remove();
      if (type instanceof ParameterizedType generic) {
        types.addAll(List.of(generic.getActualTypeArguments()));
      } else if (type instanceof Class<?> plain
          && plain.getName().startsWith("dev.unpick.")
          && seen.add(plain)) {
        if (plain.isSealed()) {
          types.addAll(List.of(plain.getPermittedSubclasses()));
        }
        members.add(shortName(plain));
        for (Field field : plain.getDeclaredFields()) {
          if (field.isEnumConstant()) {
            members.add(shortName(plain) + "." + field.getName());
          } else if (!plain.isEnum() && !Modifier.isStatic(field.getModifiers())) {
            members.add(
                shortName(plain)
                    + "."
                    + field.getName()
                    + ": "
                    + shortName(field.getGenericType()));
            types.add(field.getGenericType());
          }
        }
      }
    }
    return members;
  }

  private static String shortName(Type type) {
    return type.getTypeName().replaceAll("\\b[a-z]+\\.", "");
  }
}

package dev.unpick.core.attach;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Json;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Sources;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every summed row that has ever been under a parent. No repair changes these lists, so a sum finds
 * a row again whose delete is undone.
 */
final class Children {
  private record Family(RowName parent, long table) {}

  /** It stops growing at one more than {@link Rule#MOST_CHILDREN}. */
  private record Listed(List<String> keys) {}

  private final StateTable<Family, Listed> lists;

  Children(Staging staging) {
    lists =
        staging.table(
            Spaces.ATTACHED,
            Tables.Attached.CHILDREN,
            family -> Json.write(family).getBytes(StandardCharsets.UTF_8),
            Codec.json(Listed.class));
  }

  List<String> of(RowName parent, long table, Predicate<RowName> isErased) {
    List<String> all = of(parent, table);
    // One that has stopped growing must stay too long.
    return all.stream()
        .map(key -> isErased.test(new RowName(table, key)) ? "" : key)
        .filter(key -> !key.isEmpty() || all.size() > Rule.MOST_CHILDREN)
        .toList();
  }

  /** As {@link ExpiringTables.Sweep}. */
  byte @Nullable [] sweep(byte @Nullable [] from, Predicate<RowName> isErased) {
    return ExpiringTables.visit(
        lists,
        Tables.Attached.CHILDREN,
        from,
        found -> {
          var key = new String(Staging.untagged(found.key()), StandardCharsets.UTF_8);
          Family family = Json.read(key, Family.class);
          List<String> left =
              isErased.test(family.parent) ? List.of() : of(family.parent, family.table, isErased);
          if (!left.equals(found.value().keys)) {
            lists.put(family, left.isEmpty() ? null : new Listed(left));
          }
        });
  }

  private List<String> of(RowName parent, long table) {
    Listed listed = lists.get(new Family(parent, table));
    return listed == null ? List.of() : listed.keys;
  }

  /** Returns the children that a list had already. */
  Set<RowName> add(List<Sources.Link> links) {
    var families = new LinkedHashMap<Family, List<RowName>>();
    for (Sources.Link link : links) {
      var family = new Family(link.parent(), link.child().table());
      families.computeIfAbsent(family, _ -> new ArrayList<>()).add(link.child());
    }
    var listed = new HashSet<RowName>();
    families.forEach(
        (family, children) -> {
          var keys = new LinkedHashSet<>(of(family.parent, family.table));
          int before = keys.size();
          children.stream().filter(it -> keys.contains(it.key())).forEach(listed::add);
          for (RowName child : children) {
            if (keys.size() <= Rule.MOST_CHILDREN) {
              keys.add(child.key());
            }
          }
          if (keys.size() > before) {
            lists.put(family, new Listed(List.copyOf(keys)));
          }
        });
    return listed;
  }
}

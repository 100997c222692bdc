package dev.unpick.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;

/** Searches all of a group's keys, values and records. */
final class StoredText {
  private static final int PAGE = 1000;
  private static final int SHOWN = 200;

  private StoredText() {}

  /** Each place is shown by its first bytes. */
  static List<String> find(Group group, String text) {
    Store store = group.store();
    var all = new ArrayList<String>();
    group.log().stream()
        .flatMap(batch -> batch.puts().stream().map(Batch.Put::space))
        .distinct()
        .forEach(
            space ->
                store
                    .entries(space, new byte[0], null, PAGE)
                    .forEachRemaining(
                        it ->
                            all.add(
                                "space %d %s = %s"
                                    .formatted(space, raw(it.key()), raw(it.value())))));
    store
        .records(-1, new Quota(Integer.MAX_VALUE, Long.MAX_VALUE))
        .forEach(it -> all.add("record " + raw(it)));
    String sought = raw(text.getBytes(UTF_8));
    return all.stream()
        .filter(it -> it.contains(sought))
        .map(it -> it.substring(0, Math.min(SHOWN, it.length())).replaceAll("[^ -~]", "."))
        .toList();
  }

  private static String raw(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}

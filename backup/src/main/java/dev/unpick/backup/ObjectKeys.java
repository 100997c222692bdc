package dev.unpick.backup;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How an {@link Incarnation} names its objects.
 *
 * <pre>
 * heads/NODE                        a copy of the head in its last log; see {@link Heads}
 * nodes/NODE                        empty; it shows that a head is missing
 * last/TIME-OFFSET-BYTES-NODE       empty; it shows that a node's last log is missing
 * clocks/TIME-LEAD-WATCH-NODE       empty; a {@link WallTimes.Note}
 * log/HOUR/TIME-OFFSET-BYTES-NODE   a {@link LogFile}
 * bases/GROUP/TIME-CHAIN            a {@link Base}
 * stores/GROUP/TIME-NAME            a file of a store, first needed by the base of that time
 * gaps/AFTER-BEFORE[-void]          empty; the times between cannot be restored
 * files/CHECKSUM-NAME               a layout or a release
 * parent                            a {@link Parent}
 * </pre>
 *
 * <p>Names of other forms are strangers, and are neither read nor deleted.
 */
record ObjectKeys(String name) {
  static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final String NODE = "[A-Za-z][A-Za-z0-9_-]*";

  /** The names in each folder, and in the folders within it. */
  private static final Map<String, List<Pattern>> FORMS =
      Map.of(
          "heads", forms(NODE),
          "nodes", forms(NODE),
          "last", forms("#-#-#-" + NODE),
          "clocks", forms("#-#-#-" + NODE),
          "log", forms("#", "#-#-#-" + NODE),
          "bases", forms("#", "#-#"),
          "stores", forms("#", "#-.+"),
          "gaps", forms("#-#(-void)?"),
          "files", forms("#-[\\w-]+\\.(zip|json)"));

  private static List<Pattern> forms(String... forms) {
    return Stream.of(forms).map(it -> Pattern.compile(it.replace("#", "\\d{1,19}"))).toList();
  }

  static Pattern formIn(String folder) {
    String[] path = folder.split("/", -1);
    return requireNonNull(FORMS.get(path[1])).get(path.length - 2);
  }

  String of(LogFile log) {
    return in("log", sortable(log.time() / HOUR_MICROS), nameOf(log));
  }

  String markOf(LogFile log) {
    return in("last", nameOf(log));
  }

  private static String nameOf(LogFile log) {
    return sortable(log.time())
        + "-"
        + log.indexOffset()
        + "-"
        + log.indexBytes()
        + "-"
        + log.node();
  }

  String of(WallTimes.Note note) {
    return in(
        "clocks",
        sortable(note.commitMicros())
            + "-"
            + note.leadMicros()
            + "-"
            + note.watch()
            + "-"
            + note.node());
  }

  String of(Base.Id base) {
    return in("bases", base.group(), sortable(base.time()) + "-" + base.chain());
  }

  String in(Object... path) {
    return Stream.of(path).map(String::valueOf).collect(Collectors.joining("/", name + "/", ""));
  }

  static String sortable(long number) {
    return String.format(Locale.ROOT, "%016d", number);
  }

  static long number(String object, int field) {
    return Long.parseLong(rest(object, field).split("-", 2)[0]);
  }

  static String rest(String object, int fromField) {
    return List.of(object.split("-", fromField + 1)).getLast();
  }
}

package dev.unpick.lab.simulate;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.Group;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A resume of the coordinator alone is only a failover. Its tables come back as they were after one
 * of its commits, that commit has every order that was confirmed, and nothing is guessed, redone or
 * approved again. The other checkers are not told of such a resume, so they allow for nothing.
 */
final class ResumesAreFailovers implements Checker {
  /** What partitions or nodes say again, and the copying's own records. */
  private static final Set<Integer> UNCOPIED_SPACES =
      Set.of(Spaces.PACKETS, Spaces.READ_SETS, Spaces.UNCOPIED_PAGES, Spaces.FETCHED_PAGES);

  private static final Map<Integer, Set<Character>> UNCOPIED_TABLES =
      Map.of(
          Spaces.META,
          Set.of(
              Tables.Meta.VALUE_FORMAT,
              Tables.Meta.LEADERS_FORMAT,
              Tables.Meta.CONVERSION,
              Tables.Meta.UPTIME),
          Spaces.CONTROL,
          Set.of(
              Tables.Control.REPORTS,
              Tables.Control.ORDER_POSITIONS,
              Tables.Control.SILENCES,
              Tables.Control.LEADS_OF_DECISIONS,
              Tables.Control.LEADS_OF_STEPS,
              Tables.Control.RELAYED_PARCELS,
              Tables.Control.TOPOLOGY,
              Tables.Control.LAST_SHEET,
              Tables.Control.PAGE_UNDOS,
              Tables.Control.REBUILDING));

  private record Key(int space, ByteBuffer bytes) {
    char table() {
      return bytes.hasRemaining() ? (char) bytes.get(0) : 0;
    }

    boolean isBelow(byte[] bound) {
      var own = new byte[bytes.remaining()];
      bytes.get(0, own);
      return Arrays.compareUnsigned(own, bound) < 0;
    }
  }

  private final Group coordinator;
  private final Inspector inspector;
  private final Repairs repairs;
  private final List<RepairView> confirmed = new ArrayList<>();
  private final Set<String> barred = new HashSet<>();

  /** Null unless the coordinator has yet to get its tables back. */
  private @Nullable List<Batch> lostLog;

  /** A replaced leader's last batches may stand, as in a failover, if no others were copied. */
  private List<Batch> strayLog = List.of();

  ResumesAreFailovers(Group coordinator, Inspector inspector, Repairs repairs) {
    this.coordinator = coordinator;
    this.inspector = inspector;
    this.repairs = repairs;
  }

  @Override
  public void ordered(Control order) {
    if (lostLog != null && order instanceof Control.Revoke revoke) {
      revoke.revocations().forEach(it -> barred.add(it.principal()));
    }
  }

  /** A revocation that comes during the rebuilding has its agents refused before it is a repair. */
  boolean mayBar(String principal) {
    return barred.contains(principal);
  }

  /** An operator has got this answer to an order. */
  void confirmed(RepairView repair) {
    confirmed.add(repair);
  }

  /** Takes the coordinator's log as it was. A second loss may come before the first is mended. */
  void resumed(List<Batch> log) {
    lostLog = lostLog == null ? log : lostLog;
  }

  /** Until the coordinator has its tables back, its store is not one to read. */
  boolean isRebuilding() {
    return lostLog != null;
  }

  /** Takes its batches meanwhile. After the last, it returns the repairs that are newly done. */
  List<RepairView> rebuilt(Batch batch) {
    if (!coordinator.isUp()) {
      strayLog = coordinator.log();
    }
    if (!batch.clears().contains(new Batch.Clear(Spaces.FETCHED_PAGES, null))) {
      return List.of();
    }
    checkTables(Objects.requireNonNull(lostLog));
    lostLog = null;
    strayLog = List.of();
    List<RepairView> done = repairs.failedOver();
    confirmed.forEach(this::checkKept);
    return done;
  }

  private static Map<Key, ByteBuffer> tablesAfter(List<Batch> log) {
    var tables = new HashMap<Key, ByteBuffer>();
    log.forEach(batch -> apply(batch, tables));
    return tables;
  }

  private void checkTables(List<Batch> lost) {
    Map<Key, ByteBuffer> rebuilt = tablesAfter(coordinator.log());
    var earlier = new HashMap<Key, ByteBuffer>();
    boolean matches = rebuilt.equals(tablesAfter(strayLog));
    for (int at = 0; at < lost.size() && !matches; at++) {
      apply(lost.get(at), earlier);
      matches = earlier.equals(rebuilt);
    }
    require(
        matches,
        () ->
            "No commit had these tables. They differ from the last in "
                + differing(earlier, rebuilt));
  }

  private static void apply(Batch batch, Map<Key, ByteBuffer> tables) {
    for (Batch.Clear clear : batch.clears()) {
      byte[] below = clear.below();
      tables
          .keySet()
          .removeIf(it -> it.space == clear.space() && (below == null || it.isBelow(below)));
    }
    for (Batch.Put put : batch.puts()) {
      var key = new Key(put.space(), ByteBuffer.wrap(put.key()));
      byte[] value = put.value();
      if (value == null) {
        tables.remove(key);
      } else if (!UNCOPIED_SPACES.contains(key.space)
          && !UNCOPIED_TABLES.getOrDefault(key.space, Set.of()).contains(key.table())) {
        tables.put(key, ByteBuffer.wrap(value));
      }
    }
  }

  private static Set<String> differing(Map<Key, ByteBuffer> one, Map<Key, ByteBuffer> other) {
    var keys = new HashSet<>(one.keySet());
    keys.addAll(other.keySet());
    var tables = new TreeSet<String>();
    keys.stream()
        .filter(it -> !Objects.equals(one.get(it), other.get(it)))
        .forEach(it -> tables.add("space %d, table %d".formatted(it.space, (int) it.table())));
    return tables;
  }

  private void checkKept(RepairView answer) {
    require(
        repairs.has(answer.id())
            && repairs.of(answer.id()).view.orders().containsAll(answer.orders()),
        () -> "A confirmed order is lost: " + answer + repairs);
  }

  @Override
  public void ended() {
    require(lostLog == null, () -> "The coordinator has not got its tables back");
    for (RepairView repair : repairs.views()) {
      require(
          !repair.orders().getFirst().command().equals("redo"),
          () -> "Work is redone, though no partition has lost any: " + repair);
      require(
          repair.orders().stream()
              .noneMatch(it -> it.command().equals("lapse") && it.reason().contains("resume")),
          () -> "An approval has ended with the resume: " + repair);
      repair.questions().stream()
          .filter(it -> it.id().endsWith("history-lost"))
          .flatMap(it -> Page.all(paging -> inspector.questionItems(it.id(), paging)).stream())
          .map(QuestionItem::note)
          .forEach(
              note ->
                  require(note.startsWith("The coordinator has got its orders back"), () -> note));
    }
  }
}

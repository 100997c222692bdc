package dev.unpick.core.question;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Question;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One group's parts of the lists of repairs' questions. The coordinator knows only their sizes. */
public final class QuestionLists {

  private final Staging staging;
  private final LongSupplier clock;
  private final StateTable<Place, ListEntry> entries;
  private final Map<Long, StateTable<Place, ListEntry>> entriesByPlan = new HashMap<>();
  private final StateTable<Long, Head> stored;
  private final Register<Long> lastNumber;

  private final Map<Question.Key, Head> heads =
      new ConcurrentSkipListMap<>(
          Comparator.comparingLong(Question.Key::repair)
              .thenComparing(Question.Key::kind)
              .thenComparing(Question.Key::subject));

  private final Map<Question.Key, ListSize> unreported = new LinkedHashMap<>();
  private long coordinator;

  /**
   * One list.
   *
   * @param lastClock when it last changed
   * @param sealed whether the epoch that made it has closed
   * @param plan the epoch that has its entries, if they hold only until that is applied, or else 0
   */
  private record Head(long number, ListSize size, long lastClock, boolean sealed, long plan) {
    static final Codec<Head> CODEC =
        new Codec<>(
            (out, it) -> {
              ListSize.CODEC.writer().accept(out.number(it.number), it.size);
              out.number(it.lastClock).flag(it.sealed).number(it.plan);
            },
            in ->
                new Head(
                    in.number(),
                    ListSize.CODEC.reader().apply(in),
                    in.number(),
                    in.flag(),
                    in.hasMore() ? in.number() : 0));

    char tag() {
      return plan == 0 ? Tables.Questions.LIST_ENTRIES : Tables.Epoch.LIST_ENTRIES;
    }
  }

  /** An entry is stored in each that it belongs to, so that a page needs no search. */
  private enum Section {
    LIKELY(0),
    LISTED(1),
    ALL(2);

    final int number;

    Section(int number) {
      this.number = number;
    }

    boolean has(@Nullable ListEntry entry) {
      return entry != null
          && (this == ALL || (this == LISTED ? entry.isListed() : entry.likely() > 0));
    }
  }

  private record Place(long list, Section section, String name) {
    byte[] key() {
      var key = ByteBuffer.allocate(Long.BYTES + Character.BYTES * name.length()).putLong(prefix());
      key.asCharBuffer().put(name);
      return key.array();
    }

    long prefix() {
      return 4 * list + section.number;
    }
  }

  public QuestionLists(Staging staging, LongSupplier clock) {
    this.staging = staging;
    this.clock = clock;
    entries =
        staging.table(Spaces.QUESTIONS, Tables.Questions.LIST_ENTRIES, Place::key, ListEntry.CODEC);
    stored =
        staging.table(
            Spaces.QUESTIONS,
            Tables.Questions.LIST_HEADS,
            number -> Keys.of(number.longValue()),
            Head.CODEC);
    lastNumber = staging.register(Spaces.QUESTIONS, Tables.Questions.LAST_LIST, Codec.NUMBER, 0L);
    stored
        .all(Tables.Questions.LIST_HEADS)
        .forEach(found -> heads.put(found.value().size.question(), found.value()));
    reportAll();
  }

  /** Lists an item, unless it is there. The first raises its question. */
  public void add(Question.Key question, @Nullable ActionId action, String note) {
    put(question, new ListEntry.Note(action, note));
  }

  public void remove(Question.Key question, @Nullable ActionId action, String note) {
    replace(question, new ListEntry.Note(action, note).name(), null);
  }

  public void put(Question.Key question, ListEntry entry) {
    replace(question, entry.name(), entry);
  }

  /** Puts an entry that holds only while an epoch is a plan. */
  public void putPlanned(long epoch, Question.Key question, ListEntry entry) {
    Head head = heads.computeIfAbsent(question, this::begin);
    // After a resume, a repair that has published here can be a plan again.
    if (!head.sealed) {
      if (head.plan != epoch) {
        save(new Head(head.number, head.size, head.lastClock, false, epoch));
      }
      put(question, entry);
    }
  }

  private StateTable<Place, ListEntry> entriesOf(Head head) {
    return head.plan == 0
        ? entries
        : entriesByPlan.computeIfAbsent(
            head.plan,
            epoch -> staging.table(Spaces.ofEpoch(epoch), head.tag(), Place::key, ListEntry.CODEC));
  }

  /** Whether a list is that of a plan's draft. */
  public boolean isPlanned(Question.Key question) {
    Head head = heads.get(question);
    return head != null && head.plan != 0;
  }

  public @Nullable ListEntry get(Question.Key question, String name) {
    Head head = heads.get(question);
    return head == null ? null : entriesOf(head).read(new Place(head.number, Section.ALL, name));
  }

  /** By repair, how the counter of a field and a key has been moved. Any thread may ask. */
  public Map<Long, MovedCounter> moves(StoreReader store, String subject, String name) {
    var found = new TreeMap<Long, MovedCounter>();
    for (Question.Key question : heads.keySet()) {
      if (question.kind() == Question.Kind.FIXED_BY_HAND
          && question.subject().equals(subject)
          && committed(store, question, name) instanceof MovedCounter moved) {
        found.put(question.repair(), moved.endingAt(endOf(question)));
      }
    }
    return found;
  }

  /** An entry that is no plan's, as a store has it. Any thread may ask. */
  public @Nullable ListEntry committed(StoreReader store, Question.Key question, String name) {
    Head head = heads.get(question);
    if (head == null || head.plan != 0) {
      return null;
    }
    byte[] key = new Place(head.number, Section.ALL, name).key();
    byte[] bytes = store.get(Spaces.QUESTIONS, Staging.tagged(head.tag(), key));
    return bytes == null ? null : ListEntry.CODEC.decode(bytes);
  }

  private void replace(Question.Key question, String name, @Nullable ListEntry entry) {
    ListEntry old = get(question, name);
    if (Objects.equals(old, entry)) {
      return;
    }
    Head head = heads.computeIfAbsent(question, this::begin);
    ListSize size =
        old == null || !old.isListed()
            ? head.size
            : head.size.plus(-1, -old.likely(), Long.MAX_VALUE);
    size =
        entry == null || !entry.isListed()
            ? size
            : size.plus(1, entry.likely(), entry.firstClock());
    for (Section section : Section.values()) {
      if (section.has(old) || section.has(entry)) {
        entriesOf(head)
            .put(new Place(head.number, section, name), section.has(entry) ? entry : null);
      }
    }
    save(new Head(head.number, size, clock.getAsLong(), head.sealed, head.plan));
    if (!size.equals(head.size)) {
      unreported.put(question, size);
    }
  }

  private Head begin(Question.Key question) {
    lastNumber.set(lastNumber.get() + 1);
    long now = clock.getAsLong();
    return new Head(
        lastNumber.get(),
        new ListSize(question, 0, 0, now, lastNumber.get() << Integer.SIZE),
        now,
        false,
        0);
  }

  private void save(Head head) {
    heads.put(head.size.question(), head);
    stored.put(head.number, head);
  }

  /** The first entry from a name on, of all or of those with likely items. */
  public @Nullable ListEntry from(Question.Key question, boolean likely, String name) {
    Head head = heads.get(question);
    if (head == null) {
      return null;
    }
    var start = new Place(head.number, likely ? Section.LIKELY : Section.LISTED, name);
    var found =
        entriesOf(head)
            .scan(
                Staging.tagged(head.tag(), start.key()),
                startOf(head.tag(), start.prefix() + 1),
                1);
    return found.isEmpty() ? null : found.getFirst().value();
  }

  private static byte[] startOf(char tag, long prefix) {
    return Staging.tagged(tag, ByteBuffer.allocate(Long.BYTES).putLong(prefix).array());
  }

  /** The clock value at which a question's repair ended here, or the greatest long. */
  public long endOf(Question.Key question) {
    Head head = heads.get(question);
    return head != null && head.sealed ? head.lastClock : Long.MAX_VALUE;
  }

  /** An epoch of a repair has closed. What it listed as a plan goes with it. */
  public void epochClosed(long repair, boolean applied) {
    for (Head head : headsOf(repair)) {
      if (applied) {
        save(new Head(head.number, head.size, clock.getAsLong(), true, 0));
      } else if (!head.sealed) {
        clear(head);
      }
    }
  }

  /** A repair's plan is being applied. */
  public void dropPlanned(long repair) {
    headsOf(repair).stream().filter(head -> head.plan != 0).forEach(this::clear);
  }

  private List<Head> headsOf(long repair) {
    return heads.values().stream().filter(it -> it.size.question().repair() == repair).toList();
  }

  /** The empty list is stored, so that a new leader reports it too. */
  private void clear(Head head) {
    forget(head);
    entriesByPlan.remove(head.plan);
    Head empty = begin(head.size.question());
    save(empty);
    unreported.put(head.size.question(), empty.size);
  }

  private void forget(Head head) {
    heads.remove(head.size.question());
    unreported.remove(head.size.question());
    stored.put(head.number, null);
  }

  /** An open question keeps the horizon below its list. */
  public void expireBefore(long horizon) {
    List<Head> expired =
        heads.values().stream().filter(head -> head.lastClock < horizon && head.plan == 0).toList();
    if (!expired.isEmpty()) {
      expired.forEach(this::forget);
      long first =
          heads.values().stream().mapToLong(Head::number).min().orElse(lastNumber.get() + 1);
      staging.clearBelow(
          Spaces.QUESTIONS,
          startOf(Tables.Questions.LIST_ENTRIES, new Place(first, Section.LIKELY, "").prefix()));
    }
  }

  /** The sizes that the coordinator has not confirmed. */
  public List<ListSize> unreported() {
    return List.copyOf(unreported.values());
  }

  /** A coordinator has stored these. One of another tenure may have lost some, and is told all. */
  public void confirmed(long tenure, List<ListSize> sizes) {
    if (tenure != coordinator) {
      coordinator = tenure;
      reportAll();
    }
    sizes.forEach(size -> unreported.remove(size.question(), size));
  }

  private void reportAll() {
    heads.forEach((question, head) -> unreported.put(question, head.size));
  }
}

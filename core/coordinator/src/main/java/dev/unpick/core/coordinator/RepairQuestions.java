package dev.unpick.core.coordinator;

import static dev.unpick.core.coordinator.Orders.require;

import dev.unpick.core.question.ListEntry;
import dev.unpick.core.question.ListSize;
import dev.unpick.core.question.QuestionLists;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.QuestionItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What repairs cannot know, and ask a person. Whether a question is open is worked out from its
 * record, its repair and the revocations in force, so a stop or a revocation has nothing to update.
 */
final class RepairQuestions {

  private final RepairStore repairStore;
  private final StateTable<Long, OfRepair> stored;

  /** The repairs before this have only closed questions, whose history has expired. */
  private final Register<Long> firstRetained;

  private final TreeMap<Long, OfRepair> retained = new TreeMap<>();

  /** The coordinator's own parts of the lists. */
  private final QuestionLists lists;

  private final TreeMap<Long, List<Question>> open = new TreeMap<>();

  /** The repairs whose open questions have to be found again. That adds up all their parts. */
  private final Set<Long> outdated = new TreeSet<>();

  private long reviewedVersion = -1;
  private long now;

  /** Negative if it has to be worked out again. */
  private long pinClock = -1;

  private record OfRepair(long repair, List<StoredQuestion> questions) {}

  RepairQuestions(Staging staging, RepairStore repairStore) {
    this.repairStore = repairStore;
    stored =
        staging.table(
            Spaces.QUESTIONS,
            Tables.Questions.BY_REPAIR,
            id -> Keys.of(id.longValue()),
            Codec.json(OfRepair.class));
    firstRetained =
        staging.register(Spaces.QUESTIONS, Tables.Questions.FIRST_RETAINED, Codec.NUMBER, 0L);
    lists = new QuestionLists(staging, () -> now);
    retainFrom(firstRetained.get());
  }

  /** Asks a question that needs no list. */
  void raise(Question.Key question, String detail, long now) {
    change(question, now, asked -> asked.detail = detail);
  }

  /** Lists an item at the coordinator, unless it is there. */
  void add(Question.Key question, @Nullable ActionId action, String note, long now) {
    this.now = now;
    lists.add(question, action, note);
    List<ListSize> sizes = lists.unreported();
    take(Catalog.COORDINATOR, sizes, now);
    lists.confirmed(0, sizes);
  }

  /** Takes what a group has reported. */
  void take(int group, List<ListSize> sizes, long now) {
    for (ListSize size : sizes) {
      StoredQuestion known = find(recordOf(size.question().repair()), size.question());
      ListSize part = size.count() == 0 ? null : size;
      if (!Objects.equals(part, known == null ? null : known.parts.get(group))) {
        change(size.question(), now, asked -> asked.parts.compute(group, (_, _) -> part));
      }
    }
  }

  private OfRepair recordOf(long repair) {
    OfRepair found = repair >= firstRetained.get() ? retained.get(repair) : stored.get(repair);
    return found != null ? found : new OfRepair(repair, new ArrayList<>());
  }

  private static @Nullable StoredQuestion find(OfRepair all, Question.Key question) {
    return all.questions.stream()
        .filter(each -> each.kind == question.kind() && each.subject.equals(question.subject()))
        .findFirst()
        .orElse(null);
  }

  private void change(Question.Key question, long now, Consumer<StoredQuestion> change) {
    if (question.repair() < firstRetained.get()) {
      retainFrom(question.repair());
    }
    OfRepair all = recordOf(question.repair());
    StoredQuestion asked = find(all, question);
    if (asked == null) {
      asked = new StoredQuestion();
      asked.kind = question.kind();
      asked.subject = question.subject();
      asked.askedMicros = now;
      all.questions.add(asked);
    }
    change.accept(asked);
    retained.put(all.repair, all);
    stored.put(all.repair, all);
    review(all.repair);
  }

  private void retainFrom(long repair) {
    stored
        .scan(
            Staging.tagged(Tables.Questions.BY_REPAIR, Keys.of(repair)),
            new byte[] {Tables.Questions.BY_REPAIR + 1},
            Integer.MAX_VALUE)
        .forEach(found -> retained.putIfAbsent(found.value().repair, found.value()));
    if (repair != firstRetained.get()) {
      firstRetained.set(repair);
    }
  }

  /** All of a repair's, open or closed. */
  List<Question> of(Repair repair) {
    return recordOf(repair.id).questions.stream()
        .filter(StoredQuestion::stands)
        .map(asked -> asked.view(repair, repairStore.revocations().current()))
        .sorted(Comparator.comparing(Question::id))
        .toList();
  }

  /** Call it when a repair has changed. */
  void review(long id) {
    outdated.add(id);
  }

  private void findOpen(long id) {
    Repair repair = retained.containsKey(id) ? repairStore.find(id) : null;
    List<Question> own =
        repair == null
            ? List.of()
            : of(repair).stream().filter(it -> it.open() && !isPreview(it, repair)).toList();
    open.compute(id, (_, _) -> own.isEmpty() ? null : own);
    pinClock = -1;
  }

  /** Nothing counts twice yet, so only those who read the plan are told. */
  private static boolean isPreview(Question question, Repair repair) {
    return question.kind() == Question.Kind.FIXED_BY_HAND && !repair.phase().mayHavePublished();
  }

  /** By repair. */
  SortedMap<Long, List<Question>> openByRepair() {
    if (reviewedVersion != repairStore.revocations().version()) {
      reviewedVersion = repairStore.revocations().version();
      outdated.addAll(retained.keySet());
    }
    outdated.forEach(this::findOpen);
    outdated.clear();
    return open;
  }

  List<Question> open() {
    return openByRepair().values().stream().flatMap(List::stream).toList();
  }

  private Stream<Question> openOf(long repair) {
    return openByRepair().getOrDefault(repair, List.of()).stream();
  }

  boolean isOpen(Question.Key question) {
    return openOf(question.repair()).anyMatch(each -> each.key().equals(question));
  }

  /** Whether a repair's outside effects have to wait for an answer. */
  boolean hold(Repair repair) {
    return retained.containsKey(repair.id) && of(repair).stream().anyMatch(Question::holdsEffects);
  }

  Repair close(Control.CloseQuestion command, SecondApproval second, long now) {
    Repair repair = repairStore.findOrThrow(command.question().repair());
    Question question = command.question().among(of(repair));
    if (!question.open()) {
      return repair;
    }
    require(
        !repair.phase().isOpen(),
        Problem.CONFLICT,
        "Repair "
            + repair.id
            + " has not been published, so the list may still change. Close it afterwards");
    require(
        command.seen() == null || command.seen() >= question.count(),
        Problem.CONFLICT,
        "The list has grown since you read it. Read it again");
    Control.Author author = command.author();
    var closing =
        new StoredQuestion.Closing(
            new RepairView.Order("close", author.principal(), author.reason(), now),
            Objects.requireNonNullElse(author.via(), List.of()),
            repairStore.coordinatorState().lastRepair,
            question.count());
    change(command.question(), now, asked -> asked.closings.add(closing));
    if (question.holdsEffects()
        && repair.phase() == Phase.WITHHELD
        && !hold(repair)
        && isWithinLimit(repair)) {
      second.release(repair, now);
    }
    return repair;
  }

  /** A redo cannot count the effects that were published before it. */
  private static boolean isWithinLimit(Repair repair) {
    return (repair.approved.limits().outside() == null || repair.redo == null)
        && !RepairProgress.exceedsApproval(repair, repair.shares);
  }

  /** History from here on is needed by an open question. */
  long pinClock() {
    openByRepair();
    if (pinClock < 0) {
      pinClock = firstClock(it -> it.kind() != Question.Kind.LAPSED);
    }
    return pinClock;
  }

  /** The open question that needs it, if there is one. */
  @Nullable Question pinning() {
    return open().stream()
        .filter(it -> it.kind() != Question.Kind.LAPSED && firstClockOf(it) == pinClock())
        .findFirst()
        .orElse(null);
  }

  private long firstClock(Predicate<Question> wanted) {
    return open().stream()
        .filter(wanted)
        .mapToLong(this::firstClockOf)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long firstClockOf(Question question) {
    return Objects.requireNonNull(find(recordOf(question.repair()), question.key())).firstClock();
  }

  /**
   * Closed questions stay on record, but once their history has gone nothing opens them again.
   *
   * @return the clock value before which lists may go
   */
  long expireBefore(long horizon) {
    long listsFrom = Math.min(horizon, firstClock(_ -> true));
    lists.expireBefore(listsFrom);
    for (Question each : open()) {
      StoredQuestion asked = Objects.requireNonNull(find(recordOf(each.repair()), each.key()));
      if (each.kind() == Question.Kind.FIXED_BY_HAND
          && asked.firstClock() < horizon
          && asked.detail == null) {
        raise(each.key(), "Adds that have expired are no longer listed", now);
      }
    }
    while (!retained.isEmpty()
        && !openByRepair().containsKey(retained.firstKey())
        && retained.firstEntry().getValue().questions.stream()
            .allMatch(asked -> asked.askedMicros < horizon)) {
      OfRepair all = retained.pollFirstEntry().getValue();
      all.questions.forEach(asked -> asked.expired = true);
      stored.put(all.repair, all);
      firstRetained.set(all.repair + 1);
    }
    return listsFrom;
  }

  /** The coordinator's own part of a list. It has only notes. */
  Query.Items items(Query.ListItems query) {
    var items = new ArrayList<QuestionItem>();
    String from = Objects.requireNonNullElse(query.paging().cursor(), "");
    while (lists.from(query.question(), query.likely(), from) instanceof ListEntry.Note note) {
      if (items.size() >= query.paging().limit()) {
        return new Query.Items(items, note.name());
      }
      items.add(new QuestionItem(note.action(), null, note.text(), false, false, null));
      from = note.name() + '\0';
    }
    return new Query.Items(items, null);
  }
}

package dev.unpick.core.inspect;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Query.Listing;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Asks partitions, and joins their bounded listings into whole ones. */
final class Partitions {
  /** How many queries one page may take. A search that finds little then ends in a short page. */
  private static final int QUERIES_PER_PAGE = 64;

  final Catalog catalog;
  final ErasedReads erasedReads;
  private final Leaders leaders;

  Partitions(Catalog catalog, Leaders leaders) {
    this.catalog = catalog;
    this.leaders = leaders;
    erasedReads = new ErasedReads(catalog, leaders);
  }

  List<Integer> all() {
    return IntStream.rangeClosed(1, catalog.partitionCount()).boxed().toList();
  }

  /** Null for every service. */
  List<Integer> of(@Nullable String service) {
    if (service == null) {
      return all();
    }
    Deployment deployment = catalog.serviceOrThrow(service);
    int first = deployment.firstPartition();
    return IntStream.range(first, first + deployment.partitions()).boxed().toList();
  }

  /** Whether it has ended with no counts. A resumed coordinator may have lost what it published. */
  static boolean mayBeLost(RepairView repair) {
    return repair.partitions().isEmpty()
        && (repair.doneMicros() != 0 || repair.state() == RepairView.State.DISCARDED);
  }

  /** Those in which a repair may have done something. */
  List<Integer> concerned(RepairView repair, Predicate<Tally> something) {
    return mayBeLost(repair)
        ? all()
        : repair.partitions().stream()
            .filter(share -> share.uncounted() != null || something.test(share.tally()))
            .map(RepairView.Share::partition)
            .toList();
  }

  int holding(ActionId action) {
    if (action.partition() < 1 || action.partition() > catalog.partitionCount()) {
      throw new Refusal(Problem.NOT_FOUND, "There is no action " + action);
    }
    return action.partition();
  }

  String service(int partition) {
    return catalog.ofPartition(partition).name();
  }

  RepairView repair(long id) {
    return ask(Catalog.COORDINATOR, new Control.Show(id), Reply.Repairs.class).repairs().getFirst();
  }

  List<RepairView> repairs(long before, int limit) {
    return ask(Catalog.COORDINATOR, new Control.ListRepairs(before, limit), Reply.Repairs.class)
        .repairs();
  }

  Page<Reply.Verdicts.Given> verdicts(long repair, @Nullable ActionId action, Paging paging) {
    Reply.Verdicts page =
        ask(
            Catalog.COORDINATOR,
            new Command.ListVerdicts(repair, action, paging),
            Reply.Verdicts.class);
    Set<Query.RowAt> erased =
        erasedReads.among(
            page.items().stream()
                .map(Reply.Verdicts.Given::verdict)
                .filter(Ruling.Verdict::hasData)
                .map(it -> Query.RowAt.of(it.action()))
                .toList());
    return new Page<>(
        page.items().stream()
            .map(
                it ->
                    erased.contains(Query.RowAt.of(it.verdict().action()))
                        ? new Reply.Verdicts.Given(it.verdict().blanked(), it.order())
                        : it)
            .toList(),
        page.next());
  }

  /**
   * Throws a conflict that also holds for the order's other tries, unless one has made a repair.
   */
  RepairView refuseForGood(Control.Author author, String why) {
    return ask(Catalog.COORDINATOR, new Control.Refuse(author, why), Reply.Repairs.class)
        .repairs()
        .getFirst();
  }

  <A> A ask(int group, Command command, Class<A> answer) {
    return askAll(List.of(new Leaders.Ask(group, command)), answer).getFirst();
  }

  /** Fails if any group refuses. A {@link Gathering} goes on without the silent ones. */
  <A> List<A> askAll(List<Leaders.Ask> asks, Class<A> answer) {
    List<Reply> replies = tryAll(asks);
    return IntStream.range(0, asks.size())
        .mapToObj(i -> answerOrThrow(asks.get(i), replies.get(i), answer))
        .toList();
  }

  <A> A answerOrThrow(Leaders.Ask ask, Reply reply, Class<A> answer) {
    if (reply instanceof Reply.Refused refused) {
      throw refusal(ask, refused);
    }
    return answer.cast(reply);
  }

  Refusal refusal(Leaders.Ask ask, Reply.Refused refused) {
    return refused.problem() == Problem.UNAVAILABLE
        ? new Silent(catalog.groupName(ask.group()), refused.detail())
        : new Refusal(refused.problem(), refused.detail());
  }

  /** A group did not answer. */
  static final class Silent extends Refusal {
    private static final long serialVersionUID = 1;

    final String group;

    Silent(String group, String detail) {
      super(Problem.UNAVAILABLE, group + " did not answer: " + detail);
      this.group = group;
    }
  }

  <A> List<A> askEach(List<Integer> partitions, IntFunction<Command> command, Class<A> answer) {
    return askAll(asks(partitions, command), answer);
  }

  /** Gives a partition one query at a time, so that its live traffic runs between them. */
  <A> List<A> askInTurns(List<Leaders.Ask> asks, Class<A> answer) {
    var answers = new ArrayList<A>();
    var waiting = new ArrayList<>(asks);
    while (!waiting.isEmpty()) {
      var turn = new TreeMap<Integer, Leaders.Ask>();
      waiting.removeIf(ask -> turn.putIfAbsent(ask.group(), ask) == null);
      answers.addAll(askAll(List.copyOf(turn.values()), answer));
    }
    return answers;
  }

  List<Reply> tryAll(List<Leaders.Ask> asks) {
    return asks.isEmpty() ? List.of() : erasedReads.hideIn(leaders.ask(asks));
  }

  static List<Leaders.Ask> asks(List<Integer> partitions, IntFunction<Command> command) {
    return partitions.stream().map(each -> new Leaders.Ask(each, command.apply(each))).toList();
  }

  /** Like {@link Gathering#readAll}, for what cannot go on without every partition. */
  <T> boolean readAll(
      List<Integer> partitions,
      int rounds,
      Function<@Nullable String, Query> queryAfter,
      Class<? extends Listing<T>> answer,
      BiConsumer<Integer, T> visitor) {
    var gathering = new Gathering(this);
    boolean ended = gathering.readAll(partitions, rounds, queryAfter, answer, visitor);
    gathering.requireAll();
    return ended;
  }

  /**
   * One page of the partitions' listings, one after another. Its cursor is {@code PARTITION~OWN}.
   */
  <T> Page<T> page(
      List<Integer> partitions, Paging paging, BiFunction<Integer, Paging, Listing<T>> listing) {
    return page(new Gathering(this), partitions, paging, listing);
  }

  <T> Page<T> page(
      Gathering gathering,
      List<Integer> partitions,
      Paging paging,
      BiFunction<Integer, Paging, Listing<T>> listing) {
    int index = 0;
    String cursor = null;
    if (paging.cursor() != null) {
      String[] parts = paging.cursor().split("~", 2);
      if (parts.length < 2 || !parts[0].matches("[0-9]{1,6}")) {
        throw new IllegalArgumentException("The cursor is not one that this listing gave");
      }
      int partition = Integer.parseInt(parts[0]);
      index = (int) partitions.stream().filter(each -> each < partition).count();
      cursor = parts[1].isEmpty() || !partitions.contains(partition) ? null : fromUrlSafe(parts[1]);
    }
    var items = new ArrayList<T>();
    var quota = new Quota(QUERIES_PER_PAGE, Quota.PAGE_BYTES);
    while (index < partitions.size()) {
      if (items.size() >= paging.limit() || quota.isSpent()) {
        String next = partitions.get(index) + "~" + (cursor == null ? "" : toUrlSafe(cursor));
        return gathering.wholeOrThrow(new Page<>(items, next));
      }
      int partition = partitions.get(index);
      var rest = new Paging(cursor, paging.limit() - items.size());
      Listing<T> part = gathering.unlessSilent(() -> listing.apply(partition, rest));
      if (part != null) {
        items.addAll(part.items());
        quota.spend(Json.write(part.items()).length());
      }
      cursor = part == null ? null : part.next();
      index += cursor == null ? 1 : 0;
    }
    return gathering.wholeOrThrow(new Page<>(items, null));
  }

  /** A cursor may hold a key, and a URL cannot carry half of a surrogate pair. */
  private static String toUrlSafe(String cursor) {
    String quoted = Json.escapeSurrogates(Json.write(cursor));
    return quoted.substring(1, quoted.length() - 1);
  }

  private static String fromUrlSafe(String cursor) {
    return Json.read('"' + cursor + '"', String.class);
  }

  /** A listing that the node has put together itself. */
  record Part<T>(List<T> items, @Nullable String next) implements Listing<T> {}
}

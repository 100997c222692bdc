package dev.unpick.core.inspect;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.Sources;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks back from a value or an action through all that was read for it, breadth first. */
final class SourceSearch {
  private static final int MOST_STEPS = 200;

  /** Of the adds to one counter, so that a busy one does not crowd out all else. */
  private static final int MOST_WRITERS = 8;

  private static final int MOST_WRITERS_ASKED_ABOUT = 32;
  private static final int QUERIES_AT_ONCE = 16;
  private static final int MOST_QUERIES = 1000;

  private record Open(@Nullable ActionId feeds, Query.Lead lead) {
    Leaders.Ask ask() {
      return new Leaders.Ask(
          lead.clue().partition(),
          new Query.FindWriters(
              lead.clue(), feeds == null ? MOST_WRITERS_ASKED_ABOUT : MOST_WRITERS));
    }
  }

  private final List<Sources.Step> steps = new ArrayList<>();
  private final Set<ActionId> followed = new HashSet<>();
  private final Map<String, List<ActionId>> requests = new LinkedHashMap<>();
  private final ArrayDeque<Open> open = new ArrayDeque<>();
  private boolean complete = true;

  private SourceSearch() {}

  static Sources from(Partitions partitions, Query.Clue start, String subject) {
    var search = new SourceSearch();
    var gathering = new Gathering(partitions);
    search.open.add(new Open(null, new Query.Lead(Sources.Link.ASKED, start)));
    for (int asked = 0;
        !search.open.isEmpty() && search.steps.size() < MOST_STEPS && asked < MOST_QUERIES; ) {
      asked += search.askSome(gathering);
    }
    if (search.steps.isEmpty() && search.complete) {
      throw new Refusal(Problem.NOT_FOUND, "Retained history has nothing about " + subject);
    }
    return gathering.wholeOrThrow(
        new Sources(
            search.steps,
            search.requests.entrySet().stream()
                .map(each -> new Sources.Principal(each.getKey(), each.getValue()))
                .toList(),
            search.complete && search.open.isEmpty()));
  }

  private int askSome(Gathering gathering) {
    List<Open> some = open.stream().limit(QUERIES_AT_ONCE).toList();
    for (Query.Writers answer :
        gathering.askAll(some.stream().map(Open::ask).toList(), Query.Writers.class)) {
      Open asked = open.removeFirst();
      complete &= answer != null && answer.complete();
      if (answer != null) {
        answer.items().forEach(writer -> take(asked, writer));
      }
    }
    return some.size();
  }

  private void take(Open asked, Query.Writer writer) {
    ActionLabel action = writer.action();
    if (!steps.isEmpty() && Attached.PRINCIPAL.equals(action.principal())) {
      return; // A baseline only says what a database held before anybody wrote there.
    }
    if (steps.size() == MOST_STEPS) {
      complete = false;
      return;
    }
    steps.add(
        new Sources.Step(asked.feeds, asked.lead.link(), action, writer.input(), writer.wrote()));
    if (followed.add(action.id())) {
      writer.leads().forEach(lead -> open.add(new Open(action.id(), lead)));
      if (action.principal() != null) {
        Stream.concat(Stream.of(action.principal()), action.labels().stream())
            .forEach(
                name -> requests.computeIfAbsent(name, _ -> new ArrayList<>()).add(action.id()));
      }
    }
  }
}

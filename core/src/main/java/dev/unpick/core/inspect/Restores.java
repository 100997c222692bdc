package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.BackupCommand;
import dev.unpick.model.api.BackupCommand.Restored;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.RestoreView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shows where a restored cluster stands, and ends its pause. */
public final class Restores {
  /** Far above any real number, and far enough below the greatest that counting can go on. */
  private static final long MAX_SERIAL = 1L << 53;

  private final Partitions partitions;
  private final Catalog catalog;

  public Restores(Catalog catalog, Leaders leaders) {
    this.catalog = catalog;
    partitions = new Partitions(catalog, leaders);
  }

  public RestoreView show() {
    return view(survey());
  }

  /**
   * Safe to repeat, as it must be if some partition did not answer.
   *
   * @param serials by {@code SERVICE.SEQUENCE}, the highest number that was ever issued
   */
  public RestoreView confirm(Map<String, Long> serials) {
    Map<Integer, Restored> states = survey();
    RestoreView view = view(states);
    if (!view.unavailable().isEmpty()) {
      throw new Refusal(Problem.UNAVAILABLE, "There is no answer from " + view.unavailable());
    }
    if (view.backup() == null || view.mismatch() != null) {
      throw new Refusal(
          Problem.CONFLICT,
          Objects.requireNonNullElse(
              view.mismatch(), "This cluster was not restored from a backup"));
    }
    Map<String, Map<String, Long>> byService = check(serials, view.serials());
    long revocations = Objects.requireNonNull(states.get(Catalog.COORDINATOR)).revocations();
    String backup = view.backup();
    partitions.askEach(
        states.entrySet().stream()
            .filter(it -> it.getValue().paused())
            .map(Map.Entry::getKey)
            .toList(),
        group ->
            new BackupCommand.Confirm(
                backup, revocations, byService.getOrDefault(partitions.service(group), Map.of())),
        Reply.Accepted.class);
    return show();
  }

  private Map<String, Map<String, Long>> check(Map<String, Long> given, Map<String, Long> atCut) {
    var byService = new TreeMap<String, Map<String, Long>>();
    given.forEach(
        (name, number) -> {
          String[] words = name.split("\\.", 2);
          if (words.length < 2 || catalog.find(words[0]).isEmpty()) {
            throw new Refusal(
                Problem.BAD_REQUEST, "\"%.80s\" is not SERVICE.SEQUENCE".formatted(name));
          }
          long least = atCut.getOrDefault(name, 0L);
          if (number == null || number < least || number > MAX_SERIAL) {
            throw new Refusal(
                Problem.BAD_REQUEST,
                "The highest number of %s must be from %d, as in the backup, to %d"
                    .formatted(name, least, MAX_SERIAL));
          }
          byService.computeIfAbsent(words[0], _ -> new TreeMap<>()).put(words[1], number);
        });
    var missing = new TreeMap<>(atCut);
    missing.keySet().removeAll(given.keySet());
    if (!missing.isEmpty()) {
      throw new Refusal(
          Problem.BAD_REQUEST,
          "Give the highest number that each sequence ever issued, also after the backup. In the"
              + " backup they end at "
              + missing);
    }
    return byService;
  }

  private List<Integer> groups() {
    return Stream.concat(Stream.of(Catalog.COORDINATOR), partitions.all().stream()).toList();
  }

  /** Of those that answer. */
  private Map<Integer, Restored> survey() {
    List<Integer> groups = groups();
    List<Reply> replies =
        partitions.tryAll(Partitions.asks(groups, _ -> new BackupCommand.ShowRestore()));
    var states = new TreeMap<Integer, Restored>();
    for (int index = 0; index < groups.size(); index++) {
      if (replies.get(index) instanceof Restored state) {
        states.put(groups.get(index), state);
      } else if (replies.get(index) instanceof Reply.Refused refused
          && !refused.problem().retryable()) {
        throw new Refusal(refused.problem(), refused.detail());
      }
    }
    return states;
  }

  private RestoreView view(Map<Integer, Restored> states) {
    var paused = new ArrayList<String>();
    var serials = new TreeMap<String, Long>();
    var bySource = new TreeMap<String, List<String>>();
    states.forEach(
        (group, state) -> {
          bySource
              .computeIfAbsent(
                  state.backup() == null ? "no backup" : state.backup(), _ -> new ArrayList<>())
              .add(catalog.groupName(group));
          if (state.paused()) {
            paused.add(catalog.groupName(group));
            state
                .serials()
                .forEach(
                    (name, number) ->
                        serials.merge(partitions.service(group) + "." + name, number, Math::max));
          }
        });
    Optional<Restored> any =
        states.values().stream().filter(state -> state.backup() != null).findFirst();
    return new RestoreView(
        any.map(Restored::backup).orElse(null),
        any.map(Restored::cutMicros).orElse(0L),
        paused,
        serials,
        paused.isEmpty() || bySource.size() == 1 ? null : mismatch(bySource),
        groups().stream().filter(it -> !states.containsKey(it)).map(catalog::groupName).toList());
  }

  private static String mismatch(Map<String, List<String>> bySource) {
    return bySource.entrySet().stream()
        .map(each -> String.join(", ", each.getValue()) + " from " + each.getKey())
        .collect(
            Collectors.joining(
                "; ",
                "The groups are not one cut. They were restored: ",
                ". Stop every node, and restore them all from one backup"));
  }
}

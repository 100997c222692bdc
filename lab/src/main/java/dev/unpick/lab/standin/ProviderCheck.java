package dev.unpick.lab.standin;

import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.lab.standin.Accounts.Account;
import dev.unpick.lab.standin.Accounts.Item;
import dev.unpick.lab.standin.OpenQuestions.LostChange;
import dev.unpick.lab.standin.OutsideHistory.Course;
import dev.unpick.lab.standin.OutsideHistory.State;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.Compensation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges the requests of the {@link Accounts} as their provider would. Nothing is sent or taken
 * back beyond the net changes, the old goes before the new comes, and in the end the right payloads
 * stand, each as often as it should.
 */
final class ProviderCheck {
  private final Accounts accounts;
  private final Findings findings;
  private final OpenQuestions questions;
  private final Map<String, Item> standing = new HashMap<>();
  private final Map<Account, Map<Object, Item>> opposites = new HashMap<>();
  private final Set<Account> amended = new HashSet<>();
  private final List<Early> early = new ArrayList<>();

  /**
   * A send after which more stood than ever should at once.
   *
   * @param displaced how many of the {@link Account#displaced} had yet to be taken back
   */
  private record Early(Account account, Received request, long tooMany, long displaced) {}

  ProviderCheck(Accounts accounts, OpenQuestions questions, Findings findings) {
    this.accounts = accounts;
    this.findings = findings;
    this.questions = questions;
  }

  void take(Account account, Received request) {
    if (account.isInside()) {
      takeInside(account, request);
    } else if (request.amends().isEmpty()) {
      Item item = account.item(request.payload());
      standing.put(request.key(), item);
      send(account, item, request);
      // A recipient's messages do not replace each other.
      boolean replaces = !(account.kind.compensation() instanceof Compensation.Correction);
      if (replaces && account.room < 0 && allowance(account) == 0) {
        long displaced =
            account.displaced.stream().mapToLong(it -> Math.min(it.held, it.takeBacksLeft)).sum();
        early.add(new Early(account, request, -account.room, displaced));
      }
    } else if (!request.amends().stream().allMatch(standing::containsKey)) {
      findings.duplicate("Taken back, and did not stand", request);
    } else if (account.kind.compensation() instanceof Compensation.Correction) {
      findings.compensations++;
      correct(account, request);
    } else {
      findings.compensations++;
      Item item = Objects.requireNonNull(standing.remove(request.amends().getFirst()));
      Object words = Payloads.words(account.kind, request.payload());
      if (request.verb() != Attempt.Verb.VOID
          && !words.equals(Payloads.opposite(account.kind, item.payload))) {
        findings.wrong("A compensation does not match what was sent", request);
      }
      takeBack(account, item, request);
    }
  }

  /** A handler sees only payloads, in no order across its partitions. */
  private void takeInside(Account account, Received request) {
    Object words = Payloads.words(account.kind, request.payload());
    Item reversed = opposites.computeIfAbsent(account, ProviderCheck::byOpposite).get(words);
    Item same = account.items.get(words);
    if (reversed != null && (same == null || same.sendsLeft <= 0)) {
      findings.compensations++;
      takeBack(account, reversed, request);
    } else {
      send(account, account.item(request.payload()), request);
    }
  }

  private static Map<Object, Item> byOpposite(Account account) {
    var items = new HashMap<Object, Item>();
    account
        .items
        .values()
        .forEach(item -> items.put(Payloads.opposite(account.kind, item.payload), item));
    return items;
  }

  private void send(Account account, Item item, Received request) {
    item.held++;
    account.room--;
    if (item.sendsLeft-- <= 0 && !isInDoubt(account)) {
      findings.duplicate("Sent, and no repair had added it", request);
    }
  }

  private void takeBack(Account account, Item item, Received request) {
    amended.add(account);
    item.held--;
    account.room++;
    if (item.takeBacksLeft-- <= 0 && !isInDoubt(account)) {
      findings.wrong("Taken back, and had at most moved to another action", request);
    }
  }

  /** A correction of several effects that waits for a person cannot pass one of them on. */
  private boolean isInDoubt(Account account) {
    return account.kind.compensation() instanceof Compensation.Correction && allowance(account) > 0;
  }

  private long allowance(Account account) {
    return account.courses.stream()
        .mapToLong(
            course ->
                questions.settled(course.id.token()) + questions.about(course.id.token()).size())
        .sum();
  }

  private void correct(Account account, Received request) {
    List<Item> told = request.amends().stream().map(standing::get).toList();
    List<@Nullable String> right = decipher(account, request, told);
    if (right == null) {
      findings.wrong("A correction says the wrong thing", request);
      return;
    }
    boolean isOvertaken = false;
    for (int index = 0; index < told.size(); index++) {
      String key = request.amends().get(index);
      standing.remove(key);

      takeBack(account, told.get(index), request);
      String payload = right.get(index);
      if (payload != null) {
        Item item = account.item(payload);
        standing.put(key, item);

        send(account, item, request);
        isOvertaken |= item.wanted == 0;
      }
    }
    findings.overtaken += isOvertaken ? 1 : 0;
  }

  /**
   * What a correction says of each payload, or null if the service would not say that of any in the
   * account. It guesses one after the other, by how far the texts agree, and checks the whole.
   */
  private @Nullable List<@Nullable String> decipher(
      Account account, Received request, List<Item> items) {
    List<String> told = items.stream().map(item -> item.payload).toList();
    var right = new ArrayList<@Nullable String>();
    for (String key : request.amends()) {
      Course course = accounts.course(EffectId.tokenOf(key));
      Run.Effect last = course == null ? null : course.last().effect();
      right.add(last == null || !last.kind().equals(request.kind()) ? null : last.payload());
    }
    var candidates = new ArrayList<@Nullable String>();
    candidates.add(null);
    account.items.values().forEach(item -> candidates.add(item.payload));
    char[] said = Payloads.words(account.kind, request.payload()).toString().toCharArray();
    int best = agreement(account, told, right, said);
    for (int index = 0; index < told.size() && best != Integer.MAX_VALUE; index++) {
      for (String candidate : candidates) {
        String kept = right.set(index, candidate);
        int agreement = agreement(account, told, right, said);
        if (agreement > best) {
          best = agreement;
        } else {
          right.set(index, kept);
        }
      }
    }
    return best == Integer.MAX_VALUE ? right : null;
  }

  private static int agreement(
      Account account, List<String> told, List<@Nullable String> right, char[] said) {
    Object guess = Payloads.words(account.kind, Payloads.correction(account.kind, told, right));
    int mismatch = Arrays.mismatch(guess.toString().toCharArray(), said);
    return mismatch < 0 ? Integer.MAX_VALUE : mismatch;
  }

  /**
   * A question explains one payload too many and one too few, if it shows them. So does an effect
   * that a person has settled, whatever they are.
   */
  void compare() {
    early.stream()
        .filter(
            it ->
                it.tooMany
                    > Math.min(it.displaced, spared(it.account))
                        + withLostChanges(it.account).size())
        .forEach(
            it ->
                findings.wrong("Sent before the one that it replaces was taken back", it.request));
    for (Account account : accounts.all()) {
      List<String> tokens = account.courses.stream().map(course -> course.id.token()).toList();
      var warnings = new ArrayList<EffectView>();
      tokens.forEach(token -> warnings.addAll(questions.about(token)));
      Map<Object, Queue<EffectView>> shown = byWords(account, warnings, EffectView::sent);
      Map<Object, Queue<EffectView>> wishes = byWords(account, warnings, EffectView::right);
      long spareTooMany = tokens.stream().mapToLong(questions::settled).sum();
      long spareTooFew = spareTooMany;
      List<String> lost = withLostChanges(account);
      var unshown = new ArrayList<Item>();
      for (Item item : account.items.values()) {
        long forgotten = questions.lost(lost, LostChange::after, account.kind, item.payload);
        long takenBack = questions.lost(lost, LostChange::before, account.kind, item.payload);
        for (long n = item.wanted + forgotten; n < item.held; n++) {
          EffectView warning = take(shown, account, item);
          if (warning == null || !warnings.remove(warning)) {
            unshown.add(item);
          }
        }
        for (long n = item.held + takenBack; n < item.wanted; n++) {
          if (take(wishes, account, item) == null && spareTooFew-- <= 0) {
            findings.missing(
                "An effect should stand and does not", account.name + " " + item.payload);
          }
        }
      }
      for (Item item : unshown) {
        if (!use(warnings, it -> mayHide(it, account, item)) && spareTooMany-- <= 0) {
          findings.wrong("An effect stands and should not", account.name + " " + item.payload);
        }
      }
      if (amended.contains(account)) {
        account.courses.forEach(this::claimReplaced);
      }
    }
  }

  private static Map<Object, Queue<EffectView>> byWords(
      Account account, List<EffectView> all, Function<EffectView, @Nullable String> side) {
    var found = new HashMap<Object, Queue<EffectView>>();
    for (EffectView question : all) {
      String payload = side.apply(question);
      if (payload != null) {
        found.computeIfAbsent(wordsOf(account, payload), _ -> new ArrayDeque<>()).add(question);
      }
    }
    return found;
  }

  /** A question may show a payload of the kind that its effect had before a deployment. */
  private static Object wordsOf(Account account, String payload) {
    try {
      return Payloads.words(account.kind, payload);
    } catch (IllegalArgumentException _) {
      return payload;
    }
  }

  private static @Nullable EffectView take(
      Map<Object, Queue<EffectView>> byWords, Account account, Item item) {
    Queue<EffectView> left = byWords.get(wordsOf(account, item.payload));
    return left == null ? null : left.poll();
  }

  private List<String> withLostChanges(Account account) {
    return account.courses.stream()
        .map(it -> it.id.token())
        .filter(questions::hasLostChanges)
        .toList();
  }

  /** How often a payload was wrong, and right again before it had been taken back. */
  private static long spared(Account account) {
    return account.items.values().stream()
        .mapToLong(it -> Math.max(0, Math.min(it.returns, it.takeBacksLeft)))
        .sum();
  }

  private boolean mayHide(EffectView question, Account account, Item item) {
    return OpenQuestions.shows(question, account.kind, item.payload)
        || leadsTo(question, account, item)
        || OpenQuestions.doubtsCorrectionTo(question, account.kind, item.payload);
  }

  /** One question is about all the steps that a lost history may have taken. */
  private boolean leadsTo(EffectView question, Account account, Item item) {
    Course course = accounts.course(question.id().token());
    return course != null
        && (question.cause() == Cause.MAYBE_SENT
            || question.cause() == Cause.HOLDING_UNKNOWN
            || question.note().endsWith("It may have left in what a resume or a restore has lost"))
        && course.from(0).stream()
            .map(State::effect)
            .anyMatch(it -> it != null && Payloads.same(account.kind, it.payload(), item.payload));
  }

  private static boolean use(List<EffectView> unused, Predicate<EffectView> explains) {
    return unused.stream().filter(explains).findFirst().map(unused::remove).orElse(false);
  }

  /** Any of an account's replaced revisions may be what allowed a step. */
  private void claimReplaced(Course course) {
    List<State> states = course.from(0);
    for (State state : states.subList(0, states.size() - 1)) {
      if (state.claimedBy() != 0) {
        findings.claim(state.claimedBy(), course.id.action().position());
      }
    }
  }
}

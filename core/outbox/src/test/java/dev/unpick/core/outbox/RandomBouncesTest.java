package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Several actions write to one recipient, while repairs change and move their messages, corrections
 * bounce and answers get lost. After truthful words the recipient must believe what is right.
 */
class RandomBouncesTest {
  private static final int SEEDS = Integer.getInteger("outbox.seeds", 100);
  private static final Outcome DONE = Outcome.done("");

  enum Trouble {
    NO_MORE,

    /** People also leave things as they are. */
    LEAVING,

    /** The partition is also resumed, though it has lost nothing. */
    RESUMES,

    /** Senders are also paused, and carry out what people have called lost by then. */
    PAUSES
  }

  @ParameterizedTest
  @EnumSource
  void theRecipientEndsUpBelievingWhatIsRight(Trouble trouble) {
    for (int seed = 0; seed < SEEDS; seed++) {
      var story = new Story(seed, trouble);
      try {
        story.play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + "\n" + String.join("\n", story.trail), e);
      }
    }
  }

  private static final class Story {
    private final Rig rig = new Rig();
    private final SplittableRandom random;
    private final Trouble trouble;
    private final List<String> trail = new ArrayList<>();
    private final List<EffectId> ids = new ArrayList<>();

    /** By the key of each message, what its recipient was last told. */
    private final Map<String, String> believed = new HashMap<>();

    private final Set<String> accepted = new HashSet<>();
    private final Set<String> bounced = new LinkedHashSet<>();
    private final List<Attempt> paused = new ArrayList<>();
    private boolean isCalm;

    Story(int seed, Trouble trouble) {
      random = new SplittableRandom(seed);
      this.trouble = trouble;
    }

    void play() {
      for (int action = 0; action < 3; action++) {
        String price = anyPrice();
        trail.add("request " + price);
        ids.add(rig.request(price == null ? null : effect(MAIL, "ann", price)));
      }
      for (int step = random.nextInt(10, 120); step > 0; step--) {
        switch (random.nextInt(8)) {
          case 0 -> move();
          case 1 ->
              repair(
                  ids.stream().map(id -> random.nextBoolean() ? anyPrice() : priceOf(id)).toList());
          case 2 -> reportBounces();
          case 3 -> answerQuestions();
          case 4 -> {
            if (trouble == Trouble.RESUMES) {
              trail.add("resumed");
              rig.outbox.resumed(Long.MAX_VALUE);
              rig.commit();
            }
            wakeSender();
          }
          default -> deliver();
        }
      }
      isCalm = true;
      settle();
      if (trouble == Trouble.LEAVING) {
        // Two changes, so that whatever was left is asked about again.
        List<@Nullable String> right = ids.stream().map(this::priceOf).toList();
        repair(List.of("4", "5", "6"));
        settle();
        repair(right);
        settle();
      }
      assertThat(rig.outbox.onTheirWay()).isEmpty();
      assertThat(rig.parked()).isEmpty();
      assertThat(bounced).as("bounces that could not be reported").isEmpty();
      assertThat(believed.values())
          .containsExactlyInAnyOrderElementsOf(
              ids.stream().map(this::priceOf).filter(Objects::nonNull).toList());
    }

    private void settle() {
      for (int round = 0; round < 12; round++) {
        wakeSender();
        deliver();
        reportBounces();
        answerQuestions();
      }
    }

    private @Nullable String anyPrice() {
      return random.nextInt(3) == 0 ? null : Integer.toString(random.nextInt(1, 4));
    }

    private @Nullable String priceOf(EffectId id) {
      return rig.action(id).run().effects().stream()
          .map(it -> text(it.payload()))
          .findAny()
          .orElse(null);
    }

    private void move() {
      var prices = new ArrayList<@Nullable String>(ids.stream().map(this::priceOf).toList());
      Collections.swap(prices, 0, random.nextInt(1, prices.size()));
      repair(prices);
    }

    private void repair(List<@Nullable String> prices) {
      rig.repair++;
      trail.add("repair " + rig.repair + " " + prices);
      for (int action = 0; action < ids.size(); action++) {
        String price = prices.get(action);
        rig.revise(ids.get(action), price == null ? null : effect(MAIL, "ann", price));
      }
      rig.outbox.releaseCorrections(rig.repair);
      rig.finish();
    }

    private void deliver() {
      if (!trail.getLast().equals("pump")) {
        trail.add("pump");
      }
      for (Attempt attempt : rig.after(Duration.ofMinutes(2))) {
        assertThat(attempt.amends()).doesNotHaveDuplicates();
        int luck = isCalm ? 9 : random.nextInt(10);
        String fate = "arrives";
        if (luck < 3 && !attempt.amends().isEmpty() && isListed(attempt.effect())) {
          fate = "bounces";
          if (accepted.add(attempt.key())) {
            bounced.add(attempt.key());
          }
          rig.answer(attempt, DONE);
        } else if (luck == 3) {
          fate = "is lost";
          rig.answer(attempt, Outcome.unknown("No answer came"));
        } else if (luck == 4) {
          fate = "arrives unanswered";
          receive(attempt);
          rig.answer(attempt, Outcome.unknown("No answer came"));
        } else if (luck == 5 && !accepted.contains(attempt.key())) {
          fate = "is refused";
          rig.answer(attempt, Outcome.refused("The mailbox is full"));
        } else if (luck < 8 && trouble == Trouble.PAUSES) {
          fate = "is paused";
          paused.add(attempt);
        } else {
          receive(attempt);
          rig.answer(attempt, DONE);
        }
        trail.add("  " + describe(attempt) + " " + fate);
      }
    }

    /** Only what a repair lists can be called failed. */
    private boolean isListed(EffectId id) {
      return LongStream.rangeClosed(1, rig.repair)
          .anyMatch(it -> rig.outbox.views().find(it, id) != null);
    }

    private void wakeSender() {
      if (!paused.isEmpty()) {
        Attempt attempt = paused.remove(random.nextInt(paused.size()));
        trail.add("woke " + describe(attempt));
        receive(attempt);
        rig.answer(attempt, DONE);
      }
    }

    private void receive(Attempt attempt) {
      if (!accepted.add(attempt.key())) {
        return;
      }
      String said = text(attempt.payload());
      if (attempt.amends().isEmpty()) {
        believed.put(attempt.key(), said);
      }
      for (int index = 0; index < attempt.amends().size(); index++) {
        String now = said.split(",", -1)[index].replaceFirst(".*>", "");
        believed.compute(attempt.amends().get(index), (_, _) -> now.equals("null") ? null : now);
      }
    }

    private void reportBounces() {
      var book = rig.book();
      for (long repair = 1; repair <= rig.repair; repair++) {
        for (EffectView view : rig.outbox.views().listed(repair, null, 99)) {
          String key = Objects.requireNonNull(book.get(view.id()).listing(repair)).compensation();
          if (view.status() == Status.COMPENSATED && bounced.remove(key)) {
            trail.add("failed " + name(view.id()) + " in " + repair + " " + name(key));
            assertThat(rig.resolve(Resolution.FAILED, view, "{\"repair\":" + repair + "}"))
                .isInstanceOf(Reply.Accepted.class);
          }
        }
      }
    }

    private void answerQuestions() {
      for (EffectView shown : rig.parked()) {
        EffectView asked = rig.outbox.views().awaiting(shown.id());
        if (asked != null) {
          Resolution word =
              asked.cause() == Cause.HOLDING_UNKNOWN ? Resolution.HOLDS : Resolution.SEND;
          if (trouble == Trouble.LEAVING && !isCalm && random.nextInt(4) == 0) {
            word = Resolution.LEAVE;
          } else if (asked.cause() == Cause.OUTCOME_UNKNOWN) {
            word =
                accepted.contains(rig.keyInDoubt(asked.id()))
                    ? Resolution.HAPPENED
                    : Resolution.LOST;
          }
          trail.add(word + " " + name(asked.id()) + " " + asked.cause());
          // These resumes lose nothing, so the receiver holds what is on record.
          Entry entry = rig.book().get(asked.id());
          Map<String, Run.Effect> held =
              entry.held == null
                  ? Map.of()
                  : Map.of(entry.sendKey("rig", entry.heldOperation), entry.held);
          String input = word == Resolution.HOLDS ? Rig.holdings(held, null) : "";
          assertThat(rig.resolve(word, asked, input)).isInstanceOf(Reply.Accepted.class);
        }
      }
      rig.restart();
    }

    private String describe(Attempt attempt) {
      return "%s: %s %s %s"
          .formatted(
              name(attempt.effect()),
              name(attempt.key()),
              text(attempt.payload()),
              attempt.amends().stream().map(Story::name).toList());
    }

    private String name(EffectId id) {
      return ids.indexOf(new EffectId(id.action(), "it")) + id.name();
    }

    private static String name(String key) {
      return Integer.toHexString(key.hashCode() & 0xfff);
    }
  }
}

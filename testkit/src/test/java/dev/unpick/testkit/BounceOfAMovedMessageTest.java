package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A correction is called failed after its message has moved to another partition. */
final class BounceOfAMovedMessageTest {
  record Tell(String desk) {}

  record Note(String text) {}

  private final Table prices = Table.of("shop", "prices");
  private final Field<Long> amount = prices.integer("amount");
  private final Endpoint<Tell> tell = new Endpoint<>("shop", "tell", Tell.class, "desk");
  private final EffectKind<Note> notice =
      EffectKind.through("post", "notice", Note.class)
          .correctedBy(all -> correction(all.getFirst()));
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(prices)
              .effect(notice)
              .handler(Handler.of(tell, 1, this::tell))
              .build());
  private final Inspection olga = unpick.cluster().inspector(Viewer.operator("olga"));
  private final String giver = deskIn(0);
  private final String taker = deskIn(1);
  private DecisionOrder bounce;

  private static String deskIn(int partition) {
    return IntStream.range(0, 99)
        .mapToObj(n -> "k" + n)
        .filter(it -> Catalog.shard(it, 2) == partition)
        .findFirst()
        .orElseThrow();
  }

  private static Note correction(Compensation.Change<Note> change) {
    Note right = change.right();
    return new Note(change.sent().text + ">" + (right == null ? "nothing" : right.text));
  }

  private void tell(Context context, Tell in) {
    long price = context.row(prices, in.desk).get(amount);
    if (price > 0) {
      context.effect("it", notice, "ann", new Note(Long.toString(price)));
    }
  }

  /** The giver says 9, corrects that to 5, and passes it to the taker. */
  @BeforeEach
  void correctAndMove() {
    unpick.as("ann").insert(prices, giver, Map.of("amount", 0));
    unpick.as("ann").insert(prices, taker, Map.of("amount", 3));
    unpick.as("third").set(amount, taker, 5L);
    unpick.as("second").set(amount, taker, 0L);
    unpick.as("second").set(amount, giver, 5L);
    unpick.as("first").set(amount, giver, 9L);
    var effect = new EffectId(unpick.as("till").call(tell, new Tell(giver)).action(), "it");
    unpick.as("till").call(tell, new Tell(taker));
    unpick.revoke("first");
    unpick.revoke("second");
    assertThat(told()).containsExactly("9", "9>5");
    bounce = DecisionOrder.of("failed", "It bounced", List.of(effect.toString()));
  }

  private List<String> told() {
    return unpick.receivers().log().stream()
        .map(it -> Json.read(it.payload(), Note.class).text)
        .toList();
  }

  private List<DecisionGroup> questions() {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
    return olga.decisionGroups(new DecisionFilter(null, null, null));
  }

  @Test
  void itsTakerSendsItAgain() {
    olga.decide(bounce);

    olga.decide(DecisionOrder.ofGroup("send", "Again", questions().getFirst().id()));

    assertThat(questions()).isEmpty();
    assertThat(told()).containsExactly("9", "9>5", "9>5");
    assertThatThrownBy(() -> olga.decide(bounce)).hasMessageContaining("no such compensation");
  }

  @Test
  void aLaterRepairOfItsTakerStartsFromWhatTheRecipientHas() {
    olga.decide(bounce);
    assertThat(questions()).hasSize(1);

    unpick.revoke("third");

    assertThat(questions()).isEmpty();
    assertThat(told()).containsExactly("9", "9>5", "9>3");
  }
}

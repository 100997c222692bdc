package dev.unpick.lab.standin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.connectors.Connectors;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Outcome.Kind;
import dev.unpick.sdk.Mail;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real connectors against the stand-ins' real processes. */
class StandInsTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final String PAYLOAD = Json.write(new Mail("Größe", "£1.10\r\n.\r\n"));

  private static Attempt attempt(String connector, Verb verb, String key, String... amends) {
    return new Attempt(
        EffectId.parse("1-5:it"),
        1,
        verb,
        new Attempt.Outside(connector),
        "thing",
        key,
        "ann@example.com",
        PAYLOAD,
        List.of(amends),
        Long.MAX_VALUE,
        Attempt.Turn.LIVE);
  }

  private static Kind carryOut(Connectors connectors, Attempt attempt) {
    var outcome = new CompletableFuture<Outcome>();
    connectors.dispatch(attempt, report -> outcome.complete(report.outcome()));
    return outcome.join().kind();
  }

  @Test
  void theyGoOnFromLoadedHistoryAndLogWhatTheyActOn(@TempDir Path folder) throws IOException {
    var slowVoids = new Quirks(0, 0, 0, DAY_MILLIS, 0, DAY_MILLIS);
    try (var history = new DirectStandIns(folder, slowVoids)) {
      history.answer(attempt("carrier", Verb.SEND, "old"), 1);
    }
    try (var standIns = StandIns.start(folder, 0, 0, slowVoids);
        var out = Connectors.open(standIns.connectors())) {
      assertThat(
              List.of(
                  carryOut(out, attempt("mail", Verb.SEND, "m", "a", "b")),
                  carryOut(out, attempt("carrier", Verb.LOOK_UP, "new")),
                  carryOut(out, attempt("carrier", Verb.SEND, "new")),
                  carryOut(out, attempt("carrier", Verb.SEND, "new")),
                  carryOut(out, attempt("carrier", Verb.VOID, "v1", "old")),
                  carryOut(out, attempt("carrier", Verb.VOID, "v2", "never"))))
          .containsExactly(
              Kind.DONE, Kind.NOT_FOUND, Kind.DONE, Kind.DONE, Kind.PENDING, Kind.REFUSED);
    }

    List<Received> log = StandIns.received(folder);
    assertThat(log).map(Received::key).containsExactly("m", "old", "new", "v1");
    assertThat(log).map(Received::payload).containsOnly(PAYLOAD);
    assertThat(log.getFirst().amends()).containsExactly("a", "b");
  }

  @Test
  void aLostReplyIsUnknownAndAnExpiredKeyActsAgain(@TempDir Path folder) throws IOException {
    try (var standIns = StandIns.start(folder, 0, 0, new Quirks(100, 0, 0, 0, 0, 0));
        var out = Connectors.open(standIns.connectors())) {
      for (String connector : List.of("mail", "carrier", "carrier")) {
        assertThat(carryOut(out, attempt(connector, Verb.SEND, connector))).isEqualTo(Kind.UNKNOWN);
      }
    }

    assertThat(StandIns.received(folder))
        .map(Received::key)
        .containsExactly("mail", "carrier", "carrier");
  }
}

package dev.unpick.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Position;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * During a rolling upgrade, nodes speak to those of 0.1.0, whose encoders made these bytes. That
 * release ignores whatever follows the part of a message that it knows.
 */
final class EarlierReleaseTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String DIRECTIVE =
      "062804000000000000000002070001640100c8010200ac0204a09c01"
          + "0201050206080000000000000000000000010209";
  private static final String ACK = "010201010703";
  private static final String HINT_AND_ACK = "010202050701020109010703";

  private static Directive directive(boolean siege) {
    Position start = Position.START;
    return new Directive(
        new Version(3, 40),
        2,
        Directive.Standing.NONE,
        null,
        0,
        List.of(
            new Directive.Drive(
                7,
                null,
                true,
                Position.live(100, 1),
                Position.live(200, 2),
                300,
                4,
                20_000,
                siege,
                new TreeMap<>(Map.of(1, 5L, 2, 6L))),
            new Directive.Drive(8, null, false, start, start, 0, 0, 0, false, Map.of(2, 9L))));
  }

  @Test
  void itsDirectivesAreRead() {
    assertThat(ControlCodec.DIRECTIVE.decode(HEX.parseHex(DIRECTIVE))).isEqualTo(directive(false));
  }

  @Test
  void aSiegeIsHiddenFromIt() {
    byte[] bytes = ControlCodec.DIRECTIVE.encode(directive(true));

    assertThat(HEX.formatHex(bytes)).startsWith(DIRECTIVE);
    assertThat(ControlCodec.DIRECTIVE.decode(bytes)).isEqualTo(directive(true));
  }

  @Test
  void itsHintsAreDropped() {
    assertThat(Envelope.CODEC.decode(HEX.parseHex(HINT_AND_ACK)).frames())
        .containsExactly(new Frame.Ack(7, 3));
  }

  @Test
  void aScoutsSignalsAreHiddenFromIt() {
    var hint = new Frame.Hint(7, new byte[] {9});
    byte[] bytes = Envelope.CODEC.encode(new Envelope(2, List.of(hint, new Frame.Ack(7, 3))));

    assertThat(HEX.formatHex(bytes)).startsWith(ACK);
    assertThat(Envelope.CODEC.decode(bytes).frames())
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(new Frame.Ack(7, 3), hint);
  }
}

package dev.unpick.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Receipts;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Mutates valid inputs, and keeps mutants that still decode as further seeds. A decoder must return
 * or refuse, and nothing else. Set {@code -Dfuzz.rounds} and {@code -Dfuzz.seed} to search further.
 */
class DecoderFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);
  private static final int MAX_CORPUS = 2000;
  private static final byte[] NOTABLE = {
    0, 1, 2, 6, 7, 0x7F, -128, -1, '"', '\\', '{', '}', '[', ']', ',', ':', ' ', 'e', '-', '.'
  };
  private static final Receipt RECEIPT =
      new Receipt(
          3,
          new RowRef(1, "é/1"),
          1L << 50,
          15,
          Cells.of(
              Value.Flag.TRUE,
              new Value.Decimal(new BigDecimal("1.10")),
              new Value.Text("x"),
              new Value.Count(-4)),
          2,
          true);

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));

  private interface Target {
    void decode(byte[] input) throws IOException;
  }

  /** Returns how many mutants were accepted. */
  private int fuzz(Target target, byte[]... seeds) {
    var corpus = new ArrayList<>(List.of(seeds));
    int accepted = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] input = corpus.get(random.nextInt(corpus.size()));
      for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
        input = mutate(input);
      }
      try {
        target.decode(input);
        accepted++;
        if (corpus.size() < MAX_CORPUS) {
          corpus.add(input);
        } else {
          corpus.set(seeds.length + random.nextInt(MAX_CORPUS - seeds.length), input);
        }
      } catch (IllegalArgumentException | JsonProcessingException | RefusedException _) {
        // A refusal is a right answer.
      } catch (IOException | RuntimeException | AssertionError e) {
        throw new AssertionError("On the input " + HexFormat.of().formatHex(input), e);
      }
    }
    return accepted;
  }

  private byte[] mutate(byte[] input) {
    int at = random.nextInt(input.length + 1);
    int removed =
        Math.min(input.length - at, random.nextInt(20) == 0 ? input.length : random.nextInt(3));
    int from = random.nextInt(input.length + 1);
    byte[] inserted =
        switch (random.nextInt(5)) {
          case 0 -> new byte[0];
          case 1 -> new byte[] {(byte) random.nextInt()};
          case 2 ->
              Arrays.copyOfRange(input, from, Math.min(input.length, from + random.nextInt(12)));
          case 3 -> new byte[] {-1, -1, -1, -1, NOTABLE[random.nextInt(NOTABLE.length)]};
          default -> new byte[] {NOTABLE[random.nextInt(NOTABLE.length)]};
        };
    byte[] output = Arrays.copyOf(input, input.length - removed + inserted.length);
    System.arraycopy(inserted, 0, output, at, inserted.length);
    System.arraycopy(
        input, at + removed, output, at + inserted.length, input.length - at - removed);
    return output;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  @Test
  void aRequestMeansWhatAFullParserSaysItMeans() {
    Target request =
        input -> {
          Envelope envelope = Envelope.parse(text(input));
          JsonNode tree = Json.MAPPER.reader().readTree(Json.MAPPER.createParser(text(input)));
          assertThat(envelope.key).isEqualTo(tree.path("key").textValue());
          if (envelope.input != null) {
            String embedded = text(bytes(Batches.embeddable(envelope.input)));
            assertThat(embedded).doesNotContain("\n");
            assertThat(Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValue(embedded))
                .isEqualTo(tree.get("input"));
            JsonNode key = tree.at("/input/id");
            assertThat(Batches.keyOf(envelope.input, "id"))
                .isEqualTo(key.isTextual() || key.isIntegralNumber() ? key.asText() : null);
          }
          envelope.checkedOp();
        };

    int accepted =
        fuzz(
            request,
            bytes(
                "{'op':'invoke','input' :\n {'a':{'id':1},'id':'é😀\\n','n':[1.10,null]} ,'handler':'h','receipts':['r']}"
                    .replace('\'', '"')),
            bytes("{'input':{'id':-17},'op':'invoke'}".replace('\'', '"')),
            bytes(
                "{'op':'set','key':'k\\u0041','fields':{'a':1e3},'clear':['b'],'token':'t'}"
                    .replace('\'', '"')));

    assertThat(accepted).isGreaterThan(ROUNDS / 100);
  }

  @Test
  void whatAStoredFormDecodesToSurvivesAnotherRoundTrip() {
    var receipts =
        new Codec<Receipt>(
            (out, receipt) -> out.bytes(receipt.toBytes()), in -> Receipt.fromBytes(in.bytes()));
    // Zeros after a format number are the emptiest valid record, which mutation then grows.
    byte[] emptiest = Arrays.copyOf(new byte[] {1}, 96);
    for (Codec<?> codec :
        List.of(
            HistoryCodec.ACTION,
            HistoryCodec.REVISION,
            HistoryCodec.REVISED,
            HistoryCodec.VERDICT,
            BatchCodec.BATCH,
            Codec.CELLS,
            receipts)) {
      assertThat(
              fuzz(
                  input -> roundTrip(codec, input),
                  emptiest,
                  new byte[96],
                  receipts.encode(RECEIPT)))
          .isPositive();
    }
  }

  private static <T> void roundTrip(Codec<T> codec, byte[] input) {
    byte[] once = codec.encode(codec.decode(input));
    byte[] twice;
    try {
      twice = codec.encode(codec.decode(once));
    } catch (IllegalArgumentException e) {
      throw new AssertionError("It cannot read what it wrote", e);
    }
    assertThat(twice).isEqualTo(once);
  }

  @Test
  void actionIdsAreParsedOrRefused() {
    assertThat(
            fuzz(
                input -> ActionId.parse(text(input)),
                bytes("3-1700000000.2.1.ffff"),
                bytes("12-99")))
        .isPositive();
  }

  @Test
  void noAlteredTokenOrReceiptSaysAnythingNew(@TempDir Path secrets) {
    KeyRing ring = KeyRing.createIfMissing(secrets);
    var tokens = new Tokens("shop", ring);
    var receipts = new Receipts("shop", ring);
    Instant now = Instant.now();
    String token = tokens.mint(Identity.of("pricing", Role.AGENT, Duration.ofHours(1)));
    Identity identity = tokens.verify(token, now);

    fuzz(input -> assertThat(tokens.verify(text(input), now)).isEqualTo(identity), bytes(token));
    fuzz(
        input -> assertThat(receipts.verify(text(input))).isEqualTo(RECEIPT),
        bytes(receipts.sign(RECEIPT)));
  }
}

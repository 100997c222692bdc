package dev.unpick.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.history.EditInput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Jackson is the reference: the short way gives its result, or declines. */
class PlainJsonTest {
  private static final int MUTANTS = 30_000;
  private static final List<String> PIECES =
      List.of(
          ("{ } [ ] , : \" \\ \\u00e9 \\ud83d \\u+123 \\n"
                  + " \\/ \\x null true false - + . 0 7 e E e-3 1.50 -0 -0.0 2147483648"
                  + " 9223372036854775807 9223372036854775808 -9223372036854775808 1e2147483648 é"
                  + " \ud83d \uffff \u0001 \u007f \u00a0 \t \n"
                  + " \"price\":1, \"a\":1, {} [] LARGE")
              .split(" ", -1));

  enum Size {
    SMALL,
    LARGE {
      @Override
      public String toString() {
        return "big";
      }
    }
  }

  record Line(String item, long quantity, @Nullable BigDecimal price) {
    Line {
      if (quantity == 7) {
        throw new IllegalArgumentException("unlucky");
      }
    }

    Line(String item) {
      this(item, 1, null);
    }
  }

  record Order(
      String zone,
      int number,
      boolean isHeld,
      @Nullable Long getaway,
      Size size,
      List<Line> lines,
      @Nullable List<List<String>> xTags,
      Boolean URL) {}

  record Empty() {}

  private static final Map<String, Class<?>> SAMPLES =
      Map.of(
          """
          {"zone":"a\\"\\u0001b","number":-12,"isHeld":true,"getaway":null,"size":"LARGE","URL":false,
           "lines":[{"item":"tea","quantity":3,"price":1.50},{"quantity":0,"item":""}],"xTags":[[],["é"]]}\
          """,
          Order.class,
          "{\"item\":\"tea\",\"quantity\":30,\"price\":12}",
          Line.class,
          " { } ",
          Empty.class,
          """
          {"kind":"SET","table":"t","key":"k","clear":["x"],
           "fields":{"z":"b","a":1,"c":3000000000,"d":1.10,"e":null,"f":true}}\
          """,
          EditInput.class);

  @Test
  void readsAndWritesWhatJacksonWould() throws IOException {
    for (var sample : SAMPLES.entrySet()) {
      Class<?> type = sample.getValue();
      assertThat(PlainJson.read(sample.getKey(), type)).as(sample.getKey()).isNotNull();
      var random = new SplittableRandom(1);
      int taken = 0;
      for (int round = 0; round < MUTANTS; round++) {
        String json = round == 0 ? sample.getKey() : mutate(sample.getKey(), random);
        Object plain = PlainJson.read(json, type);
        if (plain != null) {
          taken++;
          Object reference = Json.MAPPER.readValue(json, type);
          assertEquals(reference, plain, json);
          assertEquals(Json.MAPPER.writeValueAsString(reference), PlainJson.write(plain), json);
        }
      }
      assertThat(taken).isGreaterThan(MUTANTS / 200);
    }
  }

  @Test
  void skipsExactlyWhatJacksonTakesForJson() {
    var random = new SplittableRandom(2);
    String digits = "1".repeat(49);
    for (String sample :
        List.of(
            "{\"a\":[1,-2.5e+3,{\"price\":\"\\u00e9\\n"
                + "\"},[],{}],\"b\":null,\"c\":true,\"\\u0064\":false}",
            "{\"b\":1,\"c\":1,\"d\":1,\"e\":1,\"f\":1,\"g\":1,\"h\":1,\"i\":1,\"a\":1,\"j\":1}",
            "[".repeat(30) + "{\"a\":[1]}" + "]".repeat(30),
            "[-" + digits + digits + "11," + digits + "." + digits + "e1]")) {
      for (int round = 0; round < MUTANTS; round++) {
        String json = mutate(sample, random);
        String sent = new String(json.getBytes(UTF_8), UTF_8);
        assertEquals(jacksonSkips(sent), scannerSkips(sent), sent);
      }
    }
  }

  private static boolean jacksonSkips(String json) {
    try (var in = Json.MAPPER.createParser(json)) {
      if (in.nextToken() == null) {
        return false;
      }
      for (; ; in.nextToken()) {
        in.finishToken();
        if (in.getParsingContext().getNestingDepth() > Limits.JSON_DEPTH
            || (in.currentToken().isNumeric() && isPastLimits(in.getText()))) {
          return false;
        }
        if (in.getParsingContext().inRoot()) {
          return in.nextToken() == null;
        }
      }
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isPastLimits(String number) {
    String[] parts = number.split("[eE]", -1);
    return new BigDecimal(parts[0]).precision() > Limits.DECIMAL_DIGITS
        || (parts.length > 1 && new BigDecimal(parts[1]).precision() > 9);
  }

  private static boolean scannerSkips(String json) {
    try {
      var in = new JsonScanner("[" + json + "\"1]", 1, json.length() + 1);
      return in.raw().equals(json.strip()) && in.isAtEnd();
    } catch (JsonScanner.Unexpected _) {
      return false;
    }
  }

  private static String mutate(String json, SplittableRandom random) {
    var text = new StringBuilder(json);
    for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
      int at = random.nextInt(text.length() + 1);
      text.replace(
          at,
          Math.min(text.length(), at + random.nextInt(3)),
          random.nextInt(8) == 0 ? "" : PIECES.get(random.nextInt(PIECES.size())));
    }
    return text.toString();
  }

  record Renamed(@JsonProperty("other") String name) {}

  record Derived(long pence) {
    public long getPounds() {
      return pence / 100;
    }
  }

  record Wrapped(String text) {
    @JsonValue
    String bare() {
      return text;
    }
  }

  record Holder(Wrapped inside) {}

  record Tree(List<Tree> children) {}

  interface Labelled {
    default String getLabel() {
      return "label";
    }
  }

  record Implementing(long number) implements Labelled {}

  record Names(List<String> names) {}

  @Test
  void leavesWhatIsSpecialToJackson() throws JsonProcessingException {
    ObjectNode nested = Json.MAPPER.createObjectNode().put("half", 0.5);
    nested.putArray("list");
    for (Object value :
        List.of(
            new Renamed("a"),
            new Derived(250),
            new Holder(new Wrapped("a")),
            new Tree(List.of(new Tree(List.of()))),
            new Implementing(1),
            new Names(Arrays.asList("a", null)),
            nested)) {
      assertThat(PlainJson.write(value)).as("%s", value).isNull();
      assertEquals(Json.MAPPER.writeValueAsString(value), Json.write(value));
    }
    assertEquals("null", Json.write(null));
    assertEquals(new Line("tea"), Json.read("{\"item\":\"tea\",\"quantity\":1}", Line.class));
  }
}

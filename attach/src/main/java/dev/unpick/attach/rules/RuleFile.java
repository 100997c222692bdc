package dev.unpick.attach.rules;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import dev.unpick.model.Json;
import dev.unpick.model.Mistakes;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rules as a person has written them.
 *
 * @param derive by {@code table.column}, an expression
 * @param send by table
 */
public record RuleFile(@Nullable Map<String, String> derive, @Nullable Map<String, Send> send) {
  /** The parser takes no more either. */
  private static final int MOST_BYTES = 3 << 20;

  private static final ObjectMapper YAML =
      YAMLMapper.builder()
          .annotationIntrospector(
              Json.MAPPER.getDeserializationConfig().getAnnotationIntrospector())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .build();

  /**
   * Where a table's rows go.
   *
   * @param to as {@code service.handler}
   * @param input by the handler's member, a column
   */
  public record Send(String to, Map<String, String> input) {}

  public Map<String, String> derived() {
    return Objects.requireNonNullElse(derive, Map.of());
  }

  public Map<String, Send> sent() {
    return Objects.requireNonNullElse(send, Map.of());
  }

  public static RuleFile read(Path file) {
    try (InputStream bytes = Files.newInputStream(file)) {
      return parse(bytes.readNBytes(MOST_BYTES + 1));
    } catch (NoSuchFileException e) {
      throw new CommandFailure("There is no file " + file, e);
    } catch (IOException | CommandFailure e) {
      throw new CommandFailure(file + ": " + e.getMessage(), e);
    }
  }

  public static RuleFile parse(byte[] yaml) throws IOException {
    if (yaml.length > MOST_BYTES) {
      throw new CommandFailure("It has over " + (MOST_BYTES >> 20) + " MiB");
    }
    try (var values = (YAMLParser) YAML.createParser(yaml)) {
      while (values.nextToken() != null) {
        Mistakes.requirePlain(values, values.isCurrentAlias());
      }
      if (YAML.readTree(yaml).isMissingNode()) {
        throw new CommandFailure("It is empty. To have no rules, write {}");
      }
      return Objects.requireNonNullElse(
          YAML.readValue(yaml, RuleFile.class), new RuleFile(null, null));
    } catch (JsonProcessingException e) {
      throw new CommandFailure(Mistakes.IN_SETTINGS.explain(e), e);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
  }
}

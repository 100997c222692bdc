package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a receiver holds, as a person has looked it up after a loss: the input of {@code holds}.
 *
 * @param held for one effect, all that stands of it. For a kind, all that stands under each
 *     reference that it names
 * @param others for a kind, what stands under the other references. Null leaves that as it was
 */
public record Holdings(List<Item> held, @Nullable Others others) {
  private static final Pattern KEY =
      Pattern.compile(
          "\\p{XDigit}{1,16}\\.\\d{1,5}-\\p{XDigit}{1,15}-\\p{XDigit}{1,16}\\.\\d{1,9}");

  public Holdings {
    if (held.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("Each member of held is an object");
    }
  }

  /** What holds for the references that are not listed. */
  public enum Others {
    /** The receiver got nothing about them in the lost time. */
    @JsonProperty("unchanged")
    UNCHANGED,
    /** Nothing stands under them. */
    @JsonProperty("empty")
    EMPTY
  }

  /**
   * One thing that stands.
   *
   * @param kind for one effect, if it is not the kind that is shown
   * @param reference for one effect, likewise
   * @param payload JSON's null says that nothing stands. Left out, it says that nobody knows
   * @param key the idempotency key of the request that made it
   * @param answer what the receiver answered to that
   */
  public record Item(
      @Nullable String kind,
      @Nullable String reference,
      @Nullable JsonNode payload,
      @Nullable String key,
      @Nullable JsonNode answer) {
    public Item {
      if (key != null) {
        requireKey(key);
      }
      if (payload != null && !payload.isObject() && !(payload.isNull() && key == null)) {
        throw new IllegalArgumentException(
            "A payload is a JSON object, or null with no key if nothing stands");
      }
    }
  }

  /** Checks that the items of one statement can all be true, as they are not in joined exports. */
  public static final class Agreement {
    private final Map<String, Boolean> standsByReference = new HashMap<>();
    private final Map<String, Item> byKey = new HashMap<>();

    /** Throws an {@link IllegalArgumentException} if the item contradicts an earlier one. */
    public void add(Item item) {
      if (item.payload() == null) {
        return;
      }
      String reference = Objects.requireNonNullElse(item.reference(), "");
      boolean stands = !item.payload().isNull();
      if (standsByReference.computeIfAbsent(reference, _ -> stands) != stands) {
        throw new IllegalArgumentException(
            "Under \"%.100s\", one line has a payload and another says that nothing stands. Keep what is true now"
                .formatted(reference));
      }
      Item first = item.key() == null ? item : byKey.computeIfAbsent(item.key(), _ -> item);
      if (!Objects.equals(first.reference(), item.reference())
          || !item.payload().equals(first.payload())) {
        throw new IllegalArgumentException(
            "Two lines give the key %s for different things. Keep what is true now"
                .formatted(item.key()));
      }
    }
  }

  /** Throws an {@link IllegalArgumentException} unless some effect could have this key. */
  public static String requireKey(String key) {
    if (!KEY.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "\"%.100s\" is no Idempotency-Key that Unpick has sent".formatted(key));
    }
    return key;
  }
}

package dev.unpick.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.Month;
import java.util.Currency;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A handler may go through a set of its input, so every process must give it the same order. */
final class SetOrderTest {
  record Due(List<Month> months, @Nullable Due next) {}

  record Tag(String name, @Nullable Tag parent) {}

  record Months(Set<Month> items) {}

  record Dues(HashSet<Due> items) {}

  record Words(Set<String> items) {}

  record Currencies(Set<Currency> items) {}

  record Days(Set<LocalDate> items) {}

  record Tags(Set<Tag> items) {}

  private record Listed(List<?> items) {}

  private static final List<Month> MONTHS = List.of(Month.values()).reversed();

  @Test
  void itemsWhoseHashesDifferByProcessStayAsTheyWereSent() {
    List<Due> dues = MONTHS.stream().map(month -> new Due(List.of(month), null)).toList();

    assertThat(List.copyOf(sent(MONTHS, Months.class).items())).isEqualTo(MONTHS);
    assertThat(List.copyOf(sent(dues, Dues.class).items())).isEqualTo(dues);
  }

  @Test
  void soDoThoseOfTheJdkThatHaveNoHashOfTheirOwn() {
    List<Currency> all = List.copyOf(Currency.getAvailableCurrencies()).reversed();

    assertThat(List.copyOf(sent(all, Currencies.class).items())).isEqualTo(all);
    assertThat(sent(List.of(), Days.class).items()).isExactlyInstanceOf(HashSet.class);
  }

  @Test
  void othersKeepTheOrderThatRecordedRunsSaw() {
    List<Tag> tags = Stream.of("c", "a", "b").map(name -> new Tag(name, null)).toList();

    assertThat(List.copyOf(sent(List.of("c", "a", "b"), Words.class).items()))
        .containsExactly("a", "b", "c");
    assertThat(sent(tags, Tags.class).items()).isExactlyInstanceOf(HashSet.class);
  }

  private static <T> T sent(List<?> items, Class<T> type) {
    return Json.read(Json.write(new Listed(items)), type);
  }
}

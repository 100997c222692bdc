package dev.unpick.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.Month;
import java.util.Currency;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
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

  record ByCode(String code, Currency currency) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ByCode that && code.equals(that.code);
    }

    @Override
    public int hashCode() {
      return code().hashCode();
    }
  }

  record ByMonth(String code, Month month) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ByMonth that && code.equals(that.code) && month == that.month;
    }

    @Override
    public int hashCode() {
      return Objects.hash(code, month());
    }
  }

  record ByCodes(Set<ByCode> items) {}

  record ByMonths(Set<ByMonth> items) {}

  @Test
  void aHandWrittenHashCountsOnlyTheMembersThatItUses() {
    assertThat(sent(List.of(), ByCodes.class).items()).isExactlyInstanceOf(HashSet.class);
    assertThat(sent(List.of(), ByMonths.class).items()).isExactlyInstanceOf(LinkedHashSet.class);
  }

  private static <T> T sent(List<?> items, Class<T> type) {
    return Json.read(Json.write(new Listed(items)), type);
  }
}

package dev.unpick.model.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TablesTest {
  static Stream<List<Class<?>>> spaces() {
    return Stream.concat(
        Stream.of(Tables.class.getClasses()).map(List::of),
        Stream.of(
            List.of(Tables.Packets.class, Tables.Link.class, Tables.Terms.class),
            List.of(Tables.Epoch.class, Tables.Link.class),
            List.of(Tables.Search.class, Tables.Link.class),
            List.of(Tables.OutboxNetting.class, Tables.Link.class),
            List.of(Tables.Control.class, Tables.Terms.class)));
  }

  @ParameterizedTest
  @MethodSource("spaces")
  void noTwoTablesOfASpaceShareATag(List<Class<?>> lists) throws IllegalAccessException {
    var owners = new HashMap<Character, String>();
    for (Class<?> list : lists) {
      for (Field table : list.getFields()) {
        assertThat(owners.put(table.getChar(null), table.getName())).as(table.getName()).isNull();
      }
    }
    assertThat(owners).isNotEmpty();
  }
}

package dev.unpick.attach.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntentTest {
  private static final Layout ITEMS =
      Layout.following(
          null,
          1,
          1,
          1,
          new Layout.Body(
              "items",
              List.of("items"),
              List.of(
                  new Layout.Column(0, "id", false, 0, 0, null, null, null, null),
                  new Layout.Column(1, "n", false, 0, 0, null, null, null, null),
                  new Layout.Column(2, "Note", false, 0, null, null, null, null, null)),
              List.of(0),
              List.of(),
              false,
              null,
              null),
          Map.of());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE items SET n = n + -5 WHERE id = 1;                                     | [1] [1] true
          update "items" set "n" = ("items"."n" - $1) where "items"."id" = $2           | [1] [1] true
          update only public.items i set n = COALESCE(n, 0) + ('1'::int4) where id = 1  | [1] [1] true
          begin; /* a; b */ update items set n = n + 1 where id = 1; commit -- done     | [1] [1] true
          update items set n = n - 1 where id = 1 and n > 0                             | [1] [1] false
          update items set n = n - 1 where id = 1 or id = 2                             | [1] [1] false
          update items set n = n - 1 where id = 1 returning n                           | [1] [1] false
          update items set n = n * 2 + 1 where id = 1                                   | [1] [] true
          update items set n = n + id where id = 1                                      | [1] [] true
          update items set n = abs(n + 1) where id = 1                                  | [1] [] true
          update items set n = o.n + 1 from other o where id = 1                        | [1] [] true
          update items set "Note" = 'x'', n = n + 1' where id = 1                       | [2] [] true
          update items set (n, "Note") = (1, '') where id = 1                           | [1, 2] [] true
          update items set "Note" = 1 is distinct from 2, n = 1                         | [2, 1] [] false
          update items set "Note" = E'\\', n = n + 1 --' where id = 1                   | [2] [] true
          update items set "Note" = $$, n = n + 1$$ where id = 1                        | [2] [] true
          update items set n = n + 1 where id = 1; update items set n = 0               | [1] [] false
          update shelf set n = n + 1 where id = 1                                       | [1] [] false
          update other set n = n + 1 where id = 1                                       | [] [] false
          update items set n = 1, "Note" = 1; update items set "Note" = 2               | [2] [] false
          update items set "Note" = 'C:\\', n = n + 1 where id = 1                      | [2, 1] [1] true
          update items set "Note" = 'a\\', n = 1 --'                                    | [] [] false
          select restock(1)                                                             | [] [] false
          update items set n = coalesce(n, 0 + 1) where id = 1                          | [1] [] true
          insert into items values (1) on conflict (id) do update set n = 1, "Note" = 2 | [1, 2] [] false
          with a as (update items set n = n + 1 where id = 1) select 1, "Note" = 2      | [1] [] false
          merge into items using o on true when matched then update set n = 1           | [1] [] false
          """)
  void onlyWhatAStatementPlainlySaysCounts(String statement, String expected) throws Exception {
    Intent intent =
        new Statement(statement, null, ITEMS, "shelf"::equals, List.of())
            .intentFor(Image.unknown(3), Image.unknown(3));
    assertThat(intent.named() + " " + intent.added().keySet() + " " + intent.blind())
        .isEqualTo(expected);
  }
}

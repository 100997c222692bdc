package dev.unpick.lab.tidewell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrdersFileTest {
  private static final String HEADER =
      "InvoiceNo,StockCode,Description,Quantity,UnitPrice,CustomerID,Country\n";
  private static final String CLEAN =
      HEADER
          + """
          1001,A1,"Mug, blue",6,2.55,42.0,Éire
          1001,B2,,1,0.001,42.0,Éire
          C1002,A1,"Mug, blue",-2,2.55,42.0,Éire
          1003,B2,,-5,0.0,,Éire
          1004,A1,"Mug, blue",1,3.0,,Éire
          """;

  @TempDir
  @SuppressWarnings("NullAway.Init") // JUnit sets it.
  Path folder;

  @Test
  void everyLineBecomesASaleAReturnOrAWriteOff() throws IOException {
    var book = new RealOrders(new Firm(1, Firm.Size.SMALL, 1), read(CLEAN.getBytes(UTF_8)));

    assertThat(book.contents()).isEqualTo(new RealOrders.Contents(5, 2, 2, 2, 3, 15_30 + 3_00));
    assertThat(book.sale(0).customer()).isEqualTo("customer-42");
    assertThat(book.sale(1).customer()).isEqualTo("guest-1004");
  }

  @Test
  void aSpreadsheetsFileReadsTheSameAsACleanOne() throws IOException {
    String saved =
        """
        \uFEFFOrders for December;;;;;;
        ;;;;;;
        Invoice No;Stock Code;Description;Quantity;Unit Price;Customer ID;Country
        1001;A1;Mug, blue;6;£2,55;42;Éire
        1001;B2;;1,0;0,001;42;Éire

        C1002;A1;Mug, blue;-2;2,55;42;Éire
        1003;B2;;-5;0;;Éire
        1004; A1 ;Mug, blue;1;3;;Éire
        ;;;;;;
        """
            .replace("\n", "\r\n");

    assertThat(read(saved.getBytes(UTF_8))).isEqualTo(read(CLEAN.getBytes(UTF_8)));
    assertThat(read(saved.getBytes(StandardCharsets.UTF_16LE)))
        .isEqualTo(read(CLEAN.getBytes(UTF_8)));
  }

  @Test
  void aBadRowIsNamedByItsLine() {
    assertRefused(
        HEADER + "1,A,,1,2,7,UK\n1,A,,\"1,200\",2,7,UK\n", "line 3: the Quantity \"1,200\"");
    assertRefused(HEADER + "1,A,,1.5,2,7,UK\n", "line 2: the Quantity 1.5 is not a whole number");
    assertRefused(HEADER + "1,A,Mug, blue,1,2,7,UK\n", "line 2: it has more values");
    assertRefused(HEADER + ",A,,1,2,7,UK\n", "line 2: the InvoiceNo");
    assertRefused("InvoiceNo,StockCode\n", "line 1: the header has no column Quantity");
    assertRefused("a,b\n1,2\n", "no header row");
  }

  @Test
  void aQuoteThatIsNeverClosedIsNamedBeforeTheHeapIsFull() {
    assertRefused(HEADER + "1,A,\"" + "text\n".repeat(3_500_000), "line 2 has over");
  }

  @Test
  void anotherEncodingIsNamedAsTheCause() {
    assertThatThrownBy(() -> read(CLEAN.getBytes(StandardCharsets.ISO_8859_1)))
        .hasMessageContaining("not UTF-8");
  }

  private void assertRefused(String text, String message) {
    assertThatThrownBy(() -> read(text.getBytes(UTF_8)))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining(message);
  }

  private List<OrdersFile.Line> read(byte[] bytes) throws IOException {
    return OrdersFile.read(Files.write(folder.resolve("orders.csv"), bytes));
  }

  @Test
  void aNumberIsNeverTakenForAnother() throws IOException {
    String semicolons = HEADER.replace(',', ';');
    assertRefused(semicolons + "1;A;;2.000;0,85;7;DE\n", "line 2: the Quantity \"2.000\" may be");
    assertRefused(semicolons + "1;A;;2;1.250;7;DE\n", "line 2: the UnitPrice \"1.250\" may be");
    assertRefused(HEADER + "1,A,,2.000,3,7,DE\n1,B,,1,\"0,85\",7,DE\n", "line 2: the Quantity");
    for (String price : List.of("2€55", "2 55", "85¢")) {
      assertRefused(HEADER + "1,A,,1," + price + ",7,FR\n", "line 2: the UnitPrice");
    }

    String plain = semicolons + "1;A;;2.000;0.85;17.000;UK\n1;B;;2 000;-£1 234.50 ;17.0;UK\n";
    assertThat(read(plain.getBytes(UTF_8)))
        .map(line -> line.quantity() + " at " + line.price() + " for " + line.customer())
        .containsExactly("2 at 0.85 for 17.000", "2000 at -1234.50 for 17");
  }
}

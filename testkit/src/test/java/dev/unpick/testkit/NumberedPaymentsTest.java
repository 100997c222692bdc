package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each payment takes a number and sends a mail. The first customer's reversal is refused. */
final class NumberedPaymentsTest {
  record Pay(String bank, String customer, long cents) {}

  @Test
  void aSerialNumberTiesNoCustomersTogether() {
    assertThat(corrections(true)).containsExactly("bob");
  }

  @Test
  void norDoesOneFromAField() {
    List<String> corrections = corrections(false);

    KnownBug.stillBreaks(() -> assertThat(corrections).containsExactly("bob"));
  }

  private static List<String> corrections(boolean isSerial) {
    Table books = Table.of("bank", "book");
    Field<Long> price = books.integer("price");
    Field<Long> last = books.counter("last");
    var pay = new Endpoint<>("bank", "pay", Pay.class, "bank");
    EffectKind<Pay> payment = EffectKind.through("provider", "payment", Pay.class).voidable();
    EffectKind<Mail> mail =
        EffectKind.through("post", "mail", Mail.class)
            .correctedBy(_ -> new Mail("Correction", "Sorry"));
    TestCluster unpick =
        TestCluster.of(
            Service.named("bank")
                .tables(books)
                .effect(payment)
                .effect(mail)
                .handler(
                    Handler.of(
                        pay,
                        1,
                        (on, in) -> {
                          Row book = on.row(books, in.bank);
                          long number =
                              isSerial ? on.serial("payments", "it") : book.add(last, 1).get(last);
                          on.effect(
                              "it",
                              payment,
                              in.customer,
                              new Pay(in.bank, in.customer, book.get(price)));
                          on.effect(
                              "mail",
                              mail,
                              in.customer,
                              new Mail("Payment " + number, "Paid " + book.get(price)));
                        }))
                .build());
    unpick.as("owner").insert(books, "b", Map.of("price", 1));
    unpick.as("bot").set(price, "b", 9L);
    List.of("ann", "bob").forEach(name -> unpick.as("web").call(pay, new Pay("b", name, 0)));
    unpick
        .receivers()
        .behave(
            payment, it -> it.reference().equals("ann") ? Outcome.refused("No") : Outcome.done(""));
    unpick.revoke("bot");
    return unpick.receivers().log().stream()
        .filter(it -> it.kind().equals("mail") && !it.amends().isEmpty())
        .map(Attempt::reference)
        .toList();
  }
}

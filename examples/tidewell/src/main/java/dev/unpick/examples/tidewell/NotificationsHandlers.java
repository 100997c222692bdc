package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import java.util.List;

/** Mails customers, and tells each of them once what was wrong in the mail that they got. */
final class NotificationsHandlers {
  private final Notifications own;
  private final EffectKind<Mail> mail =
      EffectKind.through(Notifications.CONNECTOR, "mail", Mail.class)
          .correctedBy(NotificationsHandlers::correction)
          .sentEvenIfLate();

  NotificationsHandlers(Region region) {
    this.own = region.notifications();
  }

  Service service() {
    return Service.named(own.service)
        .tables(own.contacts)
        .effect(mail)
        .handler(
            Handler.of(own.viewed, 1, this::viewed)
                .writes(own.views)
                .fact()
                .described("Records that a customer opened a tracking page."))
        .handler(Handler.of(own.register, 1, this::register).writes(own.contacts).internal())
        .handler(Handler.of(own.invoiced, 1, this::invoiced).writes(own.mailed).internal())
        .handler(Handler.of(own.dispatched, 1, this::dispatched).writes(own.mailed).internal())
        .build();
  }

  private void register(Context context, Notifications.Register input) {
    context.row(own.contacts, input.customer()).insert().set(own.email, input.email());
  }

  private void invoiced(Context context, Notifications.Invoiced input) {
    String hold = input.held() ? " It is on hold, as it takes you over your credit limit." : "";
    send(
        context,
        "Invoice " + input.number(),
        "Order " + input.order() + " comes to " + Money.format(input.pence()) + "." + hold);
  }

  private void dispatched(Context context, Notifications.Dispatched input) {
    send(
        context,
        "Order " + input.order() + " is on its way",
        "Its tracking number is " + input.tracking() + ".");
  }

  private void viewed(Context context, Notifications.Viewed input) {
    context.row(own.contacts, input.customer()).add(own.views, 1);
  }

  private void send(Context context, String subject, String body) {
    Row contact = context.row(own.contacts, context.key()).add(own.mailed, 1);
    context.effect("mail", mail, contact.get(own.email), new Mail(subject, body));
  }

  private static Mail correction(List<Compensation.Change<Mail>> changes) {
    var body = new StringBuilder("We are sorry: some of what we told you was wrong.\n");
    for (Compensation.Change<Mail> change : changes) {
      Mail right = change.right();
      body.append("\n")
          .append(change.sent().subject())
          .append("\n  We wrote: ")
          .append(change.sent().body())
          .append(right == null ? "\n  Please ignore that." : "\n  It should be: " + right.body())
          .append("\n");
    }
    return new Mail("A correction from Tidewell", body.toString());
  }
}

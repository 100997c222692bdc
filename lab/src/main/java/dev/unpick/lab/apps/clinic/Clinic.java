package dev.unpick.lab.apps.clinic;

import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;

/**
 * A department's diary gives a visit the first day with room, or a place on a waiting list. Each
 * change goes to the patient's chart, and from there to the household's account.
 */
public final class Clinic implements ServiceProvider {
  static final String BOOKED = "booked";
  static final String WAITING = "waiting";
  static final String CANCELLED = "cancelled";
  private static final int DAYS_TRIED = 5;
  private static final int MOST_PROMOTED = 8;

  static final Table DEPARTMENT = Table.of("diary", "department");
  static final Field<Long> DAILY_MINUTES = DEPARTMENT.integer("daily_minutes");
  static final Table DAY = Table.of("diary", "day");
  static final Field<Long> TAKEN = DAY.counter("taken");
  static final Table APPOINTMENT = Table.of("diary", "appointment");
  static final Field<String> FOR_PATIENT = APPOINTMENT.text("patient");
  static final Field<Long> MINUTES = APPOINTMENT.integer("minutes");
  static final Field<Long> ON_DAY = APPOINTMENT.integer("day");
  static final Field<String> STATUS = APPOINTMENT.text("status");
  static final Field<String> PLACE = APPOINTMENT.text("place");
  static final Table WAITING_LIST = Table.scannable("diary", "waiting_list");
  static final Field<String> WAITER = WAITING_LIST.text("visit");

  static final Table PATIENT = Table.of("charts", "patient");
  static final Field<String> HOUSEHOLD = PATIENT.text("household");
  static final Field<String> EMAIL = PATIENT.text("email");
  static final Table VISIT = Table.of("charts", "visit");
  static final Field<String> VISIT_STATUS = VISIT.text("status");
  static final Field<Long> VISIT_DAY = VISIT.integer("day");

  static final Table TARIFF = Table.of("fees", "tariff");
  static final Field<Long> PER_MINUTE = TARIFF.integer("per_minute");
  static final Table ACCOUNT = Table.of("fees", "account");
  static final Field<Long> OWED = ACCOUNT.counter("owed");
  static final Table ITEM = Table.of("fees", "item");
  static final Field<Long> FEE = ITEM.integer("fee");

  public record Book(String department, String visit, String patient, long day, long minutes) {}

  public record Cancel(String department, String visit) {}

  public record Note(String patient, String visit, String status, long day, long minutes) {}

  public record Bill(String household, String visit, long day, long minutes) {}

  static final Endpoint<Book> BOOK = new Endpoint<>("diary", "book", Book.class, "department");
  static final Endpoint<Cancel> CANCEL =
      new Endpoint<>("diary", "cancel", Cancel.class, "department");
  private static final Endpoint<Note> NOTE =
      new Endpoint<>("charts", "note", Note.class, "patient");
  private static final Endpoint<Bill> BILL =
      new Endpoint<>("fees", "bill", Bill.class, "household");

  private static final EffectKind<Mail> LETTER =
      EffectKind.through("mail", "appointment", Mail.class)
          .correctedBy(Clinic::correction)
          .sentEvenIfLate();

  static String dayKey(String department, long day) {
    return department + "/" + day;
  }

  static String tariffOn(long day) {
    return day % 7 < 5 ? "weekday" : "weekend";
  }

  private static void book(Context context, Book book) {
    Row appointment = appointment(context, book.visit());
    if (appointment.exists()) {
      throw new Rejection("This visit is in the diary already");
    }
    appointment.insert().set(FOR_PATIENT, book.patient()).set(MINUTES, book.minutes());
    for (long day = book.day(); day < book.day() + DAYS_TRIED; day++) {
      if (reserve(context, day, book.minutes())) {
        announce(context, book.visit(), BOOKED, day);
        return;
      }
    }
    String place =
        dayKey(book.department(), book.day()) + "/" + context.now().toEpochMilli() + book.visit();
    context.row(WAITING_LIST, place).insert().set(WAITER, book.visit());
    appointment.set(PLACE, place);
    announce(context, book.visit(), WAITING, book.day());
  }

  private static void cancel(Context context, Cancel cancel) {
    Row appointment = appointment(context, cancel.visit());
    long day = appointment.get(ON_DAY);
    switch (appointment.get(STATUS)) {
      case WAITING -> context.row(WAITING_LIST, appointment.get(PLACE)).delete();
      case BOOKED -> {
        context.row(DAY, dayKey(cancel.department(), day)).add(TAKEN, -appointment.get(MINUTES));
        promote(context, day);
      }
      default -> throw new Rejection("This visit is cancelled already");
    }
    announce(context, cancel.visit(), CANCELLED, day);
  }

  /** Gives freed time to those who have waited longest for that day. */
  private static void promote(Context context, long day) {
    for (Row place : context.scan(WAITING_LIST, dayKey(context.key(), day) + "/", MOST_PROMOTED)) {
      String visit = place.get(WAITER);
      if (!reserve(context, day, appointment(context, visit).get(MINUTES))) {
        return;
      }
      place.delete();
      announce(context, visit, BOOKED, day);
    }
  }

  private static boolean reserve(Context context, long day, long minutes) {
    long capacity = context.row(DEPARTMENT, context.key()).get(DAILY_MINUTES);
    Row page = context.row(DAY, dayKey(context.key(), day)).upsert();
    if (page.atLeast(TAKEN, capacity - minutes + 1)) {
      return false;
    }
    page.add(TAKEN, minutes);
    return true;
  }

  private static void announce(Context context, String visit, String status, long day) {
    Row appointment = appointment(context, visit).set(STATUS, status).set(ON_DAY, day);
    var note = new Note(appointment.get(FOR_PATIENT), visit, status, day, appointment.get(MINUTES));
    context.call(visit, NOTE, note);
  }

  private static Row appointment(Context context, String visit) {
    return context.row(APPOINTMENT, context.key() + "/" + visit);
  }

  private static void note(Context context, Note note) {
    Row patient = context.row(PATIENT, note.patient());
    context
        .row(VISIT, note.patient() + "/" + note.visit())
        .upsert()
        .set(VISIT_STATUS, note.status())
        .set(VISIT_DAY, note.day());
    if (!note.status().equals(WAITING)) {
      long billed = note.status().equals(BOOKED) ? note.minutes() : 0;
      context.call("fee", BILL, new Bill(patient.get(HOUSEHOLD), note.visit(), note.day(), billed));
    }
    if (patient.has(EMAIL)) {
      String body = "Visit " + note.visit() + ", day " + note.day() + ": " + note.status();
      context.effect("letter", LETTER, patient.get(EMAIL), new Mail("Your appointment", body));
    }
  }

  private static Mail correction(List<Compensation.Change<Mail>> changes) {
    var body = new StringBuilder();
    for (var change : changes) {
      Mail right = change.right();
      body.append(right == null ? "Withdrawn: " + change.sent().body() : right.body()).append('\n');
    }
    return new Mail("Your appointments have changed", body.toString());
  }

  private static void bill(Context context, Bill bill) {
    long fee = bill.minutes() * context.lookUp(TARIFF, tariffOn(bill.day())).get(PER_MINUTE);
    Row item = context.row(ITEM, bill.household() + "/" + bill.visit()).upsert();
    context.row(ACCOUNT, bill.household()).upsert().add(OWED, fee - item.find(FEE).orElse(0L));
    item.set(FEE, fee);
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("diary")
            .tables(DEPARTMENT, DAY, APPOINTMENT, WAITING_LIST)
            .handler(Handler.of(BOOK, 1, Clinic::book))
            .handler(Handler.of(CANCEL, 1, Clinic::cancel))
            .build(),
        Service.named("charts")
            .tables(PATIENT, VISIT)
            .handler(Handler.of(NOTE, 1, Clinic::note).internal())
            .effect(LETTER)
            .build(),
        Service.named("fees")
            .tables(TARIFF, ACCOUNT, ITEM)
            .handler(Handler.of(BILL, 1, Clinic::bill).internal())
            .build());
  }
}

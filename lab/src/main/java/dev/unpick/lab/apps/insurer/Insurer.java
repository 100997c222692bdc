package dev.unpick.lab.apps.insurer;

import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Health plans that employers fund. A claim is priced by its clinic's contract, split between the
 * family and the plan, drawn from the employer's fund, and paid in the clinic's next remittance.
 * Money is in cents.
 */
public final class Insurer implements ServiceProvider {
  static final Table PLAN = Table.of("employers", "plan");
  static final Field<Long> DEDUCTIBLE = PLAN.integer("deductible");
  static final Field<Long> COINSURANCE = PLAN.integer("coinsurance");
  static final Field<Long> CEILING = PLAN.integer("ceiling");
  static final Table COVER = Table.of("employers", "cover");
  static final Field<String> TIER = COVER.text("tier");
  static final Table FUND = Table.of("employers", "fund");
  static final Field<Long> BALANCE = FUND.counter("balance");
  static final Table INVOICE = Table.of("employers", "invoice");
  static final Field<Long> INVOICED = INVOICE.integer("amount");

  static final Table FAMILY = Table.of("claims", "family");
  static final Field<String> EMPLOYER = FAMILY.text("employer");
  static final Field<String> EMAIL = FAMILY.text("email");
  static final Field<Long> SPENT = FAMILY.integer("spent");
  static final Field<Long> VISITS_LEFT = FAMILY.counter("visitsLeft");
  static final Field<String> NOTE = FAMILY.text("note");
  static final Table CLAIM = Table.scannable("claims", "claim");
  static final Field<String> CLINIC = CLAIM.text("clinic");
  static final Field<String> PROCEDURE = CLAIM.text("procedure");
  static final Field<String> STATUS = CLAIM.text("status");
  static final Field<Long> FAMILY_PAYS = CLAIM.integer("familyPays");
  static final Field<Long> PLAN_PAYS = CLAIM.integer("planPays");

  static final Table FEE = Table.of("clinics", "fee");
  static final Field<Long> LIST_PRICE = FEE.integer("price");
  static final Field<Boolean> THERAPY = FEE.flag("therapy");
  static final Table CONTRACT = Table.of("clinics", "contract");
  static final Field<Long> PERCENT = CONTRACT.integer("percent");
  static final Table PAYABLE = Table.scannable("clinics", "payable");
  static final Field<Long> DUE = PAYABLE.integer("amount");
  static final Table REMITTANCE = Table.of("clinics", "remittance");
  static final Field<Long> REMITTED = REMITTANCE.integer("amount");
  static final Field<String> ADVICE = REMITTANCE.text("advice");
  static final Field<String> BANK_REFERENCE = REMITTANCE.text("bankReference");

  static final String APPROVED = "approved";
  static final String NOT_COVERED = "not covered";
  static final String NO_VISITS = "out of visits";
  static final long TOP_UP = 2_000_000;
  private static final int LINES_PER_REMITTANCE = 500;

  public record Claim(String family, int day, String clinic, String procedure) {}

  public record Draw(String employer, long amount) {}

  public record Payable(String clinic, long claim, long amount) {}

  public record Remit(String clinic) {}

  public record Transfer(String clinic, long amount) {}

  public record Transferred(String clinic, String reference, String tracking) {}

  static final Endpoint<Claim> SUBMIT = new Endpoint<>("claims", "submit", Claim.class, "family");
  static final Endpoint<Remit> REMIT = new Endpoint<>("clinics", "remit", Remit.class, "clinic");
  private static final Endpoint<Draw> DRAW =
      new Endpoint<>("employers", "draw", Draw.class, "employer");
  private static final Endpoint<Payable> OWE =
      new Endpoint<>("clinics", "owe", Payable.class, "clinic");
  private static final Endpoint<Transferred> TRANSFERRED =
      new Endpoint<>("clinics", "transferred", Transferred.class, "clinic");

  private static final EffectKind<Mail> DENIAL =
      EffectKind.through("mail", "denial", Mail.class).correctedBy(Insurer::apology);
  private static final EffectKind<Transfer> TRANSFER =
      EffectKind.through("carrier", "transfer", Transfer.class)
          .voidable()
          .deduplicatedFor(Duration.ofHours(24))
          .searchable()
          .onResult(TRANSFERRED);

  private static void submit(Context context, Claim claim) {
    Row family = context.row(FAMILY, claim.family());
    String employer = family.get(EMPLOYER);
    String day = claim.family() + "/" + claim.day() + "/";
    for (Row earlier : context.scan(CLAIM, day, 100)) {
      if (earlier.get(CLINIC).equals(claim.clinic())
          && earlier.get(PROCEDURE).equals(claim.procedure())) {
        throw new Rejection("A duplicate of " + earlier.key());
      }
    }
    RowView fee = context.lookUp(FEE, claim.procedure());
    long allowed =
        fee.get(LIST_PRICE) * context.lookUp(CONTRACT, claim.clinic()).get(PERCENT) / 100;
    long number = context.serial("claim", "claim");
    Row row =
        context
            .row(CLAIM, day + number)
            .insert()
            .set(CLINIC, claim.clinic())
            .set(PROCEDURE, claim.procedure());

    RowView cover = context.lookUp(COVER, employer + "/" + claim.family());
    if (!cover.exists()) {
      deny(context, family, row, NOT_COVERED);
      return;
    }
    if (fee.get(THERAPY)) {
      if (!family.atLeast(VISITS_LEFT, 1)) {
        deny(context, family, row, NO_VISITS);
        return;
      }
      family.add(VISITS_LEFT, -1);
    }

    RowView plan = context.lookUp(PLAN, cover.get(TIER));
    long spent = family.get(SPENT);
    long deductible = Math.clamp(plan.get(DEDUCTIBLE) - spent, 0, allowed);
    long share = deductible + (allowed - deductible) * plan.get(COINSURANCE) / 100;
    long familyPays = Math.min(share, plan.get(CEILING) - spent);
    long planPays = allowed - familyPays;
    family.set(SPENT, spent + familyPays);
    row.set(STATUS, APPROVED).set(FAMILY_PAYS, familyPays).set(PLAN_PAYS, planPays);
    if (planPays > 0) {
      context.call("draw", DRAW, new Draw(employer, planPays));
      context.call("owe", OWE, new Payable(claim.clinic(), number, planPays));
    }
  }

  private static void deny(Context context, Row family, Row claim, String reason) {
    claim.set(STATUS, reason);
    var mail = new Mail("Claim " + claim.key() + " was denied", "The reason: " + reason + ".");
    family.find(EMAIL).ifPresent(address -> context.effect("denial", DENIAL, address, mail));
  }

  private static Mail apology(List<Compensation.Change<Mail>> changes) {
    var body = new StringBuilder("We are sorry. These notices were wrong:\n");
    for (Compensation.Change<Mail> change : changes) {
      Mail right = change.right();
      body.append(change.sent().subject())
          .append(". ")
          .append(right == null ? "It is approved." : right.body())
          .append('\n');
    }
    return new Mail("We have looked at your claims again", body.toString());
  }

  private static void draw(Context context, Draw draw) {
    Row fund = context.row(FUND, draw.employer());
    if (!fund.atLeast(BALANCE, draw.amount())) {
      long amount = Math.max(TOP_UP, draw.amount());
      long number = context.serial("invoice", "top-up");
      context.row(INVOICE, draw.employer() + "/" + number).insert().set(INVOICED, amount);
      fund.add(BALANCE, amount);
    }
    fund.add(BALANCE, -draw.amount());
  }

  private static void owe(Context context, Payable payable) {
    String key = String.format(Locale.ROOT, "%s/%012d", payable.clinic(), payable.claim());
    context.row(PAYABLE, key).insert().set(DUE, payable.amount());
  }

  private static void remit(Context context, Remit remit) {
    List<Row> lines = context.scan(PAYABLE, remit.clinic() + "/", LINES_PER_REMITTANCE);
    if (lines.isEmpty()) {
      return;
    }
    long total = 0;
    var advice = new StringBuilder();
    for (Row line : lines) {
      total += line.get(DUE);
      advice.append(line.key()).append(' ').append(line.get(DUE)).append('\n');
      line.delete();
    }
    String key = remit.clinic() + "/" + context.serial("remittance", "remittance");
    context.row(REMITTANCE, key).insert().set(REMITTED, total).set(ADVICE, advice.toString());
    context.effect("transfer", TRANSFER, key, new Transfer(remit.clinic(), total));
  }

  private static void transferred(Context context, Transferred result) {
    context.row(REMITTANCE, result.reference()).set(BANK_REFERENCE, result.tracking());
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("employers")
            .tables(PLAN, COVER, FUND, INVOICE)
            .handler(Handler.of(DRAW, 1, Insurer::draw).internal())
            .build(),
        Service.named("claims")
            .tables(FAMILY, CLAIM)
            .handler(Handler.of(SUBMIT, 1, Insurer::submit))
            .effect(DENIAL)
            .build(),
        Service.named("clinics")
            .tables(FEE, CONTRACT, PAYABLE, REMITTANCE)
            .handler(Handler.of(OWE, 1, Insurer::owe).internal())
            .handler(Handler.of(REMIT, 1, Insurer::remit))
            .handler(Handler.of(TRANSFERRED, 1, Insurer::transferred).internal())
            .effect(TRANSFER)
            .build());
  }
}

package dev.unpick.lab.apps.arena;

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
import java.util.Locale;
import java.util.Map;

/**
 * The back end of a duelling game: Elo ratings, a ladder for each realm with prizes for its top,
 * guilds that level up on their members' wins, and a shop of numbered items.
 */
public final class Arena implements ServiceProvider {
  static final Table PLAYER = Table.of("players", "player");
  static final Field<String> REALM = PLAYER.text("realm");
  static final Field<String> GUILD_OF = PLAYER.text("guild");
  static final Field<Long> RATING = PLAYER.integer("rating");
  static final Field<Long> COINS = PLAYER.counter("coins");
  static final Table EVENT = Table.of("players", "event");
  static final Field<String> KIND = EVENT.text("kind");
  static final Field<Long> RATING_AFTER = EVENT.integer("rating");
  static final Field<Long> EARNED = EVENT.integer("coins");
  static final Table ITEM = Table.scannable("players", "item");
  static final Field<Long> EDITION = ITEM.integer("edition");
  static final Table OFFER = Table.of("players", "offer");
  static final Field<Long> COST = OFFER.integer("cost");

  static final Table DUEL = Table.of("duels", "duel");
  static final Field<String> WINNER = DUEL.text("winner");
  static final Field<String> LOSER = DUEL.text("loser");
  static final Field<Long> WINNER_RATING = DUEL.integer("winnerRating");
  static final Field<Long> LOSER_RATING = DUEL.integer("loserRating");
  static final Field<Long> STAKE = DUEL.integer("stake");

  static final Table RUNG = Table.scannable("ladder", "rung");
  static final Field<String> HOLDER = RUNG.text("player");

  static final Table GUILD = Table.of("guilds", "guild");
  static final Field<Long> LEVEL = GUILD.integer("level");
  static final Field<Long> GLORY = GUILD.counter("glory");

  static final long FIRST_RATING = 1_500;
  static final long PENALTY = 300;
  static final long GLORY_PER_LEVEL = 1_000;
  static final String SANCTION = "sanction";
  private static final int PRIZES = 50;
  private static final int BAG = 40;

  public record SignUp(String player, String realm, String guild) {}

  public record Duel(String duel, String winner, String loser) {}

  public record Result(String player, String duel, long points) {}

  public record Purchase(String player, String offer) {}

  public record Sanction(String player) {}

  public record Prize(String player, int place) {}

  public record Move(String realm, String player, long from, long to) {}

  public record Payout(String realm) {}

  public record Glory(String guild, long points) {}

  static final Endpoint<SignUp> SIGN_UP =
      new Endpoint<>("players", "signUp", SignUp.class, "player");
  static final Endpoint<Purchase> BUY = new Endpoint<>("players", "buy", Purchase.class, "player");
  static final Endpoint<Sanction> PUNISH =
      new Endpoint<>("players", "punish", Sanction.class, "player");
  static final Endpoint<Duel> REPORT = new Endpoint<>("duels", "report", Duel.class, "duel");
  static final Endpoint<Payout> PAY_OUT = new Endpoint<>("ladder", "payOut", Payout.class, "realm");
  private static final Endpoint<Result> SCORE =
      new Endpoint<>("players", "score", Result.class, "player");
  private static final Endpoint<Prize> AWARD =
      new Endpoint<>("players", "award", Prize.class, "player");
  private static final Endpoint<Move> MOVE = new Endpoint<>("ladder", "move", Move.class, "realm");
  private static final Endpoint<Glory> HONOUR =
      new Endpoint<>("guilds", "honour", Glory.class, "guild");

  private static final EffectKind<Mail> NOTICE =
      EffectKind.through("mail", "notice", Mail.class)
          .correctedBy(
              _ -> new Mail("We got it wrong", "Your rating, coins and items are restored."));

  /** The points that pass from loser to winner. */
  static long stake(long winner, long loser) {
    return Math.max(1, Math.round(32 / (1 + StrictMath.pow(10, (winner - loser) / 400.0))));
  }

  /** A player's key in the ladder, where the best sorts first. */
  static String rung(String realm, long rating, String player) {
    return String.format(Locale.ROOT, "%s/%05d/%s", realm, 50_000 - rating, player);
  }

  private static void signUp(Context context, SignUp signUp) {
    Row player = context.row(PLAYER, signUp.player());
    if (player.exists()) {
      throw new Rejection("That name is taken");
    }
    player
        .insert()
        .set(REALM, signUp.realm())
        .set(GUILD_OF, signUp.guild())
        .set(RATING, FIRST_RATING);
    record(context, player, "welcome", 0, 200);
    context.call("ladder", MOVE, new Move(signUp.realm(), signUp.player(), 0, FIRST_RATING));
  }

  private static void report(Context context, Duel duel) {
    Row row = context.row(DUEL, duel.duel());
    if (row.exists() || duel.winner().equals(duel.loser())) {
      throw new Rejection("Not a new duel between two players");
    }
    long winner = context.lookUp(PLAYER, duel.winner()).get(RATING);
    long loser = context.lookUp(PLAYER, duel.loser()).get(RATING);
    long stake = stake(winner, loser);
    row.insert()
        .set(WINNER, duel.winner())
        .set(LOSER, duel.loser())
        .set(WINNER_RATING, winner)
        .set(LOSER_RATING, loser)
        .set(STAKE, stake);
    context.call("winner", SCORE, new Result(duel.winner(), duel.duel(), stake));
    context.call("loser", SCORE, new Result(duel.loser(), duel.duel(), -stake));
  }

  private static void score(Context context, Result result) {
    Row player = context.row(PLAYER, result.player());
    long coins = 5;
    if (result.points() > 0) {
      String guild = player.get(GUILD_OF);
      coins += 2 * result.points() + context.lookUp(GUILD, guild).get(LEVEL);
      context.call("guild", HONOUR, new Glory(guild, result.points()));
    }
    record(context, player, "duel " + result.duel(), result.points(), coins);
  }

  private static void buy(Context context, Purchase purchase) {
    long cost = context.lookUp(OFFER, purchase.offer()).get(COST);
    Row player = context.row(PLAYER, purchase.player());
    if (!player.atLeast(COINS, cost)) {
      throw new Rejection("Not enough coins");
    }
    Row item = context.row(ITEM, purchase.player() + "/" + purchase.offer());
    if (item.exists() || context.scan(ITEM, purchase.player() + "/", BAG).size() == BAG) {
      throw new Rejection("You have that already, or your bag is full");
    }
    item.insert().set(EDITION, context.serial(purchase.offer(), "edition"));
    record(context, player, "bought " + purchase.offer(), 0, -cost);
  }

  private static void punish(Context context, Sanction sanction) {
    Row player = context.row(PLAYER, sanction.player());
    context.scan(ITEM, sanction.player() + "/", BAG).forEach(Row::delete);
    record(context, player, SANCTION, -PENALTY, -player.get(COINS) / 2);
    var mail = new Mail("Fair play", "We found you cheating, and took rating, coins and items.");
    context.effect("notice", NOTICE, sanction.player() + "@example.com", mail);
  }

  private static void award(Context context, Prize prize) {
    record(context, context.row(PLAYER, prize.player()), "prize", 0, 1_000 / prize.place());
  }

  /** Changes a player's rating and coins, and adds a line to the history that the player sees. */
  private static void record(Context context, Row player, String kind, long points, long coins) {
    long rating = player.get(RATING);
    player.add(COINS, coins);
    if (points != 0) {
      player.set(RATING, rating + points);
      context.call(
          "ladder", MOVE, new Move(player.get(REALM), player.key(), rating, rating + points));
    }
    context
        .row(EVENT, player.key() + "/" + context.id("event"))
        .insert()
        .set(KIND, kind)
        .set(RATING_AFTER, rating + points)
        .set(EARNED, coins);
  }

  private static void move(Context context, Move move) {
    context.row(RUNG, rung(move.realm(), move.from(), move.player())).delete();
    context
        .row(RUNG, rung(move.realm(), move.to(), move.player()))
        .insert()
        .set(HOLDER, move.player());
  }

  private static void payOut(Context context, Payout payout) {
    int place = 0;
    for (Row rung : context.scan(RUNG, payout.realm() + "/", PRIZES)) {
      String player = rung.get(HOLDER);
      context.call(player, AWARD, new Prize(player, ++place));
    }
  }

  private static void honour(Context context, Glory glory) {
    Row guild = context.row(GUILD, glory.guild()).add(GLORY, glory.points());
    long level = guild.get(LEVEL);
    if (guild.atLeast(GLORY, GLORY_PER_LEVEL * level * level)) {
      guild.set(LEVEL, level + 1);
    }
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("players")
            .tables(PLAYER, EVENT, ITEM, OFFER)
            .handler(Handler.of(SIGN_UP, 1, Arena::signUp))
            .handler(Handler.of(BUY, 1, Arena::buy))
            .handler(Handler.of(PUNISH, 1, Arena::punish))
            .handler(Handler.of(SCORE, 1, Arena::score).internal())
            .handler(Handler.of(AWARD, 1, Arena::award).internal())
            .effect(NOTICE)
            .build(),
        Service.named("duels").tables(DUEL).handler(Handler.of(REPORT, 1, Arena::report)).build(),
        Service.named("ladder")
            .tables(RUNG)
            .handler(Handler.of(MOVE, 1, Arena::move).internal())
            .handler(Handler.of(PAY_OUT, 1, Arena::payOut))
            .build(),
        Service.named("guilds")
            .tables(GUILD)
            .handler(Handler.of(HONOUR, 1, Arena::honour).internal())
            .build());
  }
}

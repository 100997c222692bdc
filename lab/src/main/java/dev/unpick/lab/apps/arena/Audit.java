package dev.unpick.lab.apps.arena;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.sdk.RowView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What players would complain of: unjust sanctions, and ratings, coins or items that do not add up.
 */
final class Audit {
  private final AppRows rows;
  private final Consumer<String> broken;
  private final Map<String, Long> points = new HashMap<>();
  private final Map<String, Long> glory = new HashMap<>();
  private final Set<String> ratingsHeld = new HashSet<>();
  private final Set<String> editions = new HashSet<>();

  Audit(AppRows rows, Consumer<String> broken) {
    this.rows = rows;
    this.broken = broken;
  }

  void run() {
    rows.all(Arena.EVENT)
        .forEach(
            (key, event) ->
                ratingsHeld.add(
                    key.substring(0, key.indexOf('/') + 1) + event.get(Arena.RATING_AFTER)));
    rows.all(Arena.DUEL).values().forEach(this::duel);
    rows.all(Arena.PLAYER).values().forEach(this::player);
    if (rows.all(Arena.RUNG).size() != rows.all(Arena.PLAYER).size()) {
      broken.accept("The ladders do not have one rung for each player");
    }
    for (RowView guild : rows.all(Arena.GUILD).values()) {
      long won = glory.getOrDefault(guild.key(), 0L);
      long level = 1 + (long) Math.sqrt((double) won / Arena.GLORY_PER_LEVEL);
      if (guild.get(Arena.GLORY) != won || guild.get(Arena.LEVEL) != level) {
        broken.accept(guild.key() + " should have " + won + " glory and level " + level);
      }
    }
  }

  private void duel(RowView duel) {
    String winner = duel.get(Arena.WINNER);
    String loser = duel.get(Arena.LOSER);
    long winnerRating = duel.get(Arena.WINNER_RATING);
    long loserRating = duel.get(Arena.LOSER_RATING);
    long stake = duel.get(Arena.STAKE);
    if (!ratingsHeld.contains(winner + "/" + winnerRating)
        || !ratingsHeld.contains(loser + "/" + loserRating)) {
      broken.accept(duel.key() + " was scored on a rating that its player never had");
    }
    if (stake != Arena.stake(winnerRating, loserRating)) {
      broken.accept(duel.key() + " has a wrong stake");
    }
    points.merge(winner, stake, Long::sum);
    points.merge(loser, -stake, Long::sum);
    glory.merge(rows.row(Arena.PLAYER, winner).get(Arena.GUILD_OF), stake, Long::sum);
  }

  /** Coins may be negative: a purchase that is no longer affordable stands until a decision. */
  private void player(RowView player) {
    String name = player.key();
    boolean cheated = App.cheated(name);
    long coins = 0;
    for (RowView event : rows.under(Arena.EVENT, name).values()) {
      String kind = event.get(Arena.KIND);
      coins += event.get(Arena.EARNED);
      if (!cheated && kind.equals(Arena.SANCTION)) {
        broken.accept(name + " is honest, and was punished");
      }
      if (!cheated
          && kind.startsWith("bought ")
          && !rows.row(Arena.ITEM, name + "/" + kind.substring("bought ".length())).exists()) {
        broken.accept(name + " " + kind + ", and does not have it");
      }
    }
    if (player.get(Arena.COINS) != coins) {
      broken.accept(name + " has " + player.get(Arena.COINS) + " coins, not " + coins);
    }
    long rating = player.get(Arena.RATING);
    long earned =
        Arena.FIRST_RATING + points.getOrDefault(name, 0L) - (cheated ? Arena.PENALTY : 0);
    if (rating != earned) {
      broken.accept(name + " is rated " + rating + ", not " + earned);
    }
    if (!rows.row(Arena.RUNG, Arena.rung(player.get(Arena.REALM), rating, name)).exists()) {
      broken.accept(name + " is not on the ladder at " + rating);
    }
    for (RowView item : rows.under(Arena.ITEM, name).values()) {
      if (!editions.add(item.key().substring(name.length()) + "#" + item.get(Arena.EDITION))) {
        broken.accept(item.key() + " has another's edition number");
      }
    }
  }
}

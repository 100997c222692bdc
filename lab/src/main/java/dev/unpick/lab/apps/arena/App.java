package dev.unpick.lab.apps.arena;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.ServiceProvider;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * After a patch in Europe, the anti-cheat agent takes a popular mouse driver for a cheat and
 * punishes one player in ten. Their wrong ratings pass to everyone whom they meet.
 */
public final class App implements BenchApp {
  private static final int OFFERS = 120;
  private static final int CHEAT_EVERY = 100;
  private static final int ROUNDS = 20;

  /** Players who meet only each other. The low numbers play most. */
  private record Realm(String name, int players, int guilds) {
    String player(long number) {
      return name + "-player-" + number;
    }

    String guild(long number) {
      return name + "-guild-" + number;
    }

    /** Half of all play is by regulars. */
    int online(SplittableRandom random) {
      return random.nextBoolean() ? Skew.pick(random, players) : random.nextInt(players);
    }
  }

  /** Whether a player really cheated, as the moderators found on appeal. */
  static boolean cheated(String player) {
    return Long.parseLong(player.substring(player.lastIndexOf('-') + 1)) % CHEAT_EVERY
        == CHEAT_EVERY - 1;
  }

  @Override
  public ServiceProvider services() {
    return new Arena();
  }

  @Override
  public void write(AppScript script) {
    var europe = new Realm("europe", 100 * script.scaled(200), 5 + script.scaled(400));
    var asia = new Realm("asia", 100 * script.scaled(100), 5 + script.scaled(200));
    script.step(
        OFFERS,
        (n, _) -> Task.insert("designer", Arena.OFFER, "skin-" + n, Map.of("cost", 50 + 5 * n)));
    launch(script, europe);
    launch(script, asia);
    script.agentGoesWrong();
    script.step(europe.players() / 10, (n, _) -> punish(europe, 10 * n + 3));
    for (int round = 0; round < ROUNDS; round++) {
      String session = "round" + round;
      script.step(script.scaled(3_500), (n, random) -> play(europe, session, n, random));
      script.step(1, (_, _) -> payOut(europe));
    }
    script.liveOnDamage(0.01, (n, random) -> play(europe, "live", n, random));
    script.liveElsewhere(0.02, (n, random) -> play(asia, "live", n, random));
  }

  private static void launch(AppScript script, Realm realm) {
    script.step(
        realm.guilds(),
        (n, _) -> Task.insert("designer", Arena.GUILD, realm.guild(n), Map.of("level", 1)));
    script.step(
        realm.players(),
        (n, random) -> {
          String guild = realm.guild(Skew.pick(random, realm.guilds()));
          return Task.invoke(
              "launcher", Arena.SIGN_UP, new Arena.SignUp(realm.player(n), realm.name(), guild));
        });
    script.step(realm.players(), (n, random) -> play(realm, "launch", n, random));
    script.step(realm.players() / CHEAT_EVERY, (n, _) -> punish(realm, (n + 1) * CHEAT_EVERY - 1));
  }

  private static Task punish(Realm realm, long player) {
    return Task.invoke(AppScript.AGENT, Arena.PUNISH, new Arena.Sanction(realm.player(player)));
  }

  private static Task payOut(Realm realm) {
    return Task.invoke("scheduler", Arena.PAY_OUT, new Arena.Payout(realm.name()));
  }

  /** Mostly duels, with some shopping and now and then the ladder's prizes. */
  private static Task play(Realm realm, String session, long number, SplittableRandom random) {
    int one = realm.online(random);
    if (number % 5_000 == 4_999) {
      return payOut(realm);
    }
    if (random.nextInt(7) == 0) {
      var purchase = new Arena.Purchase(realm.player(one), "skin-" + Skew.pick(random, OFFERS));
      return Task.invoke(realm.player(one), Arena.BUY, purchase);
    }
    int other = realm.online(random);
    boolean oneWins = random.nextInt(skill(one) + skill(other)) < skill(one);
    var duel =
        new Arena.Duel(
            realm.name() + "-" + session + "-" + number,
            realm.player(oneWins ? one : other),
            realm.player(oneWins ? other : one));
    return Task.invoke(AppScript.user(random), Arena.REPORT, duel);
  }

  private static int skill(int player) {
    return 1 + new SplittableRandom(player).nextInt(10);
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    new Audit(rows, broken).run();
  }
}

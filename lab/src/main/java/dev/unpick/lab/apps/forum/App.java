package dev.unpick.lab.apps.forum;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.ServiceProvider;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * An agent that hunts spam removes every second follower of one community's authors. Their posts
 * then miss those feeds, so most of the repair is calls that were never made.
 */
public final class App implements BenchApp {
  private final List<Follow> follows = new ArrayList<>();

  private record Follow(String author, String reader, boolean muted) {
    String key() {
      return author + "/" + reader;
    }

    Task insert() {
      return Task.insert(reader, Forum.FOLLOWER, key(), Map.of("muted", muted));
    }
  }

  @Override
  public ServiceProvider services() {
    return new Forum();
  }

  @Override
  public void write(AppScript script) {
    var cooks = new Community("cook", script.scaled(2000), 200 + script.scaled(30_000));
    var hikers = new Community("hiker", script.scaled(2000), 200 + script.scaled(10_000));
    List<Follow> damaged = cooks.follows();
    follows.addAll(damaged);
    follows.addAll(hikers.follows());
    script.step(cooks.readers, (n, _) -> cooks.join(n));
    script.step(hikers.readers, (n, _) -> hikers.join(n));
    script.step(follows.size(), (n, _) -> follows.get((int) n).insert());
    script.step(script.scaled(10_000), cooks.traffic("early"));

    script.agentGoesWrong();
    script.step(
        damaged.size() / 2,
        (n, _) -> Task.delete(AppScript.AGENT, Forum.FOLLOWER, damaged.get(2 * (int) n).key()));
    script.step(script.scaled(80_000), cooks.traffic("late"));

    script.liveOnDamage(0.012, cooks.traffic("live"));
    script.liveElsewhere(0.02, hikers.traffic("live"));
  }

  /** Each post is in the feed of each follower who has not muted it, and is counted there once. */
  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    var due = new HashMap<String, Long>();
    var reach = new HashMap<String, Long>();
    for (Follow follow : follows) {
      if (!follow.muted()) {
        reach.merge(follow.author(), 1L, Long::sum);
        for (String post : rows.under(Forum.POST, follow.author()).keySet()) {
          due.merge(follow.reader(), 1L, Long::sum);
          if (!rows.row(Forum.ENTRY, follow.reader() + "/" + post).exists()) {
            broken.accept(follow.reader() + " never got " + post);
          }
        }
      }
    }
    for (RowView post : rows.all(Forum.POST).values()) {
      long followers = reach.getOrDefault(post.key().substring(0, post.key().indexOf('/')), 0L);
      if (post.get(Forum.REACH) != followers) {
        broken.accept(post.key() + " reached " + post.get(Forum.REACH) + " of " + followers);
      }
    }
    for (RowView reader : rows.all(Forum.READER).values()) {
      long posts = due.getOrDefault(reader.key(), 0L);
      long counted = reader.get(Forum.UNREAD) + reader.get(Forum.SEEN);
      int entries = rows.under(Forum.ENTRY, reader.key()).size();
      if (counted != posts || entries != posts) {
        broken.accept(reader.key() + " has " + entries + " and counts " + counted + " of " + posts);
      }
    }
  }

  /** Its readers follow only its authors. Those who post the most have the most followers. */
  private record Community(String name, int authors, int readers) {
    String author(long number) {
      return name + "-a" + number;
    }

    String reader(long number) {
      return name + "-r" + number;
    }

    /** One reader in twenty wants reminders. */
    Task join(long number) {
      String reader = reader(number);
      Map<String, Object> fields =
          number % 20 == 19 ? Map.of("email", reader + "@example.com") : Map.of();
      return Task.insert(reader, Forum.READER, reader, fields);
    }

    List<Follow> follows() {
      var all = new ArrayList<Follow>();
      var random = new SplittableRandom(name.hashCode());
      for (int n = 0; n < authors; n++) {
        var followers = new LinkedHashSet<String>();
        while (followers.size() < 4 + 60 / (1 + 100.0 * n / authors)) {
          followers.add(reader(Skew.pick(random, readers)));
        }
        for (String follower : followers) {
          all.add(new Follow(author(n), follower, random.nextInt(10) == 0));
        }
      }
      return all;
    }

    /** One request in three is a post, and the others are readers who catch up. */
    AppScript.Requests traffic(String period) {
      return (n, random) -> {
        if (random.nextInt(3) > 0) {
          String reader = reader(Skew.pick(random, readers));
          return Task.invoke(reader, Forum.CATCH_UP, new Forum.CatchUp(reader));
        }
        String author = author(Skew.pick(random, authors));
        String text = ("Notes from " + period + n + ". ").repeat(random.nextInt(1, 12));
        return Task.invoke(author, Forum.PUBLISH, new Forum.Publish(author, period + n, text));
      };
    }
  }
}

package dev.unpick.lab.apps.forum;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;

/**
 * A post is copied into the feed of each of its author's followers. A reader who has asked for that
 * is reminded once by mail when many posts are unread.
 */
public final class Forum implements ServiceProvider {
  private static final int MOST_FOLLOWERS = 500;
  private static final long REMIND_AT = 20;

  static final Table FOLLOWER = Table.scannable("authors", "follower");
  static final Field<Boolean> MUTED = FOLLOWER.flag("muted");
  static final Table POST = Table.of("authors", "post");
  private static final Field<String> TEXT = POST.text("text");
  static final Field<Long> REACH = POST.integer("reach");

  static final Table READER = Table.of("feeds", "reader");
  private static final Field<String> EMAIL = READER.text("email");
  private static final Field<Boolean> REMINDED = READER.flag("reminded");
  static final Field<Long> UNREAD = READER.counter("unread");
  static final Field<Long> SEEN = READER.counter("seen");
  static final Table ENTRY = Table.of("feeds", "entry");
  private static final Field<String> PREVIEW = ENTRY.text("preview");

  public record Publish(String author, String id, String text) {}

  public record Deliver(String reader, String post, String preview) {}

  public record CatchUp(String reader) {}

  static final Endpoint<Publish> PUBLISH =
      new Endpoint<>("authors", "publish", Publish.class, "author");
  static final Endpoint<CatchUp> CATCH_UP =
      new Endpoint<>("feeds", "catch-up", CatchUp.class, "reader");
  private static final Endpoint<Deliver> DELIVER =
      new Endpoint<>("feeds", "deliver", Deliver.class, "reader");

  private static final EffectKind<Mail> REMINDER =
      EffectKind.through("mail", "reminder", Mail.class)
          .correctedBy(_ -> new Mail("Your feed", "Our last reminder was mistaken."))
          .sentEvenIfLate();

  private static void publish(Context context, Publish post) {
    String key = post.author() + "/" + post.id();
    String preview = post.text().substring(0, Math.min(40, post.text().length()));
    long reach = 0;
    for (Row follower : context.scan(FOLLOWER, post.author() + "/", MOST_FOLLOWERS)) {
      if (!follower.get(MUTED)) {
        String reader = follower.key().substring(post.author().length() + 1);
        context.call(reader, DELIVER, new Deliver(reader, key, preview));
        reach++;
      }
    }
    context.row(POST, key).insert().set(TEXT, post.text()).set(REACH, reach);
  }

  private static void deliver(Context context, Deliver copy) {
    context.row(ENTRY, copy.reader() + "/" + copy.post()).insert().set(PREVIEW, copy.preview());
    Row reader = context.row(READER, copy.reader()).add(UNREAD, 1);
    if (reader.has(EMAIL) && reader.atLeast(UNREAD, REMIND_AT) && !reader.has(REMINDED)) {
      reader.set(REMINDED, true);
      var mail = new Mail("Your feed", REMIND_AT + " posts are waiting for you.");
      context.effect("reminder", REMINDER, reader.get(EMAIL), mail);
    }
  }

  private static void catchUp(Context context, CatchUp visit) {
    Row reader = context.row(READER, visit.reader());
    long unread = reader.get(UNREAD);
    reader.add(UNREAD, -unread).add(SEEN, unread).clear(REMINDED);
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("authors")
            .tables(FOLLOWER, POST)
            .handler(Handler.of(PUBLISH, 1, Forum::publish).writes(POST).calls(DELIVER))
            .build(),
        Service.named("feeds")
            .tables(READER, ENTRY)
            .handler(
                Handler.of(DELIVER, 1, Forum::deliver).writes(ENTRY, UNREAD, REMINDED).internal())
            .handler(Handler.of(CATCH_UP, 1, Forum::catchUp).writes(UNREAD, SEEN, REMINDED))
            .effect(REMINDER)
            .build());
  }
}

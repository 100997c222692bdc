package dev.unpick.replication.raft;

import dev.unpick.replication.disk.SharedLog;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Time, links and threads for real groups, all on one thread and from one seed. */
final class SimulatedNetwork {
  private record Event(long millis, long order, Runnable task) {}

  final Random random;
  final Map<String, RaftGroup> groups = new TreeMap<>();

  /** Directions in which nothing arrives, as sender and receiver. */
  final Set<List<String>> cut = new HashSet<>();

  /** The longest that a node's background tasks wait. Its writes are lost if it stops meanwhile. */
  final Map<String, Integer> diskMillis = new HashMap<>();

  final Map<String, Long> startedMillis = new HashMap<>();

  /** The last entry that gets through to a node, as if its link were slow. */
  final Map<String, Long> appendLimit = new HashMap<>();

  final Map<String, LargeAppends> largeAppends = new HashMap<>();

  final Map<String, Chores> chores = new HashMap<>();
  final Set<RaftGroup> frozen = new HashSet<>();
  final Set<String> knowThatItHasRun = new HashSet<>();

  /** How many requests of each kind have left. */
  final Map<Class<?>, Integer> sent = new HashMap<>();

  /** The peers whose files each node has asked for, and how many more such requests get through. */
  final Map<String, Set<String>> readFrom = new HashMap<>();

  final Map<String, Integer> readsLeft = new HashMap<>();

  /** Tells, by its sender, whether a request is turned away before a replica sees it. */
  BiPredicate<String, Message> turnsAway = (_, _) -> false;

  boolean sharesSyncs;
  int leastDiskMillis;
  int lossPercent;
  int delayMillis = 2;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
  private final Set<String> started = new HashSet<>();
  private long now;
  private long order;
  private boolean servingFile;

  SimulatedNetwork(long seed) {
    random = new Random(seed);
  }

  long now() {
    return now;
  }

  void after(long millis, Runnable task) {
    events.add(new Event(now + millis, order++, task));
  }

  void runFor(long millis) {
    long until = now + millis;
    while (!events.isEmpty() && events.peek().millis() <= until) {
      Event event = events.remove();
      now = event.millis();
      event.task().run();
    }
    now = until;
  }

  void start(String name, RaftGroup group) {
    started.add(name);
    groups.put(name, group);
    group.start();
    after(random.nextInt(RaftGroup.TICK_MILLIS), () -> tick(group));
  }

  /** Its node runs again, with no replica. */
  void forget(String name) {
    started.remove(name);
  }

  /** Its node is down, whether or not it has a replica. */
  void silence(String name) {
    started.add(name);
  }

  /** Peers notice at once if only the process has died. */
  void stop(String name, boolean noticed) {
    groups.remove(name).close();
    if (noticed) {
      groups.values().forEach(peer -> after(random.nextInt(5), () -> peer.peerLost(name)));
    }
  }

  /** Each host's, as if its process had this many groups. */
  EntryCache entryCache = new EntryCache(64 << 20, () -> 1);

  Host host(String self, Path marks, int logWindow, SharedLog sharedLog) {
    var appends = new LargeAppends();
    largeAppends.put(self, appends);
    var turns = new Chores(task -> after(0, task));
    chores.put(self, turns);
    return new Host() {
      private final Heartbeats heartbeats =
          new Heartbeats((peer, _, request, answer) -> send(peer, request, answer));
      private final GroupCommit groupCommit = new GroupCommit(sharedLog, this::execute);

      @Override
      public Chores chores() {
        return turns;
      }

      @Override
      public EntryCache entryCache() {
        return entryCache;
      }

      @Override
      public LargeAppends largeAppends() {
        return appends;
      }

      @Override
      public String self() {
        return self;
      }

      @Override
      public Path marks() {
        return marks;
      }

      @Override
      public void request(String peer, String group, Message request, Consumer<Message> answer) {
        heartbeats.request(peer, group, request, answer);
      }

      private void send(String peer, Message request, Consumer<Message> answer) {
        sent.merge(request.unsealed().getClass(), 1, Integer::sum);
        var once = new CompletableFuture<Message>();
        var _ = once.thenAccept(answer);
        if (request instanceof Message.ReadFile) {
          // A fetch blocks its thread, and there is only one.
          servingFile = true;
          if (readsLeft.getOrDefault(self, 1) > 0) {
            readsLeft.computeIfPresent(self, (_, left) -> left - 1);
            readFrom.computeIfAbsent(self, _ -> new HashSet<>()).add(peer);
            deliver(self, peer, request, once::complete);
          }
          servingFile = false;
          once.complete(new Message.Refusal("lost"));
          return;
        }
        after(RaftGroup.VOTE_LIFETIME_MILLIS, () -> once.complete(new Message.Refusal("lost")));
        if (turnsAway.test(self, request.unsealed())) {
          return;
        }
        after(
            delay(),
            () ->
                deliver(
                    self,
                    peer,
                    request,
                    response ->
                        after(
                            delay(),
                            () -> {
                              if (arrives(peer, self)) {
                                once.complete(copy(response));
                              }
                            })));
      }

      @Override
      public void execute(Runnable task) {
        if (servingFile) {
          task.run();
        } else {
          after(
              leastDiskMillis + (long) random.nextInt(1 + diskMillis.getOrDefault(self, 2)), task);
        }
      }

      @Override
      public void schedule(long millis, Runnable task) {
        after(millis, task);
      }

      @Override
      public long startedMillis(String node) {
        return startedMillis.getOrDefault(node, 0L);
      }

      @Override
      public int random(int bound) {
        return random.nextInt(bound);
      }

      @Override
      public boolean maySyncInline() {
        return false;
      }

      @Override
      public boolean sharesSyncs() {
        return sharesSyncs;
      }

      @Override
      public GroupCommit groupCommit() {
        return groupCommit;
      }

      @Override
      public int logWindow() {
        return logWindow;
      }
    };
  }

  private void tick(RaftGroup group) {
    if (!group.isClosed()) {
      if (!frozen.contains(group)) {
        group.tick();
      }
      after(RaftGroup.TICK_MILLIS, () -> tick(group));
    }
  }

  private void deliver(String from, String to, Message request, Consumer<Message> respond) {
    RaftGroup group = groups.get(to);
    if (!arrives(from, to)) {
      return;
    }
    if (group == null) {
      respond.accept(
          started.contains(to)
              ? new Message.Refusal("down")
              : new Message.Absent(knowThatItHasRun.contains(to)));
    } else {
      Heartbeats.receive(
          new Wire.Addressed("test", copy(limited(request, to))),
          respond,
          (each, answer) -> group.handle(from, each.message(), answer));
    }
  }

  private Message limited(Message request, String to) {
    if (!(request instanceof Message.Append append) || !appendLimit.containsKey(to)) {
      return request;
    }
    int count =
        Math.clamp(appendLimit.get(to) - append.previous().index(), 0, append.records().size());
    return new Message.Append(
        append.term(),
        append.previous(),
        Math.min(append.commitIndex(), appendLimit.get(to)),
        append.offersSnapshot(),
        append.records().subList(0, count));
  }

  private boolean arrives(String from, String to) {
    return !cut.contains(List.of(from, to)) && random.nextInt(100) >= lossPercent;
  }

  private int delay() {
    return random.nextInt(1 + delayMillis);
  }

  private static Message copy(Message message) {
    return Wire.decode(Wire.encode("test", message)).message();
  }
}

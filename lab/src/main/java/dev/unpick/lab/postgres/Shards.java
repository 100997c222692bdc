package dev.unpick.lab.postgres;

import dev.unpick.lab.tidewell.Firm;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Independent primaries, each with its standbys. A row's requests all go to one of them. */
final class Shards implements AutoCloseable {
  private final Firm.Size size;
  private final List<Servers> servers = new ArrayList<>();
  private final List<Database> databases = new ArrayList<>();

  private interface Work<T> {
    T on(int shard) throws Exception;
  }

  Shards(Firm.Size size) {
    this.size = size;
  }

  /** Starts a primary and its standbys on each three ports. */
  void start(Programs programs, Path folder, List<Integer> ports)
      throws IOException, InterruptedException, ExecutionException {
    for (int first = 0; first < ports.size(); first += Servers.COUNT) {
      servers.add(new Servers(programs, folder, ports.subList(first, first + Servers.COUNT)));
    }
    databases.addAll(
        onEach(
            shard -> {
              servers.get(shard).start();
              return new Database(servers.get(shard), size);
            }));
  }

  /** Holds a rate, and fails unless every server then shows exactly what was acknowledged. */
  Trial.Result measure(Commits commits, int connectionsEach, long rate, Duration length)
      throws SQLException, InterruptedException, ExecutionException {
    onEach(
        shard -> {
          databases.get(shard).refresh();
          return shard;
        });
    var sessions = new ArrayList<Session>();
    try {
      while (sessions.size() < connectionsEach * servers.size()) {
        sessions.add(new Session(servers.get(sessions.size() / connectionsEach), commits));
      }
      Trial.Result result = new Trial(sessions).run(rate, length, size);
      onEach(
          shard -> {
            List<Trial.Served> own =
                result.sessions().subList(shard * connectionsEach, (shard + 1) * connectionsEach);
            databases
                .get(shard)
                .check(
                    own.stream().mapToLong(Trial.Served::writes).sum(),
                    own.stream().mapToLong(Trial.Served::added).sum());
            return shard;
          });
      return result;
    } finally {
      for (Session session : sessions) {
        session.close();
      }
    }
  }

  private <T> List<T> onEach(Work<T> work) throws InterruptedException, ExecutionException {
    List<Callable<T>> tasks =
        IntStream.range(0, servers.size())
            .<Callable<T>>mapToObj(shard -> () -> work.on(shard))
            .toList();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var results = new ArrayList<T>();
      for (Future<T> task : threads.invokeAll(tasks)) {
        results.add(task.get());
      }
      return results;
    }
  }

  @Override
  public void close() {
    servers.parallelStream().forEach(Servers::close);
  }
}

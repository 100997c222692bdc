package dev.unpick.lab.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** A connection to the primary that performs many requests in each round trip. */
final class Session implements AutoCloseable {
  private final Connection connection;
  private final PreparedStatement call;

  Session(Servers servers, Commits commits) throws SQLException {
    connection = servers.connect(Servers.PRIMARY);
    call = connection.prepareStatement("call perform_requests(?, ?, ?, ?, ?, ?, ?, ?)");
    call.setString(1, commits.name());
  }

  /** Returns once they are durable, with the positions, from 1 up, of those that were rejected. */
  List<Integer> perform(List<Request> requests) throws SQLException {
    call.setObject(2, numbers(requests, request -> request.kind().code));
    call.setObject(3, texts(requests, Request::principal));
    call.setObject(4, texts(requests, Request::id));
    call.setObject(5, texts(requests, Request::key));
    call.setObject(6, texts(requests, Request::word));
    call.setObject(7, numbers(requests, Request::number));
    call.setObject(8, numbers(requests, Request::amount));
    try (var answer = call.executeQuery()) {
      answer.next();
      return List.of((Integer[]) answer.getArray(1).getArray());
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static int[] numbers(List<Request> requests, ToIntFunction<Request> field) {
    return requests.stream().mapToInt(field).toArray();
  }

  private static String[] texts(List<Request> requests, Function<Request, String> field) {
    return requests.stream().map(field).toArray(String[]::new);
  }
}

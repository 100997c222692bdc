package dev.unpick.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Who can still have in mind what a command has shown: a person, in any terminal, or else one run
 * of a job. Schedulers give each run a process session of its own.
 */
record Reader(String name) {
  /** Also stands for whoever the system does not tell apart. */
  static final Reader PERSON = new Reader("person");

  // Places in proc_pid_stat(5), counted from after the command's name.
  private static final int SESSION = 3;
  private static final int TERMINAL = 4;
  private static final int START_TIME = 19;

  static Reader current() {
    return of(Path.of("/proc"));
  }

  static Reader of(Path processes) {
    try {
      String[] own = status(processes.resolve("self"));
      return own[TERMINAL].equals("0")
          ? new Reader(own[SESSION] + "-" + status(processes.resolve(own[SESSION]))[START_TIME])
          : PERSON;
    } catch (IOException _) {
      return PERSON;
    }
  }

  private static String[] status(Path process) throws IOException {
    String line = Files.readString(process.resolve("stat"), ISO_8859_1);
    return line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
  }
}

package dev.unpick.lab.tidewell;

import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.LineLimit;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file of order lines, one a row, in the form of the Online Retail data set. */
public final class OrdersFile {
  public static final int MAX_LINES = 2_000_000;

  private static final int MAX_KEY_CHARS = 48;
  private static final int MAX_TEXT_CHARS = 1000;
  private static final int MAX_HEADER_OFFSET = 64 * 1024;
  private static final BigDecimal MAX_NUMBER = BigDecimal.valueOf(1_000_000);
  private static final List<String> REQUIRED =
      List.of("InvoiceNo", "StockCode", "Quantity", "UnitPrice", "CustomerID");
  private static final List<String> OPTIONAL = List.of("Description", "Country");

  /** 1,234 may be a thousand or so, or just over one. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[-+]?[1-9][0-9]{0,2},[0-9]{3}");

  /** So may 1.234, unless the file's other numbers settle it. */
  private static final Pattern DOUBTFUL = Pattern.compile("[-+]?[1-9][0-9]{0,2}\\.[0-9]{3}");

  /** A currency's sign at either end, but not a cent's, and spaces between thousands. */
  private static final Pattern DECORATION =
      Pattern.compile(
          "(?<=^|^[-+]) ?[\\p{Sc}&&[^¢]] ?| ?[\\p{Sc}&&[^¢]]$|(?<=[0-9])\\h(?=[0-9]{3}\\b)");

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?[0-9]{0,20}[.,]?[0-9]{1,20}([eE][-+]?[0-9]{1,2})?");

  /** What a spreadsheet makes of a long id. */
  private static final Pattern ROUNDED_ID = Pattern.compile("[0-9][.,][0-9]+E\\+[0-9]+");

  private final Path file;
  private final Map<String, Integer> columns = new HashMap<>();
  private int width;
  private long lineNumber;
  private boolean hasDecimalComma;
  private boolean hasDecimalPoint;
  private @Nullable CommandFailure firstDoubt;

  /**
   * One row. The invoice, product and customer are fit to be keys, and the customer may be empty.
   */
  public record Line(
      String invoice,
      String product,
      String description,
      long quantity,
      BigDecimal price,
      String customer,
      String country) {}

  private OrdersFile(Path file) {
    this.file = file;
  }

  /** Reads UTF-8, or what a byte order mark names, through gzip if the name ends in .gz. */
  public static List<Line> read(Path file) {
    try (InputStream raw = Files.newInputStream(file);
        BOMInputStream bytes =
            BOMInputStream.builder()
                .setInputStream(file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw)
                .setByteOrderMarks(
                    ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
      Charset charset = Charset.forName(Objects.toString(bytes.getBOMCharsetName(), "UTF-8"));
      return new OrdersFile(file)
          .read(new LineLimit(file, new InputStreamReader(bytes, charset.newDecoder())));
    } catch (UncheckedIOException e) {
      throw unreadable(file, e.getCause());
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  private static CommandFailure unreadable(Path file, @Nullable IOException cause) {
    String why =
        switch (cause) {
          case NoSuchFileException _ -> "there is no such file";
          case CharacterCodingException _ -> "it is not UTF-8 text. Save it as \"CSV UTF-8\"";
          case null, default -> cause == null ? "unknown error" : cause.getMessage();
        };
    return new CommandFailure("Cannot read " + file + ": " + why, cause);
  }

  private List<Line> read(LineLimit limit) throws IOException {
    var text = new BufferedReader(limit);
    char separator = findHeader(text);
    limit.separatedBy(separator);
    limit.begin(lineNumber + 1);
    var format = CSVFormat.DEFAULT.builder().setDelimiter(separator).setTrim(true).get();
    long headerLine = lineNumber;
    var lines = new ArrayList<Line>();
    CSVParser parser = format.parse(text);
    for (CSVRecord row : parser) {
      lineNumber = headerLine + parser.getCurrentLineNumber();
      limit.begin(lineNumber + 1);
      if (row.stream().allMatch(String::isEmpty)) {
        continue;
      }
      if (lines.size() == MAX_LINES) {
        throw fault("the demo takes at most " + MAX_LINES + " order lines");
      }
      lines.add(line(row));
    }
    boolean pointIsDecimal =
        !hasDecimalComma && (hasDecimalPoint || format.getDelimiterString().equals(","));
    if (firstDoubt != null && !pointIsDecimal) {
      throw firstDoubt;
    }
    return lines;
  }

  /** Skips any title, and reads the header. Returns the separator that the header uses. */
  private char findHeader(BufferedReader text) throws IOException {
    long offset = 0;
    for (String line; offset < MAX_HEADER_OFFSET && (line = text.readLine()) != null; ) {
      lineNumber++;
      offset += line.length() + 1;
      for (char separator : ",;\t|".toCharArray()) {
        List<String> names =
            Pattern.compile("\\" + separator).splitAsStream(line).map(OrdersFile::plain).toList();
        if (names.contains(plain(REQUIRED.getFirst()))) {
          readHeader(names);
          return separator;
        }
      }
    }
    throw new CommandFailure(file + " has no header row with the columns " + REQUIRED);
  }

  private void readHeader(List<String> names) {
    width = names.size();
    for (String column : Stream.concat(REQUIRED.stream(), OPTIONAL.stream()).toList()) {
      int index = names.indexOf(plain(column));
      if (index != names.lastIndexOf(plain(column))) {
        throw fault("the header has the column " + column + " twice");
      }
      if (index < 0 && REQUIRED.contains(column)) {
        throw fault("the header has no column " + column);
      }
      columns.put(column, index);
    }
  }

  /** "Invoice No" and invoice_no are both InvoiceNo. */
  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
  }

  private Line line(CSVRecord row) {
    if (row.stream().skip(width).anyMatch(value -> !value.isEmpty())) {
      throw fault("it has more values than the header has columns. Quote text that has commas");
    }
    BigDecimal quantity = number(row, "Quantity").stripTrailingZeros();
    if (quantity.scale() > 0) {
      throw fault("the Quantity " + text(row, "Quantity") + " is not a whole number");
    }
    BigDecimal price = number(row, "UnitPrice").stripTrailingZeros();
    return new Line(
        key(row, "InvoiceNo"),
        key(row, "StockCode"),
        text(row, "Description"),
        quantity.longValueExact(),
        price.setScale(Math.max(2, price.scale())),
        text(row, "CustomerID").isEmpty() ? "" : key(row, "CustomerID"),
        text(row, "Country"));
  }

  private String text(CSVRecord row, String column) {
    int index = columns.getOrDefault(column, -1);
    String text = index < 0 || index >= row.size() ? "" : row.get(index);
    if (text.length() > MAX_TEXT_CHARS) {
      throw fault("the " + column + " is longer than " + MAX_TEXT_CHARS + " characters");
    }
    return text.replace('\u00a0', ' ').strip();
  }

  /** Tools that take an id for a number write 17850 as 17850.0. But 17.000 is not 17. */
  private String key(CSVRecord row, String column) {
    if (ROUNDED_ID.matcher(text(row, column)).matches()) {
      throw fault(
          "the %s %s has lost digits. Save that column as text"
              .formatted(column, text(row, column)));
    }
    String text = text(row, column).replaceFirst("^(?![0-9]{1,3}[.,]000$)([0-9]+)[.,]0+$", "$1");
    String key = URLEncoder.encode(text, StandardCharsets.UTF_8);
    if (key.isEmpty() || key.length() > MAX_KEY_CHARS) {
      throw fault(
          "the %s must have 1 to %d characters. Delete the row if it is no order line"
              .formatted(column, MAX_KEY_CHARS));
    }
    return key;
  }

  private BigDecimal number(CSVRecord row, String column) {
    String text = text(row, column);
    String digits = DECORATION.matcher(text.replace('\u2212', '-')).replaceAll("");
    if (!NUMBER.matcher(digits).matches() || AMBIGUOUS.matcher(digits).matches()) {
      throw fault(
          "the %s \"%s\" is not a plain number. Write it like 1234.5, with no thousands separator"
              .formatted(column, text));
    }
    if (!DOUBTFUL.matcher(digits).matches()) {
      hasDecimalComma |= digits.contains(",");
      hasDecimalPoint |= digits.contains(".");
    } else if (firstDoubt == null) {
      firstDoubt =
          fault(
              "the %s \"%s\" may be thousands or a fraction. Write numbers like 1234.5, with no thousands separator"
                  .formatted(column, text));
    }
    var number = new BigDecimal(digits.replace(',', '.'));
    if (number.abs().compareTo(MAX_NUMBER) > 0) {
      throw fault("the %s %s is above the limit of %s".formatted(column, text, MAX_NUMBER));
    }
    return number;
  }

  private CommandFailure fault(String what) {
    return new CommandFailure("%s, line %d: %s.".formatted(file, lineNumber, what));
  }
}

package dev.unpick.model.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;

/** Writes the parts of JSON that take more than an append. */
public final class JsonText {
  private JsonText() {}

  public static StringBuilder quote(StringBuilder out, String text) {
    out.append('"');
    if (needsEscapes(text)) {
      JsonStringEncoder.getInstance().quoteAsString(text, out);
    } else {
      out.append(text);
    }
    return out.append('"');
  }

  private static boolean needsEscapes(String text) {
    for (int index = 0, length = text.length(); index < length; index++) {
      char next = text.charAt(index);
      if (next < ' ' || next == '"' || next == '\\') {
        return true;
      }
    }
    return false;
  }
}

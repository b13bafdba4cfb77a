import java.io.*;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.regex.*;

/** Reads lines of a pattern and a text in hexadecimal. Prints the byte offsets of all matches and their groups. */
public class Oracle {
  public static void main(String[] args) throws IOException {
    var in = new BufferedReader(new InputStreamReader(System.in));
    var out = new PrintWriter(System.out);
    out.println(Runtime.version().feature());
    for (String line; (line = in.readLine()) != null; ) {
      String[] fields = line.split(" ", -1);
      out.println(answer(decode(fields[0]), decode(fields[1])));
    }
    out.flush();
  }

  static String decode(String hex) {
    return new String(HexFormat.of().parseHex(hex), StandardCharsets.UTF_8);
  }

  static String answer(String pattern, String text) {
    try {
      var matches = new ArrayList<List<Integer>>();
      for (Matcher m = Pattern.compile(pattern).matcher(new Bounded(text, new int[1])); m.find(); ) {
        var offsets = new ArrayList<Integer>();
        for (int group = 0; group <= m.groupCount(); group++) {
          offsets.add(bytes(text, m.start(group)));
          offsets.add(bytes(text, m.end(group)));
        }
        matches.add(offsets);
      }
      return matches.toString();
    } catch (TooSlow e) {
      return "too slow";
    } catch (RuntimeException e) {
      return "invalid";
    }
  }

  static class TooSlow extends RuntimeException {}

  /** Ends a match that backtracks for too long. */
  record Bounded(String text, int[] reads) implements CharSequence {
    public char charAt(int at) {
      if (++reads[0] > 1_000_000) {
        throw new TooSlow();
      }
      return text.charAt(at);
    }

    public int length() {
      return text.length();
    }

    public CharSequence subSequence(int from, int to) {
      return text.subSequence(from, to);
    }
  }

  static int bytes(String text, int end) {
    return end < 0 ? -1 : text.substring(0, end).getBytes(StandardCharsets.UTF_8).length;
  }
}

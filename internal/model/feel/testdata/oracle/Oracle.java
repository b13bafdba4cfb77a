import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.camunda.feel.FeelEngineClock;
import org.camunda.feel.api.*;
import org.camunda.feel.impl.interpreter.BuiltinFunctions;
import org.camunda.feel.syntaxtree.*;
import org.camunda.feel.valuemapper.*;

/**
 * Answers each line of its input with Camunda's FEEL library. The arguments are the time and a
 * context of variables. A line is an expression, or an expression, "passes" and unary tests for its
 * value. The answer is a FEEL literal, "refused" or "failed". With no arguments, it lists the
 * library's functions.
 */
public class Oracle {
  public static void main(String[] args) {
    var out = new PrintStream(System.out, false, UTF_8);
    if (args.length == 0) {
      listFunctions(out);
    } else {
      var oracle = new Oracle(ZonedDateTime.parse(args[0]), args[1]);
      var lines = new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().toList();
      lines.parallelStream().map(oracle::answer).forEachOrdered(out::println);
    }
    out.flush();
  }

  static void listFunctions(PrintStream out) {
    new BuiltinFunctions(ZonedDateTime::now, ValueMapper.defaultValueMapper()).functions().foreach(named ->
        named._2().map(f -> out.printf("%s(%s)%n", named._1(), f.params().mkString(", "))));
  }

  final FeelEngineApi engine;
  final Map<String, Object> variables = new HashMap<>();

  Oracle(ZonedDateTime now, String scope) {
    FeelEngineClock clock = () -> now;
    engine = FeelEngineBuilder.create().withClock(clock).withCustomValueMapper(new Unconverted()).build();
    var context = (ValContext) engine.evaluateExpression(scope, variables).result();
    context.context().variableProvider().getVariables().foreach(v -> variables.put(v._1(), v._2()));
  }

  String answer(String line) {
    var parts = line.split("  passes  ", 2);
    try {
      var expression = engine.parseExpression(parts[0]);
      if (expression.isFailure()) return "refused";
      var result = engine.evaluate(expression.parsedExpression(), variables);
      if (parts.length == 2) {
        var tests = engine.parseUnaryTests(parts[1]);
        if (tests.isFailure()) return "refused";
        result = engine.evaluateWithInput(tests.parsedExpression(), result.result(), variables);
      }
      return result.isFailure() ? "failed" : literal(result.result());
    } catch (RuntimeException | StackOverflowError e) {
      return "failed";
    }
  }

  static String literal(Object value) {
    if (value instanceof ValString s) return quote(s.value());
    if (value instanceof ValNumber n) return n.value().bigDecimal().toString();
    if (value instanceof ValBoolean) return value.toString();
    if (value instanceof ValFunction) return "function() null";
    if (value instanceof ValRange r) return r.toString();
    if (value instanceof ValDayTimeDuration d) return "@" + quote(d.value().toString());
    if (value instanceof ValList list) {
      var items = new StringJoiner(", ", "[", "]");
      list.items().foreach(item -> items.add(literal(item)));
      return items.toString();
    }
    if (value instanceof ValContext c) {
      var entries = new StringJoiner(", ", "{", "}");
      c.context().variableProvider().getVariables().foreach(e -> entries.add(quote(e._1()) + ": " + literal(e._2())));
      return entries.toString();
    }
    if (value == null || value == ValNull$.MODULE$ || value instanceof ValError) return "null";
    return "@" + quote(value.toString());
  }

  static String quote(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n").replace("\r", "\\r") + '"';
  }

  /** Leaves results as the library's own values, which keep their FEEL types. */
  static class Unconverted extends JavaCustomValueMapper {
    public java.util.Optional<Val> toValue(Object x, java.util.function.Function<Object, Val> inner) {
      return java.util.Optional.empty();
    }

    public java.util.Optional<Object> unpackValue(Val value, java.util.function.Function<Val, Object> inner) {
      return java.util.Optional.of(value);
    }
  }
}

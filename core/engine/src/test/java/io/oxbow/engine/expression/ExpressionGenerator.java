package io.oxbow.engine.expression;

import java.util.Random;

/** Generates random CEL expressions of the supported subset, including some that fail. */
final class ExpressionGenerator {
  /** In these productions {@code #} and a letter stand for an expression of that type. */
  private static final String[] BOOLS = {
    "true",
    "false",
    "#b && #b",
    "#b || #b",
    "!#b",
    "#i < #i",
    "#i <= #i",
    "#i > #i",
    "#i >= #i",
    "#s < #s",
    "#b < #b",
    "#i == #i",
    "#s != #s",
    "#l == #l",
    "#m == #m",
    "#d == #d",
    "#d == null",
    "#i in #l",
    "#s in #m",
    "has(#m.a)",
    "#s.startsWith(#s)",
    "#s.endsWith(#s)",
    "#s.contains(#s)",
    "#l.all(x, #b)",
    "#l.exists(x, #b)",
    "#l.exists_one(x, #b)",
    "#m.exists(k, k == #s)",
    "#b ? #b : #b"
  };

  private static final String[] INTS = {
    "x",
    "x",
    "0",
    "1",
    "2",
    "-1",
    "112",
    "9223372036854775807",
    "-9223372036854775808",
    "#i + #i",
    "#i + #i + #i",
    "#i - #i",
    "#i * #i",
    "#i / #i",
    "#i % #i",
    "-#i",
    "size(#s)",
    "#l.size()",
    "size(#m)",
    "#l[#i]",
    "#m.a",
    "#m[#s]",
    "int(#s)",
    "#b ? #i : #i",
    "#d + #i"
  };
  private static final String[] STRINGS = {
    "''",
    "'a'",
    "'b'",
    "'ab'",
    "'-12'",
    "'é😀'",
    "'" + "ab".repeat(40) + "'",
    "#s + #s",
    "#s + #s + #s",
    "string(#i)",
    "string(#b)",
    "#b ? #s : #s",
    "#s + #d"
  };
  private static final String[] LISTS = {
    "[0, 1, 2]",
    "[x]",
    "[#i, #i]",
    "#l + #l",
    "#l.map(x, #i)",
    "#l.filter(x, #b)",
    "#l.map(x, #b, #i)"
  };
  private static final String[] MAPS = {
    "{'a': 1}", "{'b': x, 'a': 0}", "{'ab': #i, 'b': #i}", "{#s: #i, #s: #i, 'ab': 2}"
  };
  private static final String[] DYNAMICS = {
    "dyn(null)", "dyn(1)", "dyn(#i)", "dyn(#s)", "dyn(#b)", "dyn(#l)", "dyn(#m)"
  };

  private final Random random;

  ExpressionGenerator(long seed) {
    random = new Random(seed);
  }

  /** Returns an expression whose only free variable is the int {@code x}. */
  String generateExpression() {
    return generate("bbiislm".charAt(random.nextInt(7)), 1 + random.nextInt(4));
  }

  private String generate(char type, int depth) {
    String[] productions =
        switch (type) {
          case 'b' -> BOOLS;
          case 'i' -> INTS;
          case 's' -> STRINGS;
          case 'l' -> LISTS;
          case 'm' -> MAPS;
          default -> DYNAMICS;
        };
    String production;
    do {
      production = productions[random.nextInt(productions.length)];
    } while (depth == 0 && production.contains("#"));
    StringBuilder text = new StringBuilder("(");
    for (int index = 0; index < production.length(); index++) {
      char next = production.charAt(index);
      text.append(next == '#' ? generate(production.charAt(++index), depth - 1) : next);
    }
    return text.append(')').toString();
  }
}

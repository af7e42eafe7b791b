package io.tenure.cli.guard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Spoils good input a little, so that it gets past the first check and meets the later ones. */
record Mischief(Random random) {
  private static final Pattern WORD = Pattern.compile("[\\w.~/%-]+");
  private static final Pattern JSON_VALUE =
      Pattern.compile("\"[^\"]*\"(?!:)|\\b\\d+\\b|true|false|\\[[^\\[]*]");
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          -1L,
          9L,
          255L,
          65_537L,
          (1L << 31) - 1,
          1L << 31,
          (1L << 32) - 1,
          1L << 32,
          1L << 40,
          (1L << 41) - 1,
          1L << 41,
          1L << 53,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<String> TEXTS =
      List.of(
          "",
          " ",
          "use",
          "deu",
          "use/",
          "use/h2",
          "h1",
          "r1",
          "=",
          "rack=",
          "=r1",
          "freedisk=1",
          "inventory",
          "escrow",
          "p1",
          "~",
          "~1-1-1",
          "%s%n",
          "%",
          "\0",
          "\n",
          "\ud800",
          "é".repeat(128),
          "x".repeat(257),
          "x".repeat(4000),
          "..",
          "null",
          "[]",
          "{}",
          "[null]",
          "*a",
          "&a",
          "!!map",
          "1e999",
          "NaN",
          "-0",
          "0.5",
          "0s",
          "99999d",
          "9999999TiB",
          "101%",
          "(",
          ")",
          ",",
          "in",
          "not in ()",
          "prefer",
          "at most 0 per host",
          "at least 9 where freedisk > 100%",
          "exactly 1 where ip = 1",
          "shards < -1",
          "cluster",
          "take",
          "wait");

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  long number() {
    return pick(NUMBERS);
  }

  String text() {
    return random.nextInt(4) == 0 ? Long.toString(number()) : pick(TEXTS);
  }

  /** Changes one field, at any depth. A session and an epoch may also be a little off. */
  Message spoil(Message message) {
    List<FieldDescriptor> fields = new ArrayList<>(message.getDescriptorForType().getFields());
    fields.removeIf(field -> field.getContainingOneof() != null && !message.hasField(field));
    if (fields.isEmpty()) {
      return message;
    }
    FieldDescriptor field = pick(fields);
    Object old = message.getField(field);
    Object value =
        switch (field.getJavaType()) {
          case MESSAGE -> spoil((Message) old);
          case LONG ->
              Long.valueOf(
                  random.nextBoolean() ? number() : (Long) old ^ (1L << random.nextInt(64)));
          case INT -> Integer.valueOf((int) number());
          case BOOLEAN -> !(Boolean) old;
          case STRING -> text();
          case BYTE_STRING ->
              ByteString.copyFrom(
                  new byte
                      [random.nextInt(20) == 0
                          ? (4 << 20) + random.nextInt(2)
                          : random.nextInt(9000)]);
          case ENUM ->
              field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(5) - 1);
          case FLOAT, DOUBLE -> throw new AssertionError("client.proto has no such field");
        };
    return message.toBuilder().setField(field, value).build();
  }

  String spoilWord(String text) {
    return replaceOne(text, WORD, text());
  }

  String spoilJson(String json) {
    String quoted =
        '"'
            + text().replace("\0", "\\u0000").replace("\n", "\\n").replace("\ud800", "\\ud800")
            + '"';
    String value =
        pick(
            List.of(
                quoted,
                quoted,
                quoted,
                "" + number(),
                "" + number(),
                "true",
                "null",
                "[]",
                "[" + quoted + "]",
                "{}"));
    return replaceOne(json, JSON_VALUE, value);
  }

  /** Flips a bit, cuts the end off, or repeats a stretch. */
  byte[] spoilBytes(byte[] bytes) {
    if (bytes.length == 0) {
      return bytes;
    }
    int at = random.nextInt(bytes.length);
    byte[] spoilt = Arrays.copyOf(bytes, random.nextInt(4) == 0 ? at + 1 : bytes.length);
    if (random.nextBoolean()) {
      spoilt[at] ^= (byte) (1 << random.nextInt(8));
    } else {
      int from = random.nextInt(bytes.length);
      System.arraycopy(
          bytes, from, spoilt, at, Math.min(12, Math.min(bytes.length - from, spoilt.length - at)));
    }
    return spoilt;
  }

  private String replaceOne(String text, Pattern kind, String replacement) {
    List<MatchResult> found = kind.matcher(text).results().toList();
    if (found.isEmpty()) {
      return text;
    }
    MatchResult one = pick(found);
    return text.substring(0, one.start()) + replacement + text.substring(one.end());
  }
}

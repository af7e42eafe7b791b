package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ListValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import com.google.protobuf.Value;
import io.tenure.core.controller.StateMachine;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A state machine that keeps every command, and holds each against what any other host applied
 * there.
 */
final class Diary implements StateMachine<StringValue, UInt64Value, ListValue> {
  static final String RECOVERED = "(recovered)";
  static final String CAN_WAIT = "(can wait) ";

  final NavigableMap<Long, String> lines = new TreeMap<>();
  private final NavigableMap<Long, String> agreed;

  Diary(NavigableMap<Long, String> agreed) {
    this.agreed = agreed;
  }

  @Override
  public UInt64Value apply(long position, StringValue command) {
    write(position, command.getValue());
    return UInt64Value.of(position);
  }

  @Override
  public boolean canWait(StringValue command) {
    return command.getValue().startsWith(CAN_WAIT);
  }

  private void write(long position, String line) {
    assertThat(lines.ceilingKey(position)).as("positions rise").isNull();
    assertThat(agreed.computeIfAbsent(position, first -> line))
        .as("at " + position)
        .isEqualTo(line);
    lines.put(position, line);
  }

  @Override
  public ListValue snapshot() {
    var list = ListValue.newBuilder();
    lines.forEach((at, line) -> list.addValues(Value.newBuilder().setStringValue(at + " " + line)));
    return list.build();
  }

  @Override
  public void restore(ListValue snapshot) {
    int before = lines.size();
    lines.clear();
    for (Value value : snapshot.getValuesList()) {
      String[] parts = value.getStringValue().split(" ", 2);
      write(Long.parseLong(parts[0]), parts[1]);
    }
    assertThat(lines.size()).as("a host never goes back").isGreaterThanOrEqualTo(before);
  }

  @Override
  public void recovered(long position) {
    write(position, RECOVERED);
  }
}

package io.tenure.check;

import java.util.List;

/** A broken promise, with the calls that prove it. The last of them got the wrong answer. */
public record Violation(Promise promise, List<Call> evidence) {
  public String describe() {
    var text = new StringBuilder(promise.meaning());
    evidence.forEach(call -> text.append("\n  ").append(HistoryFormat.line(call)));
    return text.toString();
  }
}

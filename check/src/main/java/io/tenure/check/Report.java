package io.tenure.check;

import java.util.List;
import java.util.Map;

/**
 * The verdict on a history.
 *
 * @param broken for every promise, the number of objects that broke it
 * @param examples the first few violations
 */
public record Report(
    boolean passed, long calls, long objects, Map<Promise, Long> broken, List<Violation> examples) {

  public String describe() {
    var text = new StringBuilder();
    broken.forEach(
        (promise, count) ->
            text.append(
                "%-6s %-22s %s%s\n"
                    .formatted(
                        count == 0 ? "ok" : "BROKEN",
                        promise,
                        promise.meaning(),
                        count == 0 ? "" : " (objects: " + count + ")")));
    examples.forEach(
        example ->
            text.append('\n')
                .append(example.promise())
                .append(": ")
                .append(example.describe())
                .append('\n'));
    String verdict = passed ? "every promise held" : "promises were broken";
    return text + "\n%d calls on %d objects: %s".formatted(calls, objects, verdict);
  }
}

package io.tenure.core.config;

import io.tenure.core.wire.Configuration;
import java.util.List;

/**
 * A change that was accepted, or in a dry run would be.
 *
 * @param stranded what it puts out of reach, in words
 * @param lost what it gives up for good, in words
 * @param listsChanged how many handovers it begins
 */
public record ChangeOutcome(
    Configuration configuration, List<String> stranded, List<String> lost, int listsChanged) {
  public String summary() {
    return configuration.getHistoryList().getLast().getSummary();
  }
}

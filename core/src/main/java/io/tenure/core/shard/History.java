package io.tenure.core.shard;

import io.tenure.core.wire.TermSpan;
import java.util.ArrayList;
import java.util.List;

/**
 * Which term wrote which positions of a log. A term has one primary, which writes each position
 * once, so two logs that have a position from the same term agree up to it.
 *
 * @param spans oldest first; the last is open-ended
 */
record History(List<TermSpan> spans) {
  /**
   * Starts a term after the log's last entry. Terms that wrote nothing are left out, unless one may
   * have acknowledged more of its starting tail than this one can.
   */
  History begin(long term, long committed, long last, boolean shortHanded) {
    long inherited = shortHanded ? 0 : last - committed;
    var result = new ArrayList<>(spans);
    result.removeIf(
        span ->
            span.getFirst() > last
                && (span.getFirst() > last + 1 || span.getInherited() <= inherited));
    result.add(
        TermSpan.newBuilder()
            .setTerm(term)
            .setFirst(last + 1)
            .setShortHanded(shortHanded)
            .setInherited(inherited)
            .build());
    return new History(result);
  }

  /** Notes how far that term saved, unless a later one's primary has done so. */
  History end(long term, long savedThrough) {
    if (spans.isEmpty() || spans.getLast().getTerm() != term) {
      return this;
    }
    var result = new ArrayList<>(spans);
    result.add(result.removeLast().toBuilder().setSavedThrough(savedThrough).build());
    return new History(result);
  }

  /** How far the log of each member of that term goes, unless it was put back; 0 if unknown. */
  long savedThrough(long term) {
    return spans.stream()
        .filter(span -> span.getTerm() <= term && !span.getShortHanded())
        .mapToLong(TermSpan::getSavedThrough)
        .max()
        .orElse(0);
  }

  /** The terms after that one never opened, and so acknowledged as little as short-handed ones. */
  History unopenedAfter(long term) {
    return new History(
        spans.stream()
            .map(
                span ->
                    span.getTerm() > term
                        ? span.toBuilder().setShortHanded(true).clearInherited().build()
                        : span)
            .toList());
  }

  boolean has(long term) {
    return spans.stream().anyMatch(span -> span.getTerm() == term);
  }

  /** The positions at which a term after that one may have acknowledged a whole record. */
  Ranges savedAfter(long term) {
    Ranges saved = Ranges.NONE;
    for (int at = 0; at < spans.size(); at++) {
      TermSpan span = spans.get(at);
      if (span.getTerm() > term && at == 0) {
        // The terms before it are forgotten.
        saved = saved.plus(0, span.getFirst() - 1);
      }
      if (span.getTerm() > term && !span.getShortHanded()) {
        saved = saved.plus(span.getFirst() - 1 - span.getInherited(), last(at));
      }
    }
    return saved;
  }

  /** Forgets the terms that ended before a position. */
  History from(long position) {
    int keep = 0;
    while (keep + 1 < spans.size() && spans.get(keep + 1).getFirst() <= position) {
      keep++;
    }
    return new History(List.copyOf(spans.subList(keep, spans.size())));
  }

  /** The last position, up to a limit, known to be the same in both logs; 0 if there is none. */
  long agreement(History other, long limit) {
    for (int mine = spans.size() - 1; mine >= 0; mine--) {
      for (int theirs = other.spans.size() - 1; theirs >= 0; theirs--) {
        if (spans.get(mine).getTerm() == other.spans.get(theirs).getTerm()) {
          long shared = Math.min(limit, Math.min(last(mine), other.last(theirs)));
          if (shared >= spans.get(mine).getFirst()) {
            return shared;
          }
        }
      }
    }
    return 0;
  }

  private long last(int span) {
    return span + 1 < spans.size() ? spans.get(span + 1).getFirst() - 1 : Long.MAX_VALUE;
  }
}

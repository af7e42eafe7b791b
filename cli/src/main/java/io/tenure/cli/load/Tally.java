package io.tenure.cli.load;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.IntCountsHistogram;

/**
 * What one cluster's clients saw. Tallies add up exactly, across threads and processes.
 *
 * @param seconds by second of the Unix epoch in which the activation was due
 * @param incidents how often each refusal, loss and wrong answer happened
 * @param wrong the first few wrong answers
 */
record Tally(
    Map<Measure, Waits> waits,
    SortedMap<Long, Second> seconds,
    SortedMap<String, Long> incidents,
    List<String> wrong) {
  static final String WRONG = "wrong answer";
  private static final int WRONG_EXAMPLES = 10;

  /** Waits in microseconds, to within 1%. */
  record Waits(IntCountsHistogram micros) {
    Waits() {
      this(new IntCountsHistogram(2));
    }

    /** To within 7%. */
    static Waits coarse() {
      return new Waits(new IntCountsHistogram(1));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Waits decode(byte[] encoded) throws DataFormatException {
      var waits = new Waits();
      waits.micros.add(
          IntCountsHistogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
      return waits;
    }

    @JsonValue
    byte[] encode() {
      var buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
      return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
    }

    void record(long nanos) {
      micros.recordValue(Math.max(0, nanos / 1_000));
    }

    void add(Waits other) {
      micros.add(other.micros);
    }

    long count() {
      return micros.getTotalCount();
    }

    double percentileMs(double percentile) {
      return micros.getValueAtPercentile(percentile) / 1_000.0;
    }
  }

  /** The calls that were due in one second. A long run saves many, so they are kept small. */
  static final class Second {
    public Waits local = new Waits();
    public Waits withStandby = new Waits();

    @JsonAlias("free")
    public Waits otherFree = new Waits();

    public Waits contended = Waits.coarse();
    public Waits write = Waits.coarse();
    public Waits lag = Waits.coarse();
    public long granted;
    public long refused;

    /** Activations of objects in a cluster that was retired while dark. They are in no wait. */
    public long stranded;

    /** Grants that came in this second, whenever they were due. */
    public long served;

    /** Objects whose owners learned in this second that they had lost them. */
    public long lost;

    /** Format 1 had the local waits among the free ones too, and did not say when grants came. */
    void convertFromFormat1() {
      otherFree.micros().subtract(local.micros());
      served = granted;
    }

    List<Waits> free() {
      return List.of(local, withStandby, otherFree);
    }

    List<Waits> offered() {
      return List.of(local, withStandby, otherFree, contended);
    }

    void add(Second other) {
      local.add(other.local);
      withStandby.add(other.withStandby);
      contended.add(other.contended);
      stranded += other.stranded;
      otherFree.add(other.otherFree);
      write.add(other.write);
      lag.add(other.lag);
      served += other.served;
      lost += other.lost;
      granted += other.granted;
      refused += other.refused;
    }
  }

  static Tally empty() {
    return new Tally(
        new EnumMap<>(Measure.class), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
  }

  Waits of(Measure measure) {
    return waits.computeIfAbsent(measure, _ -> new Waits());
  }

  Second second(long epochSecond) {
    return seconds.computeIfAbsent(epochSecond, _ -> new Second());
  }

  void incident(String what) {
    incidents.merge(what, 1L, Long::sum);
  }

  void wrongAnswer(String what) {
    incident(WRONG);
    keepExample(what);
  }

  void add(Tally other) {
    other.waits.forEach((measure, theirs) -> of(measure).add(theirs));
    other.seconds.forEach((at, theirs) -> second(at).add(theirs));
    other.incidents.forEach((what, count) -> incidents.merge(what, count, Long::sum));
    other.wrong.forEach(this::keepExample);
  }

  private void keepExample(String what) {
    if (wrong.size() < WRONG_EXAMPLES) {
      wrong.add(what);
    }
  }
}

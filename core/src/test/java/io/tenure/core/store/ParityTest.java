package io.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ParityTest {
  private static final int SALT = 77;
  private static final int SECTOR = 512;
  private static final int FROM = 700;
  private static final int TO = 6_000;

  private final Random random = new Random(1);
  private final byte[] written = file();

  @Test
  void aSoundFileNeedsNothing() {
    assertThat(Parity.mend(ByteBuffer.wrap(written), SALT)).isEmpty();
  }

  @Test
  void anyFlippedBitIsMended() {
    for (int at = FROM; at < TO; at++) {
      byte[] found = written.clone();
      found[at] ^= (byte) (1 << at % 8);
      assertMended(found);
    }
  }

  @Test
  void aSectorsWorthOfGarbageOrZerosIsMendedWhereverItBegins() {
    for (int at = FROM; at < TO; at += 97) {
      byte[] found = written.clone();
      for (int i = at; i < Math.min(TO, at + SECTOR); i++) {
        found[i] = (byte) (at % 2 * random.nextInt());
      }
      assertMended(found);
    }
  }

  @Test
  void bitsInEightSectorsAreMended() {
    byte[] found = written.clone();
    for (int sector = 2; sector < 10; sector++) {
      found[sector * SECTOR + sector * 151 % SECTOR] ^= 4;
    }
    assertMended(found);
  }

  @Test
  void twoUnwrittenSectorsAreLeftAsTheyAre() {
    byte[] found = written.clone();
    Arrays.fill(found, 3 * SECTOR, 5 * SECTOR, (byte) 0);
    assertUntouched(found, SALT);
  }

  @Test
  void aTrailerOfTheFilesEarlierUseIsIgnored() {
    byte[] found = written.clone();
    found[FROM] ^= 1;
    assertUntouched(found, SALT + 1);
  }

  @Test
  void aDamagedTrailerChangesNothing() {
    for (int at = TO; at < written.length; at++) {
      byte[] found = written.clone();
      found[at] ^= (byte) (1 << at % 8);
      assertUntouched(found, SALT);
    }
  }

  private void assertMended(byte[] found) {
    Parity.mend(ByteBuffer.wrap(found), SALT);
    assertThat(found).isEqualTo(written);
  }

  private static void assertUntouched(byte[] found, int salt) {
    byte[] before = found.clone();
    assertThat(Parity.mend(ByteBuffer.wrap(found), salt)).isEmpty();
    assertThat(found).isEqualTo(before);
  }

  /** The write is added in two parts that share a sector, as queued batches are. */
  private byte[] file() {
    var parity = new Parity(FROM);
    var contents = new byte[TO];
    random.nextBytes(contents);
    parity.add(ByteBuffer.wrap(contents), FROM, 1_000);
    parity.add(ByteBuffer.wrap(contents), FROM + 1_000, TO - FROM - 1_000);
    var file = ByteBuffer.allocate(Parity.end(FROM, TO)).put(contents);
    parity.writeTo(file, 0, SALT);
    return file.array();
  }
}

package io.tenure.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.tenure.core.wire.Head;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class HeadsTest {
  private static final Head OWNED =
      Heads.granted(Heads.fresh(Head.getDefaultInstance()).build(), 7, 1, true).setList(2).build();

  @Test
  void eachOwnerHasAHigherEpochThroughAMoveAnInheritanceAndAGenerationsLastGrant() {
    Head last = Heads.released(OWNED).toBuilder().setGrant(Epochs.LAST_GRANT).build();
    for (Head free :
        List.of(
            last, Heads.arrived(Heads.departed(last, 2).build()), Heads.inherited(last).build())) {
      assertThat(Epochs.of(Heads.granted(free, 8, 1, false))).isGreaterThan(Epochs.of(last));
    }
  }

  @Test
  void aHeadThatBreaksAnInvariantHasAFlaw() {
    assertThat(Heads.flaw(OWNED, Heads.released(OWNED))).isNull();
    for (Head.Builder unsound :
        List.of(
            OWNED.toBuilder().setSession(8),
            OWNED.toBuilder().setKind(Head.Kind.DELETED).setSequence(1),
            OWNED.toBuilder().setMovedTo(2),
            OWNED.toBuilder().clearOwned().clearGeneration(),
            OWNED.toBuilder().setList(1),
            OWNED.toBuilder().setVersion(1))) {
      assertThat(Heads.flaw(OWNED, unsound.build())).isNotNull();
    }
  }

  @Test
  void aFlatHeadHasTheBytesOfTheMessage() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1_000; round++) {
      int shift = round % 64;
      var ownership =
          new Ownership(
              random.nextLong() >>> shift,
              random.nextInt(Epochs.LAST_GRANT) >>> shift,
              random.nextLong() >>> shift,
              random.nextLong() >>> shift,
              random.nextLong() >>> shift,
              random.nextBoolean(),
              random.nextBoolean());
      var flat =
          new FlatHead(
              ownership,
              random.nextInt(1 << 30) >>> shift,
              random.nextLong() >>> shift,
              ByteString.copyFrom(new byte[round % 300]),
              random.nextBoolean());
      Head head =
          ownership
              .applyTo(Head.newBuilder())
              .setKind(Head.Kind.HELD)
              .setList(flat.list())
              .setSequence(flat.sequence())
              .setStamp(flat.stamp())
              .setHinted(flat.hinted())
              .build();

      assertThat(flat.toByteString()).isEqualTo(head.toByteString());
      assertThat(FlatHead.parse(head.toByteString())).isEqualTo(flat);
    }
  }

  @Test
  void aHeadWithAnyOtherFieldIsNotFlatOrElseKeepsIt() {
    for (FieldDescriptor field : Head.getDescriptor().getFields()) {
      Object value =
          switch (field.getJavaType()) {
            case INT -> (Object) 3;
            case LONG -> (Object) 3L;
            case BOOLEAN -> true;
            case ENUM -> field.getEnumType().findValueByNumber(2);
            case MESSAGE -> OWNED;
            default -> ByteString.copyFromUtf8("x");
          };
      ByteString bytes =
          OWNED.toBuilder()
              .setField(field, field.isRepeated() ? List.of(value) : value)
              .build()
              .toByteString();
      FlatHead flat = FlatHead.parse(bytes);

      assertThat(flat == null ? bytes : flat.toByteString()).as(field.getName()).isEqualTo(bytes);
    }
  }
}

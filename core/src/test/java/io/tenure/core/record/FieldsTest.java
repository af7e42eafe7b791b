package io.tenure.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tenure.core.record.Fields.Role;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each field is tried alone, so a new one is covered without a word about it here. */
class FieldsTest {
  private static final Wrapped PLAIN = Wrapped.bare(ByteString.copyFromUtf8("sword"));

  @Test
  void everyFieldOfARecordHasARole() {
    assertThat(List.of(Head.getDescriptor(), Stamp.getDescriptor(), Envelope.getDescriptor()))
        .flatMap(type -> type.getFields())
        .map(Fields::roleOf)
        .containsOnly(Role.values());
  }

  @Test
  void aNamesNextObjectTakesItsFieldsAndNoOthers() {
    Head blank = Head.getDefaultInstance();
    for (FieldDescriptor field : Head.getDescriptor().getFields()) {
      Head next = Heads.imported((Head) with(blank, field), 0).clearGeneration().build();

      assertThat(next.equals(Heads.imported(blank, 0).clearGeneration().build()))
          .as(field.getName())
          .isEqualTo(Fields.roleOf(field) != Role.NAME);
    }
  }

  @Test
  void aRestoreTakesOnlyTheNamesPartOfAPointersStamp() {
    for (FieldDescriptor field : Stamp.getDescriptor().getFields()) {
      ByteString stamp = with(Stamp.getDefaultInstance(), field).toByteString();
      Head pointer = Heads.bare(Head.Kind.MOVED, 2).setStamp(stamp).build();

      assertThat(Heads.withNameOf(Head.getDefaultInstance(), pointer).getStamp())
          .as(field.getName())
          .isEqualTo(Fields.roleOf(field) == Role.NAME ? stamp : ByteString.EMPTY);
    }
  }

  @Test
  void theLargerMarkOfErasureStays() {
    assertThat(
            List.of(Heads.withNameOf(marked(7), marked(5)), Heads.withNameOf(marked(5), marked(7))))
        .containsOnly(marked(7));
  }

  @Test
  void exportsAndComparisonsGoByTheRolesOfAnEnvelopesFields() {
    for (FieldDescriptor field : Envelope.getDescriptor().getFields()) {
      var body = new Wrapped((Envelope) with(Envelope.getDefaultInstance(), field), PLAIN.state());
      Role role = Fields.roleOf(field);

      assertThat(
              List.of(
                  body.exported(Head.getDefaultInstance()).isEmpty(),
                  body.saved().equals(PLAIN),
                  body.savedWithLetters().equals(PLAIN)))
          .as(field.getName())
          .containsExactly(
              role == Role.PASSING,
              role != Role.OBJECT,
              role != Role.OBJECT && role != Role.LETTERS);
    }
  }

  private static Head marked(long erasedMs) {
    Stamp stamp = Stamp.newBuilder().setErasedMs(erasedMs).build();
    return Heads.bare(Head.Kind.DELETED, 1).setStamp(stamp.toByteString()).build();
  }

  private static Message with(Message blank, FieldDescriptor field) {
    Message.Builder builder = blank.toBuilder();
    Object value =
        switch (field.getJavaType()) {
          case INT -> 1;
          case LONG -> 1L;
          case BOOLEAN -> true;
          case STRING -> "x";
          case BYTE_STRING -> ByteString.copyFromUtf8("x");
          case ENUM -> field.getEnumType().getValues().getLast();
          case MESSAGE -> builder.newBuilderForField(field).build();
          case FLOAT, DOUBLE -> throw new AssertionError("give " + field + " a value here");
        };
    return (field.isRepeated()
            ? builder.addRepeatedField(field, value)
            : builder.setField(field, value))
        .build();
  }
}

package io.tenure.sim.world;

import com.google.protobuf.ByteString;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures what a simulated process has in its heap: all that its roots lead to, short of the
 * simulator, which stands for the disk, the network and the other machines. Arrays count exactly,
 * and other objects roughly. The JDK's own classes are closed, so only their contents are followed.
 */
final class Reachable {
  private static final int OBJECT_BYTES = 16;
  private static final int FIELD_BYTES = 4;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          var fields = new ArrayList<Field>();
          for (Class<?> at = type; at != null; at = at.getSuperclass()) {
            for (Field field : at.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final ArrayDeque<Object> unvisited = new ArrayDeque<>();

  private Reachable() {}

  static long bytes(List<?> roots) {
    var walk = new Reachable();
    roots.forEach(walk::meet);
    long bytes = 0;
    while (!walk.unvisited.isEmpty()) {
      bytes += OBJECT_BYTES + walk.visit(walk.unvisited.removeLast());
    }
    return bytes;
  }

  private void meet(@Nullable Object object) {
    if (object != null && !isOutside(object.getClass()) && seen.add(object)) {
      unvisited.add(object);
    }
  }

  private static boolean isOutside(Class<?> type) {
    return type.getName().startsWith(World.class.getPackageName())
        || type.getName().startsWith("io.tenure.sim.group");
  }

  private long visit(Object object) {
    return switch (object) {
      case ByteString bytes -> bytes.size();
      case ByteBuffer buffer -> buffer.capacity();
      case String text -> text.length();
      case byte[] bytes -> bytes.length;
      case long[] longs -> (long) Long.BYTES * longs.length;
      case Object[] array -> meetAll(Arrays.asList(array));
      case Object array when array.getClass().isArray() ->
          (long) FIELD_BYTES * Array.getLength(array);
      case Optional<?> optional -> meetAll(optional.stream().toList());
      case Collection<?> closed when isClosed(closed) -> meetAll(closed);
      case Map<?, ?> closed when isClosed(closed) ->
          meetAll(closed.keySet()) + meetAll(closed.values());
      default -> meetFields(object);
    };
  }

  private static boolean isClosed(Object object) {
    return object.getClass().getModule().isNamed();
  }

  private long meetAll(Collection<?> elements) {
    elements.forEach(this::meet);
    return (long) FIELD_BYTES * elements.size();
  }

  private long meetFields(Object object) {
    List<Field> fields = FIELDS.get(object.getClass());
    for (Field field : fields) {
      if (!field.getType().isPrimitive()) {
        try {
          meet(field.get(object));
        } catch (IllegalAccessException e) {
          throw new IllegalStateException(field + " was made accessible", e);
        }
      }
    }
    return (long) FIELD_BYTES * fields.size();
  }
}

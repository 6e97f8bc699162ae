package dev.skald.model.catalog;

import dev.skald.api.Attempt;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Says whether an action's code calls {@link Attempt#blocking}, by the methods that its class file
 * names. It follows the attempt into the classes that it is passed to and their supertypes, but not
 * to their subtypes. This is only an early notice: what it misses is stopped at the repeat.
 */
final class BlockingEffects {
  private static final String ATTEMPT = nameOf(Attempt.class);
  private static final String API = ATTEMPT.substring(0, ATTEMPT.lastIndexOf('/') + 1);

  private record MethodRef(String owner, String name, String descriptor) {}

  private record ClassFile(List<String> supertypes, List<MethodRef> called) {}

  private BlockingEffects() {}

  static boolean areMadeBy(Class<?> action) {
    Queue<String> open = new ArrayDeque<>(List.of(nameOf(action)));
    Set<String> seen = new HashSet<>();
    for (String type; (type = open.poll()) != null; ) {
      if (type.startsWith(API) || type.startsWith("java/") || !seen.add(type)) {
        continue;
      }
      ClassFile file = read(type, action);
      open.addAll(file.supertypes);
      for (MethodRef method : file.called) {
        if (method.owner.equals(ATTEMPT) && method.name.startsWith("blocking")) {
          return true;
        } else if (method.descriptor.contains("L" + ATTEMPT + ";")) {
          open.add(method.owner);
        }
      }
    }
    return false;
  }

  private static String nameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  private static ClassFile read(String type, Class<?> beside) {
    try (InputStream file = beside.getResourceAsStream("/" + type + ".class")) {
      return file == null
          ? new ClassFile(List.of(), List.of())
          : parse(new DataInputStream(new BufferedInputStream(file)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a class file's head, as sections 4.1 and 4.4 of the JVM's specification describe it. */
  private static ClassFile parse(DataInputStream in) throws IOException {
    in.skipNBytes(8);
    int count = in.readUnsignedShort();
    String[] texts = new String[count];
    int[] first = new int[count];
    int[] second = new int[count];
    List<Integer> methods = new ArrayList<>();
    for (int i = 1; i < count; i++) {
      int tag = in.readUnsignedByte();
      switch (tag) {
        case 1 -> texts[i] = in.readUTF();
        case 5, 6 -> { // A long or a double takes two places.
          in.skipNBytes(8);
          i++;
        }
        case 7, 8, 16, 19, 20 -> first[i] = in.readUnsignedShort();
        case 15 -> in.skipNBytes(3);
        default -> {
          first[i] = in.readUnsignedShort();
          second[i] = in.readUnsignedShort();
          if (tag == 10 || tag == 11) {
            methods.add(i);
          }
        }
      }
    }
    in.skipNBytes(4); // Its flags and its own name.
    List<String> supertypes = new ArrayList<>(List.of(texts[first[in.readUnsignedShort()]]));
    for (int left = in.readUnsignedShort(); left > 0; left--) {
      supertypes.add(texts[first[in.readUnsignedShort()]]);
    }
    List<MethodRef> called =
        methods.stream()
            .map(
                i ->
                    new MethodRef(
                        texts[first[first[i]]], texts[first[second[i]]], texts[second[second[i]]]))
            .toList();
    return new ClassFile(supertypes, called);
  }
}

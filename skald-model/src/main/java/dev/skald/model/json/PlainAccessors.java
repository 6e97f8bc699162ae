package dev.skald.model.json;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the accessors of a record that only return their fields. Reflection can't tell those from
 * one that masks its field, so this reads the class file, as chapter 4 of the JVM's specification
 * lays it out.
 */
final class PlainAccessors {
  private static final byte ALOAD_0 = 0x2a;
  private static final byte GETFIELD = (byte) 0xb4;

  private static final ClassValue<Set<String>> NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
          String file = "/" + record.getName().replace('.', '/') + ".class";
          try (InputStream in = record.getResourceAsStream(file)) {
            return in == null ? Set.of() : new PlainAccessors(in.readAllBytes()).find();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  private final DataInputStream in;

  /** By a constant's index: its text, and the last other constant to which it refers. */
  private final String[] texts;

  private final int[] references;

  private PlainAccessors(byte[] classFile) throws IOException {
    in = new DataInputStream(new ByteArrayInputStream(classFile));
    in.skipNBytes(8); // The magic number and the version.
    texts = new String[in.readUnsignedShort()];
    references = new int[texts.length];
    for (int i = 1; i < texts.length; i++) {
      switch (in.readUnsignedByte()) {
        case 1 -> texts[i] = in.readUTF();
        case 9 -> references[i] = in.readInt() & 0xffff; // A field's name and type.
        case 12 -> references[i] = in.readInt() >>> 16; // The name in those.
        case 7, 8, 16, 19, 20 -> in.skipNBytes(2);
        case 15 -> in.skipNBytes(3);
        case 5, 6 -> {
          in.skipNBytes(8);
          i++; // A long or a double takes two places.
        }
        default -> in.skipNBytes(4);
      }
    }
  }

  /** False too if the record's class file can't be had. */
  static boolean returnsField(Class<?> record, String component) {
    return NAMES.get(record).contains(component);
  }

  private Set<String> find() throws IOException {
    in.skipNBytes(6); // The class's flags, name and superclass.
    in.skipNBytes(2L * in.readUnsignedShort()); // Its interfaces.
    readMembers(); // Its fields.
    return readMembers();
  }

  private Set<String> readMembers() throws IOException {
    Set<String> plain = new HashSet<>();
    for (int members = in.readUnsignedShort(); members > 0; members--) {
      in.skipNBytes(2);
      String name = texts[in.readUnsignedShort()];
      String descriptor = texts[in.readUnsignedShort()];
      for (int attributes = in.readUnsignedShort(); attributes > 0; attributes--) {
        boolean isCode = texts[in.readUnsignedShort()].equals("Code");
        ByteBuffer content = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        if (isCode && descriptor.startsWith("()") && onlyLoads(name, content)) {
          plain.add(name);
        }
      }
    }
    return plain;
  }

  /** The last of its five bytes can only be a return. */
  private boolean onlyLoads(String field, ByteBuffer code) {
    return code.getInt(4) == 5
        && code.get(8) == ALOAD_0
        && code.get(9) == GETFIELD
        && texts[references[references[code.getChar(10)]]].equals(field);
  }
}

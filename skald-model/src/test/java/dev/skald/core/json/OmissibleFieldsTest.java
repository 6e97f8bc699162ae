package dev.skald.core.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class OmissibleFieldsTest {
  static final class Extra {}

  static final class Library {
    Extra extra() {
      return new Extra();
    }
  }

  /** Has its own {@link Library}, and lacks what that refers to. */
  private static final class Lacking extends ClassLoader {
    Lacking() {
      super(ClassLoader.getPlatformClassLoader());
    }

    Class<?> copyOf(Class<?> type) throws IOException {
      try (InputStream file =
          type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
        byte[] code = file.readAllBytes();
        return defineClass(type.getName(), code, 0, code.length);
      }
    }
  }

  @Test
  void aLibrarysClassMayLackAnOptionalDependency() throws IOException {
    Class<?> library = new Lacking().copyOf(Library.class);

    assertThat(OmissibleFields.of(Mappers.STORE.constructType(library))).isEmpty();
  }
}

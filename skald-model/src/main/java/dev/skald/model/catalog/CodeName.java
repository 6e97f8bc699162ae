package dev.skald.model.catalog;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * A piece of the application's code, whichever key it runs for.
 *
 * @param type an object's type, a saga's or a service's
 * @param name a handler or an action, or empty for the rest of the type's code, such as its plan
 */
public record CodeName(String type, String name) {
  public static CodeName read(Input in) {
    return new CodeName(in.string(), in.string());
  }

  public Output writeTo(Output out) {
    return out.string(type).string(name);
  }

  @Override
  public String toString() {
    return name.isEmpty() ? type : type + "/" + name;
  }
}

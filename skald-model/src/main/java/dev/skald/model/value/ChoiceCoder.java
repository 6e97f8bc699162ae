package dev.skald.model.value;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores a member of a sealed interface as an object whose first field is its tag. A record's own
 * fields follow. Any other member is the field {@code "@value"}.
 */
final class ChoiceCoder extends Coder {
  static final byte[] TAG = ValueWriter.quoted("", Names.TAG, ":");
  private static final byte[] VALUE = ValueWriter.quoted(",", "@value", ":");

  @SuppressWarnings("ArrayRecordComponent") // Members are never compared.
  private record Member(Class<?> type, byte[] tag, Coder coder) {}

  private final Map<Class<?>, Member> byClass = new LinkedHashMap<>();
  private final Map<String, Member> byTag = new HashMap<>();

  void add(String tag, Class<?> type, Coder coder) {
    Member member = new Member(type, ValueWriter.quoted("", tag, ""), coder);
    byClass.put(type, member);
    byTag.put(tag, member);
  }

  private Member memberOf(Object value) {
    Member exact = byClass.get(value.getClass());
    return exact != null
        ? exact
        : byClass.values().stream()
            .filter(member -> member.type.isInstance(value))
            .findFirst()
            .orElseThrow(
                () ->
                    new Fault(
                        "can't be stored: its type does not list " + value.getClass().getName()));
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    Member member = memberOf(value);
    out.open('{');
    out.raw(TAG);
    out.raw(member.tag);
    if (member.coder instanceof RecordCoder record) {
      record.writeFields(out, value, true, "");
    } else {
      out.raw(VALUE);
      member.coder.writePresent(out, value);
    }
    out.close('}');
  }

  @Override
  Object readPresent(ValueReader in) {
    in.expect('{');
    if (!in.take(TAG)) {
      throw new Fault("was stored without a tag");
    }
    String tag = in.string();
    Member member = byTag.get(tag);
    if (member == null) {
      throw new Fault("has the tag " + tag + ", which this build lacks");
    } else if (member.coder instanceof RecordCoder record) {
      return record.readFields(in, true);
    }
    in.expect(VALUE);
    Object value = member.coder.read(in);
    in.expect('}');
    if (value == null) {
      throw new Fault("is malformed");
    }
    return value;
  }

  @Override
  @Nullable Fault changeInside(Object value, Object back) {
    Member member = memberOf(value);
    return member.type.isInstance(back) ? member.coder.changeInside(value, back) : null;
  }

  @Override
  boolean samePresent(Object a, Object b) {
    Member member = memberOf(a);
    return member.type.isInstance(b) && member.coder.samePresent(a, b);
  }
}

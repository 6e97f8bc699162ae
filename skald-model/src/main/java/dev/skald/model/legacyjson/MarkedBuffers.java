package dev.skald.model.legacyjson;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.FormatSchema;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.InjectableValues;
import tools.jackson.databind.cfg.DeserializationContexts;
import tools.jackson.databind.deser.DeserializationContextExt;
import tools.jackson.databind.deser.DeserializerCache;
import tools.jackson.databind.deser.DeserializerFactory;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Keeps numbers' {@link ClassMarks} in what Jackson sets aside to read later, such as the fields
 * before a type's tag.
 */
final class MarkedBuffers extends DeserializationContexts.DefaultImpl {
  private static final long serialVersionUID = 1;

  MarkedBuffers() {}

  private MarkedBuffers(
      TokenStreamFactory streams, DeserializerFactory readers, DeserializerCache cache) {
    super(streams, readers, cache);
  }

  @Override
  public DeserializationContexts forMapper(
      Object mapper,
      TokenStreamFactory streams,
      DeserializerFactory readers,
      DeserializerCache cache) {
    return new MarkedBuffers(streams, readers, cache);
  }

  @Override
  @SuppressWarnings("unchecked") // Jackson's own readTree narrows a generic type.
  public DeserializationContextExt createContext(
      DeserializationConfig config,
      @Nullable FormatSchema schema,
      @Nullable InjectableValues injectables) {
    return new DeserializationContextExt(
        _streamFactory, _deserializerFactory, _cache, config, schema, injectables) {
      @Override
      public TokenBuffer bufferForInputBuffering(JsonParser parser) {
        return getAttribute(ClassMarks.class) instanceof ClassMarks marks
            ? new Buffer(parser, this, marks)
            : super.bufferForInputBuffering(parser);
      }
    };
  }

  private static final class Buffer extends TokenBuffer {
    private final ClassMarks marks;

    Buffer(JsonParser parser, DeserializationContext context, ClassMarks marks) {
      super(parser, context);
      this.marks = marks;
    }

    @Override
    public void copyCurrentEvent(JsonParser parser) {
      JsonToken token = parser.currentToken();
      String marked = token.isNumeric() ? marks.textToBuffer(parser) : null;
      if (marked == null) {
        super.copyCurrentEvent(parser);
      } else {
        _appendValue(token, marked);
      }
    }

    @Override
    public void copyCurrentStructure(JsonParser parser) {
      if (parser.hasToken(JsonToken.PROPERTY_NAME)) {
        copyCurrentEvent(parser);
        parser.nextToken();
      }
      if (parser.hasCurrentToken() && parser.currentToken().isNumeric()) {
        copyCurrentEvent(parser);
      } else {
        super.copyCurrentStructure(parser);
      }
    }

    @Override
    protected void _copyBufferContents(JsonParser parser) {
      for (int depth = 1; depth > 0 && parser.nextToken() != null; ) {
        copyCurrentEvent(parser);
        JsonToken token = parser.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      }
    }
  }
}

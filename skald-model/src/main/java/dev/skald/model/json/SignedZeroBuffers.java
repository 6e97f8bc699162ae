package dev.skald.model.json;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.FormatSchema;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.InjectableValues;
import tools.jackson.databind.cfg.DeserializationContexts;
import tools.jackson.databind.deser.DeserializationContextExt;
import tools.jackson.databind.deser.DeserializerCache;
import tools.jackson.databind.deser.DeserializerFactory;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Keeps the text of {@code -0} in what Jackson sets aside to read later, such as the fields before
 * a type's tag. Its own buffers would hold the whole number 0.
 */
final class SignedZeroBuffers extends DeserializationContexts.DefaultImpl {
  private static final long serialVersionUID = 1;
  private static final String NEGATIVE_ZERO = "-0";

  SignedZeroBuffers() {}

  private SignedZeroBuffers(
      TokenStreamFactory streams, DeserializerFactory readers, DeserializerCache cache) {
    super(streams, readers, cache);
  }

  @Override
  public DeserializationContexts forMapper(
      Object mapper,
      TokenStreamFactory streams,
      DeserializerFactory readers,
      DeserializerCache cache) {
    return new SignedZeroBuffers(streams, readers, cache);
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
      public TokenBuffer bufferForInputBuffering(JsonParser source) {
        return new TokenBuffer(source, this) {
          @Override
          public JsonGenerator writeNumber(int number) {
            if (number != 0 || !NEGATIVE_ZERO.equals(source.getString())) {
              return super.writeNumber(number);
            }
            _appendValue(JsonToken.VALUE_NUMBER_INT, NEGATIVE_ZERO);
            return this;
          }
        };
      }
    };
  }
}

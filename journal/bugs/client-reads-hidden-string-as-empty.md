# The Java client read a hidden string as empty

**Found** while writing `JacksonTypesTest`. A string that `@JsonIgnoreProperties` or `@JsonIncludeProperties` on the enclosing component leaves out was `""`, where 0.2.0 gave null.

**Cause.** A record's instantiator does not know which property holds it, so the field passed for an added one.

**Fix.** `HiddenFields` tells it. Other properties pay nothing.

**Test.** The `HidingText` row of `JacksonTypesTest`.

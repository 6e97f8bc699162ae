# The Java client read a hidden number as zero

**Found by** an independent tester, beside `java-client-zeroes-read-only-field`.

**Cause.** A field that annotations hide is absent from answers, and Jackson gives an absent primitive its zero.

**Fix.** `AbsentFields` refuses an answer that lacks a record's primitive, unless `@JsonInclude`, `@Added` or `@JsonIgnore` says what it is. The error says to box it.

**Rejected.** Refusing hidden references too. Null claims no value, and a node refuses it if it is sent back in a required field. No state with a hidden password could have been read.
We also tried to refuse only those that are neither `@Nullable` nor an `Optional`. That failed eight cases of types that are read today, and kept the null in just those fields where it can be taken for a value.

**Cost.** A program with such a primitive must box it, for the Java client and for `Sim`.

**Tests.** `HiddenFieldsTest.aClientMakesUpNoValueForOne` and `JacksonTypesTest.aNumberThatItsHolderHidesIsNotReadAsZero`.

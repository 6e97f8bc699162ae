# Refusing types by their declarations

## The problem

Storage allowed a component with `@JsonIgnore` if it seemed to come back. It ran the constructor three times and walked the objects by reflection to find out.
The Java client changed each character of a map's key to see whether its text was a mask. Both searches had open bugs: data in a `transient` field was lost,
and a key that was cut short passed for the whole. The client also gave null for a hidden reference, and a record of nulls for a null unwrapped record.
And since the storage test looked at values, it could first fail in an undo.

## The rule

A stored record has no ignored component, or the node does not start. `ReadableTypes` refuses an answer's type that has a hidden field, an unwrapped one, or a key
whose own text the node does not check. The client and the test kit ask it before they send, and offer the JSON.

## Decisions

- **A command's result is refused too,** even if it only goes to clients. Start-up can't tell whether a saga sends that command, and a running saga may hold its result.
  A query's result may keep the annotation.
- **Not every key with its own text is refused.** The node already checks that the text of a record with a parser reads back as that key, so refusing those would break sound programs for nothing.
  It does not check a record of one string, whose text may be a mask on purpose.
- **Two checks of values remain,** and both only throw. Reflection can't tell a `final toString()` from the compiler's, or say what an application's own serializer leaves out.
- **Other annotations stay.** Values from 0.3.0 and earlier are read through them. An ignored component was never in those values, so removing it strands nothing:
  `OldValuesTest` and `odd-values-from-earlier-release` read what the releases wrote with the component, into a record without it.
- **Two kinds of stored type are still checked at first use.** Closing that would refuse every exposed command that returns an ordinary class, and every `Keyed` that is not a constant. Their work waits and loses nothing.

## A zero's sign

Jackson sets aside the fields before a type's tag, and held `-0` there as the whole number 0. Reading that token as `-0.0` everywhere would have made an `Object` hold a decimal,
and every reader of whole numbers accept a fraction. `SignedZeroBuffers` keeps the token's text instead, so the tag's place changes nothing.
Its first version gave an `Object` a `BigInteger`, which the test with nested tags caught.

## Size

`IgnoredComponent`, `Traces`, `NestedUnwrapped`, `HeldRecordReader` and the search for masks are gone. The change deleted 687 lines of the runtime, and added 499 with `ReadableTypes`, `SignedZeroBuffers` and the methods that give JSON.

## Tests and checks that it inverts

| before | now |
| --- | --- |
| `ValueCodecTest`: seven tests of ignored components (one open bug) | `anIgnoredComponentIsRefusedByItsDeclaration`, and `HiddenFieldsTest` for the start |
| `HiddenFieldsTest`: masks, hidden references and null unwrapped records (three open bugs) | `ReadableTypesTest`. `HiddenFieldsTest` and `CallsTest` show that nothing is sent. |
| `JacksonTypesTest`, `WholeValuesTest`: hidden and unwrapped values are read | `ReadableTypesTest` refuses each way of hiding. Sending unwrapped records is tested as before. |
| `JacksonTypesTest`: a field that an own serializer omits is null | Only if it is `@Nullable`. Otherwise the client throws. |
| `WholeValuesTest`: `-0` before a tag (open bug) | It keeps its sign, under two late tags too. |
| `derived-component-blocks-undo` | From 0.5.0: the upgrade is refused, and the mended program undoes the sale. |
| `java-client-drops-shown-field`, `java-client-zeroes-nested-field`, `absent-unwrapped-record-is-misread` | The same verdicts. They catch the new exception. |

## An independent tester's verdict

The replacements are as strict: a value that was misread is now refused before anything is sent. One way of hiding was missed. With `@JsonSerialize(as = ...)` or `contentAs`, the client took a hidden `Optional`
for an empty one, and such a type is now refused too. What an application's own serializer writes is still read as the value, since a mask can't be told from a format.

The rest of the support for unwrapped records and composite keys is in use: clients send both, and answers show both.

# The OpenAPI description lacked a method's property

**Found by** us. Answers had the field, but generated clients dropped it.

**Cause.** Only a record's components were described.

**Fix.** The properties that Jackson derives from methods are described as `readOnly`. They are never required: a node passes over them in a request, and a kept result may be older than they are.

**Cost.** None.

**Test.** `DerivedPropertyTest`.

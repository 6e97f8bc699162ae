# A failed rewind let the Kafka sink skip lost records

**Harm.** Records that `assume-lost` lost were never applied again, and later ones overtook them.

**Trigger.** The sink has stopped after a change of history. The operator's `PATCH /connectors/NAME/offsets` fails, here for a misspelt topic, and the connector is resumed.

**Cause.** The connector lifted its guard in `alterOffsets`, which Connect calls before it alters the offsets. A task now lifts it, for each partition that it sees at its new offset.

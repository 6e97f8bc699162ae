# A rewind after a restore applies a dead letter

**Found by** an independent tester (a model), with a real broker and Connect worker.

**Harm.** A fee is taken twice. It was refused for lack of money, became a dead letter, and was sent again by hand. After a restore and an exact rewind, the dead letter is applied too: the wallet had 70, and then 40, in 3 runs of 3.

**Cause** (read). Only the refusal that Skald stores makes a dead letter final, and the restore loses it. The sink never reads the topic of dead letters.

**Siblings** (read). `assume-lost` does the same, and so does a record that only a later build accepts.

**Open.** A fix must learn the dead letters from Kafka, which is the only place that still has them. The check is `checks/finds/rewind-applies-dead-letters`.

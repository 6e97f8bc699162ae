# Retiring a plan took its sagas out of an index

**Found** by an independent tester, on real nodes. An unchanged index went from 20 checkouts to 10.

**Cause.** The index's id counted the migrations of the present plans' inputs, so it changed. A new index silently left out each ended saga whose plan or input had gone.

**Fix.** The id is the definition alone, so the entries stay. A new index files a saga with no plan by the stored JSON of its input, and needs no input to file one by its status.
If it needs a field that can't be had, it gives 409 and lists the saga, until that has expired. A missing field is not taken for absent, since the retired class may have named it otherwise.

A saga that ends meanwhile, and does not match, leaves a mark. Without that, slow sagas would have held the index up for ever, each in its turn.

**Cost.** A new index on the inputs of long sagas may not answer for up to one retention. A flag in the answer was rejected, as no existing client would read it.

**Test.** `IndexTest.theSagasOfARetiredPlanStayInAnIndexAndEnterANewOne` and `anIndexThatNeedsALostInputSaysSoAndHoldsUpNoOther`.

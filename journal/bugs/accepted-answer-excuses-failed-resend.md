# A saga completed unpaid after a 401 and a 503

**Found by** an independent tester, as a lead from reading the code. An action's reader accepted a 401, so that the action could renew its token and send the charge again. The action ignored the resend's 503, and its saga completed with nothing charged.

**Cause.** A request counted as a success once a reader had accepted any of its answers.

**Fix.** An accepted error allows a result only until the action sends that request again. It still counts against a refusal, since it may have meant "already done".

**Test.** `CallOutcomesTest.anAnswerThatWasAcceptedDoesNotExcuseTheFailureOfItsResend`.

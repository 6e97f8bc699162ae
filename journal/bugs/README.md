# Bugs

Each bug since 0.2.0 has a file of its own, named for it: who found it, how it showed, its cause, the fix and the test. A few were made by an earlier fix, and
an entry says so if its bug is still open. The independent testers are models. [`reports`](reports) has a hundred of their reports as they were written,
before any fix. Each is named for its check in `checks/finds`.

## Storage

- [A data folder lost under a running node reset its objects](disk-lost-while-running-resets-objects.md)
- [One flipped bit in a manifest rolled a leader's store back](manifest-damage-rolls-store-back.md)
- [With `lock` deleted, a second start lost the first node's writes](deleted-lock-loses-writes.md)
- [A log that had lost its end was accepted](truncated-log-accepted.md)
- [A store that lacked a table passed the start](missing-table-passes-start.md)
- [One failed sync ruined a store with many tables](failed-sync-destroys-store.md)
- [A shortage of descriptors passed for damage](file-shortage-discards-stores.md)
- [An empty store could be taken for a snapshot](staged-empty-store-taken-for-snapshot.md)
- [A nearly full disk deadlocked a store for good](full-disk-deadlocks-node.md)
- [One waiting shard kept a node's whole log](waiting-shard-pins-log.md)
- [An application that read its own data folder freed the folder's locks](own-copy-frees-locks.md)
- [A store that could not be written kept its node's whole log](stuck-store-pins-log.md)
- [A leader that had lost its disk went back to format 2](leader-falls-back-to-format-2.md)
- [A one-node cluster that lost its map never served the upper halves of split shards](lone-node-loses-split-shards.md)
- [Renaming a running cluster's folder, and renaming it back, erased every replica](renamed-folder-erases-every-replica.md)
- [A folder that was renamed while its nodes started had every log cleared](rename-during-start-clears-logs.md)
- [A replica fetched snapshots without end if the log turned over during each](writes-outrun-snapshots.md)
- [A one-node cluster that crashed during a split stopped serving the lower half](lone-node-split-never-ends.md)
- [Stores or logs that were missing on every node lost confirmed writes](missing-stores-clear-logs.md)
- [An arriving snapshot made a renamed data folder again](snapshot-recreates-data-folder.md)
- [The log lost relocated entries without noticing](relocated-entries-lost-unnoticed.md)
- [One page of the feed cost its leader the shard](page-holds-its-loop.md)
- [One damaged store kept its node's whole log while a peer was away](damaged-store-pins-log.md)
- [Stores that went missing in turn lost confirmed writes](missing-stores-in-turn-clear-logs.md)
- [A shard that moved away while its store was lost kept its node's whole log](moved-shard-of-lost-store-pins-log.md)
- [A later RocksDB's manifest could have passed for damage](manifest-of-later-rocksdb-condemned.md)
- [A cleared log kept its old commit index](cleared-log-keeps-commit-index.md)
- [One bad byte in the file `founding` kept a node from starting](bad-byte-in-founding-stops-start.md)
- [A crash hid that a log had been cut](crash-hides-cut-log.md)
- [Erasure deleted the entries after every snapshot](erasure-outruns-every-snapshot.md)
- [Two failed syncs in one erasure ruined a store](failed-syncs-in-erasure-destroy-store.md)
- [A replica cleared the last copy of its commits, beside an empty disk](lost-store-beside-empty-disk.md)
- [Restarting an empty disk ended the wait that protects the last copy](restarted-empty-disk-clears-last-copy.md)
- [A slow disk could never send a snapshot](slow-disk-sends-no-snapshot.md)
- [A split's sweep passed over the indexes' tables](sweep-skips-tables-declared-late.md)
- [Two replicas that had cleared their logs waited for each other](two-cleared-logs-wait.md)

## Outside calls

- [A deploy that changed a request's key charged cards twice](deploy-rekeys-call-in-doubt.md)
- [A saved request was sent in place of a charge](skipped-request-replaces-charge.md)
- [A request of over 1 MiB was repeated under another key](large-request-repeated-under-new-key.md)
- [An attempt that had timed out went on, and paid](timed-out-attempt-goes-on.md)
- [Blocking work that had begun was dropped as never sent](blocking-step-dropped-as-unsent.md)
- [A slow action made a charge only to refund it](slow-run-makes-unsent-charge.md)
- [A late handler repeated a payment that had given up](late-handler-repeats-spent-call.md)
- [A retry whose answer was lost granted two attempts](lost-retry-grants-two-attempts.md)
- [A paused node sent calls whose keys had been forgotten](paused-node-sends-after-key-lifetime.md)
- [A service's answer that was cut short passed as whole](answer-without-its-body.md)
- [A HEAD of a large file was never answered](head-of-large-file-never-answered.md)
- [`skald resolve` raced the call's own retries](resolve-races-attempts.md)
- [The stalled list showed a key that the service never saw](stalled-list-hides-request-keys.md)
- [Tidewell took any 400 for a refund](gateway-400-taken-for-refund.md)
- [The Spring example lost the invoices of completed purchases](spring-example-loses-invoices.md)
- [A paused leader sent a call that an operator had resolved](paused-leader-sends-resolved-call.md)
- [A request outlived its attempt, and was sent after the call had been resolved](ended-attempt-sends-resolved-call.md)
- [A renamed key passed for another item of a batch, and the card was charged twice](renamed-key-passes-for-another-item.md)
- [A request to a fetched address was never repeated](fetched-path-stalls-retry.md)
- [One 503 stalled an action with several well-keyed requests](resumed-batch-of-requests-stalls.md)
- [One 503 in a paged batch quarantined its saga](resumed-batch-quarantines-saga.md)
- [One late handler makes other objects' calls give up as unknown](late-handler-drops-others-calls.md)
- [A retry's requests were matched to saved ones by their words](requests-matched-by-resemblance.md)
- [A request that a deploy had dropped was sent in place of the charge](dropped-request-replayed-as-charge.md)
- [Actions that kept 0.2.0's rules stalled after one 503](ordinary-retries-now-stall.md)
- [The roll from 0.2.0 stalls "register if new, then charge"](roll-stalls-register-then-charge.md)
- [One late handler made `resolve --not-applied` forget blocking code that still ran](resolve-forgets-open-work.md)
- [With a slow clock and a node down, a call was repeated before its `Retry-After`](slow-clock-retries-before-retry-after.md)
- [One slowly streamed answer made a service's other large answers time out](stalled-answer-stops-sound-answers.md)
- [With a service that has one address, a dropped request is replayed as the charge](dropped-request-at-same-path.md)
- [An action that posts either an alert or a receipt to one address stalls](alert-and-receipt-at-one-path-stall.md)
- [A request with a random key was sent twice](random-key-sent-twice.md)
- [A random key was still sent twice if another request was made beside it](random-key-beside-another-request.md)
- [A charge that followed a failure was left out while in doubt, and made again](fallback-charge-in-doubt-charged-again.md)
- [One 503 stalled "charge, then send a receipt" if the charge's body varied](returned-charge-stalls-retry.md)
- [An action gave up while it was only being put off](put-off-action-gives-up.md)
- [A fast clock turned a `Retry-After` of one second into a day, and the call was never made](fast-clock-stretches-retry-after.md)
- [`resolve` recorded -0.0 as 0.0](resolve-drops-sign-of-zero.md)
- [Checking new keys used up an action's attempts](parallel-retry-spends-its-attempts.md)
- [A resumed action that waited for its requests inside `blocking` hung until its time-out](blocking-action-waits-out-its-timeout.md)
- [A held request was never released if blocking work waited for it on another thread](held-request-is-never-released.md)
- [Parallel chains with slow look-ups failed retry after retry](varying-look-ups-keep-failing-retries.md)
- [A batch on a thread pool stalls after a few failures](thread-pool-batch-stalls-for-good.md) (open)
- [An operator's finding was older than the attempt that charged the card](finding-older-than-attempt.md)
- [An action handed over past blocking work that was in doubt](hand-over-leaves-blocking-work.md)
- [An action that stopped waiting for one card charged a second](abandoned-request-charges-both-cards.md)
- [A repeat with another merchant in its query charged again](changed-query-charges-again.md)
- [A refusal left the last request's charge standing](last-unread-charge-outlives-refusal.md)
- [A new key after a 500 charged twice](new-key-after-500-charges-twice.md)
- [Bodies to and from services had values that nobody gave](outside-bodies-misread.md)
- [A call that was passed over was never made](passed-over-call-is-never-made.md)
- [The PayPal recipe read only an order's first capture](paypal-recipe-keeps-other-captures.md)
- [A quarantine threw away the answer to its object's call](quarantine-discards-answer-of-call.md)
- [The recipes stalled on final declines, and took a pending refund for done](recipes-stall-on-final-declines.md)
- [A refund that was answered 503 counted as done](refund-answered-503-counts-as-undone.md)
- [A refused final step was repeated under its key with another body](refused-final-step-changes-body.md)
- [A refused successor left its predecessor's charge standing](refused-successor-leaves-card-charged.md)
- [A slow action could never hand over after a failure](slow-action-never-hands-over.md)
- [A split or a planned hand-over threw away the answers to calls](split-discards-answers-of-calls.md)
- [One slow call held up a quick service's others during a split](slow-call-undoes-others-in-split.md)
- [A refund that was taken and then declined counted as done](swallowed-decline-counts-as-refund.md)
- [A plain refusal of a resend settled a charge that was in progress](refused-resend-passes-conflict.md)
- [A plain refusal of a resend settled a charge that had got 422](refused-resend-passes-busy-answer.md)
- [Two declines stalled after their tokens were renewed](renewed-tokens-stall-decline.md)
- [A decline stalls after an attempt that failed at its login](failed-login-stalls-decline.md)
- [An action that warned of a slow charge never had its result accepted](slow-warning-stalls-saga.md)
- [A finding from before a hand-over was recorded after it](stale-finding-passes-hand-over.md)
- [A callback heard twice that its call's outcome was unknown](unknown-callback-runs-twice.md)
- [An upgrade took away an action's undo](upgrade-accepts-action-without-undo.md)
- [Adyen's recipe took an accepted reversal for done](adyen-reversal-counts-as-undone.md)
- [A refused call got no new key while it was being repeated](new-key-refused-during-attempt.md)
- [An operator's new key completed a saga whose charge they had refunded](new-key-repeats-only-successor.md)
- [A refusal forgot the blocking work of an earlier attempt](refusal-forgets-blocking-work.md)
- [A call was refused while a request that got 303 stood](refusal-ignores-accepted-request.md)
- [A call was refused beside a charge that was still processing](refusal-passes-pending-request.md)
- [A retry's charge stood beside the blocking work that had replaced it](result-forgets-blocking-fallback.md)
- [A saga completed unpaid after a 401 and a 503](accepted-answer-excuses-failed-resend.md)
- [An action that polled its request never had its result accepted](polled-request-stalls-saga.md)
- [An answer in GBK was read as UTF-8](declared-gbk-answer-is-misread.md)
- [A failing read with a default got starts refused](failing-optional-read-refuses-starts.md)
- [A read that was handed over to stopped polling](handed-over-read-stops-polling.md)
- [HAProxy refused a stream that it had forwarded](haproxy-refusal-hides-charge.md)
- [A request that the JDK had sent once passed for unsent](jdk-resend-passes-for-unsent.md)
- [The PostgreSQL recipe took another sale's row for its own](order-recipe-keeps-cancelled-row.md)
- [The PostgreSQL recipe never committed](order-recipe-never-commits.md)
- [A refused undo was no longer retried, though it was never in doubt](refused-refund-stops-for-good.md)
- [A step ran the rounds that it had skipped](second-retry-rule-adds-rounds.md)
- [An undo is sent to another account than its step](undo-goes-to-another-account.md)
- [An abandoned read kept its permit](abandoned-read-keeps-permit.md)
- [A timer's stand-in was still stored if an `Async` stage or another future joined it](async-stage-hides-stand-in.md)
- [An action's timer gave a stand-in result, which was stored](timer-gives-stand-in-result.md)
- [An answer in Brotli stalled a call that had asked for no coding](unasked-coding-stalls-call.md)
- [A timer's stand-in is still stored if the charge is marked `harmless`, or races a look-up](harmless-charge-takes-stand-in.md)
- [Blocking code in an inherited helper needs no account](inherited-blocking-needs-no-account.md)
- [An action's own future hid a timer, or stalled a sound chain](own-future-hides-timer.md)
- [An action's second run charges a spare card](second-run-charges-spare-card.md)
- [An action's second run replaces a sound result](second-run-replaces-sound-result.md)
- [A service with no account or no key lifetime was deployed](undeclared-service-starts.md)

## Limits and pacing

- [A limit in flight was passed when a leader ended](limit-passed-at-hand-over.md)
- [Blocking code that outlasted its time-out passed the limit in flight](limit-passed-by-stuck-blocking-code.md)
- [Requests that were held up on their way passed the declared rate](held-up-requests-pass-the-rate.md)
- [A charge waited behind other sagas' failing refunds](charge-waits-behind-failing-refunds.md)
- [One service's dead host names stopped another's calls](dead-names-hold-up-other-services.md)
- [A few quick answers cut a slow service to a quarter of its declared rate](quick-refusal-cuts-declared-rate.md)
- [Hanging refunds took the whole of a declared rate](hanging-refunds-take-declared-rate.md)
- [Failing calls used up a declared rate, and new calls waited](failing-calls-use-up-declared-rate.md)
- [The provider is swamped after a host dies](missing-calls.md), and a fix that was taken back
- [Calls to services crowded out undos](calls-crowd-out-undos.md)
- [A bystander was refused along with a flooded object](bystander-taken-for-heavy.md)
- [Accepted sagas missed their deadlines in bulk after a host died](retries-miss-deadlines.md)
- [A healthy service's slow tail got a third of purchases refused](slow-tail-starts-pacing-with-no-fault.md)
- [After a pause, regular batches were paced below their usual rate](backlog-after-pause-refuses-usual-batches.md)
- [A new leader could repeat a call before its `Retry-After`](new-leader-cuts-retry-after-short.md)
- [A new cluster refused sound purchases in its first seconds](cold-start-refuses-sound-purchases.md)
- [A sound burst waited for seconds, long after a fault](hand-over-begins-recovery-again.md)
- [A drained node's calls passed the limit in flight](drain-passes-limit-in-flight.md)
- [A call that had ended kept a dead node's permits withheld](ended-call-prolongs-dead-permits.md)
- [Requests that were held up passed the declared rate, again](held-up-requests-pass-rate.md)
- [Occurrences that fell in an outage fired as one](missed-occurrences-fire-separately.md)
- [A paused node's calls passed the limit in flight](paused-node-passes-limit.md)
- [Quiet shards rushed the provider after an outage](small-shards-rush-provider.md)
- [A service under the least rate was paced, and sound sagas were undone](quiet-service-undoes-sagas.md)
- [A service with steady answers lost a third of its declared rate](steady-service-loses-declared-rate.md)
- [Calls gave up without being sent, though their address was healthy](full-address-spends-attempts.md)
- [One action could take all of its service's threads](hung-refunds-delay-new-charges.md)
- [A limit in flight switched pacing off](limit-in-flight-stops-pacing.md)
- [Calls to a new service with limits wait unlisted in a roll](new-limited-service-waits-unlisted.md)
- [One service's stall was a surge at the next](stalled-service-swamps-next-provider.md)
- [One service's stall undoes sagas at the next, which is sound](stalled-service-undoes-sound-sagas.md)
- [A node's death late in a provider's outage swamps it as it heals](death-in-outage-swamps-provider.md)
- [A rush after a lull is refused](rush-after-lull-is-refused.md)
- [A step's last back-off used up its saga's time](back-off-outlasts-deadline.md)
- [A shard that had moved away passed for a burst](departed-shard-passes-for-burst.md)
- [Optional reads that hang still get sales refused under a limit in flight](hung-reads-take-all-permits.md)
- [Optional reads with a longer time limit still get sales refused](patient-reads-take-all-permits.md)
- [A window lost a place after it wrote off its calls](written-off-window-leaks.md)

## Values

- [A record that alters itself was caught only in its first hundred writes](value-altered-after-first-writes.md)
- [A class that is equal by its id was stored without its final fields](class-with-equals-loses-field.md)
- [A `PriorityQueue` or a `TreeMap` in a field of its interface's type stopped sorting](sorted-collection-comes-back-unsorted.md)
- [A document that began with `@version` lost that field, or could never be read](document-with-version-field.md)
- [A document that began with `"@version": 1.1` halted every node](version-field-in-signal-halts-cluster.md)
- [A result whose type is an interface reached the client as `{}`](interface-result-answered-empty.md)
- [`Http.post` of a list or a map dropped its items' type tags](posted-list-loses-type-tags.md)
- [A collection of a primitive type took writes that it could not read](primitive-collection-unreadable.md)
- [Some bodies that should have got 400 were changed and accepted](client-json-changed-not-refused.md)
- [Half a character was changed, not refused](half-a-character-from-a-client.md)
- [A number in a field of type `Object` came back as another class](number-changes-class.md)
- [One marked number turned a value's `EnumMap`s into `LinkedHashMap`s](mark-unsorts-enum-map.md)
- [Handlers that copied their map into a `TreeMap` got 500 after the upgrade](sorted-copy-refused-after-upgrade.md)
- [A value with one instance in two places passed for another value](shared-instance-passes-for-another.md)
- [States with a null that 0.2.0 omitted get 500 on every write](omitted-null-refused-after-upgrade.md)
- [A sparse state of 95 KB passes the limit of 1 MiB after the upgrade](sparse-state-too-large-after-upgrade.md)
- [A stored field that also had `@JsonIgnore` was never checked](json-ignore-field-changes-unchecked.md)
- [A type that needs `ignoreUnknown` to read its own JSON could no longer be stored](ignore-unknown-refuses-own-json.md)
- [Two more types that need `ignoreUnknown` to read their own JSON could not be stored](ignore-unknown-variants-refused.md)
- [A library's class in a state could stop the start](library-class-stops-start.md)
- [A plain record could not hold a list of a class with its own deserializer](list-with-own-deserializer-stops-start.md)
- [A `Byte` or an `AtomicLong` with `@JsonFormat` could no longer be written](formatted-byte-stops-start.md)
- [A value of a `defaultImpl` that is not also in `@JsonSubTypes` could no longer be stored](default-impl-cannot-be-stored.md)
- [Numbers and sorted collections that 0.2.0 stored were refused](numbers-refused-after-upgrade.md)
- [A published `Optional<Void>` showed as `true`](published-void-shows-true.md)
- [A number before a type's tag came back as another class](number-before-tag-changes-class.md)
- [A result declared as a view showed every field of the record behind it](view-result-shows-whole-record.md)
- [A query that returned an `Iterator`, a lazy `Iterable` or a large `Stream` got 500](one-shot-result-gets-500.md)
- [A null in a list of `Optional`s got 400](null-optional-item-refused.md)
- [A derived component blocked an undo](derived-component-blocks-undo.md)
- [A component with `@JsonIgnore` was acknowledged and lost](ignored-component-is-lost.md)
- [A value of 0.1.0 with a tag beside its field could not be read](old-external-tag-is-unreadable.md)
- [A quarantined object was shown in its stored form](quarantine-shows-stored-values.md)
- [Data in an ignored component passed for a derived value](copied-ignored-component-is-lost.md)
- [The OpenAPI description lacked a method's property](description-lacks-derived-property.md)
- [A record as a map's key was misread, or lost](key-with-creator-is-misread.md)
- [A large result showed its hidden fields](large-result-shows-hidden-fields.md)
- [A masked key stalled a paid saga](masked-key-stalls-paid-saga.md)
- [A `byte[]` may become a `String`, and then reads as Base64](bytes-become-base64-text.md)
- [Kotlin's value classes are taken for their contents](kotlin-value-classes-are-misread.md)
- [Ordinary ways to write credentials, lists and offsets were refused](ordinary-forms-refused.md)
- [A turn met its limit of 4 MiB at 1.8 MB](turn-limit-counts-keys-fourfold.md)

## Migrations and added fields

- [A command's result that a saga had stored was not migrated](command-result-not-migrated.md)
- [A migration got zero for a field that was added after an entry was stored](migration-given-a-guess.md)
- [A migration ran at every read if the record's JSON was not an object](migration-repeats-on-json-value.md)
- [A migration was skipped for a record stored under an interface](migration-skipped-behind-subtypes.md)
- [A migrated record inside a collection's value was noticed only after the upgrade](migrated-record-inside-collection.md)
- [After a migration, the Java client read a balance or a result as 0](client-reads-migrated-value-as-zero.md)
- [An older build moved added fields to other records](added-fields-change-places.md)
- [An older build dropped a set's item, and dropped or misplaced the added fields of lists' items](added-fields-lost-in-lists.md)
- [A moved record took the added fields of the one that it replaced](moved-entry-takes-anothers-added-field.md)
- [With `ignoreUnknown`, an older build erased added fields](ignore-unknown-drops-added-field.md)
- [With `@JsonInclude`, an added field was null whatever `@Added` or the initial state said](json-include-skips-added-value.md)
- [A fallback for unknown tags or constants let an older build erase them](fallback-erases-newer-tag.md)
- [0.2.0 can't read a command's result that a newer node stored during the roll](command-result-stops-return-to-0.2.0.md)
- [After a rollback, a null that 0.2.0 had omitted comes back as the initial value](rollback-revives-omitted-field.md)
- [A command's stored result was migrated again once the command had become a step](command-made-step-migrates-twice.md)
- [Upgrading Skald made objects unreadable that held the former name of an enum's fallback constant](former-enum-name-unreadable-after-upgrade.md)
- [A record of the initial state passed for a new one](initial-record-takes-added-fields.md)
- [An older build erased a newer constant if the enum's creator fell back only for higher numbers](numeric-fallback-erases-newer-constant.md)
- [An older build's turn changed the classes of values in a field that it lacks](older-build-drops-class-marks.md)
- [A rollback revived a null that 0.2.0 had omitted from a record with `@JsonFormat`](rollback-revives-field-of-annotated-record.md)
- [An upgrade that was not forced could make the directory forget a migration](unforced-upgrade-forgets-migrations.md)
- [An older build overwrote a stored field that it only derives in a getter](helper-getter-erases-newer-field.md)
- [An older build still erased a newer constant of a class that stands for a text](text-class-fallback-erases-newer-constant.md)
- [A builder's class with `ignoreUnknown` blocked every write if it was stored with a field that the build lacks](builder-class-refuses-removed-field.md)
- [An older build stored a field's fallback over a newer build's value](field-fallbacks-erase-newer-values.md)
- [An older build erased an added field of a record that has its own deserializer](own-deserializer-loses-added-field.md)
- [A number in a generic record that a migration returned came back as another class](generic-migration-loses-marks.md)
- [A builder that copies itself kept only some added fields](copying-builder-loses-added-field.md)
- [In a Spring Boot jar, an older build erased a newer subtype](spring-boot-jackson-erases-newer-subtype.md)
- [A reader that converts an older form blocked every write](converting-reader-blocks-every-write.md)
- [An older build erased an added field of a record inside one with its own deserializer](own-reader-erases-nested-added-field.md)
- [An older build erases an added field of a record that is made from a tree or a map](delegating-creator-erases-added-field.md)
- [An older build erased a field that it derives in a getter which returns null](null-helper-erases-newer-field.md)
- [An older build erased a newer build's field that it ignores by name](ignored-name-erases-newer-field.md)
- [An older build stored its fallback over a newer constant in a field with its own serializer](own-serializer-takes-fallback.md)
- [An older build erases an added field of a record whose own serializer writes a schema number (open)](schema-number-loses-added-field.md)
- [A new record got the added field of the one that it displaced](own-reader-moved-record-lends-field.md)
- [On Spring Boot's Jackson, a rollback erased the added field of a record that is stored as an array](spring-jackson-drops-field-of-array-record.md)
- [A turn that read an entry twice gave a new record another's added field](entry-read-twice-lends-field.md)
- [A repeat for a newer plan got 410](added-field-hides-late-repeat.md)
- [An added field lost a kept result](added-field-loses-kept-result.md)
- [A kept result skipped its migration](repeat-gives-unmigrated-result.md)
- [An upgrade made an optional field a required one](upgrade-accepts-dropped-optional.md)
- [A kept result of unknown version skipped its migration](kept-result-of-unknown-version.md)
- [A kept result's migration lost a hidden field](migration-loses-hidden-field.md)
- [A result from 0.4.0 still skipped its migration](old-result-skips-migration.md)
- [An accepted rollback could not read a set](rollback-merges-members-of-set.md)
- [A result skipped a migration whose old type lacked its annotations](bare-old-type-skips-migration.md)
- [A record inside a generic result skipped its migration](generic-result-skips-migration.md)
- [A hidden field let a result skip its migration](hidden-field-skips-migration.md)
- [A migration took a mask for the value](migration-takes-mask-for-value.md)
- [An optional result was migrated twice](optional-result-is-migrated-twice.md)
- [A repeat went through a migration that was older than it](repeat-gets-410-after-new-result.md)
- [A collection that was replaced by force barred every later one](replaced-collection-bars-later-ones.md)
- [Two rollbacks merged a set's members](second-rollback-merges-set.md)
- [Two kinds of stored type are checked only at first use](types-checked-at-first-use.md)
- [An added field with `storeAs` passes the check, and stops stored objects](added-converted-field-stops-objects.md)
- [A build that forgets an `@Added` gives stored work zero](forgotten-added-loses-stock.md)
- [Kotlin can't use `@Added`](kotlin-cannot-declare-added-field.md)
- [A change of the initial state changes stored objects, with no turn](new-initial-state-changes-stored-objects.md)
- [An old build refuses work on a state that it has read in part](old-build-refuses-half-read-state.md)
- [A record that holds its own kind can't be migrated](recursive-record-cannot-be-migrated.md)
- [A set with a default can't become a list](widened-default-is-refused.md)
- [A default may go from zero to none, which changes stored objects](widened-field-changes-default.md)
- [A plan got null for a result that a deploy had added](added-result-reads-as-null.md)
- [A setting that changed an initial state changed stored states](setting-changes-stored-states.md)
- [A setting that empties part of an initial state changes stored states](setting-drops-first-values.md)
- [After a setting had changed, an upgrade was refused for stating the true default](setting-refuses-true-default.md)
- [A setting filled a stored state's empty field](setting-fills-empty-field.md)

## Sagas and deploys

- [The result of `stepIf` was empty though its step ran](step-if-result-empty-though-run.md)
- [A saga passed a limit just after its point of no return](saga-too-large-past-no-return.md)
- [Lengthening a wait's time-out undid running sagas](longer-wait-undoes-saga.md)
- [An old node took a signal of another type during a roll](signal-of-another-type-taken-in-roll.md)
- [A handler's signal was set aside when it met a build without the plan](handler-signal-lost-to-missing-plan.md)
- [Retiring a plan under load left sagas running for ever](signal-for-retired-plan-holds-saga.md)
- [A callback was given to an earlier plan with another result](older-plan-started-for-newer-callback.md)
- [An upgrade could drop the action that a refund needed](upgrade-strands-refund.md)
- [Plans went on sending steps that the next build lacked](upgrade-strands-steps-in-flight.md)
- [`skald upgrade` accepted builds that could not read the stored states](upgrade-accepts-unreadable-state.md)
- [After a failed `skald upgrade --force`, a plain upgrade accepted a build that lacked a migration](failed-force-forgets-migrations.md)
- [`skald upgrade` refused a rename with `@Named` if the class had a migration](renamed-class-refused-for-its-migration.md)
- [An interrupted upgrade put a node back on the old code](interrupted-upgrade-reverts-node.md)
- [A short `--timeout` made a sound build "not start"](short-timeout-fails-sound-build.md)
- [A conditional step that gave null broke its plan](conditional-null-result-breaks-plan.md)
- [`upgrade` put a node that timed out back on the old code](upgrade-reverts-node-that-has-run.md)
- [Every starting node logged that the cluster now writes the newest format](warm-up-announces-format.md)
- [Passing a conditional step's `Optional<Void>` to a later step undid the saga](conditional-result-in-message-undoes-saga.md)
- [A build that moved time from one wait to another undid running sagas](shifted-time-outs-undo-saga.md)
- [Rolling back a change of time-outs undid sagas that had begun a wait under the other build](rollback-of-time-outs-undoes-saga.md)
- [A saga past its deadline took a signal, and was then undone](overdue-saga-takes-signal.md)
- [A handler's late signal to a long saga never got its callback](late-signal-loses-callback.md)
- [`skald upgrade` compared only states](upgrade-accepts-unreadable-values.md)
- [The upgrade check did not count messages on their way, or refused ones](upgrade-misses-messages.md)
- [`skald upgrade` refused every build of an application whose many messages held a large enum](large-application-cannot-upgrade.md)
- [A node that exited on a new build went back to the old one over migrated values](exited-node-reverts-over-migration.md)
- [The last node of a roll could be put back on a release that can't read the agreed format](last-node-reverts-below-format.md)
- [A directory on the new release refused every build on 0.2.0](return-to-0.2.0-refused.md)
- [`skald upgrade` reported success for a cluster that it could not reach](unreachable-cluster-passes-upgrade.md)
- [An ended saga was judged by the newest plan](ended-saga-judged-by-newest-plan.md)
- [A saga passed its point of no return unchecked when its look ahead was put off](put-off-look-ahead-passes-no-return.md)
- [`skald upgrade` took a newly added node for the one with the oldest build](upgrade-takes-added-node-for-oldest.md)
- [A failed upgrade left its copy of the code](failed-upgrade-leaves-its-code.md)
- [`skald upgrade` took a build that could not read a command's result in a running saga](upgrade-misses-command-results.md)
- [A wait that a saga would skip kept its stock held for days](unreached-wait-holds-stock.md)
- [A cancel of an undone child got 200](child-cancel-gets-200.md)
- [A child undid its tree for a deadline that had stopped](child-keeps-a-stopped-deadline.md)
- [An undo that deleted ran another saga's undo out of order](deleting-undo-breaks-order-of-undos.md)
- [An internal version shut out the signals of older sagas](internal-version-shuts-out-signals.md)
- [A wait that had run out still took its signal](late-signal-completes-expired-wait.md)
- [A slow roll undid sagas that waited for it](migration-times-out-waiting-sagas.md)
- [An outage undid a saga at an optional wait](outage-undoes-optional-wait.md)
- [Parked events undid sound sagas](parked-events-undo-sound-sagas.md)
- [A rehearsed undo threw, and stalled its saga for good](rehearsed-undo-stalls-saga.md)
- [A resting step held up a wide stage beside it](resting-step-blocks-wide-stage.md)
- [A step's second rule for rounds was never asked](second-retry-rule-is-skipped.md)
- [An undo was given a result that no step had returned](undo-gets-made-up-result.md)
- [An undo's deletion was dropped, and its object went on billing](undone-subscription-goes-on-billing.md)
- [An upgrade made a scheduled event a step](upgrade-accepts-unschedulable-handler.md)
- [An upgrade and a tree of sagas waited for each other](upgrade-and-tree-wait-for-each-other.md)
- [An upgrade waited for work that it never stopped](upgrade-never-drains-replaced-step.md)
- [A final stage of over 4 MiB never ended](wide-final-stage-never-ends.md)
- [A saga with a huge result was quarantined](huge-result-quarantines-saga.md)
- [`bulk resolve` refused the rows of `stalled --json`](bulk-resolve-refuses-listed-rows.md)
- [`upgrade` let a step gain a result that a decided saga lacked](decided-saga-gets-made-up-result.md)
- [An undo's deletion erased what an earlier undo gave back](deleting-undo-erases-what-is-given-back.md)
- [An early signal went unused, and nobody heard of it](early-signal-goes-unlisted.md)
- [A saga timed out while an outdated node could not read its call](outdated-node-times-out-call.md)
- [An undo whose deletion was overruled had no effect](overruled-deletion-skips-undo.md)
- [Retiring a type that was placed by prefix hid its sagas](retired-prefix-hides-running-saga.md)
- [`upgrade` retired the plan that a kept signal names](retired-version-blocks-signals.md)
- [`upgrade` accepted a body for a signal that had none](upgrade-gives-bare-signal-a-body.md)
- [`upgrade` did not see a wide stage's queued pages](upgrade-misses-queued-final-pages.md)
- [A callback's new class failed the old plan's sagas](changed-callback-fails-old-sagas.md)
- [An interval that can't keep up delays its object's other schedules](lagging-interval-delays-other-schedules.md)
- [The last undo deleted a credit, and the listing with it](skipped-undo-makes-last-one-delete.md)
- [A decided saga barred the way back to 0.4.0](decided-saga-bars-going-back.md)
- [A decided saga stalled on too many pieces, or too large a result](decided-sagas-never-end.md)
- [An undo and an upgrade waited for each other](leaving-undo-blocks-drain.md)
- [A jar's `Class-Path: file:conf/` stopped an embedded node](manifest-url-stops-embedded-node.md)
- [A roll undid sagas that passed a step's results on](passed-on-results-undo-sagas.md)
- [A claim that came too early can't be made again with the same value](passed-over-signal-never-counts.md)
- [A guess about an object's age left undone steps standing](refusal-bars-deleting-undo.md)
- [A handler that came back could gain a result](returning-handler-gains-result.md)
- [A stalled piece held up the later pages](stalled-piece-holds-up-pages.md)
- [A saga from 0.4.0 refused a signal that it had yet to wait for](upgrade-refuses-wide-stages-signal.md)
- [A wait for `void.class` stalled on its signal](void-signal-stalls-saga.md)
- [A plan got null for a step that 0.4.0 had applied](old-step-gains-result.md)
- [An ended saga kept wrong terms once its input had gone](ended-saga-keeps-wrong-terms.md)
- [The upgrade from 0.4.0 gave a saga an input](old-saga-gains-input.md)
- [A repeat was judged by migrations that its own build had](repeat-meets-its-own-builds-migration.md)
- [A result from 0.3.0 was migrated twice](old-result-is-migrated-twice.md)
- [A record in a `Map.Entry` skipped its migration](entry-result-skips-migration.md)
- [A step that sent a new message undid a saga of 0.4.0](replaced-step-undoes-old-saga.md)
- [A plan that searched a step's results was undone](searched-results-undo-saga.md)
- [The changelog's own steps bar the way back](changelog-steps-bar-going-back.md)
- [A build that crashes once it is healthy bars its own rollback](crashed-build-bars-its-rollback.md)
- [An upgrade that fails in its check goes on refusing new work](failed-upgrade-holds-new-work.md)
- [One saga's refusal stopped its shard's timers](final-refusal-stops-saga-timers.md)
- [A saga whose step is new runs out of time in the roll](new-step-times-out-in-roll.md)
- [A rollback waits for sagas whose time it has stopped](rollback-waits-for-held-sagas.md)
- [A stopped cluster can't go back from a build that it never ran](stopped-cluster-bars-rollback.md)
- [The upgrade of a stopped cluster takes a renamed collection, which then reads as empty](stopped-upgrade-hides-renamed-collection.md)
- [`skald upgrade` takes a build that renames an object type, and every such object starts again](upgrade-accepts-renamed-type.md)
- [An upgrade takes the nodes' environment away](upgrade-drops-nodes-environment.md)
- [Reads that are cut short get patient sagas refused](cut-reads-refuse-patient-sagas.md)
- [A narrowed window of children gets its saga undone](narrow-window-undoes-tree.md)
- [A wide tree gets other sagas' starts refused](wide-tree-shuts-out-others.md)
- [Undoing a wide saga is quadratic](wide-undo-is-quadratic.md)
- [A roll undoes a waiting saga once an old node leads it](roll-undoes-saga-on-old-leader.md)
- [A rollback waits for sagas whose next step has a filled field](rollback-waits-for-filled-field.md)
- [A rollback never outlasts the sagas that wait for a new action](rollback-waits-for-new-action.md)

## Schedules and time

- [A fast clock that had been set left its ceiling behind](set-clock-leaves-its-ceiling.md)
- [A short interval lost occurrences](short-interval-drops-occurrences.md)
- [Occurrences behind a failing schedule never fired](waiting-occurrences-never-fire.md)
- [A schedule forgot an outage if its first firing afterwards failed](outage-forgotten-after-failed-firing.md)
- [An interval was cut to whole milliseconds, and fired early](interval-cut-to-millis-fires-early.md)
- [A cron fired early and then again, after its zone's rules changed](zone-update-fires-cron-twice.md)
- [A weekly cron from 0.1.0 fired daily](old-weekly-cron-fires-daily.md)
- [A random cron range with a step left its range](cron-random-step-leaves-range.md)
- [A client's wrong cron expression got 500](wrong-cron-gets-500.md)
- [`turn.now()` followed a fast clock while a shard had two replicas](now-follows-a-fast-clock.md)
- [A machine that had slept took old clock readings for fresh ones](old-readings-after-a-sleep.md)
- [A slow clock and a restarted follower cost a schedule its occurrences](slow-clock-drops-occurrences.md)
- [A new leader took a backlog of schedules for an outage](split-in-backlog-drops-occurrences.md)
- [Restarting the node with the slow clock dropped every occurrence since another node died](restart-with-set-clock-drops-occurrences.md)
- [With a slow clock and a node down, no failed call was repeated](slow-clock-stops-retries.md)
- [A leader that had been suspended could commit a time from the past](suspended-leader-commits-past-time.md)
- [Catching up with a slow handler got clients refused](catching-up-refuses-calls.md)
- [A cron that was set again fired its new event for an earlier time](cron-set-again-changes-late-bill.md)
- [A later schedule overtook its object's late occurrences](ending-overtakes-late-bills.md)
- [A cron with a random range lost its late occurrence when set again](random-cron-drops-late-bill.md)
- [One slow receiver delayed all of a shard's schedules and time-outs](slow-receiver-delays-schedules.md)
- [A saga that began just after a suspension expired early](suspended-start-expires-early.md)
- [A cron whose event failed could not be replaced](failing-cron-blocks-its-replacement.md)
- [A late cron repeated the event that its handler had replaced](late-cron-repeats-replaced-event.md)
- [Among many schedules, bills ran on past the ending that waited for them](bills-pass-waiting-ending.md)
- [A late schedule passed an interval that kept up](freeze-passes-quick-interval.md)
- [A schedule that cancels a lagging interval is late by its lag](lagging-interval-outlives-its-cancel.md)
- [A paused reminder reordered its object's other schedules](pause-reverses-many-schedules.md)
- [A paused handler holds its object's later schedules](paused-handler-holds-other-schedules.md)
- [Bills ran on past an ending that a saga put off](bills-pass-put-off-ending.md)
- [A late schedule could not be set again](late-schedule-refuses-its-own-event.md)
- [A turn overwrote the state that a late firing had left](turn-overwrites-late-firing.md)
- [Late bills were dropped when their schedule was set again](many-changes-drop-failed-bills.md)
- [A put-off deletion held the signal that its saga awaited](put-off-ending-holds-saga-signal.md)
- [An interval or a single time that was set again lost its late occurrences](interval-set-again-drops-late-bills.md)
- [Over 32 schedules of an object fired out of order](many-schedules-fire-out-of-order.md)
- [A plan's function that looked at the clock stalled its saga for good](clock-in-plan-stalls-saga.md)
- [Two clocks that were slow in turn ended a wait early](clocks-slow-in-turn-shorten-waits.md)
- [Two clocks that were wrong in turn agreed](clocks-wrong-in-turn-expire-keys.md)
- [A call was given the outcome of a schedule's firing](firing-takes-callers-turn.md)
- [A mended schedule billed past times again](mended-schedule-repeats-past-bills.md)
- [One reminder that threw stalled its shard's schedules](one-failed-reminder-stalls-shard.md)
- [`turn.now()` went back when a replica returned](restart-steps-turn-time-back.md)
- [A short suspension and a crash ended waits early](short-suspension-shortens-waits.md)
- [An outage revived a wait that had run out](standing-time-revives-expired-wait.md)
- [A suspension of under a second still fails seeds](short-suspension-fails-seeds.md)
- [A recovery holds a schedule back, and so refuses the repeats that need it](held-schedule-refuses-repeats.md)
- [A hold expired while a recovery kept its saga waiting](schedule-undoes-held-saga.md)
- [A replica that was paused before a leap of the clocks forgets keys early](absent-replica-forgets-clock-leap.md)
- [Removing a deleted object's schedule took its successor's off the list](deleted-schedule-unlists-successor.md)
- [A date from a time of doubt puts `turn.now()` two seconds ahead](doubted-date-puts-time-ahead.md)
- [A signal that passes a deletion can still call it off, through the state](passing-signal-calls-deletion-off.md)
- [A restart or a split forgot that the clocks had leapt](restart-forgets-clock-leap.md)
- [Behind a waiting deletion, a signal passes an earlier cancel whose handler is paused](signal-passes-paused-cancel.md)

## Backups

- [One refused arming spoilt a backup's attempt](refused-arming-spoils-backup.md)
- [A backup to a URL reported success, and stayed on the local disk](backup-to-url-stays-local.md)
- [A backup held a client's later write and lacked its earlier ones](backup-reorders-client-writes.md)
- [A damaged file in the backup folder spoilt every later backup](damaged-backup-file-reused.md)
- [A damaged manifest spoilt every backup](backup-copies-damaged-manifest.md)
- [A backup that spanned an upgrade held the old code and migrated data](backup-across-upgrade-has-old-code.md)
- [A reused number in `lib` made a backup take the old code](reused-lib-number-backs-up-old-code.md)
- [In a locale with other digits, backups held no code](backup-omits-code-in-some-locales.md)
- [The old cluster's backup job backed up the restored one](backup-takes-another-cluster.md)
- [After the nodes' addresses changed, no backup succeeded](backup-fails-after-address-change.md)
- [The backup that was advised for going back could not be restored by 0.2.0](backup-before-upgrade-cannot-go-back.md)
- [With one node's folder gone, `backup` and `remove-node` refused](lost-node-folder-stops-backups.md)
- [A nightly backup lacked the secret of the day's last hours](nightly-backup-lacks-secret.md)
- [One backup by hand makes the next nightly one lack the secret of its day](manual-backup-costs-nightly-its-secret.md)
- [A backup saved a build that `skald upgrade` then took back](backup-saves-build-on-trial.md)
- [The first backup after an upgrade dropped a secret that 0.2.0 had restored](backup-after-upgrade-drops-restored-secret.md)
- [A full backup disk stayed full](full-backup-disk-stays-full.md)
- [With three or more loops, every backup failed once a shard's slot reached their number](backup-fails-with-three-loops.md)
- [One damaged or stray file in `backups/` failed every later backup](stray-list-fails-every-backup.md)
- [A node that was added after a copy overwrote the copy's later writes](node-of-later-history-overwrites-copy.md)
- [A backup that was renamed without `.json` lost its files](renamed-backup-loses-its-files.md)
- [A backup took the older of two running builds for the newer](backup-takes-older-build-for-newer.md)
- [Backups held a build that no node had ever run](backups-keep-abandoned-build.md)
- [A backup of 0.4.0's nodes held a build that none had run](old-nodes-back-up-abandoned-build.md)
- [Folders from different stops were restored as one copy](copy-of-two-stops-is-restored.md)
- [`restore --from-copy` took a data folder that its node had left](copy-restore-takes-stale-folder.md)
- [One damaged object spoiled every later backup](damaged-file-spoils-later-backups.md)
- [A restore that failed deleted another's cluster](failed-restore-deletes-another.md)
- [A cluster that was founded again deleted its real backups](refounded-cluster-prunes-real-backups.md)
- [`restore` misread two answers that HTTP allows](restore-misreads-lawful-bucket-answers.md)
- [One stalled upload stopped all backups](stalled-upload-stops-all-backups.md)
- [A backup in a folder showed the application's secrets](folder-backup-shows-secrets.md)
- [A backup during the upgrade from 0.4.0 held no code](backup-in-upgrade-lacks-code.md)
- [A bucket's backup took half a deploy for a whole one](bucket-backup-misses-half-deploy.md)
- [A cut could expire before its copying began](cut-expires-before-copying.md)
- [A late upload could hide a bucket's only backup](late-mark-hides-backup.md)
- [`--keep` deleted the last backup that held the code](keep-prunes-last-code.md)
- [The archive stalled writes for a quarter of every second](archive-stalls-writes-each-second.md)
- [A clean stop left its last second out of the archive](clean-stop-loses-last-second.md)
- [Setting a single node's clock back halts its archive in silence](clock-set-back-halts-archive.md)
- [A damaged table passed its check, and spoiled a backup](damaged-index-spoils-backup.md)
- [A mended clock is still blamed, and a restored second is out of order](mended-clock-still-blamed.md)
- [A new prefix broke the archive in silence](new-prefix-silently-breaks-archive.md)
- [A row of 0.4.0 is taken for a wrong clock](old-row-taken-for-wrong-clock.md)
- [One fast clock reordered a restored second](one-fast-clock-reorders-archive.md)
- [One wrong clock pruned every earlier backup](one-wrong-clock-prunes-backups.md)
- ["Restorable up to" left out the shards that were lost](restorable-metric-ignores-lost-trio.md)
- [A scheduled backup defeated one by hand](scheduled-backup-defeats-manual-one.md)
- [One slow clock makes the console show a dead archive as current](slow-clock-hides-archive-lag.md)
- [In the roll from 0.6.0, a slow clock reorders a restored second](slow-clock-reorders-archive-in-roll.md)
- [A leader's plain crash makes a second of the archive unrestorable](leader-crash-withholds-second.md)
- [A backup deleted unneeded files one at a time](backup-prunes-one-file-at-a-time.md)
- [Every node of a restore listed the whole archive](every-node-lists-whole-archive.md)
- [A folder backup could not be encrypted](folder-backup-is-plain.md)
- [A clock that was fast for seconds stops a shard's time-outs](mended-clock-stops-time-outs.md)
- [The restorable time did not notice objects that the bucket had lost](restorable-time-ignores-lost-objects.md)

## Restores

- [`skald restore --set data=FOLDER` deleted all that was in FOLDER](restore-wipes-data-path.md)
- [Repeats in another order got other keys after a restore](restore-shifts-call-keys.md)
- [A repeat got new keys if it was late, or another backup had begun](later-backup-replaces-secret.md)
- [A repeat after the release was taken for never sent](repeat-after-release-not-in-doubt.md)
- [A call under a new key escaped a restore's doubt](restore-resends-repeated-call.md)
- [A second restore forgot the doubt of the first](second-restore-forgets-doubt.md)
- [After a restore, an optional wait used up its saga's deadline](restore-undoes-optional-wait.md)
- [A restored cluster refused new sagas for a deploy that was not its own](restore-keeps-upgrade-hold.md)
- [`skald retry` dated a new action to an old backup](retry-strands-call-after-restore.md)
- [A call too old to send still said that a release would send it](released-call-still-says-held.md)
- [`restore` took a renamed backup for the latest](restore-takes-renamed-backup-as-latest.md)
- [`skald restore --classpath` took any build](restore-takes-unreadable-build.md)
- [After a restore, the actions of steps and callbacks went under new keys](restore-rekeys-step-and-callback-calls.md)
- [After a restore, actions from the callbacks of sagas and of calls that gave up got new keys](restore-rekeys-other-callbacks.md)
- [After a restore, a repeat got the key of an earlier lost use of its id](restore-miscounts-reused-id.md)
- [After a restore, the items of a set swapped their keys](set-order-swaps-call-keys.md)
- [An operator's repeat after a restore was taken for never sent](repeat-after-restore-reuses-its-key.md)
- [Keys and sagas were never forgotten after 0.2.0 had released a restore](restored-secret-held-for-ever.md)
- [An upgrade dropped the doubt of calls that a restored cluster had not tried](upgrade-drops-doubt-of-untried-calls.md)
- [A restored cluster with empty volumes was told to found itself](found-after-restore.md)
- [A purchase that an operator had let through a hold was charged again after a second restore](second-restore-cuts-hold-short.md)
- [A held request's later calls are sent once the hold's time is over](held-request-later-call-escapes.md)
- [After a restore, a callback that hears another outcome sends the same action under a new key](restore-rekeys-callback-of-other-outcome.md)
- [A late release stopped all payments, with no warning and no way out](late-release-stops-payments.md)
- [A start's callback got other keys if the start was refused in one cluster and taken in the other](restore-rekeys-refused-start.md)
- [A restore with a longer retention missed that an id may have been used twice](restore-with-other-retention.md)
- [A restored Tidewell paid at the simulated provider](restore-brings-back-simulated-provider.md)
- [Ending a restore's hold, or an outage, sent a repeat under a key that the service had forgotten](accepted-hold-sends-forgotten-key.md)
- [After a late restore, a callback of the backup's work sent its call under a forgotten key](late-restore-resends-callbacks-call.md)
- [Three repeated effects that a restore still allows](what-a-restore-cannot-know.md)
- [`restore` failed on a folder of backups that macOS had copied](macos-attributes-stop-restore.md)
- [After a restore, a saga whose input has the time charged again](restore-rekeys-dated-sagas-charge.md)
- [A saga's callback paid again if another request started the saga after a restore](restore-rekeys-callback-of-other-starter.md)
- [Hours after a clean restore, a polling chain stopped, and so did the purchases that it started](restore-stops-polling-hours-later.md)
- [After a restore, a repeat that is delayed at one call can be charged again at its next](delayed-repeat-gets-fresh-ten-minutes.md)
- [After a restore, the call after one that was listed as too old went out under a forgotten key](call-after-too-old-repeat-is-sent.md)
- [A repeat got new keys if the old cluster had replaced a secret of format 2](restore-misses-replaced-secret.md)
- [A restored cluster that had split filled its heap](restore-of-split-cluster-fills-heap.md)
- [Released calls stayed held for two minutes after a change of leader](release-dies-with-its-leader.md)
- [Sagas were torn apart by `assume-lost`, with nothing listed](assume-lost-breaks-sagas.md)
- [A backup after a partial deploy charged repeats twice](backup-after-partial-deploy-charges-twice.md)
- [An entry for a late cancel or signal said that the wrong calls stood](late-repeat-lists-stale-calls.md)
- [A call that had been given a new key is charged again after a restore](new-key-charged-again-after-restore.md)
- [Restoring a newer backup after an older one paid twice](newer-backup-after-older-pays-twice.md)
- [Plans whose steps use results were taken to do the same work](plans-that-use-results-look-alike.md)
- [A recovery ran steps that a saga never reached](recovery-runs-unreached-steps.md)
- [A restore took code that lacked the routed plan](restore-accepts-code-lacking-routed-plan.md)
- [A restored bill was paid by both its wallet and its fallback](restore-charges-card-and-fallback.md)
- [A restored checkout completed on a refunded charge](restore-completes-refunded-checkout.md)
- [A restored call could have its effect again, though it kept its name](restored-call-takes-another-way.md)
- [A schedule set during a recovery blocked other objects' events](restored-schedule-blocks-all-events.md)
- [A schedule set during a recovery halted every node](restored-schedule-halts-every-node.md)
- [A route that changed after the backup charged repeats twice](route-change-then-restore-charges-twice.md)
- [A deploy during a recovery charged repeats twice](upgrade-in-recovery-charges-twice.md)
- [An abandoned history could come back](abandoned-history-returns.md)
- [A shard stayed down after `assume-lost` had lost its split](lost-split-keeps-shard-down.md)
- [A replaced group served again after `assume-lost`, and lost what it acknowledged](replaced-group-serves-again.md)
- [A restore billed each period again, if an interval had been set anew](restore-bills-replaced-schedule.md)
- [A restore could take other code for the backup's](restore-mistakes-the-code.md)
- [After a restore with newer code, `upgrade` refused sound builds](restore-with-new-code-bars-upgrades.md)
- [After a restore, a final step with a fallback hung its event loop](restored-final-step-hangs-loop.md)
- [A saga whose ending was lost went unlisted](lost-ending-goes-unlisted.md)
- [A split that was made again dropped new events](remade-split-drops-new-events.md)
- [A copy's folders could come from different stops](copy-of-two-stops.md)
- [A deploy to embedded nodes during a recovery charged repeats twice](embedded-deploy-in-recovery-charges-twice.md)
- [A shard that had lost a split fired its upper half's schedule again](remade-split-fires-schedule-twice.md)
- [After a restore, a handler's call could be made twice with nothing listed](restored-calls-go-unlisted.md)
- [A restore after a rollback charged twice](rolled-back-deploy-charges-twice.md)
- [The repeat of a lost parent was undone while its children stood](lost-parent-is-not-held.md)
- [A shard that 0.4.0 led went unlisted after `assume-lost`](old-leader-lists-no-loss.md)
- [A restore used up the machine's ports](archive-restore-exhausts-ports.md)
- [A node's restore plan outgrew a Kubernetes Secret](archive-restore-overflows-kubernetes-secret.md)
- [`assume-lost` disowned disks, and left their shard down](assume-lost-leaves-shard-down.md)
- [A restore from a copy ignored the log of a lost store](copy-ignores-log-of-lost-store.md)
- [A copy beside the live cluster repeated its payments](released-copy-repeats-payments.md)
- [A restore crawled after an outage of the bucket](restore-crawls-after-bucket-outage.md)
- [A restore listed the whole later archive](restore-lists-whole-later-archive.md)
- [A restore brought later data back with earlier settings](restore-reverts-settings.md)
- [A restored saga timed out before the recovery had ended](restore-times-out-serviceless-saga.md)
- [A restored index counted objects that had been lost](restored-index-counts-lost-objects.md)
- [A restore to the stated second goes back a whole backup](stated-second-precedes-its-backup.md)
- [A short suspension reordered a restored second](suspension-reorders-restored-second.md)
- [`assume-lost` took a node that had just started for silent](assume-lost-misses-started-node.md)
- [A held expiry has another object refuse a completed purchase](held-expiry-refuses-elsewhere.md)
- [A held expiry gives a sold seat to a buyer who was refused](held-seat-goes-to-refused-buyer.md)
- [A restore forgets that the clock had leapt](restore-forgets-clock-leap.md)
- [A restore took a build whose `@Added` had changed](restore-takes-changed-default.md)

## Repeats and order

- [A raised retention did not apply to stored keys](raised-retention-forgets-keys.md)
- [A paused gateway repeated a request that had been forgotten](paused-node-repeats-after-retention.md)
- [Two bodies could be made to have one fingerprint](weak-fingerprint.md)
- [A repeat of an equal value got 409](set-order-repeat-conflicts.md)
- [After a field was added, a repeat got 409](repeat-after-added-field-conflicts.md)
- [A batch's calls took effect out of order, and both got 200](batch-reordered-after-412.md)
- [The gateway's own repeat reordered a batch](batch-reordered-by-gateway-repeat.md)
- [A repeated key let one of the Java client's calls overtake another](client-reorders-behind-repeated-key.md)
- [A split left a whole batch of calls without keys in doubt](split-fails-unkeyed-batch.md)
- [A call whose handler hung was told that it had not run](abandoned-call-said-not-run.md)
- [`skald retry` delivered refused events in random order](refused-events-retried-shuffled.md)
- [A batch's write took effect behind a query that got 503](held-answer-reorders-batch.md)
- [A repeat got 409 once its first body lay far back in the journal](repeat-conflicts-deep-in-journal.md)
- [A repeat got 409 if its set's members had no `equals`](set-without-equals-repeat-conflicts.md)
- [A node that missed a raised retention forgot keys early](missed-node-forgets-keys-early.md)
- [A true repeat got 409 once the first body was gone](repeat-conflicts-once-first-body-is-gone.md)
- [A batch ran though its answer was bound to be dropped](batch-runs-with-no-room-for-answer.md)
- [Events that were refused during the roll from 0.2.0 are retried out of order](refusals-in-roll-retried-out-of-order.md)
- [A node that was away while the retention was raised dropped keys as it returned](absent-node-misses-raised-retention.md)
- [A repeat whose added field was an empty string got 409 once the first body had gone](repeat-with-added-empty-string-conflicts.md)
- [A retry whose leader died half-way was never finished](cut-retry-never-finished.md)
- [A handler's start that waited for the directory stalled and reordered other messages](waiting-start-stalls-other-work.md)
- [A sender's later events passed its retried ones](later-event-passes-retried-one.md)
- [A paused handler holds up other senders' retried events](paused-retry-holds-other-senders.md)
- [A node that was paused through a raise of the retention forgot keys](paused-node-misses-retention-raise.md)
- [A cut of the retention took back an earlier raise](retention-cut-forgets-extended-keys.md)
- [A retry delivered parked events in their senders' order](slow-handler-reorders-retried-events.md)
- [A repeat of an applied call was told that nothing was done](paused-repeat-says-nothing-was-done.md)

## The Java client

- [The Java client dropped its caller's trace](client-drops-trace.md)
- [A proxy's error was reported as "no effect"](proxy-500-taken-for-no-effect.md)
- [The JDK's own retry could hide that a call had been sent](hidden-retry-taken-for-no-effect.md)
- [The repeat of an unknown call could say "no effect"](repeat-of-unknown-call-says-no-effect.md)
- [An interrupted call withheld its idempotency key](interrupted-call-loses-key.md)
- [One caller's bad value failed other callers' calls](one-call-fails-its-batch.md)
- [The Java client and `export` changed some values](client-changes-sets-and-numbers.md)
- [`close()` broke off a `run` that was still waiting](client-close-abandons-waiting-sagas.md)
- [A proxy that dropped the stream's handshake stopped all sagas](dropped-handshake-stops-sagas.md)
- [One null token broke all later sagas of a client](missing-token-breaks-stream.md)
- [The Java client could not read a type whose deserializer calls `readValueAsTree()`](client-breaks-own-deserializers.md)
- [The Java client misread or refused results that 0.2.0's client read](client-refuses-unwrapped-result.md)
- [Under `NON_EMPTY`, the Java client read an empty list as null, and could not send one](client-reads-empty-list-as-null.md)
- [The Java client read an omitted `Long` 0 or `Boolean` false as null](client-reads-zero-as-null.md)
- [The Java client read a hidden string as empty](client-reads-hidden-string-as-empty.md)
- [With `ignoreUnknown`, the Java client read a migrated balance as 0](client-misses-rename-under-ignore-unknown.md)
- [The Java client took a result with its own serializer for a rename](client-takes-own-serializer-for-rename.md)
- [The Java client read a null `Long` or `Boolean` as 0 or false](client-reads-null-as-zero.md)
- [The Java client can't send a number that is annotated to be written as a string](client-cannot-send-quoted-numbers.md)
- [The Java client sent a masked field masked](java-client-sends-masked-field.md)
- [The Java client read a read-only field as zero](java-client-zeroes-read-only-field.md)
- [The Java client's query saw a later write](java-query-sees-later-write.md)
- [Records as keys were written one way and read another](map-keys-are-misread.md)
- [A map keyed by records could be stored but not read](record-keyed-map-is-unreadable.md)
- [The Java client took a key's mask for its string](client-takes-mask-for-key.md)
- [The search for masked keys made a large map slow to read](search-for-masks-slows-large-maps.md)
- [The Java client lost a record that was unwrapped inside a prefix](nested-unwrapped-record-is-lost.md)
- [Another process's payment was said to have had no effect](reused-key-reported-as-no-effect.md)
- [The Java client read a hidden number as zero](client-reads-hidden-number-as-zero.md)
- [The Java client held back the repeat that it was waiting for](held-back-repeat-is-overtaken.md)
- [The Java client dropped a shown field, and zeroed a hidden one](java-client-drops-shown-field.md)
- [The Java client let calls pass one that was to be repeated](java-client-passes-failed-call.md)
- [An absent unwrapped record was refused, or read as zeros](absent-unwrapped-record-is-misread.md)
- [The Java client refused free-form values that 0.4.0 sent](java-client-refuses-free-form-values.md)
- [The Java client refused a tagged record in a free-form value](java-client-refuses-tagged-details.md)
- [The Java client took a hidden number for an omitted zero](java-client-zeroes-nested-field.md)
- [A new call passed those that the Java client was holding](new-call-passes-held-calls.md)
- [A batch took keys that a header can't carry](batch-key-differs-from-header.md)
- [All three clients read a result that the node could not give as null](clients-read-lost-result-as-null.md)

## Other clients and Kafka

- [`callAll` let a call pass one that had failed](call-all-passes-failed-call.md)
- [A repeat let a call pass one that had got 403](duplicate-lets-call-pass-403.md)
- [A call passed one whose future was about to fail](call-passes-failing-future.md)
- [A call that waited for room passed one that failed meanwhile](blocked-call-passes-failed-one.md)
- [A query in `callAll` saw a later write](call-all-query-sees-later-write.md)
- [A saga's dead letter started it after a deploy](dead-letter-saga-starts-later.md)
- [Many dead letters killed the sink](dead-letters-kill-sink.md)
- [A node's death during an upgrade killed the sink](death-during-upgrade-kills-sink.md)
- [Behind a proxy that decodes paths, a key reached another object](decoded-path-reaches-other-key.md)
- [A filter made the exactly-once source repeat changes](filtered-source-repeats-changes.md)
- [A Python call from an exit hook failed](python-call-at-exit-fails.md)
- [A sink that renamed its topic lost records](renamed-topic-loses-records.md)
- [The sink blamed a sound record for the size of its batch](sink-blames-sound-record.md)
- [The sink ran on after Skald had lost its records](sink-ignores-lost-records.md)
- [The sink committed past a dead letter that was never written](sink-loses-unwritten-dead-letter.md)
- [The sink made dead letters of Connect's times and maps](sink-refuses-connect-values.md)
- [The sink made dead letters of times that it used to deliver](sink-refuses-times-it-took.md)
- [The source wrote past a change that the broker refused](source-writes-past-refused-change.md)
- [A tolerant sink with no dead-letter topic dropped records](tolerant-sink-drops-records.md)
- [A sink's note was lost with its records](lost-note-hides-lost-records.md)
- [The sink applied records again under a renamed handler](renamed-handler-repeats-records.md)
- [A dead letter was applied once its handler was listed](unlisted-handler-dead-letter-is-applied.md)
- [`callAll` gave unsent calls a 413, and a batch ignored `Skald-After`](unsent-half-gets-413.md)
- [The sink made dead letters of times in annotated messages](sink-refuses-undescribed-times.md)
- [A fragmented message of over 64 KiB closed the stream with no code](large-fragments-close-stream-silently.md)
- [An outage failed a sink whose records have a time](outage-fails-sink-of-times.md)
- [A connector that was made again under another name applied a dead letter](renamed-sink-applies-dead-letter.md)
- [A second constructor took a record's types out of answers](second-constructor-drops-described-types.md)
- [The sink gave milliseconds to a time that reads seconds](sink-gives-time-in-wrong-unit.md)
- [The sink committed past a record that Connect could neither convert nor write](sink-loses-unconverted-record.md)
- [The sink gave days to a date that reads milliseconds](sink-turns-dates-into-1970.md)
- [The TypeScript client sent -0 as 0](typescript-drops-zeros-sign.md)
- [A rewind across a change applies the old converter's last dead letters](changed-sink-applies-dead-letter.md)
- [A changed sink applied its backlog again](changed-sink-repeats-its-backlog.md)
- [Deleting a sink's offsets skipped the lost records](deleted-offsets-skip-lost-records.md)
- [One sold-out sale crashes a TypeScript worker at every attempt](ended-db-crashes-worker.md)
- [A second spelling still stalls a worker's step if `type` comes after it](late-type-hides-own-spelling.md)
- [Later records passed the one that failed the task](later-records-pass-failed-one.md)
- [A worker's result stalls its saga if many of its rows have two spellings](many-second-spellings-stall-step.md)
- [A Python worker's refusal is lost if another branch is in a savepoint](open-savepoint-hides-refusal.md)
- [The Python worker could not undo on an SQL_ASCII database](python-worker-misreads-ascii-database.md)
- [After a restore, records from before a sink's change run under its new settings](restore-crosses-sink-change.md)
- [A mark covers records that the sink never read, and hides their loss](restore-hides-lost-backfill.md)
- [An old topic's mark hides what a restore lost of the new one](restore-hides-remade-topics-loss.md)
- [A rewind across a change repeats what 0.6.0 applied](rewind-passes-low-floor.md)
- [A sink's start of a saga can pass a record that `assume-lost` has lost](saga-sink-passes-lost-start.md)
- [A worker's result stalls its saga if it has a field in two spellings](second-spelling-stalls-worker-step.md)
- [Declaring shared hosts took a service's header away](shared-hosts-breaks-worker-steps.md)
- [The sink guessed the unit of an added field](sink-misreads-added-time-field.md)
- [Skipping a record hid a restore's loss](skipped-record-hides-restore-loss.md)
- [A source that crashes with the cluster misses the loss of what it wrote](source-crash-hides-lost-changes.md)
- [The feed gave states without a field that only another build had](source-drops-field-in-rollback.md)
- [A rewind to a "safe" offset that has left the topic skips the lost records](trimmed-rewind-skips-records.md)
- [A TypeScript worker's parser rejected every fraction](worker-fraction-stalls-saga.md)
- [A worker's result was read as loosely as any answer](worker-result-is-silently-misread.md)
- [A worker took a rollback for a commit](worker-takes-rollback-for-commit.md)
- [A worker's step wrote after its transaction had ended](worker-write-escapes-rollback.md)
- [A rewind after a restore applies a dead letter](rewind-applies-dead-letters.md)
- [A worker's misspelled field stayed empty if its record had Jackson's annotations](annotated-result-hides-misspelling.md)
- [After a restore, a sink's old settings take the records of a topic that was made again](old-sink-settings-take-remade-topic.md)
- [A sink whose topic was made again could not be changed](remade-topic-blocks-sink-change.md)
- [After a restore, a sink's replay runs past the second of two changes](replay-passes-second-sink-change.md)
- [The status's way to give a sink's new settings "all the records" skips the lost ones](sink-status-advice-skips-lost-records.md)
- [A worker's result is refused if two of its record's own fields are spelt alike](like-named-fields-stall-step.md)
- [After two changes with no record between them, a replay's status gives records to the wrong settings](empty-change-misleads-replay.md)
- [A forged answer settled a worker's step](forged-worker-answer.md)
- [A worker that wakes after a sink's change applies its records a second time](frozen-worker-outlasts-sink-change.md)
- [After `assume-lost`, records from before a change of handler return under the new one](partial-loss-gives-records-to-new-handler.md)
- [After `assume-lost`, a changed sink's status has records applied under both settings](partial-loss-repeats-changed-sink.md)
- [A refused change tells the operator to remove the list of a sink's earlier changes](refused-change-drops-sinks-leave.md)
- [A replay up to a change of converter makes dead letters of sound records, or never ends](replay-makes-false-dead-letters.md)
- [After a restore, the status sends a sink back past a change that was made on 0.6.0](restore-repeats-sink-changed-on-0-6.md)
- [After a restore, a sink that was moved to a new topic and new settings skips the old topic's lost records](restore-skips-changed-sinks-old-topic.md)

## Webhooks

- [In mid-roll, an old node took a new webhook's id for its own](added-webhook-swallows-event.md)
- [The client token could make up a payment](client-token-forges-webhook-signal.md)
- [A client's key hid a signed event](client-key-swallows-event.md)
- [A webhook's untaken round hid a delivery under its former name](untaken-round-hides-delivery.md)
- [A delivered event's repeat gets 409 after a deploy that redirects it](redirected-event-gets-409.md)
- [A client's early signal hid a payment](early-client-signal-hides-payment.md)
- [A kept fallback refunded a payment that an undo had refunded](kept-fallback-refunds-twice.md)
- [A paid sale was undone, and nothing gave the money back](paid-sale-undone-without-refund.md)
- [Half of a payment was lost in a half-applied step](payment-lost-in-half-applied-step.md)
- [A renamed handler applied a webhook's event twice](renamed-webhook-applies-event-twice.md)
- [The Stripe recipe credited one payment twice](second-stripe-event-credits-twice.md)
- [A guest's payment failed on a fallback that it did not need](unneeded-fallback-blocks-payment.md)
- [After the upgrade, a day-old payment no longer reached its waiting sale](upgrade-refuses-awaited-payment.md)
- [A fallback to the same handler and object got 409 for ever](webhook-fallback-meets-own-key.md)
- [A payment went to the wallet, and its repeat completed the sale](webhook-repeat-applied-after-deploy.md)
- [A webhook's message skipped its migration during an upgrade](webhook-skips-migration-in-upgrade.md)
- [A mended delivery got the verdict of the one that it replaced](call-gets-verdict-of-signal.md)
- [A second payment was taken for a repeat of the first](equal-signal-hides-second-payment.md)
- [A payment that had been used and refunded was listed](fallback-try-lists-used-signal.md)
- [An event was taken for a repeat of a former webhook's](former-route-swallows-event.md)
- [An event whose fallback could not be sent had no id](guest-event-loses-its-id.md)
- [A second payment got 410, and never its fallback](old-signal-bars-fallback.md)
- [A webhook that was renamed in the roll from 0.4.0 paid twice](renamed-webhook-pays-twice-in-roll.md)
- [Stripe's webhook recipe credited money that had not come](stripe-recipe-credits-wrong-amount.md)
- [A node that had just started dropped a webhook's fallback](new-disk-drops-webhooks-fallback.md)
- [An event that 0.4.0 had taken went to its fallback after the upgrade](upgrade-repeats-paid-signal.md)
- [A webhook delivered null in a required field, and refused what it had delivered](webhook-delivers-missing-field.md)
- [The Adyen recipe ignored a failed capture](adyen-recipe-ignores-failed-capture.md)
- [A payment for an expired saga skips its fallback](expired-saga-drops-late-payment.md)
- [A late second payment misses its fallback if the first one ended the saga](last-wait-loses-late-fallback.md)
- [A payment that came after its saga had expired went nowhere](late-payment-skips-its-fallback.md)
- [A resent webhook completed a sale whose payment was in a wallet](resent-webhook-pays-twice.md)
- [The Stripe recipes polled an answer that can't change](stripe-recipe-never-leaves-processing.md)
- [After the upgrade, a payment that completed a sale is credited to the wallet too](upgrade-credits-entered-payment.md)
- [A webhook's event with no id counted twice](event-with-no-id-counts-twice.md)

## Listings and the feed

- [The feed from a past time missed a saga that had ended after it](feed-from-time-misses-outcome.md)
- [The feed skipped changes after a copy was put back](feed-skips-after-copy.md)
- [A feed's cursor outlived the history that it had read](feed-cursor-survives-folder-copy.md)
- [The feed skipped entries that a shorter retention had expired](feed-skips-after-retention-rollback.md)
- [`skald follow` saved its cursor before its output](follow-saves-cursor-before-output.md)
- [One journal entry stopped `skald follow` for good](follow-stuck-on-one-entry.md)
- [A search for a prefix with a space found other keys](plus-sign-in-a-query.md)
- [A listing ignored a filter's second value](repeated-filter-ignored.md)
- [The feed skips expired entries with no 410, if a fast clock stamped earlier ones](feed-skips-after-fast-clock.md)
- [The feed still trusted the dates that 0.2.0 had written](feed-trusts-old-dates.md)
- [An index took an empty `OptionalLong` for present](empty-optional-long-counts-as-present.md)
- [A mended migration left an index wrong](mended-migration-leaves-index-wrong.md)
- [Renaming a constant in Java emptied its index](renamed-constant-empties-index.md)
- [Retiring a plan took its sagas out of an index](retired-plan-empties-saga-index.md)
- [An upgrade took an index of sagas away](upgrade-takes-saga-index-away.md)
- [An ended saga kept the terms of a faulty migration](retired-saga-keeps-wrong-terms.md)
- [One ended saga shut all the indexes of its type](ended-saga-shuts-indexes.md)
- [One quarantined saga shut all the indexes of its type](quarantined-saga-shuts-indexes.md)
- [A node that is short of connections ends a stream of events before its first value](busy-node-streams-no-value.md)
- [The feed from a time passed over sagas that a fast clock had dated](fast-clock-hides-saga-from-feed.md)
- [A follower's copy went stale when `addToFeed` was rolled back](feed-omits-states-after-rollback.md)
- [The feed gives a removed field's old value in place of a derived one](feed-repeats-removed-field.md)
- [A saga's row lacked `awaiting` and `results`](listed-saga-omits-its-wait.md)
- [After a rollback, one odd state blocks its shard's feed](odd-state-blocks-feed-in-rollback.md)
- [An ordered index disagreed with a scan at the extremes, and misread short bounds](ordered-index-misses-extremes.md)
- [A published result with a nonce made every watch spin](published-nonce-makes-watch-spin.md)
- [A purged saga left every index](purged-saga-leaves-index-totals.md)
- [Totals counted sagas that had expired](raised-retention-inflates-index-totals.md)
- [A read's journal said that it took its default, and the plan used its answer](read-journal-claims-default.md)
- [A raise of the retention brought expired sagas back, outside their indexes](retention-raise-revives-unindexed-sagas.md)
- [Retiring the plan of a saga that was being undone shut its type's indexes](retired-plan-shuts-saga-indexes.md)
- [A saga's watch passed over values without `skipped`](saga-watch-skips-in-silence.md)
- [An index on `stalled` left out sagas that wait for an operator](stalled-index-omits-held-sagas.md)
- [A browser's stream got a bare 429](stream-gets-bare-429.md)
- [After a rollback, the feed gives a field that its holder had hidden](feed-shows-masked-part.md)
- [After a rollback, the feed leaves out plain fields in trees and in some maps](feed-drops-nested-fields.md)
- [After a rollback, the feed gives a field that a method of another name had masked](feed-gives-field-masked-by-method.md)
- [After a rollback, the feed gives a field in its stored form](feed-gives-stored-form.md)
- [After a rollback, the feed left out shown parts and gave masked fields](feed-misjudges-lacked-fields.md)
- [After a rollback, the feed gives a month by its name](feed-respells-month.md)
- [After a rollback, the feed gives a set's members each other's fields](feed-swaps-fields-of-set.md)
- [Renaming a saga's input, and then retiring its plan, shut an index](renamed-input-shuts-index.md)
- [A watch did not say that turns had been lost](watch-hides-lost-turns.md)

## Tokens and certificates

- [A made-up journal cursor showed other types' entries](journal-cursor-passes-scopes.md)
- [A listing's cursors held the keys of other types](listing-cursor-shows-other-keys.md)
- [A removed node went on serving, and took revoked tokens](removed-node-still-serves.md)
- [An added node kept a revoked token](added-node-keeps-revoked-token.md)
- [In a copy of a cluster, an added node used the original's token file](moved-cluster-strands-added-node.md)
- [Two token commands at once undid each other](token-commands-race.md)
- [`skald token add` made the token file unreadable to its node](token-add-locks-clients-out.md)
- [Revoking a file's last token kept its node from starting](revoking-last-token-stops-node.md)
- [A missing token file locked clients out](missing-token-file.md)
- [`skald renew` issued a certificate to a removed node](renew-certifies-removed-node.md)
- [An admin's cancel of an internal saga was not logged](admin-cancel-not-logged.md)
- [A service's own trust manager can switch off the check of the host's name](own-trust-manager-skips-host-check.md)
- [A repeated `add-node` kept a token that had been revoked](repeated-add-node-keeps-revoked-token.md)
- [`renew` passed over an absent node, and exited with 0](renew-passes-over-absent-node.md)
- [`skald renew` could leave a new key beside an old or a cut certificate](renew-parts-key-from-certificate.md)
- [An embedded node could not start after five years](embedded-node-cannot-be-renewed.md)
- [Nothing said that the certificate for clients had ended](expired-https-certificate-goes-unseen.md)
- [A renewal that was killed left a key and a certificate that did not match](killed-renew-cuts-node-off.md)
- [`renew` signed with another cluster's key](renew-takes-wrong-authority.md)
- [A node started with the key of another certificate](mismatched-key-passes-start-up.md)
- [A PKCS#8 key with a traditional label stopped a start](mislabelled-key-stops-start.md)
- [A fast clock lengthened a watch token](fast-clock-prolongs-watch-token.md)
- [A starting node took a revoked token](starting-node-takes-revoked-token.md)

## Erasure

- [A purged saga's input stayed in the other half of a split](purge-misses-split-copy.md)
- [A purge missed the entries from before the retention was lowered](purge-stops-at-expired-entry.md)
- [Deleted data outlived `eraseWithin` in the other half of a split](split-copy-outlives-erasure.md)
- [One journal file from a fast clock kept every later one](fast-clock-keeps-later-journals.md)
- [A refused message outlived its deleted receiver](refused-message-outlives-receiver.md)
- [A restart could reuse a log file that erasure had closed](old-log-file-reused-after-erasure.md)
- [Files that expired during a compaction waited for the time to move on](expiry-skips-busy-files.md)
- [After a restart, a replica kept all later keys, answers and ended sagas for years](restart-keeps-expired-keys-for-years.md)
- [A killed backup kept deleted data on the nodes](killed-backup-keeps-deleted-data.md)
- [A purge missed the copies that splits had made of an ended saga](purge-misses-ended-saga-after-split.md)
- [After a restart, relocated entries were reported as erased](restart-forgets-relocation.md)
- [Data that had been set aside was reported as erased](set-aside-data-reported-erased.md)
- [Erasing a refused message cut its sender's key](erasure-cuts-senders-key.md)
- [The metric of erasure ignored queued removals](erasure-ignores-queued-removals.md)
- [The metric of erasure passed deletions that reached a replica late](late-deletions-reported-erased.md)
- [A backup of a cluster of format 4 showed its secrets](old-format-backup-shows-secrets.md)
- [The metric of erasure was too low under steady deletions, and too high behind messages](steady-deletions-hold-erasure-metric.md)
- [The metric of erasure guessed the dates that it lacked](undated-deletions-reported-erased.md)
- [Dropping an `Unknown` hides a removed field from erasure](dropped-unknown-hides-field.md)
- [A field that a deploy has removed outlives erasure](removed-field-outlives-erasure.md)
- [After a cut of the retention, one expired entry hid a journal's older ones](retention-cut-hides-old-journal.md)
- [After a cut of the retention, a purge misses the copy that a split has left](split-copy-outlives-purge-after-cut.md)
- [The metric of erasure passes turns that kept a field which was removed under 0.6.0](old-removal-passes-for-erased.md)
- [After two rollbacks, the feed gives a hidden field of a recursive record](feed-leaks-deep-hidden-field.md)
- [A forced deploy makes the metric of erasure forget a removed field](forced-deploy-forgets-hidden-field.md)

## Halts and memory

- [A look-up of large states stopped every shard for good](large-answers-wedge-shard.md)
- [A committed batch that no replica could read](stalled-sagas-overfill-batch.md)
- [One listing halted node after node](listing-halts-every-node.md)
- [An odd host name halted every node, after every restart](webhook-host-halts-every-node.md)
- [Read-only queries filled a node's heap](batch-of-queries-fills-heap.md)
- [Calls with large bodies filled the heap](large-calls-fill-the-heap.md)
- [A client that stopped reading halted its node](paused-stream-client-halts-node.md)
- [HTTPS connections could take a node past its memory](https-connections-pass-memory.md)
- [Services' answers halted a node](large-answers-halt-node.md)
- [Batches that came together held their answers without bound](batches-together-fill-heap.md)
- [A JSON document of one byte could throw, once the JVM had compiled the parser](jit-reads-past-short-json.md)
- [Slowly streamed answers passed their budget many times over, and the node halted](slow-answers-pass-budget.md)
- [The mapped page of running work could fault in every turn](running-work-on-copy-on-write.md)
- [A callback that ended the process on one outcome held up its object's sound callbacks](fatal-callback-holds-up-sound-ones.md)
- [What a node holds for its peers can exceed its share of `memory`](peers-outside-memory.md) (open)
- [Waits outlived their clients, and a stop cut waiting clients off](abandoned-waits-fill-node.md)
- [Sound blocking calls made a node forget its fatal messages](blocking-calls-hide-fatal-messages.md)
- [Blocking code that ended the process did so for ever](blocking-code-ends-every-node.md)
- [A node that caught up filled its heap](catching-up-fills-the-heap.md)
- [A final stage's results halted every node](final-results-halt-every-node.md)
- [A service that hung slowed the calls to another](hung-service-slows-others.md)
- [Large batches outgrew their budget](large-batches-outgrow-their-budget.md)
- [Large events filled the heap](large-events-fill-the-heap.md)
- [Clean restarts put off a sound call](restarts-put-off-sound-calls.md)
- [Adding up a wide stage's results stalled its saga](summed-results-stall-saga.md)
- [One unreadable row halted every node](unreadable-row-halts-every-node.md)
- [A wide saga took nodes past their memory](wide-saga-passes-memory-bound.md)
- [Blocking code that called `System.exit` stopped nodes for ever](blocking-code-calls-exit.md)
- [New leaders kept their loop from its heartbeats, election after election](new-leaders-stall-their-loop.md)
- [A cancel during a deploy halted a node](cancel-during-deploy-halts-node.md)
- [A node's repeated work could end in silence](chores-die-in-silence.md)
- [One object's due schedules filled the heap](due-schedules-fill-the-heap.md)
- [One browser's watch halted node after node](event-stream-halts-nodes.md)
- [A page of the feed halted node after node](feed-page-halts-nodes.md)
- [A shard that had just been found behind refused the modest with the greedy](first-hold-refuses-everyone.md)
- [One object's batches get other tokens' calls to idle objects refused](long-batch-shuts-out-others.md)
- [Many small backlogs of schedules fill the heap](many-backlogs-fill-the-heap.md)
- [Unread events took the room of all requests](sleeping-watchers-refuse-all-calls.md)
- [Schedules that wait for a slow handler keep their events in the heap](waiting-bodies-fill-the-heap.md)
- [Clients that only waited took every connection](waiting-clients-shut-out-health.md)
- [An answer that ends the process stops one leader after another](fatal-answer-stops-every-leader.md)
- [Two kills put a sound step off, and its sagas are undone](kills-put-off-sound-step.md)
- [After one kill in a sound step, the next leader's death undoes new sagas](one-cut-step-undoes-later-sagas.md)

## Stalls

- [A million waiting steps left a shard without a leader](waiting-sagas-stop-elections.md)
- [Splitting a shard with two million queued calls took both halves down](call-backlog-stops-split.md)
- [One page of a listing deposed leader after leader](listing-large-objects-deposes-leaders.md)
- [A much-used queue stopped its shard for seconds](used-queue-gets-quarantined.md)
- [An empty cursor ended a list before its first row](empty-cursor-ends-a-list.md)
- [A page of a journal could read gigabytes on the loop](journal-page-reads-others-blocks.md)
- [A wide saga took one reply for each commit](wide-saga-one-reply-a-commit.md)
- [One stuck read stopped a shard's inbox](stuck-read-ahead.md)
- [A channel might never catch up while frames were reordered](overtaking-parcels.md)
- [Every 30 s, a node stood still while it indexed all that its followers held](follower-indexes-on-its-loop.md)
- [Deleting an object read all its steps' keys in one turn](deletion-reads-every-step-key.md)
- [Three shards with no leader held up the rest of a batch](leaderless-shards-hold-up-batch.md)
- [A split's lower half stalled while the upper couldn't start](unstarted-half-stalls-parent.md)
- [Where the seconds go after a power cut](where-a-power-cut-goes.md)
- [Many slowly streamed answers made a service's quick answers time out](many-slow-answers-stop-sound-answers.md)
- [Batches got 429 behind a handler that had not answered yet](unanswered-handler-holds-up-batches.md)
- [One answer that went silent near its end made a service's other large answers time out](answer-stalled-near-its-end-stops-others.md)
- [A busy node answered no new connection after a pause](busy-node-takes-no-new-connections.md)
- [Deleting an object that had once refused millions of messages stopped its shard](delete-scans-erased-refusals.md)
- [A parked callback undid the saga that had sent it](parked-callback-undoes-its-saga.md)

## Handlers and quarantine

- [A parallel stream saved only part of a turn's effects](parallel-stream-loses-effects.md)
- [One handler's stack overflow hid other objects' entries](stack-overflow-hides-others-entries.md)
- [An endless recursion left the store's lock held](runaway-recursion-stops-store.md)
- [A handler that ran out of memory was run by leader after leader](out-of-memory-again.md)
- [A stored message whose handler ends the process](handler-ends-process.md)
- [A page far over its limit quarantined the object](oversize-page-quarantines.md)
- [The first page after an import quarantined a bystander](page-after-import-quarantines.md)
- [Taking entries a few at a time quarantined the object](paging-after-removes-quarantines.md)
- [A resumed handler was paused again with no new hang](resumed-handler-paused-again.md)
- [A handler's first hang holds up its loop](first-hang-holds-up-loop.md)
- [A keyed call with a long list quarantined its object](keyed-large-body-quarantines.md)
- [A plan that used a wide step's results piece by piece was quarantined](wide-results-read-for-each-piece.md)
- [On crowded cores, quick handlers were taken for slow ones](crowded-cores-move-quick-handlers-aside.md)
- [An undo that ended the process held up other sagas' sound steps](fatal-undo-holds-up-sound-steps.md)
- [A plan's function that ended the process after a call was never put off](fatal-plan-after-call-kills-for-ever.md)

## Membership and health

- [`skald found` founded a second cluster beside a living one](found-again-after-drain.md)
- [A repeated `skald found` wiped a node that had taken writes](repeated-found-wipes-node.md)
- [`assume-lost` accepted a node that was only cut off](assume-lost-takes-live-node.md)
- [Two groups of one shard could share a term](terms-shared-across-a-move.md)
- [A replica that was fetching a snapshot counted as caught up](safe-to-stop-during-snapshot.md)
- [An old map could pass for a whole one](stale-report-vouches-for-map.md)
- [Two survivors waited for each other when one had lost its disk](restart-with-lost-disk-deadlock.md)
- [A cut link and then the leader's death stopped a shard](cut-link-then-dead-leader.md)
- [The oldest node never rejoined after losing its disk](oldest-node-cannot-rejoin.md)
- [One node that could take no copy stopped every rebuild](stuck-move-blocks-rebuilds.md)
- [Quiet shards were never rebuilt if one node was 50 ms further away](distant-node-stops-rebuilds.md)
- [The wait for a rebuild began again with each new directory](rebuild-starts-its-wait-again.md)
- [A late handler in the first shard put off every rebuild](late-handler-stops-rebuilds.md)
- [A node that reached one peer kept all its replicas](cut-off-replica-never-rebuilt.md)
- [`drain` counted nodes that could take nothing](drain-counts-unusable-nodes.md)
- [A newcomer whose disk stalled while it installed a snapshot stopped every rebuild](stalled-install-blocks-rebuilds.md)
- [A node whose store could not be written passed `/health`](failing-store-passes-health.md)
- [`add-node` reused the folder of a node from an abandoned history](add-node-reuses-folder-of-later-history.md)
- [`/health/safe-to-stop` passed for some seconds beside a full disk](safe-to-stop-beside-full-disk.md)
- [With n1's folder lost, the node could not be replaced and no token revoked](lost-first-folder-stops-healing.md)
- [`skald found` founded a cluster again after every volume was lost](found-again-after-total-loss.md)
- [A node with an old disk ignored its only live peer, and the whole cluster stayed down](old-disk-ignores-its-only-peer.md)
- [A node that returned after `assume-lost` undid the writes confirmed since](returned-node-drops-later-writes.md)
- [A learner kept commits that `assume-lost` had given up](learner-keeps-lost-commits.md)
- [A node closed idle connections before its load balancer did](idle-close-races-balancer.md)
- [Five wrong assumptions about pods](wrong-assumptions-about-pods.md)
- [Stopping all nodes together closed waiting clients' connections with no answer](stop-of-all-cuts-waiting-clients.md)
- [Folders that were put back halted each leader of the directory](put-back-copy-halts-nodes.md)
- [Adding a node put all three copies in one zone](three-copies-in-one-zone.md)
- [Two waits that are the price of surviving an old disk](two-sound-replicas-wait.md)
- [Pre-votes that crossed split the vote](crossed-pre-votes-split-vote.md)
- [A drain made every node fail `/health`](drain-fails-all-health.md)
- [A leader was safe to stop though its followers could not reach each other](guard-misses-cut-between-followers.md)
- [A node that was cut from its own trio found no relay](no-relay-outside-own-trio.md)
- [`skald nodes` showed live nodes as dead](new-directory-leader-shows-nodes-dead.md)
- [A cluster with a `knownHistory` could be founded again](refounded-cluster-is-deaf.md)
- [A node that restarts while one of its links is cut stays unhealthy](restart-beside-cut-link.md)
- [Growth beside a restarting spare puts a majority in one zone](absent-spare-crowds-zone.md)
- [An added node dialled its peers' old addresses](added-node-dials-old-addresses.md)
- [Draining a full disk freed none of it](drained-full-disk-stays-full.md)
- [A leader with a full disk let no copy be made](full-leader-blocks-its-drain.md)
- [One spare's full disk keeps a shard at three copies](full-newcomer-blocks-growth.md)
- [Replicas that were rebuilt away from a full disk are moved back to it](full-node-gets-replicas-back.md)
- [A shard on its way to five copies stopped with one zone](growth-loses-zone-tolerance.md)
- [With a home, leaders stayed uneven](home-leaders-stay-uneven.md)
- [One member's long copy kept another out](long-copy-keeps-member-out.md)
- [Racks drew a shard's majority into one region](racks-put-majority-in-region.md)
- [Removed nodes made a small cluster count as large](removed-nodes-forbid-direct-links.md)
- [A node that restarted with one link cut never became healthy](restart-with-a-cut-link.md)
- [Hosts that had lost the routers were answered through them](routers-hide-working-links.md)
- ["Settled" said nothing about copies](settled-with-copies-missing.md)
- [A full disk beside a death blocked both rebuilds](two-faults-block-five-rebuilds.md)
- [A busy neighbour starves compaction](busy-neighbour-starves-compaction.md)
- [A costly handler gets sound hosts rested](costly-handler-rests-sound-hosts.md)
- [Beside a zone of one node, no shard could split](small-zone-forbids-splits.md)
- [A late probe turns a follower away from its leader](late-probe-turns-follower-away.md)
- [One death during a move stopped the shard](move-announced-on-dead-holder.md)
- [A replica forgot that a member was left out, and its shard waited for good](proof-of-exclusion-forgotten.md)
- [Work that was put off did not see the time that a simulation skips](put-off-work-ignores-skipped-time.md)
- [A leaderless shard's refusals blamed a disk that had been mended](refusal-blames-mended-disk.md)
- [A step that waited for a deploy timed out if one build had no limit for it](removed-limit-undoes-waiting-step.md)
- [Restarts kept a split's upper half waiting](restarts-renew-wait-for-split.md)
- [A follower caught up at one entry for each read](short-reads-slow-catch-up.md)
- [A split cut off slow attempts, so their declines stalled](slow-declines-stall-in-split.md)
- [Beside two slow disks, a shard is handed over and given up without end](slow-leader-yields-without-end.md)
- [One slow disk makes a takeover last over 3 s](slow-voter-lengthens-takeover.md)
- [A dead node's scheme, and a warning with no reason](small-leads-of-the-roll.md)
- [A stalled disk cost a takeover more than the stall](stalled-disk-lengthens-takeover.md)

## Commands and the console

- [`skald up` took a copy's nodes for its own](up-of-copy-adopts-original.md)
- [The new commands refused a running cluster of 0.2.0](new-commands-refuse-running-0.2.0.md)
- [A power cut soon after `skald up` left empty jars](power-cut-after-up.md)
- [An embedded node that crashed in its first start never started again](embedded-first-start-crash.md)
- [Moving a cluster's folder rewrote paths outside it](moved-folder-rewrites-other-paths.md)
- [Without a UTF-8 locale, the command line changed keys](cli-locale-changes-keys.md)
- [`skald retry` stopped at an object's first 1,000 items](retry-stops-at-a-thousand.md)
- [`bulk retry` reported calls that it had not sent as done](retry-says-done-but-sends-nothing.md)
- [`bulk cancel --step` could undo a saga that had moved on](bulk-cancel-hits-saga-that-moved-on.md)
- [`bulk resolve` dropped a misspelt field](bulk-resolve-drops-misspelt-repeat.md)
- [`skald saga` gave a purge's time as the saga's start](purge-shown-as-start.md)
- [The console's Retry could hit another saga](console-retries-another-saga.md)
- [The console's Resolve misled about its outcome](console-resolve-misleads.md)
- [The console's lists and counts misled](console-lists-mislead.md)
- [`skald up` could not start a node on a full disk](up-fails-on-full-disk.md)
- [One click of Retry granted two attempts, and a recorded Resolve was reported as an error](console-resolve-repeated-by-browser.md)
- [The Resolve dialog showed an old reason, without the key that was charged](console-resolve-shows-stale-keys.md)
- [The console said "Trying again" when nothing was sent](console-retry-says-done-but-sends-nothing.md)
- [Commands exited with 0 though their output was lost](unwritten-output-exits-with-zero.md)
- [`skald down` reported success, and left a renamed cluster's nodes running](down-misses-renamed-cluster.md)
- [After an interrupted `remove-node`, `up` and `upgrade` timed out](interrupted-remove-node-breaks-up.md)
- [`skald nodes` showed a dead node as leading shards](dead-node-shown-as-leading.md)
- [The console misled on fallbacks, children, stopped calls and drains](console-misleads-on-children-and-drains.md)
- [A failover counted some outcomes twice](failover-counts-outcomes-twice.md)
- [`--resume` finished the upgrade that was being rolled back](resume-deploys-abandoned-build.md)
- [A resumed export forgot what it could not read](resumed-export-hides-unreadable-objects.md)
- [An added node lacked some of the first one's settings](added-node-lacks-settings.md)
- [The manual contradicted itself](manual-contradicts-itself.md)
- [A refused `pause` took effect](refused-pause-takes-effect.md)
- [A refused `add-node` blocked the next](refused-zone-blocks-add-node.md)
- [`restart` stopped a node whose peers could not reach each other](restart-misses-cut-between-followers.md)
- [A slow node stopped `restart` and `upgrade`](slow-node-stops-restart.md)
- [An audit blamed the cluster for reads that it sent to a dead node](audit-gives-up-on-dead-node.md)
- [`skald up` timed out if HTTPS had been switched on by hand](up-times-out-on-https.md)
- [`restart`, `status` and `add-node` ignored HTTPS that was switched on by hand](restart-times-out-on-https.md)
- [`upgrade` stopped half-way if HTTPS had been switched on by hand](upgrade-times-out-on-https.md)
- [Dismiss asked about discarding a message, and then completed a checkout](console-dismiss-misleads.md)
- [A repeated `add-node` added a second node](repeated-add-node-adds-more.md)
- [The runbook's first step showed nothing of a deleted object](runbook-journal-misses-deletion.md)

## The test kit and the simulation

- [The JVM's compiler crashed in a test](compiler-crash-in-a-test.md)
- [The test kit listed only one page of stalled work](test-kit-lists-one-page.md)
- [An audit that came too soon](audit-before-redelivery.md)
- [Three simulation tests that passed or failed by chance](marginal-simulation-tests.md)
- [The log's property tests failed about once in ten runs of CI](log-property-fails-now-and-then.md)
- [The test kit sent headers that a node refuses](test-kit-sends-forbidden-headers.md)
- [`PoisonTest` needed a stall to end before an election](poison-test-races.md)
- [`ErasureTest` timed out once on a crowded machine](erasure-test-starves.md)
- [The simulated disk flipped one bit twice, and so mended it](bit-flipped-back.md)
- [A late handler's retry was lost with its leader](late-retry-lost-with-leader.md)
- [The audit took a former leader's permit for a leak](audit-before-attempt-ends.md)
- [A passing test logged "No space left on device"](simulated-full-disk-looks-real.md)
- [After one death, rebalancing emptied a live node and did not end](rebalancing-empties-a-node.md)
- [Slow steps and schedules wait for spare time](slow-step-waits-for-bulk.md)
- [A filling dropped an ended saga from its indexes](refill-drops-ended-saga.md)
- [The audit of indexes counted entries after some had expired](index-audit-counts-after-expiry.md)
- [The test of a cold node's relief depended on who won an election](cold-relief-test-needed-an-election.md)
- [Three planted bugs were no longer caught](planted-bugs-hidden-by-gaps.md)
- [A planted bug planted nothing](planted-constant-was-inlined.md)
- [A test's writer tried only the dead nodes](writers-try-only-dead-nodes.md)

# The design journal

Each entry records one decision: the problem, the options that were tried, their numbers, and what we got wrong. Entries describe the
code as it was when they were written, so some of their class names are gone. For the present design, read
[Architecture](../docs/architecture.md). Single bugs have [a folder of their own](bugs/README.md).

## Twenty decisions that matter

Read these first. Every other entry follows, by subject.

| entry | what it taught |
| --- | --- |
| [The public API](api.md) | A declared plan lets the compiler ask for every undo, and needs no rules about determinism. |
| [An action has one effect](one-effect.md) | Watching what an action waits for never ends. With one effect there is nothing to weigh. |
| [Owed occurrences](owed-occurrences.md) | What is due by a ceiling on the time can fire only by a floor. A turn that lands in the gap is held for that long. |
| [Kept answers are never converted](kept-answers.md) | JSON does not say which version it is. Compare one number, and quote what can't be given. |
| [De-duplication](deduplication.md) | Records that prevent repeats must be freed by a message, because freeing them by age lets a late step run again. |
| [Keys from names that are used once](names-used-once.md) | What tells a repeat from a new purchase is lost with the cluster, so identity must be declared. |
| [Work in doubt](work-in-doubt.md) | Looking for signs of another course failed five times, so after a loss everything waits. |
| [Limits that no design avoids](unavoidable-limits.md) | A limit is proved by two histories that look the same. |
| [Clocks](clocks.md) | Ending a wait safely is easy, and choosing its start is the hard part. |
| [Running beside one release](one-release-back.md) | A varint that no writer makes can mark new fields anywhere, at no cost while they are absent. |
| [A Raft of our own](own-raft.md) | Once we had replaced most of the library, its tests said nothing about our use of it. |
| [The restart guard](restart-guard.md) | A node can't tell an old disk from its own, so every start must ask its peers. |
| [Splitting a shard](splitting.md) | Both halves can start from hard links to the same files, so nothing is copied. |
| [Placement](placement.md) | Shards keep to trios of nodes, in which spares may stand in, and move by weights that seldom change. |
| [One scheduler](scheduler.md) | Charging work its real time, and refusing by queueing delay, replaces a pile of quotas. |
| [The transition log](transition-log.md) | If the leader logs images of its running work, no other replica need understand a record. |
| [Threading](threading.md) | Waking a thread costs so much that one thread should do both sockets and shards. |
| [Where the time goes at full size](where-the-time-goes.md) | A host that falls behind is dialed by all the others, which keeps it behind. With routers, placement makes the tail. |
| [The simulation](simulation.md) | An append-only list makes linearizability cheap to check. |
| [Fixing the bugs of 0.4.0](fixing-0.4.0.md) | Fresh testers broke fixes in every area, most often by a program that had worked before. |

## The programming model

| entry | what it taught |
| --- | --- |
| [A second application](second-example.md) | Writing an application from the manual alone shows what the API had assumed. |
| [A third application](third-example.md) | Following the manual through a restore and a rollback found recipes that nobody had run. |
| [Reading JSON](json.md) | Clients' input, stored state and services' answers each need a different strictness. |
| [Stored values](stored-values.md) | A closed set of types needs no guesses, and JSON costs too little more than binary to give up its names. |
| [One digest for a request](request-digest.md) | A hash can't be migrated, so the honest answer is sometimes "used, but not comparable". |
| [What the Java client may believe](type-hashes.md) | Hash only what JSON does not show, and check the rest by name. |
| [Refusing types by their declarations](unreadable-types.md) | A probe of values misses cases, and fails first in an undo. |
| [Work waits at a field that its build lacks](unknown-fields.md) | A rollback and a removal look alike to a reader, so only the check before a deploy can tell them apart. |
| [Parsing with no table of names](name-tables.md) | Turning the table off also turns off the check of UTF-8. |
| [Comparing builds by their shapes](upgrade-shapes.md) | A union of shapes forgets which fields were stored together. |
| [Cron expressions](cron.md) | A small parser of our own was safer than a library that depended on the locale. |
| [Deleting](deleting.md) | A deletion must wait while a saga could still undo a step on that object. |
| [Child sagas](child-sagas.md) | A child that waits for its root makes a tree atomic, and one that is held up must make way for its siblings. |
| [Tries, time limits, conditions and routes](tries.md) | Fallbacks, rounds and handled refusals are one list of tries, and a throw must not pass for a refusal. |
| [Waiting for people](waiting-for-people.md) | A plan should name the results that clients may see, since others can be secrets. |
| [Signed webhooks](webhooks.md) | A fresh signature does not make a fresh event, and 200 for a late one loses a payment. |
| [Deploys](deploys.md) | "This build can't do it" must never be read as "the application said no". |
| [Indexes](indexes.md) | An index is data, so any change to it is seen. Entries and the word that they are complete share a channel. |
| [Lists for support staff](ordered-indexes.md) | Terms come from stored bytes, so most deploys keep an index. Order and totals reuse its entries. |
| [No gap is passed over](no-gap-is-passed-over.md) | An index, a client and a scan each had one exception that let them go on without something. |
| [Finding things](finding-things.md) | Scans make searches slow, but cost a checkout no index rows. |
| [States, outcomes and collections for other stores](states-in-the-feed.md) | Dropping one key erases a state from every block that shares it. |
| [Outcomes and durations](business-metrics.md) | Counting by position, from times already read, costs a few nanoseconds. |
| [Mistakes that stopped a node](application-mistakes.md) | A stored message that halts one leader halts the next as well. |
| [Holding the upgrade's check to the reader](check-and-reader.md) | Two definitions of one rule stay alike only if a property test ties them. |
| [An object's backlog of schedules](schedule-backlogs.md) | Holding a backlog in memory fills the heap, and putting it off rewrites every row. |

## Doing things once

| entry | what it taught |
| --- | --- |
| [Repeating an outside call](repeating-calls.md) | One key is not enough: the repeat needs the same body, and its refusal may say nothing of the first attempt. |
| [Exact repeats, and handing over](exact-repeats.md) | Rules were relaxed whenever a sound action stalled, because an action had no way to save a decision. |
| [Real payment providers](real-providers.md) | A key that the service has forgotten is a new key, whatever it is called. |
| [Requests that never reached the application](unprocessed-requests.md) | Doubt is costly, so take every promise that the protocol makes. |
| [An error after a repeat](errors-after-repeats.md) | An error proves nothing while an earlier copy of the request may still arrive. |
| [Clients for TypeScript and Python](other-languages.md) | A thin client can drop what saves time, but must keep every rule that decides an answer. |
| [A client's send order](client-ordering.md) | Naming the previous call's key gives order with no new state on the server. |
| [Connectors for Kafka](kafka.md) | A record may be passed over only if every repeat of it would be turned away too. |
| [When a sink may take a partition](sink-admission.md) | Connect tells a connector of new offsets before it sets them, so only a task can know that they were set. |
| [Migrating through the log](logged-migration.md) | A leader that migrates before it serves spares every other part from knowing two formats. |
| [Backup](backup.md) | Stamping messages with the last cut gives a consistent backup with no pause. |
| [A cut with no global pause](timed-cut.md) | A shard that cuts by its own clocks need wait only for those. |
| [The continuous archive](archive.md) | Segments whose bounds depend only on the log can be shipped by any leader, any number of times. |
| [The feed from a past time](feed-from-a-time.md) | Dates need not rise, but a block's expiry proves that all before it are too early. |
| [Watching one object or saga](watching.md) | A watch is a read that waits, and its version lets any leader say whether a state was passed over. |
| [Backups in object storage](object-storage.md) | A bucket has no lock, but the numbers of the cuts can fence its deletes. |
| [Webhooks stop inferring](declared-webhooks.md) | A margin that cost nothing for a search would have refused hours of payments. |
| [Lifetimes and accounts](declared-services.md) | Silence can select the stall without stopping the node, and only a request in doubt need keep its credentials. |
| [Webhooks' events](event-ledger.md) | Numbered offers with kept verdicts survive any deploy. Guessing that a route was renamed did not. |
| [Assumptions about calls that stay](assumptions-about-calls.md) | Each has a design that would close it, and a reason why that was not built. |
| [A sink's progress is stored on every shard](sink-marks.md) | What an operator meant can't be inferred from how offsets moved. |
| [Rewinding a sink](sink-rewinds.md) | After a loss, a sink asks Kafka what a restored cluster can't know. |
| [A sink's changes give each record to one set of settings](sink-changes.md) | Every shard must store the whole list of changes, since any one may be lost. |

## Replication and membership

| entry | what it taught |
| --- | --- |
| [The replication library](replication-library.md) | Being able to simulate a library decided the choice. It was later replaced. |
| [A replica that has lost files](lost-files.md) | A loss can be trusted as evidence only once no crash can look like one. |
| [Handing over a tail](handing-over-a-tail.md) | An entry that may have committed can be kept without knowing whether it has. |
| [A suspended leader's entries](suspended-leaders.md) | A follower need not judge a date, but only whether its leader has heard from it. |
| [Steps in other languages](workers.md) | An attempt that has timed out still runs, so its answer must commit with its effect. |
| [Ordinary libraries work through an outage](ordinary-libraries.md) | Let the application declare what only it knows, and test with the real library. |
| [Five wrong answers become refusals](old-doubts.md) | Where old data can mean two things, stall and name the mend. |
| [Named states and invariants](replica-states.md) | The replica that notices a contradiction may hold the only true copy, so it must stop and keep it. |
| [Leaving a member out](leaving-a-member-out.md) | Logging that a member is out lets the other two restart without it. |
| [Moving a replica](moving-replicas.md) | Ending one group and starting another keeps the restart guard sure of whom to ask. |
| [Five copies](five-copies.md) | A restarted replica must hear every peer that is not proven out, and ask again if one has restarted too. |
| [Five copies, as built](five-copies-built.md) | Three keep their own guard, and no seed caught a wrong one until a fault was aimed at it. |
| [Regions](regions.md) | A leader sends an entry before it has checked the time, and writes it only afterwards. |
| [Placing keys by prefix](prefixes.md) | An address that carries its own placement needs no application to find its shard. |
| [The directory](directory.md) | As a table in the first shard, it needs no replication of its own. |
| [Founding in containers](founding-by-command.md) | A new cluster needs a one-off command, because empty volumes may also mean lost data. |
| [Histories](histories.md) | Terms and epochs mean nothing across two pasts, so each disk and frame must name its own. |
| [Leaving and returning](leaving-and-returning.md) | Only a returning node knows when it is ready to lead again. |
| [Health](health.md) | Load balancers and operators ask different questions, and need different answers. |
| [A slow host](slow-hosts.md) | A slow host costs more than a dead one, and comparing two followers finds it. |
| [A hand-over or a split must pay for itself](paying-for-itself.md) | Only a leader that can't keep up splits a shard, or recalls a host that keeps turning slow. Six compiler threads crowd a single core. |
| [Slow trios](slow-trios.md) | A host that queues while the typical one would not is rested, and one guest replica leads in its trio's place. |
| [What a new node copies](what-a-new-node-copies.md) | Spares take the same shards as each other, and splits go round the loops. |
| [Founding without one host](founding-without-one-host.md) | A formatted disk may trust the founding map. Two founders of three may not start alone. |
| [What a shard's time guarantees](what-a-shards-time-guarantees.md) | The wrong answers lay in the gaps between special cases, so each guarantee got one rule. |
| [Two kinds of late schedule that remain](late-schedules.md) | One looks like overload, and the other comes of a slow clock. |

## Overload

| entry | what it taught |
| --- | --- |
| [Bad neighbours](bad-neighbours.md) | Fair shares can't protect others from a slow handler, which has to leave the loop. |
| [One pace for each node](one-pace-for-each-node.md) | Sharing the pace removes the rules for quiet shards. A much plainer pacer let refused clients swamp the service. |
| [Backlogs after a service's outage](backlogs-after-outages.md) | A rate must account for its backlog. A slow dial was mistaken for a service without HTTP/2, which fed an outage. |
| [Stuck parts](stuck-parts.md) | A stalled log, a slow class, a leaderless shard and a dead address each stop only themselves. |
| [Pacing by faults](pacing-by-faults.md) | A shard can see its faults, so it need not infer them from missing calls. Delaying only late calls lets waiting clients swamp a service. |
| [One budget for calls](one-budget-for-calls.md) | Each kind of call needs its own queue, and pacing must not feed on its own backlog. |
| [The protections, switched off](protections-off.md) | At twice the capacity, they cut an undo's p99 from seconds to tens of milliseconds. |
| [The bad days](bad-days.md) | A benchmark can flatter: ours would have passed a cluster that refused everything. |
| [Floods](floods.md) | A refusal costs too much for all of a deep flood to be answered at once. Whoever has lately had most is refused first. |
| [Bulk work](bulk-work.md) | It is slowed at its source, by a window that follows its receivers. |
| [Admission by quotas](admission.md) | A collapse that a fast machine hides shows on one that is slowed on purpose. These rules were replaced. |
| [Pacing by modes](pacing-by-modes.md) | Guessing at stalls took about forty constants. This design was replaced. |
| [Leasing permits](leasing-permits.md) | Few frames, no waits and a full limit can't all be had, so bound the frames. |
| [Budgets of memory](memory-budgets.md) | A bound for each shard is no bound for a node. |
| [One ceiling, whatever made the backlog](one-ceiling.md) | A ceiling that always holds was built, and taken back. |
| [Backlogs by deadlines](backlogs-by-deadlines.md) | A node's shards share a pace, so they must share their deadlines. Four other faults hid behind that. |
| [After an overload](after-an-overload.md) | Polls did not feed on themselves, and a cold node should relieve congested survivors at once. |

## Storage

| entry | what it taught |
| --- | --- |
| [Scanning keys in order](ordered-scans.md) | Remembering empty ranges skips the tombstones of every layer at once. |
| [Rows and batches](rows-and-batches.md) | Most rows live for milliseconds, so they should never reach RocksDB. |
| [The write-ahead log](write-ahead-log.md) | Direct writes to files that were zeroed first were the best way to sync. |
| [The store's layout](store-layout.md) | Build files and ingest them, and answer for absent keys from a filter in memory. |
| [More data than memory](more-data-than-memory.md) | Expire keys by dropping whole groups, and read cold rows off the loop. |
| [Cheap rows and stores](cheap-rows-and-stores.md) | Cache objects in a ring, merge only runs of like size, and save the key filters. |
| [Clients' keys in blocks](key-blocks.md) | Write keys once and merge only their hashes. It halved their cost in the store, but an event gained just 5%. |
| [What an event costs](cost-of-an-event.md) | The profile is flat, and building each checkpoint once would save under 1 µs of 31. |
| [Background work](background-work.md) | The long tail came from compaction, a shrinking heap and stalled syncs, not from cold reads. |
| [One pace for background work](yielding.md) | Copies, backups and old calls go as fast as live work lets them, above a floor. A join was slow because its node was cold. |
| [Erasure](erasure.md) | Deleted bytes stay in many places unless a regular pass removes them. |
| [Assumptions about libraries](library-assumptions.md) | Our assumptions held on the normal path, and failed on the paths after an error. |
| [Format 7, and ending the roll from 0.5.0](format-7.md) | The last release itself must write the test data of its format. |
| [What a restore from the archive costs](restore-cost.md) | A restore's cost followed the archive, and not the data that it needed. |

## Speed and the network

| entry | what it taught |
| --- | --- |
| [What a checkout costs](cost-of-a-checkout.md) | Cache misses set the cost, not allocation, and no single part can halve it. |
| [What the fixes cost](cost-of-the-fixes.md) | A little more CPU came with a much longer tail, and our first guess at its cause was wrong. |
| [What the rules cost](cost-of-the-rules.md) | They cost no CPU that six pairs of runs could show, and three runs are too few for a maximum. |
| [Cheap guards](cheap-guards.md) | At a fixed rate, smaller batches spend much of what a quicker loop saves. |
| [Taking over from a transition log](takeover-from-a-transition-log.md) | Cold code hardly slows a replay, but reading the store for small records takes it to 27 s. |
| [Resident keys, and the cost of a turn](resident-keys.md) | A filter keeps spilled keys from slowing new steps, and on real nodes loading the object costs more than the turn. |
| [Every other path](every-other-path.md) | Reading a collection had come to cost three times as much, and single requests over HTTP are still slower than in 0.1.0. |
| [Floods of reads, signals, scans and two clients](wide-paths.md) | Refusing a read saves nothing, so its answer waits. Timing a lone caller found a regression that load hid. |
| [Resident calls](resident-calls.md) | One record for a call that succeeds at once, and a path with no stages for an `HttpAction`. |
| [Resident sagas](resident-sagas.md) | Leaving the rows saved the leader bytes but no time, and dropping one string saved 2 µs. |
| [Tuning the engine](tuning-the-engine.md) | Dead slabs caused a marking cycle every ten seconds, and no other setting gained more than 6%. |
| [What raises the rate](what-raises-the-rate.md) | Gains in latency spend the same idle time, so they do not multiply. |
| [What the fixes of 0.7.0 cost in speed](cost-of-the-fixes-0.7.0.md) | A restart at the peak now passes, and the highest rate may be 8% lower. |
| [Cheap reminders](cheap-reminders.md) | One failing schedule made a whole shard search at each firing, and two thirds of the cache lay idle. |
| [Calls from the client loops](calls-from-client-loops.md) | They help on HTTP/2, and only fill that loop on HTTP/1.1. |
| [The roofline of a checkout](checkout-roofline.md) | Guards and journals had little to give, and no other part is over a tenth. |
| [Waiting for cores](waiting-for-cores.md) | A short time slice for the log's writer, and why pinning and the idle class were refused. |
| [Overlapping cache misses](overlapping-cache-misses.md) | Reading ahead for the next few messages helps a little, and misses were not most of what a shard loop costs. |
| [Common HTTP and plain JSON](common-http.md) | A short path should decline, never refuse, and a fuzzer may never reach it without a seed. |
| [The speed of a checkout](speed.md) | What each optimisation gained by itself, and where the floor lies. |
| [Resident channels](resident-channels.md) | One record a batch for each channel, and why old messages are padded. |
| [Housekeeping rides](housekeeping.md) | A receipt can be lazy if the other end watches for the loss, so a step stays unconfirmed until its reply is handled. |
| [Spacing commits](spacing-commits.md) | Wait by the chance that all cores are busy. A small host's cost is its cycle of wake-ups, and not its work. |
| [The whole peak on twelve cores](the-whole-peak.md) | It still lacks a core or two, and may fill the disk's bandwidth. An event costs 17.6 µs, against a least of 3.9. |
| [Holding the highest rate](holding-the-rate.md) | Compaction comes only after five million checkouts, and then in one lump. |
| [A death at the peak](a-death-at-the-peak.md) | Moving shards can't even out nine leaders on six loops, and a death throws compiled code away. |
| [Paying for events by the batch](events-by-the-batch.md) | It gained 7%. Halving the cost needs less work, and not another order. |
| [The whole peak on twelve hosts](twelve-hosts.md) | The profile is flat, and the slowest host sets the tail. |
| [The whole peak at full size, with the archive](full-size-with-the-archive.md) | The peak held through a restart, and the restore was quadratic in a place that we had only remarked on. |
| [Measurements of 0.6.0](measurements-0.6.0.md) | Each bad day's figures, and the targets that it missed. |
| [Surges](surges.md) | The first quarter of a second sets the p99, as it did in 0.5.0. A rush in the training did not shorten it. |
| [A core for each loop](a-core-for-each-loop.md) | Near the highest rate, loops waited behind each other for a fifth as long as they ran. |
| [A light load](light-load.md) | Only one shard is cheap and quick enough, and it can't split in time for a surge. Looking at a file made its syncs slower. |
| [Messages that stay on a shard](own-messages.md) | Hashing the key alone puts a saga beside its order, and saves two commits. |
| [Four trade-offs](trade-offs.md) | Sending a step before its commit gains too little for the recovery that it would need. |
| [Time between machines](waits-between-machines.md) | A second batch in flight gave nothing, against our expectation. |
| [The peer transport](transport.md) | Connecting each loop to its counterpart avoids both hand-offs and extra writes. |
| [Relaying through a grid](relaying.md) | Writes carry less as a cluster grows, unless frames are gathered. The grid was replaced. |
| [Peers and liveness](peers-and-liveness.md) | One way to send and one failure detector can serve every size of cluster. |
| [A router as a node in a role](router-role.md) | One field lets every command serve routers. They take a small host from 51% of a core to 32%, which still misses its target. |
| [Routers](routers.md) | Writes to hundreds of peers can't be shared, and no remedy for silence may open a link. |
| [Slow routers, and what a hop waits for](slow-routers.md) | A slow router stays slow for minutes, so it sheds its own hosts. Every shorter hop that we found costs the hosts more CPU. |
| [Routing in the client](client-routing.md) | Going straight to the leader helps batched events, but not checkouts. |
| [Streaming and silence](streaming-and-silence.md) | Waiting sagas should share a connection, and a client must notice a host that has gone silent. |
| [Start-up and memory](start-up-and-memory.md) | The memory setting should bound the whole process, since that is the number that an operator has. |
| [Dealing connections](dealing-connections.md) | A death at the peak was slow because the busiest loops also served clients. We had blamed the compiler. |
| [Cold nodes](cold-nodes.md) | A power cut is a race for the quick compiler, and a returning node must run the real code before it leads. |
| [A cold rush](a-cold-rush.md) | The compilers after a power cut, and why holding the backlog lost. |
| [Leading under load](leading-under-load.md) | A hand-over passes late answers on, and a node takes shards only as it proves that it has room. |
| [Warming up by the load](warming-up-by-load.md) | A node trains for as long as its load calls for, and takes clients long before it leads. |
| [Warm start](warm-start.md) | A made-up application trains the JVM well enough, but the JVM must be made to check its cache. |

## Operating

| entry | what it taught |
| --- | --- |
| [The launcher](launcher.md) | A running node's jars must never be rewritten, so every build is a new copy. |
| [Alerts](alerts.md) | Alerts must watch unfinished work, and must be tested like code. |
| [The Helm chart](helm-chart.md) | A ready pod is not one that is safe to stop, so the disruption budget counts a guard too. |
| [A scope for stored values](journal-scope.md) | Six routes showed what annotations hide, and one scope covers them all. |
| [One gesture does one thing](console-gestures.md) | A proof that the operator has looked is worthless if the page supplies it. |
| [Scoped tokens](scoped-tokens.md) | Tokens in files still work when the cluster is broken. |
| [Faults of a team's first day](first-day-faults.md) | The JDK's TLS takes more keys than BoringSSL, but its handshakes took three to five times as long. |
| [Telling the next leader of fatal work](fatal-work-and-the-next-leader.md) | A process that dies at once can tell nobody, so replicas share the work that they died in once they are back. |
| [What a deploy can't know](what-a-deploy-cannot-know.md) | Why unsteady migrations, migrated repeats and an index's 409 remain. |

## Checking

| entry | what it taught |
| --- | --- |
| [Checking from outside](checking-from-outside.md) | A benchmark that does not audit its answers can't tell a fast system from a wrong one. |
| [Separate machines](separate-machines.md) | One machine can't show a missing sync, a wrong clock or the cost of a real network. |
| [The new engine on separate machines](scale-on-separate-machines.md) | Three questions that only 12, 100 and 600 real hosts can answer. |
| [Bounding writes at any size](writes-at-any-size.md) | A budget that always holds, and two hops under lease, kept a simulated host near its rate among twelve. |
| [Operating hundreds of hosts](waves-and-summaries.md) | 600 hosts restart in 15 waves, and the directory's reports replace asking every node. |
| [Growing, measured](growing-measured.md) | An idle node's traffic stays level from 10 to 1,000 simulated nodes. |
| [The measurements of 0.1.0](measurements-0.1.0.md) | The same machine can differ by a third within the hour, so one run proves little. |
| [The final checks](final-check.md) | Safety held in both releases, but service was slow to return after some faults. |
| [The final check of 0.6.0](final-check-0.6.0.md) | No answer was wrong with routers, five copies, watches or restored seconds, but starved cores made work late. |
| [The loop of an edit, and CI's share](edit-loop.md) | Class files already say who uses whom, and a commit's hash makes fresh checks repeatable. |
| [Tests that passed by luck](lucky-tests.md) | A test with one seed shows little until it has been run on others. |
| [Tests that can fail](tests-that-can-fail.md) | Compile only what a planted bug changes, and name a test wherever seeds catch it rarely. |
| [Sweeping seeds](seed-sweep.md) | One seed in 270,000 showed that a shard must resend even to itself. |
| [A stranger's reading](a-strangers-reading.md) | The manual stated every rule, but never followed one request through them. |
| [Halving the developers' manual](developers-manual.md) | Half of the words were for other readers, or repeated a rule's rare corners. |
| [A review of the design](design-review.md) | An unchanged trace hash shows that a refactoring changed nothing that the simulation can see. |
| [Packages, and the search for code to delete](packages.md) | Large packages could be cut along layers, but almost no code was dead or copied. |
| [How much code the rules removed](size-of-the-rules.md) | An estimate that counts only what a rule deletes is wrong by what replaces it. |
| [Running and ended sagas](running-and-ended-sagas.md) | Only the trace hash noticed a changed bit. Splitting files adds lines, and little was dead. |
| [Failures that nobody had traced](untraced-failures.md) | What reruns showed of each, and which are still untraced. |
| [Lending pace between shards](lending-pace.md) | Two ways failed: one missed more deadlines, and the other could pass the ceiling. |

# Journal

Why kvkeep is as it is. Start with [the main job](main-job.md): the target, the number that judges a run, and the first
commit that met it. Each other file takes one decision, with the options, what was measured and what went wrong.

Figures here are as of the commits that they name. [docs/figures.md](../docs/figures.md) has the current ones, [another entry](figures-up-to-0.4.0.md) those up to 0.4.0, and
`git show 9595fdd:docs/figures.md` those of 0.1.0.

[bugs/](bugs) has a file for each bug since 0.3.0: who found it, its cause, its fix, its test and what is left.

| Part | File | Question |
|---|---|---|
| Safety | [Fencing](fencing.md) | What stops a stale primary, writer or lease? |
| | [Restored disks](restored-disks.md) | What is a backup of a disk, once its original has moved on? |
| | [Importing occupancy](importing-occupancy.md) | How does a new primary know which space is free? |
| | [Master rejoin](master-rejoin.md) | When may a restarted master vote? |
| | [Slow voters](slow-voters.md) | What if a standby's link is slower than the log? |
| | [Witnesses](witnesses.md) | What keeps a removed value from returning when history is lost? |
| | [One id, one history](one-history.md) | When may a cluster go on, and what replaces `recover`? |
| | [The cluster file](cluster-file.md) | Why does a worker need the whole id, and how does a disk move to a successor? |
| | [One panel](one-panel.md) | Who may be a witness, and what happens where none can vouch? |
| | [`recover`](recover.md) | How can masters go on alone, and the others not? |
| | [Seeds after the five rules](seeds-after-the-five-rules.md) | Which of the simulator's failures were the product's, and which its own? |
| | [No guess drops data](no-guess-drops-data.md) | When is a disk gone, its holder dead, or an object's time over? |
| | [Cluster name](cluster-name.md) | Which cluster does a process believe, when an address can lead to another? |
| | [Levels](levels.md) | When may a new release write what the last can't read, and what does an upgrade cost? |
| | [Backups](backups.md) | What can a backup of the masters safely bring back? |
| | [Naming the commit](naming-the-commit.md) | How does `--version` know it, without needless rebuilds? |
| | [The last checks of 0.5.0](final-record.md) | What did the record and the earlier testers' scripts show? |
| | [Signed marks](signed-marks.md) | Why can't one disk stop the cluster by claiming lost history? |
| | [Overwriting purged bytes](purge-overwrites.md) | How does a purge reach the drive, and which commands ask first? |
| | [Security](security.md) | What do certificates name, and how are they rotated? |
| Masters | [Consensus library](consensus-library.md) | Which Raft? |
| | [Master state](master-state.md) | How are 60 million records held, and snapshots taken without a pause? |
| | [Lookups without a primary](lookups-without-a-primary.md) | How do loads go on through a failover? |
| | [Clients at standbys](clients-at-standbys.md) | How can any master answer a lookup, and what were the primary's packets? |
| | [Announcing a new primary](announcing-a-primary.md) | Who hears first, among 30,000 clients? |
| | [Noticing a killed primary](noticing-a-kill.md) | Why did a dead master's links stay open? |
| | [A rig for the fleet's faults](full-scale-rig.md) | What do a failover, a wave of restarts and a lost rack cost real processes? |
| | [A frozen primary](frozen-primary.md) | Why are lookups late after a promotion? |
| | [What a dial costs](dials.md) | Where does a redial's CPU go, and why is there no TLS resumption? |
| | [Overload](overload.md) | What keeps a collapse from outlasting its cause, and what is still missing? |
| | [Master speed](master-speed.md) | Where did the primary's time go? |
| | [Master I/O](master-io.md) | How do requests get to and from the primary's thread? |
| | [The primary in parts](primary-in-parts.md) | Who owns which state, and how does the crux fail to compile? |
| | [Master tuning](master-tuning.md) | What did each prefetch and thread earn? |
| | [Put threads](put-threads.md) | What can leave the core thread, and why are grants and apply still serial? |
| | [Starts and pauses](starts-and-pauses.md) | How does a master of 60 million records start, take over and snapshot without a long wait? |
| | [Finding blocks in runs](finding-blocks-in-runs.md) | How do the masters hold billions of small blocks, and what does that cost in CPU and hits? |
| | [What a run costs](run-speed.md) | Where do an evicting save's instructions go? |
| | [The bytes of a block](bytes-of-a-block.md) | Where does a master's memory for a packed block go? |
| | [Packed hit rate](packed-hit-rate.md) | What do partial last blocks and large neighbours cost in hits? |
| | [Buried lookups](buried-lookups.md) | Why did a busy master keep lookups for five seconds? |
| | [The masters' ceilings](master-ceilings.md) | What stopped billions of blocks, other than memory? |
| | [One master group](one-master-group.md) | Where does it run out, why not several, and what would ten times the fleet take? |
| | [Choosing a group](choosing-a-group.md) | How does a client pick among several groups, and what do its probes cost? |
| | [Asking fewer groups](asking-fewer-groups.md) | Whom does a choice ask, and how long does it wait? |
| | [Groups for the operator](groups-for-the-operator.md) | How do several groups look and act as one cache? |
| | [Saves with groups and keeps](saves-with-groups-and-keeps.md) | What limits the masters' saves, and their cold start? |
| Space | [Extents](extents.md) | One extent an object, or several? |
| | [Space speed](space-speed.md) | How do taking and releasing space stay cheap on a cold fleet? |
| | [Eviction policy](eviction-policy.md) | Which blocks stay? |
| | [Pins](pins.md) | What is pinned, who says so, and when does it end? |
| | [Keeps](keeps.md) | How is a save promised a lifetime, and by which clock? |
| | [Key spaces](key-spaces.md) | How does an operator see that a fleet is split? |
| | [Room](room.md) | What does a put do when it finds no room, and who goes first? |
| | [One tree](one-tree.md) | How does every master know each block's parent? |
| | [Whole subtrees](whole-subtrees.md) | What does an eviction take, and what keeps a prompt between two calls? |
| | [Room that is set aside](reserve.md) | How are kept copies made again with no eviction, and whose share does a reboot change? |
| | [Repairs before drains](repairs-before-drains.md) | Which copies go first, and what is checked when one disk changes? |
| | [Extra copies](extra-copies.md) | Which objects get one, and out of whose room? |
| | [Copies yield](copies-yield.md) | How do drains, repairs and extras stay out of the way of loads? |
| | [Policy speed](policy-speed.md) | How are 400,000 victims a second chosen, with no pause? |
| | [Prefix spread](prefix-spread.md) | Over how many nodes does a prefix go? |
| | [Using every link](using-every-link.md) | How do stripes, spare copies and the readers' choice keep all links busy? |
| | [Peers](peers.md) | Who tells a reader which workers hold a block? |
| | [Large packets](large-packets.md) | How does a client tell a busy node from a path that drops its bodies? |
| Nodes | [Disk index](disk-index.md) | How does a restart find its objects, and what holds off an overwrite? |
| | [Node restart](node-restart.md) | How does a disk of millions of objects open quickly, in little memory? |
| | [Large disks](large-disks.md) | What does a disk of over 16 TiB take? |
| | [Disk I/O](disk-io.md) | Direct I/O or the page cache, threads or io_uring? |
| | [Drive queues](drive-queues.md) | How do slow workers, slow drives and saves stay out of each other's way? |
| | [A node's CPU](node-cpu.md) | What does a gigabyte cost, and what is the least that it could? |
| | [Hand-offs and pacing](hand-offs-and-pacing.md) | What do io_uring, longer I/Os and unpaced lanes save? |
| | [Growing a disk](growing-a-disk.md) | Where does the index go when a disk grows? |
| | [Partial faults](partial-faults.md) | What is done about a node or master that is ill, and not dead? |
| | [Announced restarts](announced-restarts.md) | Who announces a node's restart, and what does that save? |
| | [Tracing a fault's losses](tracing-a-faults-losses.md) | Why did a lost or slow node still cost hits, with extra copies on? |
| | [Parity](parity.md) | Does parity hide a lost node better than extra copies? |
| | [Drives](drives.md) | How does a running node gain or lose a drive? |
| Data path | [Node scheduler](node-scheduler.md) | Who decides what moves when links are full? |
| | [Recompute rate](recompute-rate.md) | What should a load do when it falls behind? |
| | [Catching up](catching-up.md) | What limits capacity past 100 requests a second? |
| | [Tenants' turns](tenants-turns.md) | How do tenants share a node's link? |
| | [Lanes](lanes.md) | How do bytes get between a client and 400 nodes? |
| | [The streaming load](streaming-load.md) | What does one lookup allow it? |
| | [Ranged reads](ranged-reads.md) | What holds loads up when blocks are 2 to 40 MB? |
| | [One client](one-client.md) | How fast can it load and save, beside Mooncake and a bare loop? |
| | [Pressing reads](pressing-reads.md) | Who gets a link that several loads want, and what limits capacity? |
| | [Surges](surges.md) | When does a timeout set a load's pace? |
| | [Several addresses](several-addresses.md) | How does a machine use several network cards? |
| | [Encrypting bodies](encrypting-bodies.md) | TLS on every body, or bodies encrypted once? |
| | [The AES library](aes-library.md) | Whose AES-GCM is fastest, and what else does a byte cost? |
| | [Encryption at rest](encryption-at-rest.md) | Where do a chunk's nonce and tag go, and what do they cost? |
| Fewer bytes | [Codec](codec.md) | A library's entropy coder, or our own vector code? |
| | [Compressed copies](compressed-copies.md) | How does a compressed copy get its space? |
| | [Local cache](local-cache.md) | How do workers share a cache, when any may freeze? |
| | [Declining saves](declining-saves.md) | Which saves go first when the link is short? |
| Clients | [Client](client.md) | How is a deadline kept, with no buffer touched afterwards? |
| | [Wake-ups](wake-ups.md) | Where does a transfer's time go? |
| | [Slow nodes](slow-nodes.md) | How is a slow node found, and which loads give way? |
| | [On time](on-time.md) | Where did the late and missed bytes go? |
| | [Cutting saves into runs](cutting-runs.md) | Which blocks share an object, and how large may it be? |
| | [The bytes of a run](run-bodies.md) | How is any range of its blocks stored, checked and sent? |
| | [Long prefixes](long-prefixes.md) | What does each block cost before its bytes move? |
| | [Ranges in the local cache](local-cache-ranges.md) | How does a machine keep part of a run? |
| | [Racks](racks.md) | What keeps a lost rack to its own share? |
| | [Spares on full disks](spares-on-full-disks.md) | Where does a hot prefix get room in a full cache? |
| | [Overloaded small disks](overloaded-small-disks.md) | Why did puts collapse there? |
| | [Wire encoding](wire-encoding.md) | How can messages gain fields and kinds? |
| Engines | [Engine keys](engine-keys.md) | How does an adapter know whose weights it serves? |
| | [The engines' contract](engines-contract.md) | What is cached with and without a `model_id`? |
| | [Inspect only to refuse](inspect-only-to-refuse.md) | What is done about the user's own code, and what splits a fleet's keys? |
| | [Keeping a prompt](keeping-a-prompt.md) | How does an engine ask for a keep, and tell the request? |
| | [Current models](current-models.md) | What do DeepSeek V4 and context parallelism need? |
| | [vLLM connector](vllm-connector.md) | What keeps a failed load out of the store, and the engine moving? |
| | [Saves and engine memory](saves-and-engine-memory.md) | What keeps a save from reading memory that the engine has taken back? |
| | [Never hurt the engine](never-hurt-the-engine.md) | What happens under an unknown release or behind a slow link, and how does a prefetch keep its head? |
| | [Loading what pays](loading-what-pays.md) | How much of a hit is loaded, and how long may a queued request take over it? |
| | [GPU staging](gpu-staging.md) | How do blocks get to and from a GPU, and in what order? |
| | [The connector's step](connector-step-cost.md) | What does the vLLM connector cost a step, and how is a shared prefix loaded once? |
| | [Sharing by head](sharing-by-head.md) | How do servers of different tensor parallelism share state? |
| | [Groups in the engines](groups-in-engines.md) | How do a server's ranks agree on a group? |
| | [A tier of vLLM's offloading](offloading-tier.md) | How do kvkeep's keys hold behind vLLM's own host cache? |
| | [Telling routers](routers.md) | What can a router learn of the cluster, and at what cost? |
| | [Engines' releases and upgrades](engine-upgrades.md) | How does the cache outlast an upgrade, and what does SGLang 0.5 lack? |
| Operations | [Packaging](packaging.md) | How does one wheel carry an extension and a program? |
| | [Hit rate](hit-rate.md) | How does a prompt count once? |
| | [The status page](status-page.md) | How does it stay true in trouble? |
| | [Sizing](sizing.md) | How many nodes does a trace need, and what must be assumed? |
| | [Explaining misses](explaining-misses.md) | Why did a block miss, and what would twice the disks buy? |
| | [True reports](true-reports.md) | Which reports misled, and how are the clients listed? |
| | [Renewing a time to live](renewing-a-time-to-live.md) | How does a conversation outlive its `ttl`? |
| | [Zones](zones.md) | How much traffic can stay in its zone, with even disks? |
| Testing | [Simulator](simulator.md) | How is the real logic run deterministically? |
| | [Testing one history](testing-one-history.md) | How do the scenes follow an operator past a refused command? |
| | [Trying one history](trying-one-history.md) | What did an independent test of the new ids find? |
| | [Trying the room rules](trying-the-room-rules.md) | What did one of eviction, copies and keeps find? |
| | [Trying the contract](trying-the-contract.md) | What did one of the engines find? |
| | [Trying large blocks and extras](trying-large-blocks-and-extras.md) | What did one of ranges, parts, streams and extra copies find? |
| | [Trying renewals, purges and drives](trying-renewals-purges-and-drives.md) | Do they keep the promises on real processes, through faults? |
| | [Trying groups and ill machines](trying-groups-and-ill-machines.md) | What did one of groups, the health rules and several addresses find? |
| | [Trying the engines' features](testing-engines-0.6.0.md) | What did one of the tier and of sharing across parallelism find? |
| | [The changed tests of 0.6.0](review-of-changed-tests-0.6.0.md) | Are they as strict as those that they replace? |
| | [Steady tests](steady-tests.md) | Why did tests fail by chance? |
| | [Fuzzing the primary](fuzzing-the-primary.md) | What can a client, lender or node make a master do, and what stops a short cut? |
| | [Yardstick](yardstick.md) | How is a deployment measured on one machine? |
| | [Where the time goes](where-the-time-goes.md) | What limits the main job with the brief's sizes, before 0.6.0 is tuned? |
| | [Mooncake](mooncake.md) | Which of its settings make a fair comparison? |
| | [Capacity beside Mooncake](capacity-beside-mooncake.md) | What does each carry, and what is left past capacity? |
| | [The figures of 0.4.0](figures-of-0.4.0.md) | Which figures held on new seeds and an idle machine? |
| | [The figures of 0.6.0](figures-of-0.6.0.md) | Which targets are met on an idle machine, beside 0.5.0? |
| | [The fall since c63b927](fall-since-c63b927.md) | Which commit deepened the collapse past capacity? |
| | [Audit](audit.md) | Do recorded histories bear the promises out? |
| | [Earlier scripts on 0.4.0](earlier-scripts-on-0.4.0.md) | Do the faults that earlier testers found still show? |
| | [The audit of 0.4.0](audit-of-0.4.0.md) | Do the promises hold through upgrades, lost racks and restores? |
| | [Promises settled](promises-settled.md) | Where did the documents disagree, and why are some promises weaker? |
| | [Loosened checks](loosened-checks.md) | Which checks were widened after they failed, and are they strict now? |
| | [A review of checks and arguments](review-of-checks-and-arguments.md) | Which changed tests are weaker, and which open bugs have a fix left to try? |
| | [Leads](leads.md) | What was seen once, and has not been followed up? |
| | [Trying the manual](manual.md) | Where does a newcomer get stuck? |
| | [Full scale](full-scale.md) | Do 6,000 clients and 400 nodes stay on time through faults? |
| | [One group's slice of the fleet](slice-of-the-fleet.md) | Does one group of eight stay on time through faults, with 6,000 clients? |
| | [Seeds before 0.4.0](seeds-before-0.4.0.md) | What did the last sweeps of the simulator find? |
| | [Sizes that were missed](sizes-that-were-missed.md) | Why did the core, the adapters and CI not shrink as planned? |
| | [Many machines](many-machines.md) | What had loopback hidden? |
| | [Bugs](bugs.md) | What did the tests and runs find, and what guards each fix? |
| | [Adapters that trusted their callers](adapters-that-trusted-their-callers.md) | How did one user get another's attention state? |
| | [Decisions in the log](decisions-in-the-log.md) | How did a failover undo what a master had decided? |
| | [Mounts and identity](mounts-and-identity.md) | Why could a mount never finish, or trust a guess? |
| | [Security and hangs](security-and-hangs.md) | Which of the older weaknesses let one tenant harm another? |
| | [The engines' leads](engine-leads.md) | What did the testers of the engines suspect, and what came of it? |

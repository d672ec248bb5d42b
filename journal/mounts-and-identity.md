# Bugs: mounts that could not finish, or trusted a guess

## Reports overflowed their link

Each disk pushed 8 MiB of its report at every heartbeat, into one send queue of 32 MiB that all of a node's disks share. The queue
overflowed, the link closed, and every report began again. The simulator had one disk a node, links of infinite speed, and disks too
small for a second page.

The primary now asks for each page, and for at most two at a time on a link. So a link holds under 1 MiB, and heartbeats never wait
behind more. A larger queue would only have moved the limit.

The same flaw ran the other way. A forgotten disk that returns is told to release millions of copies, in one burst. Releases now go
4,096 at a time, each window behind a ping. Dumps and snapshots were already paced by their readers.

The page size is now the primary's choice, so the simulator runs with pages of 2 copies, up to four disks a node, and slow links with
bounded queues. A disk that has not opened in 10 s is a problem in `status`. `benchmarks/reopen.sh` times the real thing.

## Reports were too long

With 200 disks remounting on separate machines, all were open after 4.6 s. Each copy took 32 bytes, for its offset, generation and object id, so 20
million were 640 MB through the primary's link.

| Option | Outcome |
|---|---|
| A digest for each stretch of the disk, and a list only where it differs | Not built. Every unreleased copy spoils a stretch, and it needs a second exchange |
| Runs of generations | Not built. A page is a stretch of the disk, and best fit scatters a chain's blocks across pages |
| Generations alone, sorted within a page, as differences | Chosen: one or two bytes a copy |

The object id added nothing. A generation is granted once on a disk, for one object, and a node refuses a primary whose log lacks its history. Reads still
check the id.

That gave 2.7 and 3.1 s. We had guessed that bytes were the whole cost, but the disks then opened at an even 95 a second: 32 at a time, each in seven round
trips through a loaded primary. Reports now take a quarter of the memory, so 128 go at once, in pages twice as long.

## A copy of a disk displaced the original

A mount took over at once. Under a supervisor, an original and a clone then took turns, and each turn dropped what the other had
saved. The simulator cloned disks, but its oracle called every takeover a lost disk.

| Option | Outcome |
|---|---|
| Wait for the old lease | Not built. Every restart would cost 10 s |
| Refuse a mount whose superblock is older | Not built. A copy taken under the present mount looks current, and restoring a backup must work |
| Take the next heartbeat as proof of life | Not built. A dead process's heartbeats may still be in flight |
| **Ping the holder** | It keeps its disk if it answers. If its link has closed, or it goes silent, the mount goes ahead |

A new primary has no link to the holder yet. It waits for one or for silence, unless the newcomer has the holder's address, or its host
and path: no two live processes can share those. The oracle now fails a takeover that no recent fault explains (`HolderAnswers`).

## A lender guessed its address

With no master's name resolving, it listened on loopback and advertised that for good. Listening on every interface would have been
simpler, but is wider than asked for. It now opens its disk, and waits to listen until it knows the route. A name that resolves to
loopback counts only once all the others have resolved too, because a machine's own name often does.

## One bad drive stopped a node

The first error ended the start. A node now serves the disks that open, and sends the others' errors with its mounts. Two copies of one
disk still stop it, since only an operator knows which is the later.

## A replaced disk alerted for a week

A new disk marks as replaced any other with the same host and path. That one is forgotten when its lease ends, unless it is heard from
first, which protects two containers that share both. The address is no evidence: a pod's changes, and is reused.

## An empty mount point passed for a new drive

A disk was forgotten once a new one came up at its host and path. A node whose drive had failed to mount made its file in the
empty mount point, at that very path, so the drive came back to no records. We first only warned of it in the docs. A disk's
path now marks its mount point, which must match too. Test: `a_file_in_an_empty_mount_point_does_not_replace_its_drive`.

That was not enough, and neither was a shared address or path as proof of a holder's death. [No guess drops data](no-guess-drops-data.md) replaces both rules.

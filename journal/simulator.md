# The simulator

## The problem

The bugs that matter need three things to go wrong in one order. Real processes run a few faults a second, can't lose an
unsynced write, and don't repeat.

## Options

| Option | For | Against |
|---|---|---|
| turmoil or madsim under async servers | Covers the drivers too | The data path wants blocking threads and direct I/O. turmoil can't pause a host, and madsim's power failure is a stub |
| State machines and a queue of closures | About 200 simulated seconds a second on each core, and any step can be the last | The drivers are written twice, once for real and once for the simulator |

We took the second, and chose the consensus library to fit it. Only it was built.

## An oracle, not a search

A linearizability search over the clients' history is what the chaos checker must do. The simulator can see when each entry
is first applied, so it knows the order, and judges an answer in constant time. It also sees what no client can: a byte
landing on a live record, long before anyone reads it.

## Wrong guesses

- We expected that a broken epoch or mount fence would destroy an object. In 3,000 seeds a broken epoch fence never did: the
  extent fence refuses a stale grant wherever a newer copy lies. So for those two the oracle checks the admission itself.
- The broken mount fence was at first caught by a lost object, and we took that as proof of a sharp test. It was caught only
  through a real bug, extent generations that started again at each remount. The simulator passed thousands of seeds with
  that bug, since puts that are refused break no promise. A process test found it. The oracle now checks that grants rise.
- When a restarted node's copies waited a minute behind its earlier process's, we made a death end its transfers at their nodes
  within 1.5 s, even after a power cut. That hid no fault, but it mended the wrong thing. The simulated scheduler knew a peer by its host,
  where a real one knows it by its session, and each copy has its own. Now it does too. After a power cut nothing is closed, and the
  peer's writes hang until their deadlines.

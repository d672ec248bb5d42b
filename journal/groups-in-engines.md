# Several groups, in vLLM and SGLang

A load or a save must stay in one group, and a server's ranks must use the same one.

vLLM's scheduler chooses once for a request, by its first chain, and names the group in each load and save. Each group has outages of its own. A prefill's marker goes to both the source and the target, since a decode server may choose either during a move.

SGLang's ranks can't talk within a call, and are given only a prompt's new pages.

| Option | Verdict |
|---|---|
| A hash of each key, or of the first | The study of groups lost up to 40% of the hits to the one, and put one system prompt's traffic in one group by the other |
| Follow the longest match, and never move | Ranks agree, but all conversations behind one system prompt stay in one group |
| Move by having SGLang offer the prompt again | It needs SGLang 1.0's agreement on failed saves, and a copy on the host |
| **Choose by the first rank's keys, and copy one's own earlier pages** | Chosen. A late rank follows an early one, and the same copy mends a disagreement at the next save |

Ranks can still disagree for one save, if a group answers only some of them. That costs a miss. A stage can't compute another's keys, so pipeline stages choose apart.

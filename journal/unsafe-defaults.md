# Grants that survive the deletion of the last `tables` key

At `7cca302`, a file without any `tables` key let every user read every table. So revoking the last grant opened everything.

| Option | Verdict |
|---|---|
| A missing key is no table | The simplest rule, but it ends all access in every documented deployment that has only passwords |
| Refuse the change at a reload | The same file would open everything at the next restart |
| Allow a file without the key only on loopback | A proxy on the same machine exposes such a node |
| The ledger records that grants were used, and a file without them is then refused | Chosen: it covers reloads, restarts and new nodes, and breaks no cluster that never had grants |

The mark is written in the background and retried, because a node must serve saved results while the ledger is full. A node
that cannot read the mark does not start with such a file. A new ledger has no mark, and neither has one whose grants
were deleted before its first node of this version.

The key `tls_terminated_by_proxy` is outside `[tls]`, so that `[tls]` keeps one meaning: this node has a certificate.

Since [H7](bugs/h7-unsafe-defaults.md), a file without the key is also refused beyond loopback and behind a declared proxy.

# One retry budget for each service

In a lake outage, three nodes of `7cca302` sent the failing store 1,800 requests a second, against 50 when healthy.
Each operation retried about 50 times in 20 s, and the ledger's retries had no jitter.

## Options

| Option | Verdict |
|---|---|
| Three attempts, as in botocore | Not built. A scan of 1,000 ranges with 5% errors would fail one time in eight |
| A token bucket that fails an operation without a token | Not built. An outage of one second would fail all operations in flight |
| A longer backoff | Not built. The factor would still be over ten, and a throttled request would become a straggler |
| A token bucket in which an operation without a token waits until its own deadline | Chosen |

An operation earns half a retry, and an answer earns four, up to 100. So a service that fails everything gets 1.5 requests
for each operation, and one that answers a fifth gets every retry. Without tokens, one retry in 250 ms still goes out. Its
answer funds four more, so waiting operations resume exponentially. The jitter is seeded, so the simulator replays it.

The tests in `crates/storage/src/policy/tests.rs` use a simulated clock. 3,000 operations in a 60 s outage send under 6,000
requests, 500 operations outlast a 4 s outage and end within 2 s of it, and none of 2,000 fails at an error rate of one half.
The request rate in an outage has not been measured on real processes since this change.

The lake's retry duration fell from 20 s to the catalogs' 7 s, so that an error can arrive within 10 s. The loop now also awaits
pending requests during a backoff: before, a reply to the first request waited for the backoff of its failed hedge.

The jitter changed the simulator's order of events. Seed 4 then no longer showed the open bug of congested links, so that
expected failure now covers seeds 1 to 8.

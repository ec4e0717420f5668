// The meanings of the states and steps that the pages name.

const MEANINGS = {
  slow: "The node is much slower than its peers, so it gets no work",
  draining: "The node is shutting down, and hands its queries over",
  isolated: "The node cannot reach the ledger's object store",
  unreachable: "The node is a member, but did not answer within 2 s",
  departed: "The node crashed or was cut off",
  drained: "The node shut down after a drain",
  refused: "The cluster was busy, and ran nothing of the query",
  rejected: "The statement failed before it was accepted, or its result could not be sent",
  abandoned: "The client disconnected before the outcome, as after its own timeout",
  queue: "Waiting to be planned: admission, and forwarding to another node",
  worker: "No node has started the query's next tasks",
  memory: "Other tasks must first release memory",
  input: "Reading from the object store or from peers",
  cpu: "Computing, or queued for a thread",
  catalog: "Waiting for the tables' current snapshots",
  planning: "Reading metadata, binding, optimising, pruning files and splitting into stages",
  accept: "From the finished plan to the first offer of a task",
  earlier_drivers: "The time before this driver took the query over",
  wait: "The stage's last batch had not started: it was queued, or its first attempt was late",
  commit: "Saving the result in the ledger",
  unfinished: "The time since the last batch that finished",
};

/** Returns the empty string for a term that needs no explanation. */
export function getMeaning(term) {
  return MEANINGS[term] ?? "";
}

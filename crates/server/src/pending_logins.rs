//! Bounds the connections that have not logged in, without refusing a new one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Those of one listener.
#[derive(Default)]
pub(crate) struct PendingLogins(Mutex<State>);

#[derive(Default)]
struct State {
    /// What closes each connection, by its address and then its order of arrival.
    connections: HashMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    pending_count: usize,
    next_id: u64,
}

/// Counts one connection until it is dropped.
pub(crate) struct PendingLogin {
    logins: Arc<PendingLogins>,
    address: IpAddr,
    id: u64,
}

impl PendingLogins {
    /// If there are `limit` already, it first cancels the `eviction` of the oldest connection of the address
    /// that has the most.
    pub(crate) fn add_connection(
        self: &Arc<Self>,
        address: IpAddr,
        limit: usize,
        eviction: CancellationToken,
    ) -> PendingLogin {
        let mut state = self.0.lock();
        if state.pending_count >= limit {
            let candidates = state.connections.iter().filter_map(|(address, connections)| {
                Some((connections.len(), Reverse(*connections.keys().next()?), *address))
            });
            if let Some((_, Reverse(id), address)) = candidates.max() {
                metrics::counter!("shoal_server_pending_logins_closed_total").increment(1);
                state.remove_connection(address, id).inspect(CancellationToken::cancel);
            }
        }
        let id = state.next_id;
        state.connections.entry(address).or_default().insert(id, eviction);
        state.pending_count += 1;
        state.next_id += 1;
        PendingLogin { logins: Arc::clone(self), address, id }
    }
}

impl State {
    fn remove_connection(&mut self, address: IpAddr, id: u64) -> Option<CancellationToken> {
        let connections = self.connections.get_mut(&address)?;
        let eviction = connections.remove(&id)?;
        if connections.is_empty() {
            self.connections.remove(&address);
        }
        self.pending_count -= 1;
        Some(eviction)
    }
}

impl Drop for PendingLogin {
    fn drop(&mut self) {
        self.logins.0.lock().remove_connection(self.address, self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_connection_of_the_busiest_address_is_closed() {
        let logins = Arc::<PendingLogins>::default();
        let connections = [1, 2, 2, 2, 2, 3].map(|host| {
            let eviction = CancellationToken::new();
            (logins.add_connection([10, 0, 0, host].into(), 4, eviction.clone()), eviction)
        });
        let evictions = connections.each_ref().map(|(_, eviction)| eviction.is_cancelled());
        assert_eq!(evictions, [false, true, true, false, false, false]);
        drop(connections);
        let state = logins.0.lock();
        assert_eq!((state.pending_count, state.connections.len()), (0, 0));
    }
}
